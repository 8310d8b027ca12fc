package org.hopproof.http.api;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.hopproof.core.Labels;
import org.hopproof.leaks.LeakStatus;
import org.hopproof.leaks.aspa.AspaStatus;
import org.hopproof.net.MetricSet;
import org.hopproof.prover.ProverStatus;
import org.hopproof.transport.TransportStatus;
import org.hopproof.verifier.VerifierStatistics;

/**
 * A {@link HostStatus} in the Prometheus text format. The spent budget is not exported: a counter that moves only for
 * a guess would distinguish a customer from any other network.
 */
final class Metrics {
    private final MetricSet series = new MetricSet();

    private Metrics() {}

    static ApiResponse formatResponse(HostStatus status, EnforcementHealth enforcement, RouterMetrics routers) {
        Metrics metrics = new Metrics();
        metrics.addHostMetrics(status);
        metrics.addVerifierMetrics(status.statistics().verifier());
        metrics.addTransportMetrics(status.transport());

        metrics.addRouterMetrics(status.routers());
        enforcement.addMetrics(metrics.series);
        routers.addMetrics(metrics.series);
        metrics.addLeakMetrics(status.leaks());
        metrics.addAspaMetrics(status.aspa());
        return metrics.formatSeries();
    }

    /** For a host that can confirm no credential. It discloses no more than the error of any other request does. */
    static ApiResponse formatOutdated(Map<ProverStatus.State, Integer> outdatedCounts) {
        Metrics metrics = new Metrics();
        Map<String, Integer> countsByLabel = new LinkedHashMap<>();
        outdatedCounts.forEach((state, count) -> countsByLabel.put(Labels.format(state), count));
        metrics.addReadiness(false, countsByLabel);
        return metrics.formatSeries();
    }

    private void addReadiness(boolean isReady, Map<String, Integer> networkStates) {
        series.addGauge("ready", "1 if /health reports ready.", isReady ? 1 : 0);
        series.addGauge("networks", "Networks of this host, by prover state.", "state", networkStates);
    }

    private ApiResponse formatSeries() {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(body, series.buildSnapshots());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new ApiResponse(HttpResponseStatus.OK, PrometheusTextFormatWriter.CONTENT_TYPE, body.toByteArray());
    }

    private void addHostMetrics(HostStatus status) {
        HostStatus.Log log = status.log();
        double syncAgeSeconds = log.syncAgeMs() == null ? Double.POSITIVE_INFINITY : log.syncAgeMs() / 1000.0;
        Runtime runtime = Runtime.getRuntime();
        addReadiness(status.ready(), status.networkStates());
        series.addGauge("stalled_event_loops", "Event loops that run no task.", status.stalledEventLoopCount());
        series.addGauge("log_sync_age_seconds", "Time since the last log sync was sent.", syncAgeSeconds);
        series.addGauge("log_height", "Height of the mirrored log.", log.height());
        series.addGauge("log_members", "Member networks in the directory.", log.memberCount());
        series.addGauge("log_hosts", "Hosts in the directory.", log.hostCount());
        series.addGauge("budgets", "Networks of this host, by budget state.", "state", status.budgetStates());
        series.addGauge(
                "cache_failed",
                "1 if the records cannot be saved to the data directory.",
                status.cacheFailed() ? 1 : 0);
        series.addGauge("leak_reports", "Present reports of other members about leaks.", status.leakReportCount());
        series.addGauge("heap_used_bytes", "JVM heap in use.", runtime.totalMemory() - runtime.freeMemory());
        series.addGauge("heap_max_bytes", "JVM heap limit.", runtime.maxMemory());
        series.addCounter(
                "received_questions",
                "Hop questions received.",
                status.statistics().receivedQuestions());
    }

