package org.hopproof.http.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.time.Instant;
import java.util.Comparator;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.BadInputException;
import org.hopproof.core.Labels;
import org.hopproof.formats.text.JsonValues;
import org.hopproof.leaks.filter.NetworkFilter;
import org.hopproof.leaks.filter.NetworkFilter.Denials;
import org.hopproof.prover.store.Access;
import org.hopproof.router.facts.RouteFilter;
import org.hopproof.router.filters.FilterFormat;
import org.hopproof.router.session.RouterStatus;
import org.jspecify.annotations.Nullable;

/** A network's import filter in a router's language. Thread-safe. */
public record FilterEndpoint(NodeServices services) {
    private static final long MAX_WAIT_MILLIS = 1000;

    /**
     * @param version changes with the filter
     * @param isFresh false while the host's log is stale, when it only holds the patterns
     * @param connectedSince when the router, or without one any router, last began a session; it may have lost its filter then
     * @param mismatchCount the routes that the router denies or accepts contrary to this filter
     */
    public record Report(
            String version,
            boolean isFresh,
            int patternCount,
            int keptRouteCount,
            @Nullable String connectedSince,
            int mismatchCount,
            String configuration) {
        static Report create(FilterFormat format, Denials denials, @Nullable String connectedSince, int mismatchCount) {
            RouteFilter filter = denials.filter();
            String configuration = format.formatFilter(filter, denials.leaks());
            return new Report(
                    UUID.nameUUIDFromBytes((filter.isFresh() + configuration).getBytes(UTF_8))
                            .toString(),
                    filter.isFresh(),
                    filter.patterns().size(),
                    filter.keptRoutes().size(),
                    connectedSince,
                    mismatchCount,
                    configuration);
        }
    }

    Endpoint createEndpoint() {
        return new Endpoint(HttpMethod.GET, "enforcement/filters", Access.ROUTER, this::readFilter);
    }

    private CompletableFuture<Report> readFilter(ApiRequest request) {
        Query query = request.getQuery();
        query.checkNames("format", "router", "after");
        String formatName = query.findText("format");
        if (formatName == null) {
            throw new BadInputException("query parameter format is missing");
        }
        FilterFormat format = Labels.parse(FilterFormat.class, "format", formatName);
        String router = query.findValue("router", FilterEndpoint::normalizeAddress);
        String knownVersion = query.findText("after");
        String connectedSince = services.getRouters(request.getNode().getAsn()).stream()
                .filter(status -> status.isEstablished() && (router == null || router.equals(status.address())))
                .map(RouterStatus::since)
                .max(Comparator.naturalOrder())
                .map(Instant::toString)
                .orElse(null);
        NetworkFilter filter = services.filters().openFilter(request.getNode().getAsn());
        if (knownVersion != null) {
            services.filters().recordWatcher(request.getNode().getAsn());
        }
        return filter.whenReady()
                .thenComposeAsync(unused -> readChange(filter, format, router, knownVersion, connectedSince));
    }

    private static String normalizeAddress(String text) {
        InetAddress address = NetUtil.createInetAddressFromIpAddressString(text.strip());
        if (address == null) {
            throw new BadInputException("'" + JsonValues.abbreviate(text) + "' is not an IP address");
        }
        return NetUtil.toAddressString(address);
    }

    /** Waits for a change, for a limited time, while the filter has {@code knownVersion}. */
    private static CompletableFuture<Report> readChange(
            NetworkFilter filter,
            FilterFormat format,
            @Nullable String router,
            @Nullable String knownVersion,
            @Nullable String connectedSince) {
        Denials current = filter.getDenials(router);
        int mismatchCount = filter.countMismatches(router);
        Report report = Report.create(format, current, connectedSince, mismatchCount);
        if (!report.version().equals(knownVersion)) {
            return CompletableFuture.completedFuture(report);
        }
        CompletableFuture<Denials> change = new CompletableFuture<>();
        Runnable listener = () -> {
            Denials changed = filter.getDenials(router);
            if (format.listsLeaks()
                    ? !changed.equals(current)
                    : !changed.filter().equals(current.filter())) {
                change.complete(changed);
            }
        };
        filter.addListener(listener);
        listener.run();
        return change.completeOnTimeout(current, MAX_WAIT_MILLIS, TimeUnit.MILLISECONDS)
                .thenApplyAsync(changed -> {
                    filter.removeListener(listener);
                    return changed.equals(current)
                            ? report
                            : Report.create(format, changed, connectedSince, mismatchCount);
                });
    }
}
