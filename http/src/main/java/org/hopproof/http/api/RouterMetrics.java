package org.hopproof.http.api;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.hopproof.net.MetricSet;
import org.hopproof.router.enforcement.Mode;
import org.hopproof.router.enforcement.RouterEnforcement;
import org.hopproof.router.session.RouterStatus;

/** The series of one network's routers, labelled by address. A router with a BGP and a BMP session has their sum. */
record RouterMetrics(List<RouterStatus> sessions, List<RouterEnforcement> enforcement) {
    private static final String LABEL = "router";

    void addMetrics(MetricSet series) {
        series.addGauge(
                "router_up",
                "1 if each session of the router is established.",
                LABEL,
                sessions.stream()
                        .collect(Collectors.toMap(
                                RouterStatus::address, session -> session.isEstablished() ? 1 : 0, Math::min)));
        series.addCounter(
                "router_disconnections",
                "Established sessions of the router that ended.",
                LABEL,
                sumByAddress(sessions, RouterStatus::address, RouterStatus::lostSessionCount));
        series.addGauge(
                "router_routes",
                "Watched routes of the router.",
                LABEL,
                sumByAddress(sessions, RouterStatus::address, RouterStatus::routeCount));
        addGauge(series, "router_report_only", "1 in report-only mode.", r -> r.mode() == Mode.REPORT_ONLY ? 1 : 0);
        addGauge(series, "router_leaks", "Its leaks without an exemption.", RouterEnforcement::leakCount);
        addGauge(
                series,
                "router_unfiltered_leaks",
                "Leaks that its import filter should deny, and does not.",
                RouterEnforcement::unfilteredCount);
        addGauge(series, "router_exempt_routes", "Routes that an exemption keeps.", RouterEnforcement::exemptCount);
        addGauge(
                series,
                "router_unrouted_prefixes",
                "Its prefixes with only rejected routes and no covering one.",
                RouterEnforcement::unroutedPrefixCount);
    }

    private void addGauge(MetricSet series, String name, String help, ToLongFunction<RouterEnforcement> count) {
        series.addGauge(name, help, LABEL, sumByAddress(enforcement, RouterEnforcement::address, count));
    }

    private static <T> Map<String, Long> sumByAddress(
            List<T> routers, Function<T, String> address, ToLongFunction<T> count) {
        return routers.stream().collect(Collectors.groupingBy(address, Collectors.summingLong(count)));
    }
}
