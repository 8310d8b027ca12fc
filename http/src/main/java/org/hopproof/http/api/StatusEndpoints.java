package org.hopproof.http.api;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Asn;
import org.hopproof.leaks.LeakCounts;
import org.hopproof.log.directory.Directory;
import org.hopproof.node.Host;
import org.hopproof.node.Node;
import org.hopproof.prover.CommittedPolicy;
import org.hopproof.prover.Prover;
import org.hopproof.prover.ProverStatus;
import org.hopproof.prover.state.StateView;
import org.hopproof.prover.state.States;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.store.Access;
import org.hopproof.router.enforcement.Enforcement;
import org.hopproof.router.session.RouterStatus;

/** Health, status and metrics. Thread-safe. */
record StatusEndpoints(
        Host host, NodeServices services, PolicyMonitor policies, EventLoopMonitor eventLoops, boolean isTlsOnly) {
    private static final int MAX_NAMED_NEIGHBOR_COUNT = 10;

    private record Health(boolean ready) {}

    void addTo(Dispatcher dispatcher) {
        dispatcher.addPublicPath("/health", this::getHealth);
        dispatcher.addHostPath("/status", Access.ROUTER, request -> getHostStatus());
        dispatcher.addHostPath("/status/questions", Access.OPERATOR, request -> countQuestions());
        dispatcher.addHostPath(Dispatcher.METRICS_PATH, Access.ROUTER, this::getMetrics);
        dispatcher.addEndpoint(new Endpoint(HttpMethod.GET, "status", Access.ROUTER, this::checkNetwork));
        dispatcher.addEndpoint(new Endpoint(
                HttpMethod.GET, "metrics-credential", Access.ROUTER, StatusEndpoints::getMetricsCredential));
    }

    private static Map<String, String> getMetricsCredential(ApiRequest request) {
        request.getQuery().checkNames();
        Prover prover = request.getNode().getProver();
        String credential = prover.findMetricsCredential();
        if (credential == null) {
            throw prover.createUnavailable();
        }
        return Map.of("credential", credential);
    }

    /** Only the routers of the credential's network are named. */
    private ApiResponse getMetrics(ApiRequest request) {
        int asn = request.getNode().getAsn();
        return Metrics.formatResponse(
                getHostStatus(),
                new EnforcementHealth(services.enforcement().getRouterStatuses()),
                new RouterMetrics(
                        services.getRouters(asn),
                        new EnforcementEndpoints(host, services.enforcement(), services.leaks())
                                .getRouterStatuses(asn)));
    }

    private ApiResponse getHealth() {
        boolean isReady =
                HostStatus.findProblems(host, eventLoops.countStalledLoops()).isEmpty();
        return ApiResponse.ofJson(
                isReady ? HttpResponseStatus.OK : HttpResponseStatus.SERVICE_UNAVAILABLE, new Health(isReady));
    }

    private HostStatus getHostStatus() {
        return HostStatus.read(host, services, eventLoops.countStalledLoops(), isTlsOnly);
    }

    /** The count of a network does not depend on its answers or on what its budget charged. */
    private Map<Long, Long> countQuestions() {
        Map<Long, Long> counts = new LinkedHashMap<>();
        host.getNodes().forEach(node -> counts.put(Asn.toLong(node.getAsn()), node.getReceivedQuestionCount()));
        return counts;
    }

    /** Only the operator learns what the policy lacks. */
    private List<String> findRouterWarnings(ApiRequest request, List<RouterStatus> routers) {
        List<String> warnings = new ArrayList<>();
        routers.stream()
                .filter(router -> !router.isEstablished())
                .forEach(router -> warnings.add("the router at " + router.address() + " has no "
                        + router.protocol().toUpperCase(Locale.ROOT) + " session"));
        routers.stream()
                .filter(router -> router.warning() != null)
                .forEach(router -> warnings.add("the " + router.describeSession() + " " + router.warning()));
        routers.stream()
                .filter(router -> router.memoryResetCount() > 0)
                .forEach(router -> warnings.add("the node closed the " + router.describeSession()
                        + ", because the routers' tables were at their memory limit; give it a larger heap"));
        routers.stream()
                .filter(router -> router.firstAsMismatchCount() > 0)
                .forEach(
                        router -> warnings.add(
                                router.firstAsMismatchCount() + " updates from the router at " + router.address()
                                        + " got no verdict, because their first AS is not the peer; the log names it. Add a transparent route server to 'route_servers'"));
        EnforcementEndpoints enforcement = new EnforcementEndpoints(host, services.enforcement(), services.leaks());
        int ownAsn = request.getNode().getAsn();
        warnings.addAll(new EnforcementHealth(enforcement.getRouterStatuses(ownAsn)).findWarnings());
        StateView view = request.getNode().getProver().getView();
        if (Enforcement.lacksSettings(view)
                && !services.enforcement().getRouters(ownAsn).isEmpty()) {
            warnings.add("this host lacks the current enforcement settings, so it rejects no route");
        }
        List<Long> unlisted =
                RouterSummary.findUnlistedNeighbors(request.getNode().getProver(), routers);
        if (!unlisted.isEmpty() && isConfirmedOperator(request)) {
            String names = unlisted.stream()
                    .limit(MAX_NAMED_NEIGHBOR_COUNT)
                    .map(asn -> "AS" + asn)
                    .collect(Collectors.joining(", "));
            warnings.add("the policy lacks " + unlisted.size() + " of the routers' neighbors (" + names
                    + (unlisted.size() > MAX_NAMED_NEIGHBOR_COUNT ? ", ..." : "") + "); run 'hopproof policy suggest'");
        }
        return warnings;
    }

    /** Each host of a network holds leaks on its own, and without the log it cannot learn what the others hold. */
    private List<String> findHoldWarnings(Node node, LeakCounts leaks) {
        List<String> warnings = new ArrayList<>();
        if (leaks.heldRouteCount() > 0) {
            EnforcementEndpoints enforcement = new EnforcementEndpoints(host, services.enforcement(), services.leaks());
            warnings.add(new EnforcementHealth(enforcement.getRouterStatuses(node.getAsn()))
                    .describeHolds(leaks.heldRouteCount()));
        }
        StateView view = node.getProver().getView();
        NetworkState state = view.cached();
        if (leaks.openIncidentCount() > 0
                && state != null
                && States.listHosts(state).size() > 1
                && !view.logView().isUsable(host.getClock())) {
            warnings.add("another host of this network may hold leaks, and a router rejects them until each host has"
                    + " released them; 'hopproof enforcement release' does that at each host that has a --profile");
        }
        return warnings;
    }

    /** Only the operator learns what contradicts the policy. */
    private CompletableFuture<NetworkStatus> checkNetwork(ApiRequest request) {
        request.getQuery().checkNames();
        CommittedPolicy current = request.getNode().getProver().findCurrent();
        if (current == null || !isConfirmedOperator(request)) {
            return CompletableFuture.completedFuture(getNetworkStatus(request, List.of()));
        }
        return policies.findWarnings(request.getNode(), current.policy())
                .thenApplyAsync(warnings -> getNetworkStatus(request, warnings));
    }

    private boolean isConfirmedOperator(ApiRequest request) {
        return request.getAccess() == Access.OPERATOR
                && Dispatcher.areCredentialsConfirmed(
                        request.getNode().getProver().getView(), host.getClock());
    }

    private NetworkStatus getNetworkStatus(ApiRequest request, List<String> policyWarnings) {
        Node node = request.getNode();
        ProverStatus status = node.getProver().getStatus();
        LeakCounts leaks = services.leaks().getCounts(node.getAsn());
        List<RouterStatus> routers = services.getRouters(node.getAsn());
        List<NetworkStatus.BlockedHop> blockedHops = node.getWatchedTable().listBlockedHops().stream()
                .map(hop -> new NetworkStatus.BlockedHop(Asn.toLong(hop.prover()), Asn.toLong(hop.subject())))
                .toList();
        List<String> warnings = findRouterWarnings(request, routers);
        warnings.addAll(findHoldWarnings(node, leaks));
        warnings.addAll(policyWarnings);
        if (isConfirmedOperator(request)) {
            warnings.addAll(services.leaks().getReports().describeReports(node.getAsn()));
        }
        blockedHops.stream()
                .limit(MAX_NAMED_NEIGHBOR_COUNT)
                .forEach(hop -> warnings.add(
                        "a route may leak, but the privacy budget of AS" + hop.asn() + " refuses the answer about AS"
                                + hop.subject() + "; ask its operator to run 'hopproof budget show'"));
        StateView view = node.getProver().getView();
        NetworkState state = view.cached();
        Directory directory = view.logView().directory();
        if (state != null && request.getAccess() == Access.OPERATOR) {
            warnings.addAll(node.getProver().listWarnings());
            warnings.addAll(RecordWarnings.findWarnings(
                    state, directory, host.getProvers().getFiles()));
        }
        if (state != null && request.getAccess() == Access.OPERATOR && state.getIsClaimSuspended()) {
            warnings.add("the commitment does not exclude providers outside the directory, so an unlisted ASN can"
                    + " hide a leak; see 'hopproof policy reset-claim'");
        }
        return new NetworkStatus(
                Asn.toLong(node.getAsn()),
                Labels.format(request.getAccess()),
                Labels.format(status.state()),
                status.epoch(),
                status.operatorAction(),
                warnings,
                node.getReceivedQuestionCount(),
                leaks.routeCount(),
                leaks.heldRouteCount(),
                leaks.unindexedRouteCount(),
                leaks.openIncidentCount(),
                leaks.unknownIncidentCount(),
                blockedHops,
                state == null
                        ? List.of()
                        : NetworkStatus.listHosts(
                                state, directory, host.getIdentity().getFingerprint()),
                true,
                host.getProvers().getSealingStatus(node.getProver()),
                routers.stream()
                        .map(router -> new NetworkStatus.Router(
                                router.protocol(),
                                router.address(),
                                router.isEstablished(),
                                router.since().toString(),
                                router.routeCount()))
                        .toList());
    }
}
