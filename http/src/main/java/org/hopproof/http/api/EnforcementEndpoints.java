package org.hopproof.http.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.BadInputException;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Asn;
import org.hopproof.leaks.LeakTracker;
import org.hopproof.node.Host;
import org.hopproof.prover.state.Change;
import org.hopproof.prover.state.EnforcementChanges;
import org.hopproof.prover.state.StateView;
import org.hopproof.prover.store.Access;
import org.hopproof.router.enforcement.EnforcedRouter;
import org.hopproof.router.enforcement.Enforcement;
import org.hopproof.router.enforcement.EnforcementRules;
import org.hopproof.router.enforcement.Exemption;
import org.hopproof.router.enforcement.Mode;
import org.hopproof.router.enforcement.RejectedRoute;
import org.hopproof.router.enforcement.RouterEnforcement;
import org.jspecify.annotations.Nullable;

/** The mode, the exemptions and the limit of a network's BGP sessions, and the routes that they reject. Thread-safe. */
record EnforcementEndpoints(Host host, Enforcement enforcement, LeakTracker leaks) {
    private static final long MATCH_TIMEOUT_SECONDS = 2;
    private static final int DEFAULT_LIMIT = 100;
    private static final int MAX_LIMIT = 5000;

    /**
     * @param replicated always true, since the log holds the settings
     * @param mayBeOutdated whether the log has not confirmed the settings lately
     * @param exemptionMatches present after the addition of an exemption: whether it covers a leak or a malformed route now
     */
    record Report(
            long asn,
            Mode mode,
            Map<String, Mode> routerModes,
            int maxUnroutedPrefixes,
            List<Exemption> exemptions,
            boolean replicated,
            boolean mayBeOutdated,
            List<RouterEnforcement> routers,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Boolean exemptionMatches) {}

    record RoutePage(List<RejectedRoute> routes, @Nullable String nextCursor) {}

    /** @param releasedCount the routes whose hold has ended */
    record Release(long asn, long releasedCount) {}

    record ModeBody(@Nullable String mode, @Nullable String router) {}

    record LimitBody(@Nullable Integer maxUnroutedPrefixes) {}

    @FunctionalInterface
    private interface SettingsChange {
        Change createChange(ApiRequest request) throws IOException;
    }

    List<Endpoint> createEndpoints() {
        return List.of(
                new Endpoint(HttpMethod.GET, "enforcement", Access.ROUTER, this::readReport),
                new Endpoint(HttpMethod.GET, "enforcement/routes", Access.ROUTER, this::listRoutes),
                new Endpoint(HttpMethod.POST, "enforcement/release", Access.OPERATOR, this::releaseHolds),
                createChange(HttpMethod.PUT, "enforcement/mode", EnforcementEndpoints::setMode),
                createChange(HttpMethod.PUT, "enforcement/limit", EnforcementEndpoints::setLimit),
                createChange(
                        HttpMethod.DELETE,
                        "enforcement/limit",
                        request -> EnforcementChanges.setMaxUnroutedPrefixes(null)),
                new Endpoint(HttpMethod.POST, "enforcement/exemptions", Access.OPERATOR, this::addExemption),
                createChange(HttpMethod.DELETE, "enforcement/exemptions", EnforcementEndpoints::removeExemption, "id"));
    }

    /** Concerns only this host and the present outage, so nothing is saved or logged. */
    private CompletableFuture<Release> releaseHolds(ApiRequest request) {
        request.getQuery().checkNames();
        request.checkCaller();
        long asn = Asn.toLong(request.getNode().getAsn());
        return request.getNode().getWatchedTable().releaseHolds().thenApplyAsync(count -> new Release(asn, count));
    }

    private Report readReport(ApiRequest request) {
        request.getQuery().checkNames(ApiRequest.ALLOW_OUTDATED);
        Report report = createReport(request, null);
        if (report.mayBeOutdated() && !request.getQuery().getFlag(ApiRequest.ALLOW_OUTDATED)) {
            throw request.getNode().getProver().createUnavailable();
        }
        return report;
    }

    private Endpoint createChange(HttpMethod method, String path, SettingsChange change, String... parameterNames) {
        return new Endpoint(method, path, Access.OPERATOR, request -> {
            request.getQuery().checkNames(parameterNames);
            return applyChange(request, change.createChange(request))
                    .thenApplyAsync(unused -> createReport(request, null));
        });
    }

    /** Completes once the log has acknowledged {@code change}, and this host's routers follow it. */
    private CompletableFuture<Void> applyChange(ApiRequest request, Change change) {
        return request.submitChange(change)
                .thenCompose(
                        receipt -> enforcement.updateRouters(request.getNode().getAsn()));
    }

