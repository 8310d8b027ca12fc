package org.hopproof.http.api;

import java.util.List;
import java.util.function.Supplier;
import org.hopproof.core.path.Asn;
import org.hopproof.leaks.LeakTracker;
import org.hopproof.leaks.aspa.AspaStatus;
import org.hopproof.leaks.filter.FilterPublisher;
import org.hopproof.router.enforcement.Enforcement;
import org.hopproof.router.session.RouterCounters;
import org.hopproof.router.session.RouterStatus;

/** The parts of a daemon, besides its host, that the HTTP API reports on. The suppliers are thread-safe. */
public record NodeServices(
        LeakTracker leaks,
        Supplier<AspaStatus> aspa,
        Supplier<List<RouterStatus>> routers,
        Enforcement enforcement,
        FilterPublisher filters,
        RouterCounters routerCounters) {
    /** For a host without listeners for routers. */
    public NodeServices(
            LeakTracker leaks,
            Supplier<AspaStatus> aspa,
            Supplier<List<RouterStatus>> routers,
            Enforcement enforcement,
            FilterPublisher filters) {
        this(leaks, aspa, routers, enforcement, filters, new RouterCounters());
    }

    List<RouterStatus> getRouters(int asn) {
        return routers.get().stream()
                .filter(router -> router.asn() == Asn.toLong(asn))
                .toList();
    }
}
