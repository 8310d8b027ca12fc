package org.hopproof.http.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.BadInputException;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Asn;
import org.hopproof.leaks.LeakTracker;
import org.hopproof.node.Host;
import org.hopproof.prover.SettingsCoordinator;
import org.hopproof.prover.replication.Partner;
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
    static final String LOST_SETTINGS_MESSAGE = "the enforcement settings may lack a change, as after an old disk or"
            + " backup or in a partition, so no route is rejected; check 'hopproof enforcement show --allow-outdated',"
            + " then run 'hopproof enforcement mode'";

    private static final long MATCH_TIMEOUT_SECONDS = 2;
    private static final int DEFAULT_LIMIT = 100;
    private static final int MAX_LIMIT = 5000;
    private static final long REPLICATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final Executor REPLICATION_POLL = CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS);

    /**
     * @param replicated whether every other host of the network has saved these settings
     * @param mayBeOutdated whether the settings are lost; {@code mode} is then the fallback, not one that was set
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
    private interface Change {
        void apply(int asn, ApiRequest request) throws IOException;
    }

    List<Endpoint> createEndpoints() {
        return List.of(
                new Endpoint(HttpMethod.GET, "enforcement", Access.ROUTER, this::readReport),
                new Endpoint(HttpMethod.GET, "enforcement/routes", Access.ROUTER, this::listRoutes),
                new Endpoint(HttpMethod.POST, "enforcement/release", Access.OPERATOR, this::releaseHolds),
                createChange(HttpMethod.PUT, "enforcement/mode", this::setMode),
                createChange(HttpMethod.PUT, "enforcement/limit", this::setLimit),
                createChange(
                        HttpMethod.DELETE,
                        "enforcement/limit",
                        (asn, request) -> enforcement.setMaxUnroutedPrefixes(asn, null)),
                new Endpoint(HttpMethod.POST, "enforcement/exemptions", Access.OPERATOR, this::addExemption),
                createChange(HttpMethod.DELETE, "enforcement/exemptions", this::removeExemption, "id"));
    }

    /** Concerns only this host and the present outage, so nothing is saved or logged. */
    private CompletableFuture<Release> releaseHolds(ApiRequest request) {
        request.getQuery().checkNames();
        long asn = Asn.toLong(request.getNode().getAsn());
        return request.getNode().getWatchedTable().releaseHolds().thenApplyAsync(count -> new Release(asn, count));
    }

    private CompletableFuture<Report> readReport(ApiRequest request) {
        request.getQuery().checkNames("allow_outdated");
        boolean isOutdatedAllowed = request.getQuery().getFlag("allow_outdated");
        return host.getProvers()
                .getSettingsCoordinator()
                .fetchSettings(request.getNode().getProver())
                .thenComposeAsync(unused -> {
                    Report report = createReport(request.getNode().getAsn(), null);
                    if (report.mayBeOutdated() && !isOutdatedAllowed) {
                        return CompletableFuture.failedFuture(
                                new ApiException(HttpResponseStatus.SERVICE_UNAVAILABLE, LOST_SETTINGS_MESSAGE));
                    }
                    return CompletableFuture.completedFuture(report);
                });
    }

    private Endpoint createChange(HttpMethod method, String path, Change change, String... parameterNames) {
        return new Endpoint(method, path, Access.OPERATOR, request -> {
            request.getQuery().checkNames(parameterNames);
            return applyChange(request, change)
                    .thenApply(unused -> createReport(request.getNode().getAsn(), null));
        });
    }

    /** Completes once {@code change} is saved, in effect, and on the standbys that answer. */
    private CompletableFuture<Void> applyChange(ApiRequest request, Change change) throws ApiException {
        int asn = request.getNode().getAsn();
        SettingsCoordinator coordinator = host.getProvers().getSettingsCoordinator();
        coordinator.prepareChange(request.getNode().getProver());
        try {
            change.apply(asn, request);
        } catch (IOException e) {
            throw new ApiException(
                    HttpResponseStatus.SERVICE_UNAVAILABLE,
                    "cannot save the enforcement settings: " + e.getMessage() + "; the change is not in effect");
        }
        long startNanos = host.getClock().getMonotonicNanos();
        return CompletableFuture.allOf(enforcement.whenApplied(asn), coordinator.whenLogged())
                .thenComposeAsync(unused -> whenReplicated(asn, startNanos));
    }

    private CompletableFuture<Void> whenReplicated(int asn, long startNanos) {
        long elapsedNanos = host.getClock().getMonotonicNanos() - startNanos;
        if (elapsedNanos < REPLICATION_TIMEOUT_NANOS
                && findUnconfirmedPartners(asn).stream().anyMatch(partner -> partner.isAwaited(elapsedNanos))) {
            return CompletableFuture.supplyAsync(() -> whenReplicated(asn, startNanos), REPLICATION_POLL)
                    .thenCompose(completion -> completion);
        }
        return CompletableFuture.completedFuture(null);
    }

    private CompletableFuture<Report> addExemption(ApiRequest request) throws ApiException {
        request.getQuery().checkNames();
        int asn = request.getNode().getAsn();
        List<Exemption> added = new ArrayList<>();
        return applyChange(
                        request,
                        (unusedAsn, unusedRequest) ->
                                added.add(enforcement.addExemption(asn, request.readBody(Exemption.Request.class))))
                .thenCompose(unused -> hasExemptRoute(asn, new EnforcementRules(Mode.ENFORCE, Map.of(), 0, added))
                        .completeOnTimeout(null, MATCH_TIMEOUT_SECONDS, TimeUnit.SECONDS))
                .thenApplyAsync(hasMatch -> createReport(asn, hasMatch));
    }

    /** The routers also have malformed routes, and the tracker also those of other sessions. It may wait for its disk. */
    private CompletableFuture<Boolean> hasExemptRoute(int asn, EnforcementRules rules) {
        return enforcement.getRouters(asn).stream()
                .map(router -> router.hasExemptRoute(rules))
                .reduce(
                        leaks.hasExemptRoute(asn, rules),
                        (first, second) -> first.thenCombine(second, Boolean::logicalOr));
    }

    List<Partner> findUnconfirmedPartners(int asn) {
        return host.getProvers().getPartners().stream()
                .filter(partner -> !enforcement.getSettings().isConfirmed(asn, partner))
                .toList();
    }

    List<RouterEnforcement> getRouterStatuses(int asn) {
        return enforcement.getRouters(asn).stream()
                .flatMap(router -> router.listStatuses().stream())
                .toList();
    }

    private Report createReport(int asn, @Nullable Boolean exemptionMatches) {
        boolean isLost = enforcement.getSettings().isLost(asn);
        EnforcementRules rules = enforcement.readRules(asn, isLost);
        return new Report(
                Asn.toLong(asn),
                rules.getMode(),
                rules.getRouterModes(),
                rules.getMaxUnroutedPrefixes(),
                rules.getExemptions(),
                findUnconfirmedPartners(asn).isEmpty(),
                isLost,
                getRouterStatuses(asn),
                exemptionMatches);
    }

    private void setMode(int asn, ApiRequest request) throws IOException {
        ModeBody body = request.readBody(ModeBody.class);
        Mode mode = Labels.parse(Mode.class, "mode", requireValue("request body: mode", body.mode()));
        if (body.router() == null) {
            enforcement.setMode(asn, mode);
        } else {
            enforcement.setRouterMode(asn, body.router(), mode);
        }
    }

    private void setLimit(int asn, ApiRequest request) throws IOException {
        Integer prefixCount = request.readBody(LimitBody.class).maxUnroutedPrefixes();
        enforcement.setMaxUnroutedPrefixes(asn, requireValue("request body: max_unrouted_prefixes", prefixCount));
    }

    private void removeExemption(int asn, ApiRequest request) throws IOException {
        enforcement.removeExemption(
                asn, requireValue("query parameter id", request.getQuery().findText("id")));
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
