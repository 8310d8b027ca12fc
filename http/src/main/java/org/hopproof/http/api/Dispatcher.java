package org.hopproof.http.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.security.MessageDigest;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hopproof.core.path.Asn;
import org.hopproof.net.Clock;
import org.hopproof.net.rpc.RpcException;
import org.hopproof.node.Host;
import org.hopproof.node.Node;
import org.hopproof.prover.Prover;
import org.hopproof.prover.ProverStatus;
import org.hopproof.prover.ProverUnavailableException;
import org.hopproof.prover.state.StateStatus;
import org.hopproof.prover.state.StateView;
import org.hopproof.prover.state.States;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.Credentials;
import org.jspecify.annotations.Nullable;

/** Checks a request head, authenticates it and selects its exchange. Thread-safe once the paths are added. */
final class Dispatcher {
    /** Starts the exchange of an authenticated request, on the connection's event loop. */
    @FunctionalInterface
    interface ExchangeFactory {
        Exchange openExchange(Node node, Access access, Query query, HttpConnection connection) throws ApiException;
    }

    /** Like {@link ExchangeFactory}, with the presented credential. */
    @FunctionalInterface
    private interface OperationFactory {
        Exchange openExchange(Node node, Access access, String credential, Query query, HttpConnection connection)
                throws ApiException;
    }

    private record Operation(
            String path,
            Access access,
            OperationFactory factory,
            @Nullable Endpoint endpoint) {}

    static final String METRICS_PATH = "/metrics";