    private void addVerifierMetrics(VerifierStatistics verifier) {
        series.addCounter("verdicts", "Results of watched routes, by verdict.", "verdict", verifier.verdicts());
        series.addCounter(
                "verdict_reasons",
                "Results of watched routes that are not valid, by reason.",
                "reason",
                verifier.reasons());
        series.addCounter("lookups", "Results of paths that are not watched.", "verdict", verifier.lookups());
        series.addCounter("proven_leaks", "Watched routes that began to leak.", verifier.provenLeaks());
        series.addCounter("blocked_hops", "Refused questions that could prove a leak.", verifier.blockedHops());
        series.addCounter("sent_questions", "Hop questions sent.", verifier.sentQuestions());
        series.addCounter("verified_answers", "Answers whose proof was accepted.", verifier.verifiedAnswers());
        series.addCounter("failed_questions", "Questions with no answer.", "reason", verifier.failedQuestions());
        series.addCounter("pushed_changes", "Verdict changes sent for watched routes.", verifier.pushedChanges());
        series.addGauge("watched_routes", "Routers' routes that are watched.", verifier.watchedRoutes());
        series.addGauge("routes", "Those with a result, by present verdict.", "verdict", verifier.routeVerdicts());
        series.addGauge("watched_route_bytes", "Memory of the watched routes.", verifier.watchedRouteBytes());
        series.addGauge("watched_route_free_bytes", "Memory left for watched routes.", verifier.freeRouteBytes());
        series.addCounter(
                "unwatched_routes", "Routes refused at a limit of watched routes.", verifier.unwatchedRoutes());
        series.addGauge("answer_cache_bytes", "Memory of the answer caches.", verifier.answerCacheBytes());
        series.addGauge("connected_hosts", "Hosts with open connections.", verifier.connectedHosts());
    }

    private void addTransportMetrics(TransportStatus transport) {
        long connectedCount = transport.relays().stream()
                .filter(TransportStatus.RelayStatus::isConnected)
                .count();
        series.addGauge(
                "configured_relays", "Relays of this host.", transport.relays().size());
        series.addGauge("connected_relays", "Relays that respond.", connectedCount);
        series.addGauge("unreachable_members", "Members with no reachable host.", transport.unreachableNetworkCount());
        series.addCounter("rejected_messages", "Forged or repeated messages.", transport.rejectedMessageCount());
    }

    private void addRouterMetrics(RouterSummary routers) {
        Map<String, Integer> states = Map.of("established", routers.establishedCount(), "down", routers.downCount());
        series.addGauge("router_sessions", "Configured BGP and BMP routers, by state.", "state", states);
        series.addGauge(
                "unverified_router_sessions",
                "BMP sessions that have carried no route that can be verified.",
                routers.unverifiedCount());
        series.addCounter("router_sessions_lost", "Established sessions that ended.", routers.lostSessionCount());
        series.addCounter(
                "router_memory_resets",
                "Sessions closed at the memory limit of the routers' tables.",
                routers.memoryResetCount());
        series.addCounter(
                "first_as_mismatches",
                "BMP updates that do not start with their peer.",
                routers.firstAsMismatchCount());
        series.addGauge(
                "unlisted_neighbors", "Routers' neighbors that the policy lacks.", routers.unlistedNeighborCount());
    }

    private void addLeakMetrics(LeakStatus leaks) {
        series.addGauge(
                "leaked_routes",
                "Watched routes with a proven or held leak.",
                leaks.current().routeCount());
        series.addGauge(
                "leak_held_routes",
                "Those that are only held, while the log is stale.",
                leaks.current().heldRouteCount());
        series.addGauge(
                "leak_incidents",
                "Incidents that have not ended.",
                leaks.current().openIncidentCount());
        series.addGauge(
                "unknown_leak_incidents",
                "Those without a listed route, which a router may still use.",
                leaks.current().unknownIncidentCount());
        series.addCounter("leak_incidents_started", "New incidents.", leaks.startedIncidentCount());
        series.addCounter(
                "webhook_failures", "Webhook notifications that failed permanently.", leaks.failedNotificationCount());
    }

    private void addAspaMetrics(AspaStatus aspa) {
        Map<String, Integer> states = Arrays.stream(AspaStatus.State.values())
                .collect(Collectors.toMap(AspaStatus.State::getLabel, state -> state == aspa.state() ? 1 : 0));
        double ageSeconds = aspa.ageSeconds() == null ? Double.NaN : aspa.ageSeconds();
        series.addGauge("aspa_source", "1 for the state of the ASPA source.", "state", states);
        series.addGauge("aspa_refresh_failed", "1 if the last refresh failed.", aspa.error() == null ? 0 : 1);
        series.addGauge("aspa_records", "Public ASPA records in use.", aspa.recordCount());
        series.addGauge("aspa_age_seconds", "Age of the last ASPA document.", ageSeconds);
    }
}
