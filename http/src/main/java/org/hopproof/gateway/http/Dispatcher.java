package org.hopproof.gateway.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.hopproof.core.path.Asn;
import org.hopproof.node.host.Host;
import org.hopproof.node.host.Node;
import org.hopproof.node.store.Access;

/** Checks a request head, authenticates it and selects its exchange. Thread-safe once the paths are added. */
final class Dispatcher {
    /** Serves a GET without a credential, on a worker thread. It returns what an {@link Endpoint.Handler} may. */
    @FunctionalInterface
    interface PublicHandler {
        Object handleQuery(Query query) throws IOException;
    }

    /** Starts the exchange of an authenticated request, on the connection's event loop. */
    @FunctionalInterface
    interface ExchangeFactory {
        Exchange openExchange(Node node, Access access, Query query, HttpConnection connection) throws ApiException;
    }

    private record Operation(Access access, ExchangeFactory factory) {}

    private static final int MAX_BODY_LENGTH = 4 << 20;
    private static final Pattern NETWORK_PATH = Pattern.compile("/v1/networks/([^/]+)/(.+)");
    private static final Pattern BEARER = Pattern.compile("(?i)Bearer +(\\S+)");

    private final Host host;
    private final OriginGuard guard;
    private final Executor workers;
    private final Map<String, PublicHandler> publicHandlers = new HashMap<>();
    private final Map<String, Map<HttpMethod, Operation>> operations = new HashMap<>();

    Dispatcher(Host host, OriginGuard guard, Executor workers) {
        this.host = host;
        this.guard = guard;
        this.workers = workers;
    }

    void addPublicPath(String path, PublicHandler handler) {
        publicHandlers.put(path, handler);
    }

    void addEndpoint(Endpoint endpoint) {
        addOperation(
                endpoint.method(),
                endpoint.path(),
                endpoint.access(),
                (node, access, query, connection) -> new BufferedExchange(
                        connection,
                        workers,
                        MAX_BODY_LENGTH,
                        body -> endpoint.handler().handleRequest(new ApiRequest(node, access, query, body))));
    }

    void addOperation(HttpMethod method, String path, Access access, ExchangeFactory factory) {
        operations.computeIfAbsent(path, ignored -> new TreeMap<>()).put(method, new Operation(access, factory));
    }

    /** Returns each operation that needs a credential, as its method and its path template. */
    List<String> listOperations() {
        return operations.entrySet().stream()
                .flatMap(path -> path.getValue().keySet().stream()
                        .map(method -> method + " /v1/networks/{asn}/" + path.getKey()))
                .toList();
    }

    Exchange openExchange(HttpRequest request, HttpConnection connection) throws ApiException {
        guard.checkHeaders(request.headers());
        Query query = new Query(request.uri());
        PublicHandler publicHandler = publicHandlers.get(query.getPath());
        if (publicHandler != null) {
            checkMethod(request.method(), Set.of(HttpMethod.GET, HttpMethod.HEAD));
            return new BufferedExchange(connection, workers, 0, body -> publicHandler.handleQuery(query));
        }
        Matcher path = NETWORK_PATH.matcher(query.getPath());
        Map<HttpMethod, Operation> byMethod = path.matches() ? operations.get(path.group(2)) : null;
        if (byMethod == null) {
            throw new ApiException(HttpResponseStatus.NOT_FOUND, "no such path; /openapi.yaml lists them");
        }
        checkMethod(request.method(), byMethod.keySet());
        Operation operation = Objects.requireNonNull(byMethod.get(request.method()));
        int asn = Asn.parse(path.group(1));
        Node node = host.findNode(asn);
        if (node == null) {
            throw new ApiException(HttpResponseStatus.NOT_FOUND, "this host runs no node for " + Asn.format(asn));
        }
        String credential = parseCredential(request);
        Access access = node.authenticate(credential);
        if (access == null) {
            throw new ApiException(
                    HttpResponseStatus.UNAUTHORIZED, "the credential is not valid for " + Asn.format(asn));
        }
        if (!access.includes(operation.access())) {
            throw new ApiException(
                    HttpResponseStatus.FORBIDDEN,
                    path.group(2) + " needs the operator credential; this is the router credential");
        }
        connection.scheduleCredentialCheck(() -> node.authenticate(credential) == access);
        return operation.factory().openExchange(node, access, query, connection);
    }

    private static void checkMethod(HttpMethod method, Set<HttpMethod> allowed) throws ApiException {
        if (!allowed.contains(method)) {
            throw new ApiException(
                    HttpResponseStatus.METHOD_NOT_ALLOWED, "method " + method + " is not one of " + allowed);
        }
    }

    private static String parseCredential(HttpRequest request) throws ApiException {
        Matcher bearer = BEARER.matcher(request.headers().get(HttpHeaderNames.AUTHORIZATION, ""));
        if (!bearer.matches()) {
            throw new ApiException(HttpResponseStatus.UNAUTHORIZED, "expected 'Authorization: Bearer CREDENTIAL'");
        }
        return bearer.group(1);
    }
}
