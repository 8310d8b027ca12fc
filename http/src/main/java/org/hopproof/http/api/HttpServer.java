package org.hopproof.http.api;

import io.netty.channel.Channel;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import org.hopproof.net.Address;
import org.hopproof.net.Clock;
import org.hopproof.net.Transport;
import org.hopproof.node.Host;

/**
 * A host's HTTP API and web page. It has its own threads, so that TLS, JSON and slow clients take no time from the
 * event loops that issue verdicts. Thread-safe.
 */
public final class HttpServer implements AutoCloseable {
    private static final int MAX_HEAD_LINE_LENGTH = 8 << 10;
    private static final int MAX_CONTENT_PART_LENGTH = 64 << 10;
    private static final WriteBufferWaterMark WRITE_BUFFER = new WriteBufferWaterMark(512 << 10, 1 << 20);

    private final ConnectionTable connections = new ConnectionTable();
    private final EventLoopMonitor eventLoops = new EventLoopMonitor();
    private final EventLoopMonitor ownEventLoops = new EventLoopMonitor();
    private final Clock clock;
    private final ListenerSecurity security;
    private final Transport transport;
    private final WorkerPools workers = new WorkerPools();
    private final Dispatcher dispatcher;
    private final Address address;

    private HttpServer(HttpSettings settings, Host host, NodeServices services) throws IOException {
        clock = host.getClock();
        security = new ListenerSecurity(settings, host.getIdentity());
        dispatcher = new Dispatcher(host, new OriginGuard(settings), workers);
        new VerdictEndpoints(host, services.leaks(), workers).addTo(dispatcher);
        new LeakEndpoints(services.leaks(), services.enforcement()).addTo(dispatcher);
        new StatusEndpoints(host, services, new PolicyMonitor(host, services), eventLoops, security.isTlsOnly())
                .addTo(dispatcher);
        dispatcher.addEndpoint(UndecidedRoutes.createEndpoint(host));
        BudgetEndpoints.createEndpoints().forEach(dispatcher::addEndpoint);
        CommitmentEndpoints.createEndpoints().forEach(dispatcher::addEndpoint);
        ConflictEndpoints.createEndpoints().forEach(dispatcher::addEndpoint);
        new EnforcementEndpoints(host, services.enforcement(), services.leaks())
                .createEndpoints()
                .forEach(dispatcher::addEndpoint);
        dispatcher.addEndpoint(new FilterEndpoint(services).createEndpoint());
        new PolicyEndpoints(services).createEndpoints().forEach(dispatcher::addEndpoint);
        addResource("/", "index.html", "text/html");
        addResource("/page.css", "page.css", "text/css");
        for (String script : List.of(
                "api",
                "budget",
                "changes",
                "dom",
                "enforcement",
                "evidence",
                "health",
                "leaks",
                "page",
                "ramps",
                "session",
                "verify",
                "view")) {
            addResource("/" + script + ".js", script + ".js", "text/javascript");
        }
        addResource("/icon.svg", "icon.svg", "image/svg+xml");
        addResource("/openapi.yaml", "openapi.yaml", "application/yaml");
        transport = new Transport("http", 2, Transport.Interceptor.NONE);
        ownEventLoops.addTransport(transport);
        monitorTransport(transport);
        monitorTransport(host.getTransport());
        try {
            Channel listener = transport.listen(settings.listen(), this::acceptConnection);
            address = new Address(settings.listen().host(), ((InetSocketAddress) listener.localAddress()).getPort());
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    /** Listens on {@code settings.listen()}. The host need not be ready; {@code /health} says when it is. */
    public static HttpServer start(HttpSettings settings, Host host, NodeServices services) throws IOException {
        return new HttpServer(settings, host, services);
    }

    private void addResource(String path, String fileName, String mediaType) throws IOException {
        try (InputStream input = Objects.requireNonNull(HttpServer.class.getResourceAsStream(fileName), fileName)) {
            ApiResponse response =
                    new ApiResponse(HttpResponseStatus.OK, mediaType + "; charset=utf-8", input.readAllBytes());
            dispatcher.addPublicPath(path, () -> response);
        }
    }

    private void acceptConnection(Channel channel) {
        connections.addConnection(channel);
        channel.config().setWriteBufferWaterMark(WRITE_BUFFER);
        HttpDecoderConfig limits = new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_HEAD_LINE_LENGTH)
                .setMaxHeaderSize(MAX_HEAD_LINE_LENGTH)
                .setMaxChunkSize(MAX_CONTENT_PART_LENGTH);
        channel.pipeline()
                .addLast(
                        security.createHandler(),
                        new HttpServerCodec(limits),
                        new HttpConnection(channel, dispatcher, connections, ownEventLoops, clock));
    }

    /** Makes {@code /health} fail while an event loop of {@code monitored} has terminated or is stalled. */
    public void monitorTransport(Transport monitored) {
        eventLoops.addTransport(monitored);
    }

    /** Returns the listening address, with the assigned port if the settings gave 0. */
    public Address getAddress() {
        return address;
    }

    List<String> listOperations() {
        return dispatcher.listOperations();
    }

    @Override
    public void close() {
        eventLoops.close();
        ownEventLoops.close();
        transport.close();
        workers.close();
    }
}