    private CompletableFuture<Report> addExemption(ApiRequest request) throws IOException {
        request.getQuery().checkNames();
        Exemption exemption = Exemption.create(
                request.readBody(Exemption.Request.class), host.getClock().getWallMillis());
        EnforcementRules rules = new EnforcementRules(Mode.ENFORCE, Map.of(), 0, List.of(exemption));
        return applyChange(request, EnforcementChanges.addExemption(exemption.toRule()))
                .thenComposeAsync(unused -> hasExemptRoute(request.getNode().getAsn(), rules)
                        .completeOnTimeout(null, MATCH_TIMEOUT_SECONDS, TimeUnit.SECONDS))
                .thenApplyAsync(hasMatch -> createReport(request, hasMatch));
    }

    /** The routers also have malformed routes, and the tracker also those of other sessions. It may wait for its disk. */
    private CompletableFuture<Boolean> hasExemptRoute(int asn, EnforcementRules rules) {
        return enforcement.getRouters(asn).stream()
                .map(router -> router.hasExemptRoute(rules))
                .reduce(
                        leaks.hasExemptRoute(asn, rules),
                        (first, second) -> first.thenCombine(second, Boolean::logicalOr));
    }

    List<RouterEnforcement> getRouterStatuses(int asn) {
        return enforcement.getRouters(asn).stream()
                .flatMap(router -> router.listStatuses().stream())
                .toList();
    }

    private Report createReport(ApiRequest request, @Nullable Boolean exemptionMatches) {
        int asn = request.getNode().getAsn();
        StateView view = request.getNode().getProver().getView();
        EnforcementRules rules = enforcement.readRules(view);
        return new Report(
                Asn.toLong(asn),
                rules.getMode(),
                rules.getRouterModes(),
                rules.getMaxUnroutedPrefixes(),
                rules.getExemptions(),
                true,
                Enforcement.lacksSettings(view) || !view.logView().isUsable(host.getClock()),
                getRouterStatuses(asn),
                exemptionMatches);
    }

    private static Change setMode(ApiRequest request) throws IOException {
        ModeBody body = request.readBody(ModeBody.class);
        return Enforcement.createModeChange(
                Labels.parse(Mode.class, "mode", requireValue("request body: mode", body.mode())), body.router());
    }

    private static Change setLimit(ApiRequest request) throws IOException {
        return EnforcementChanges.setMaxUnroutedPrefixes(requireValue(
                "request body: max_unrouted_prefixes",
                request.readBody(LimitBody.class).maxUnroutedPrefixes()));
    }

    private static Change removeExemption(ApiRequest request) {
        return EnforcementChanges.removeExemption(
                requireValue("query parameter id", request.getQuery().findText("id")));
    }

    private static <T> T requireValue(String name, @Nullable T value) {
        if (value == null) {
            throw new BadInputException(name + " is missing");
        }
        return value;
    }

    /** The cursor is the position of a router and the index of its next route. */
    private CompletableFuture<RoutePage> listRoutes(ApiRequest request) {
        Query query = request.getQuery();
        query.checkNames("cursor", "limit");
        int limit = query.getCount("limit", DEFAULT_LIMIT, MAX_LIMIT);
        String cursor = query.findText("cursor");
        if (limit == 0) {
            throw new BadInputException("query parameter limit: 0 is not an integer from 1 to " + MAX_LIMIT);
        }
        if (cursor != null && !cursor.matches("\\d{1,9}-\\d{1,9}")) {
            throw new BadInputException("query parameter cursor is not the next_cursor of a page");
        }
        String[] position = (cursor == null ? "0-0" : cursor).split("-", -1);
        return readPage(
                enforcement.getRouters(request.getNode().getAsn()),
                Integer.parseInt(position[0]),
                Integer.parseInt(position[1]),
                limit);
    }

    /** A page has the routes of one router. */
    private static CompletableFuture<RoutePage> readPage(
            List<EnforcedRouter> routers, int routerIndex, int firstIndex, int limit) {
        if (routerIndex >= routers.size()) {
            return CompletableFuture.completedFuture(new RoutePage(List.of(), null));
        }
        return routers.get(routerIndex)
                .listRejectedRoutes(firstIndex, limit + 1)
                .thenComposeAsync(routes -> {
                    if (routes.isEmpty()) {
                        return readPage(routers, routerIndex + 1, 0, limit);
                    }
                    String nextCursor = routerIndex + 1 < routers.size() ? (routerIndex + 1) + "-0" : null;
                    return CompletableFuture.completedFuture(
                            routes.size() > limit
                                    ? new RoutePage(
                                            routes.subList(0, limit),
                                            routerIndex + "-"
                                                    + routes.get(limit).index())
                                    : new RoutePage(routes, nextCursor));
                });
    }
}