    private static final int MAX_STARTING_SYNC_COUNT = 100;
    private static final Executor STARTING_SYNC_DELAY = CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);
    private static final Pattern NETWORK_PATH = Pattern.compile("/v1/networks/([^/]+)/(.+)");
    private static final Set<HttpMethod> READ_METHODS = Set.of(HttpMethod.GET, HttpMethod.HEAD);
    private static final Pattern BEARER = Pattern.compile("(?i)Bearer +(\\S+)");

    /** Operations that disclose nothing private without the log, and so accept a credential that it has not confirmed. */
    private static final Set<String> LOG_INDEPENDENT_PATHS =
            Set.of("/status", "/metrics", "status", "verify", "batch", "enforcement/release", "enforcement/filters");

    /** The states in which the log does not show this host a record, so it cannot know the current credentials. */
    private static final Set<StateStatus> UNCONFIRMED_STATES = EnumSet.of(
            StateStatus.NOT_ADMITTED,
            StateStatus.ACCESS_DENIED,
            StateStatus.NO_RECORD,
            StateStatus.REMOVED,
            StateStatus.NEWER_FORMAT,
            StateStatus.KEYS_LOST);

    private final Host host;
    private final OriginGuard guard;
    private final WorkerPools workers;
    private final Quota routerQuota = new Quota(Access.ROUTER);
    private final Quota operatorQuota = new Quota(Access.OPERATOR);
    private final Quota metricsQuota = Quota.createForMetrics();
    private final Map<String, Supplier<ApiResponse>> publicResponses = new HashMap<>();
    private final Map<String, Operation> hostOperations = new HashMap<>();
    private final Map<String, Map<HttpMethod, Operation>> operations = new HashMap<>();

    /** Serves the metrics credential. */
    private @Nullable OperationFactory metricsFactory;

    Dispatcher(Host host, OriginGuard guard, WorkerPools workers) {
        this.host = host;
        this.guard = guard;
        this.workers = workers;
    }

    /** Serves a GET without a credential. {@code response} runs on the event loop and must be of bounded size. */
    void addPublicPath(String path, Supplier<ApiResponse> response) {
        publicResponses.put(path, response);
    }

    /** Serves a GET about the whole host, to a credential of any of its networks. */
    void addHostPath(String path, Access access, Endpoint.Handler handler) {
        hostOperations.put(path, new Operation(path, access, createFactory(handler), null));
        if (path.equals(METRICS_PATH)) {
            metricsFactory = createFactory(handler, unused -> workers.getMetricsPool());
        }
    }

    void addEndpoint(Endpoint endpoint) {
        addOperation(
                endpoint.method(),
                new Operation(endpoint.path(), endpoint.access(), createFactory(endpoint.handler()), endpoint));
    }

    private OperationFactory createFactory(Endpoint.Handler handler) {
        return createFactory(handler, workers::getHandlerPool);
    }

    private static OperationFactory createFactory(Endpoint.Handler handler, Function<Access, Executor> poolSelector) {
        return (node, access, credential, query, connection) -> new BufferedExchange(
                connection,
                poolSelector.apply(access),
                (body, caller) -> handler.handleRequest(new ApiRequest(node, access, query, body, credential, caller)));
    }

    void addOperation(HttpMethod method, String path, Access access, ExchangeFactory factory) {
        addOperation(
                method,
                new Operation(
                        path,
                        access,
                        (node, granted, credential, query, connection) ->
                                factory.openExchange(node, granted, query, connection),
                        null));
    }

    private void addOperation(HttpMethod method, Operation operation) {
        operations.computeIfAbsent(operation.path(), ignored -> new TreeMap<>()).put(method, operation);
    }

    /** Returns each operation that needs a credential, as its method and its path template. */
    List<String> listOperations() {
        Stream<String> networkOperations = operations.entrySet().stream()
                .flatMap(path -> path.getValue().keySet().stream()
                        .map(method -> method + " /v1/networks/{asn}/" + path.getKey()));
        return Stream.concat(hostOperations.keySet().stream().map(path -> "GET " + path), networkOperations)
                .toList();
    }

    Exchange openExchange(HttpRequest request, HttpConnection connection) throws ApiException {
        guard.checkHeaders(request.headers());
        Query query = new Query(request.uri());
        Supplier<ApiResponse> publicResponse = publicResponses.get(query.getPath());
        if (publicResponse != null) {
            checkMethod(request.method(), READ_METHODS);
            connection.sendResponse(publicResponse.get());
            return Exchange.DISCARD;
        }
        Operation hostOperation = hostOperations.get(query.getPath());
        if (hostOperation != null) {
            checkMethod(request.method(), READ_METHODS);
            String credential = parseCredential(request, query);
            query.checkNames();
            try {
                return credential.startsWith(Credentials.METRICS_PREFIX)
                        ? openMetrics(hostOperation, credential, query, connection)
                        : openOperation(
                                hostOperation,
                                findOwner(node -> node.authenticate(credential) != null),
                                credential,
                                query,
                                connection);
            } catch (ProverUnavailableException e) {
                if (!query.getPath().equals(METRICS_PATH)) {
                    throw e;
                }
                connection.sendResponse(Metrics.formatOutdated(countUncheckedByState()));
                return Exchange.DISCARD;
            }
        }
        Matcher path = NETWORK_PATH.matcher(query.getPath());
        Map<HttpMethod, Operation> byMethod = path.matches() ? operations.get(path.group(2)) : null;
        if (byMethod == null) {
            throw new ApiException(HttpResponseStatus.NOT_FOUND, "no such path; /openapi.yaml lists them");
        }
        checkMethod(request.method(), byMethod.keySet());
        int asn = Asn.parse(path.group(1));
        Node node = host.findNode(asn);
        if (node == null) {
            throw new ApiException(HttpResponseStatus.NOT_FOUND, "this host runs no node for " + Asn.format(asn));
        }
        Operation operation = Objects.requireNonNull(byMethod.get(request.method()));
        return openOperation(operation, node, parseCredential(request, query), query, connection);
    }

    private Exchange openMetrics(Operation operation, String credential, Query query, HttpConnection connection)
            throws ApiException {
        Node node = findOwner(owner -> hasMetricsCredential(owner, credential));
        connection.admitRequest(metricsQuota, () -> hasMetricsCredential(node, credential));
        return Objects.requireNonNull(metricsFactory)
                .openExchange(node, operation.access(), credential, query, connection);
    }

    private static boolean hasMetricsCredential(Node node, String credential) {
        String expected = node.getProver().findMetricsCredential();
        return expected != null && MessageDigest.isEqual(expected.getBytes(UTF_8), credential.getBytes(UTF_8));
    }

    private Node findOwner(Predicate<Node> isOwner) throws ApiException {
        for (Node node : host.getNodes()) {
            if (isOwner.test(node)) {
                return node;
            }
        }
        host.getNodes().forEach(Dispatcher::checkHasCredentials);
        throw new ApiException(
                HttpResponseStatus.UNAUTHORIZED, "the credential is not valid for any network of this host");
    }

    private Exchange openOperation(
            Operation operation, Node node, String credential, Query query, HttpConnection connection)
            throws ApiException {
        Endpoint endpoint = operation.endpoint();
        boolean isSyncing = endpoint != null && needsSync(endpoint, query);
        Access access = authorizeRequest(
                operation, node, credential, query, !isSyncing && !LOG_INDEPENDENT_PATHS.contains(operation.path()));
        connection.admitRequest(
                access == Access.OPERATOR ? operatorQuota : routerQuota, () -> node.authenticate(credential) == access);
        if (!isSyncing) {
            return operation.factory().openExchange(node, access, credential, query, connection);
        }
        Endpoint.Handler handler = Objects.requireNonNull(endpoint).handler();
        Executor pool = workers.getHandlerPool(access);
        return new BufferedExchange(
                connection,
                pool,
                (body, caller) -> syncLog(node)
                        .thenComposeAsync(
                                unused -> BufferedExchange.callHandler(
                                        (content, sender) -> {
                                            // The sync may have brought a replacement of the credential.
                                            authorizeRequest(operation, node, credential, query, true);
                                            return handler.handleRequest(
                                                    new ApiRequest(node, access, query, content, credential, sender));
                                        },
                                        body,
                                        caller),
                                pool));
    }

    /** Returns whether the request reads a network's record. A change of policy does, for the checks that precede it. */
    private static boolean needsSync(Endpoint endpoint, Query query) {
        if (endpoint.method().equals(HttpMethod.GET)) {
            return (endpoint.access() == Access.OPERATOR || endpoint.path().equals("enforcement"))
                    && !query.getFlag(ApiRequest.ALLOW_OUTDATED);
        }
        return endpoint.path().startsWith("policy") && (query.getFlag("dry_run") || !query.getFlag(ApiRequest.FORCE));
    }

    /** Completes once the network's view has every change that was acknowledged before the call. */
    private static CompletableFuture<?> syncLog(Node node) {
        Prover prover = node.getProver();
        return syncUntilStarted(prover, MAX_STARTING_SYNC_COUNT)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        prover.getView().status() == StateStatus.ACCESS_DENIED
                                ? prover.createUnavailable()
                                : new ApiException(
                                        HttpResponseStatus.SERVICE_UNAVAILABLE,
                                        Asn.format(node.getAsn()) + ": "
                                                + RpcException.from(failure).getMessage()
                                                + "; nothing has changed. A read with --allow-outdated, or"
                                                + " allow_outdated=true in the API, needs no log")));
    }

    /** A network is starting until the host's own write has committed, such as that of its first record. */
    private static CompletableFuture<Void> syncUntilStarted(Prover prover, int remainingCount) {
        return prover.syncNow()
                .thenCompose(view -> prover.getView().status() != StateStatus.STARTING || remainingCount == 0
                        ? CompletableFuture.completedFuture(null)
                        : CompletableFuture.runAsync(() -> {}, STARTING_SYNC_DELAY)
                                .thenCompose(unused -> syncUntilStarted(prover, remainingCount - 1)));
    }

    /** Returns whether the log has shown the network's credentials: lately, if another host could have replaced them. */
    static boolean areCredentialsConfirmed(StateView view, Clock clock) {
        NetworkState state = view.cached();
        return view.logView().isSynced()
                && !UNCONFIRMED_STATES.contains(view.status())
                && (view.logView().isUsable(clock)
                        || (state != null && States.listHosts(state).size() == 1));
    }

    /** A host with an empty data directory knows no credential until it has read the record. */
    private static boolean hasCredentials(Node node) {
        return node.getProver().findMetricsCredential() != null;
    }

    private static void checkHasCredentials(Node node) {
        if (!hasCredentials(node)) {
            throw node.getProver().createUnavailable();
        }
    }

    private Map<ProverStatus.State, Integer> countUncheckedByState() {
        return host.getNodes().stream()
                .filter(node -> !hasCredentials(node))
                .collect(Collectors.toMap(
                        node -> node.getProver().getStatus().state(), node -> 1, Integer::sum, TreeMap::new));
    }

    /** @param needsConfirmation whether the log must show that {@code credential} has not been replaced */
    private Access authorizeRequest(
            Operation operation, Node node, String credential, Query query, boolean needsConfirmation)
            throws ApiException {
        boolean isConfirmed = areCredentialsConfirmed(node.getProver().getView(), host.getClock());
        Access access = node.authenticate(credential);
        if (access == null) {
            checkHasCredentials(node);
            throw new ApiException(
                    HttpResponseStatus.UNAUTHORIZED, "the credential is not valid for " + Asn.format(node.getAsn()));
        }
        if (!access.includes(operation.access())) {
            throw new ApiException(
                    HttpResponseStatus.FORBIDDEN,
                    query.getPath() + " needs the operator credential; this is the router credential");
        }
        if (needsConfirmation && !isConfirmed) {
            throw node.getProver().createUnavailable();
        }
        return access;
    }

    private static void checkMethod(HttpMethod method, Set<HttpMethod> allowed) throws ApiException {
        if (!allowed.contains(method)) {
            throw new ApiException(
                    HttpResponseStatus.METHOD_NOT_ALLOWED, "method " + method + " is not one of " + allowed);
        }
    }

    private static String parseCredential(HttpRequest request, Query query) throws ApiException {
        Matcher bearer = BEARER.matcher(request.headers().get(HttpHeaderNames.AUTHORIZATION, ""));
        if (!bearer.matches()) {
            throw new ApiException(HttpResponseStatus.UNAUTHORIZED, "expected 'Authorization: Bearer CREDENTIAL'");
        }
        if (bearer.group(1).startsWith(Credentials.METRICS_PREFIX)
                && !query.getPath().equals(METRICS_PATH)) {
            throw new ApiException(
                    HttpResponseStatus.FORBIDDEN,
                    "the metrics credential opens only " + METRICS_PATH
                            + "; use the router or the operator credential");
        }
        return bearer.group(1);
    }
}
