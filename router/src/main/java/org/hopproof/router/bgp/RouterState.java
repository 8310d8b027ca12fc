package org.hopproof.router.bgp;

import io.netty.channel.EventLoop;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.Family;
import org.hopproof.router.enforcement.EnforcedRouter;
import org.hopproof.router.enforcement.EnforcementRules;
import org.hopproof.router.enforcement.Mode;
import org.hopproof.router.enforcement.RejectedRoute;
import org.hopproof.router.enforcement.RouterEnforcement;
import org.hopproof.router.facts.FilteringRouter;
import org.hopproof.router.session.LeakInspector;
import org.hopproof.router.session.RouterStatus;
import org.jspecify.annotations.Nullable;

/**
 * Joins one router's sessions: the one that sends candidate routes and the one that receives verdicts, which may be the
 * same. A new session replaces the one that had its function. Runs on its listener's event loop, except for
 * the methods of {@link EnforcedRouter}, which are thread-safe.
 */
final class RouterState implements EnforcedRouter {
    final NetworkRouters networkRouters;
    private final String address;
    private final EventLoop eventLoop;
    private EnforcementRules rules;
    private Mode mode;
    private volatile RouterEnforcement status;
    private volatile @Nullable ImportTokens importTokens;

    /** Whether the router only sends routes. The report of the import filter then stands for it. */
    private volatile boolean isFiltering;

    private @Nullable BgpSession candidateSession;
    private @Nullable CandidateRoutes routes;
    private @Nullable BgpSession verdictSession;
    private @Nullable VerdictSender sender;

    /** {@code networkRouters} are all routers of the network, which share {@code eventLoop}. */
    RouterState(InetAddress address, EnforcementRules rules, EventLoop eventLoop, NetworkRouters networkRouters) {
        this.address = NetUtil.toAddressString(address);
        this.eventLoop = eventLoop;
        this.networkRouters = networkRouters;
        this.rules = rules;
        mode = rules.getRouterMode(this.address);
        status = RouterEnforcement.createEmpty(this.address, mode);
    }

    @Override
    public CompletableFuture<Void> applyRules(EnforcementRules newRules) {
        return CompletableFuture.runAsync(
                () -> {
                    rules = newRules;
                    selectMode();
                    if (routes != null) {
                        routes.applyRules();
                    }
                    sendQueuedRoutes();
                },
                eventLoop);
    }

    private void selectMode() {
        mode = sender != null && sender.isStrict ? rules.getStrictMode(address) : rules.getRouterMode(address);
    }

    @Override
    public List<RouterEnforcement> listStatuses() {
        return isFiltering ? List.of() : List.of(getStatus());
    }

    RouterEnforcement getStatus() {
        ImportTokens tokens = importTokens;
        return tokens == null ? status : status.withInvalidTokens(tokens.countInvalidRoutes());
    }

    @Override
    public CompletableFuture<List<RejectedRoute>> listRejectedRoutes(int firstIndex, int limit) {
        return CompletableFuture.supplyAsync(
                () -> routes == null || isFiltering
                        ? List.of()
                        : new RejectedRouteListing(routes, address).listRoutes(firstIndex, limit),
                eventLoop);
    }

    @Override
    public CompletableFuture<Map<Integer, RejectedRoute>> findRejectedRoutes(String session, List<Update> leaks) {
        if (!session.equals(RouterStatus.describeBgpSession(address))) {
            return CompletableFuture.completedFuture(Map.of());
        }
        return CompletableFuture.supplyAsync(
                () -> routes == null || isFiltering
                        ? Map.of()
                        : new RejectedRouteListing(routes, address).findRoutes(leaks),
                eventLoop);
    }

    @Override
    public CompletableFuture<Boolean> hasExemptRoute(EnforcementRules exemptions) {
        return CompletableFuture.supplyAsync(
                () -> routes != null && new RejectedRouteListing(routes, address).hasExemptRoute(exemptions),
                eventLoop);
    }

    EnforcementRules getRules() {
        return rules;
    }

    boolean isReportOnly() {
        return mode == Mode.REPORT_ONLY;
    }

    void setCandidateSession(BgpSession session, CandidateRoutes sessionRoutes) {
        if (candidateSession != null) {
            candidateSession.resetSession("a new session sends the router's candidate routes");
        }
        candidateSession = session;
        routes = sessionRoutes;
        routes.returnedRoutes.setSender(sender);
    }

    void setVerdictSession(BgpSession session, VerdictSender sessionSender) {
        if (verdictSession != null) {
            verdictSession.resetSession("a new session receives the router's verdicts");
        }
        verdictSession = session;
        sender = sessionSender;
        selectMode();
        if (routes != null) {
            routes.returnedRoutes.setSender(sender);
        }
    }

    /** Without candidates the returned routes would go stale, so their session is reset and the router drops them. */
    void removeSession(BgpSession session) {
        if (session == verdictSession) {
            verdictSession = null;
            sender = null;
            selectMode();
            if (routes != null) {
                routes.returnedRoutes.setSender(null);
            }
        }
        if (session == candidateSession && routes != null) {
            routes.close();
            routes = null;
            candidateSession = null;
            if (verdictSession != null) {
                verdictSession.resetSession("the router's session for candidate routes ended");
            }
        }
        publishStatus();
    }

    void sendQueuedRoutes() {
        if (routes != null) {
            routes.returnedRoutes.sendQueuedRoutes();
        }
        publishStatus();
    }

    LeakInspector createInspector(int asn) {
        return routes == null ? leak -> FilteringRouter.HAS_OTHER_ROUTE : new CandidateInspector(routes, asn);
    }

    private void publishStatus() {
        importTokens = routes == null ? null : routes.importTokens;
        isFiltering = routes != null && sender == null;
        status = routes == null ? RouterEnforcement.createEmpty(address, mode) : routes.createStatus(address, mode);
    }

    void resendRoutes(Family family) {
        if (routes != null) {
            routes.returnedRoutes.resendRoutes(family);
        }
    }
}
