package org.hopproof.daemon;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.hopproof.core.crypto.VectorSupport;
import org.hopproof.daemon.stream.StreamServer;
import org.hopproof.daemon.warmup.WarmUp;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.http.api.HttpServer;
import org.hopproof.http.api.HttpSettings;
import org.hopproof.http.api.NodeServices;
import org.hopproof.leaks.LeakTracker;
import org.hopproof.leaks.aspa.AspaSource;
import org.hopproof.leaks.aspa.AspaStatus;
import org.hopproof.leaks.filter.FilterPublisher;
import org.hopproof.log.client.LogClient;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Federation;
import org.hopproof.net.Environment;
import org.hopproof.net.Identity;
import org.hopproof.net.Json;
import org.hopproof.net.Transport;
import org.hopproof.node.Host;
import org.hopproof.node.HostSettings;
import org.hopproof.node.Node;
import org.hopproof.prover.ProverStatus;
import org.hopproof.router.enforcement.Enforcement;
import org.hopproof.router.session.RouterListener;
import org.hopproof.transport.RelaySettings;
import org.hopproof.verifier.Verifier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Host} with its listeners for routers and operators: what {@code hopproof node} runs. Thread-safe. */
public final class NodeDaemon implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeDaemon.class);

    /** Decrypting and splitting an update costs about half as much as a verdict from cached answers. */
    private static final int VERIFIER_LOOPS_PER_STREAM_LOOP = 2;

    /** A host with fewer event loops reads its streams on its verifiers' loops. */
    public static final int MIN_THREAD_COUNT_FOR_STREAM_LOOPS = 2 * VERIFIER_LOOPS_PER_STREAM_LOOP;

    /** A host of more networks needs its cores to build their trees, and warms up fully afterwards. */
    private static final int MAX_EARLY_WARM_UP_NETWORK_COUNT = 16;

    /** In the order of closing. */
    private final Deque<AutoCloseable> resources;

    private final WarmUp warmUp;

    /** That of a host of many networks. Its time limit starts once the host has started, which may take minutes. */
    private final WarmUp lateWarmUp;

    private final Host host;
    private final NodeConfig config;
    private final Enforcement enforcement;
    private final FilterPublisher filters;
    private final RouterServer routerServer;
    private final StreamServer streamServer;
    private final HttpServer httpServer;

    private NodeDaemon(
            NodeConfig config,
            Identity identity,
            LogClient logClient,
            Environment environment,
            WarmUp warmUp,
            Deque<AutoCloseable> resources)
            throws IOException {
        this.resources = resources;
        this.config = config;
        int threadCount = config.resolveThreadCount();
        HostSettings settings = new HostSettings(
                config.resolveFiles(),
                identity,
                new RelaySettings(
                        config.relays,
                        config.peerListen,
                        config.peerAddress,
                        config.resolvePath(config.dataDirectory).resolve("relay-bundles")),
                threadCount,
                config.budget);
        this.warmUp = warmUp;
        resources.push(warmUp);
        lateWarmUp = new WarmUp(config, environment);
        resources.push(lateWarmUp);
        VectorSupport.startWarmUp();
        host = Host.start(settings, logClient, environment, this::startWarmUp);
        resources.push(host);
        if (host.getNodes().size() <= MAX_EARLY_WARM_UP_NETWORK_COUNT) {
            warmUp.start();
        }
        enforcement = new Enforcement(
                asn -> Objects.requireNonNull(host.findNode(asn)).getProver().getView(), host.getClock());
        resources.push(enforcement);
        routerServer = new RouterServer(host, LoggerFactory.getLogger(RouterListener.class));
        resources.push(routerServer);
        LeakTracker leaks =
                LeakTracker.start(config.leaks, host, settings.files().dataDirectory(), routerServer::getStatuses);
        resources.push(leaks);
        filters = new FilterPublisher(host, leaks, enforcement, routerServer::listFilteringRouters);
        resources.push(filters);
        filters.restoreWatchers(settings.files().dataDirectory());
        NodeServices services = new NodeServices(
                leaks,
                startAspaSource(config),
                routerServer::getStatuses,
                enforcement,
                filters,
                routerServer.getCounters());
        // A small host saves two thread hand-offs for each update by reading the streams on its verifiers' loops.
        Transport streamTransport = host.getTransport();
        if (threadCount >= MIN_THREAD_COUNT_FOR_STREAM_LOOPS) {
            streamTransport = Transport.createPaced(
                    "stream", threadCount / VERIFIER_LOOPS_PER_STREAM_LOOP, environment.interceptor());
            resources.push(streamTransport);
        }
        streamServer = StreamServer.start(streamTransport, config.streamListen, identity, new HostAuthenticator(host));
        resources.push(streamServer);
        httpServer = HttpServer.start(resolveHttpSettings(config), host, services);
        resources.push(httpServer);
        httpServer.monitorTransport(streamTransport);
        if (!config.bgp.isEmpty() || !config.bmp.isEmpty()) {
            httpServer.monitorTransport(routerServer.getTransport());
        }
        routerServer.applyConfig(config, enforcement, filters::openFilter);
    }

    /** Opens every listener and returns without waiting for the log.  A failed start leaves nothing open. */
    public static NodeDaemon start(NodeConfig config, Environment environment) throws IOException {
        WarmUp warmUp = new WarmUp(config, environment);
        try {
            // Loading the classes of a node takes one core, and a small machine needs the other's time for the warm-up.
            if (WarmUp.IS_SMALL_MACHINE) {
                warmUp.start();
            }
            return startFromFiles(config, environment, warmUp);
        } catch (IOException | RuntimeException e) {
            warmUp.close();
            throw e;
        }
    }

    private static NodeDaemon startFromFiles(NodeConfig config, Environment environment, WarmUp warmUp)
            throws IOException {
        Federation federation = Federation.load(config.resolvePath(config.federationFile));
        Identity identity = config.resolveFiles().loadIdentity();
        return start(
                config,
                identity,
                RemoteLogClient.createForBoundHost(federation, identity, environment)
                        .updateFederationFile(config.resolvePath(config.federationFile)),
                environment,
                warmUp);
    }

    /** Starts with the given key and log, and takes ownership of {@code logClient}. */
    public static NodeDaemon start(NodeConfig config, Identity identity, LogClient logClient, Environment environment)
            throws IOException {
        return start(config, identity, logClient, environment, new WarmUp(config, environment));
    }

    private static NodeDaemon start(
            NodeConfig config, Identity identity, LogClient logClient, Environment environment, WarmUp warmUp)
            throws IOException {
        Deque<AutoCloseable> resources = new ArrayDeque<>();
        resources.push(logClient);
        try {
            return new NodeDaemon(config, identity, logClient, environment, warmUp, resources);
        } catch (IOException | RuntimeException e) {
            closeResources(resources);
            throw e;
        }
    }

    /** Applies the router listeners in {@code configFile} to this daemon and its configuration, and describes the outcome. */
    public synchronized String reloadRouters(Path configFile) throws IOException {
        NodeConfig loaded = NodeConfig.load(configFile);
        if (resources.isEmpty()) {
            throw new IOException("the node is stopping or restarting");
        }
        routerServer.applyConfig(loaded, enforcement, filters::openFilter);
        config.bgp = loaded.bgp;
        config.bmp = loaded.bmp;
        config.rtr = loaded.rtr;
        return "reloaded the routers and their listeners"
                + (Json.TOML.valueToTree(loaded).equals(Json.TOML.valueToTree(config))
                        ? ""
                        : "; the other changes in " + configFile + " need a restart");
    }

    public WarmUp getWarmUp() {
        return warmUp;
    }

    private CompletableFuture<Void> startWarmUp(Host startedHost) {
        return startedHost.getNodes().size() <= MAX_EARLY_WARM_UP_NETWORK_COUNT
                ? warmUp.startBesideTraffic(() -> startedHost.getStatistics().countRequests())
                : warmUp.requestStop()
                        .thenCompose(stopped -> lateWarmUp.startForNetworks(
                                startedHost.getNodes().size()));
    }

    private Supplier<AspaStatus> startAspaSource(NodeConfig config) {
        if (config.aspa == null) {
            return () -> AspaStatus.OFF;
        }
        AspaSource source = new AspaSource(config.aspa, config::resolvePath, host.getClock(), host::setAspaRecords);
        resources.push(source);
        return source::getStatus;
    }

    private static HttpSettings resolveHttpSettings(NodeConfig config) {
        HttpSettings http = config.http;
        if (http.certificateFile() == null || http.keyFile() == null) {
            return http;
        }
        return new HttpSettings(
                http.listen(),
                config.resolvePath(http.certificateFile()).toString(),
                config.resolvePath(http.keyFile()).toString(),
                http.hostNames());
    }

    private record HostAuthenticator(Host host) implements StreamServer.Authenticator {
        @Override
        public @Nullable Verifier findVerifier(int asn, String credential) {
            Node node = host.findNode(asn);
            return node != null && node.authenticate(credential) != null ? node.getVerifier() : null;
        }

        @Override
        public boolean isAwaitingCredentials(int asn) {
            Node node = host.findNode(asn);
            return node != null
                    && node.getProver().getStatus().state() == ProverStatus.State.STARTING
                    && node.getProver().findRecord() == null;
        }

        @Override
        public boolean isServing() {
            return host.whenReady().isDone()
                    && host.isConnected()
                    && host.getProvers().isServingAny()
                    && host.getMirror().getView().isUsable(host.getClock());
        }

        @Override
        public boolean isServing(int asn) {
            Node node = host.findNode(asn);
            return node != null && node.getProver().isServing();
        }

        @Override
        public long getCredentialVersion() {
            return host.getProvers().getCredentialVersion();
        }
    }

    /** Completes when the host is ready, which includes its warm-up. Requests are served before that, more slowly. */
    public CompletableFuture<Void> whenReady() {
        return host.whenReady();
    }

    public Host getHost() {
        return host;
    }

    /** Returns a profile with the addresses that the listeners are bound to. */
    public ClientProfile createProfile(int asn, String credential) {
        return new ClientProfile(
                asn,
                streamServer.getAddress(),
                httpServer.getAddress(),
                host.getIdentity().getFingerprint(),
                credential);
    }

    /** Describes the listeners, for a log line. */
    public String describeListeners() {
        return "stream on " + streamServer.getAddress() + ", HTTP on " + httpServer.getAddress();
    }

    /** Closes the listeners, so that routers turn to a standby, then lets other hosts' questions complete, then closes. */
    public synchronized void drainAndClose() {
        while (!resources.isEmpty() && !host.equals(resources.peek())) {
            closeResource(resources.pop());
        }
        if (!resources.isEmpty()) {
            host.drainLinks();
        }
        close();
    }

    /** Closes the listeners first and the cache last. Every acknowledged change is already in the log. */
    @Override
    public synchronized void close() {
        closeResources(resources);
    }

    private static void closeResources(Deque<AutoCloseable> resources) {
        while (!resources.isEmpty()) {
            closeResource(resources.pop());
        }
    }

    private static void closeResource(AutoCloseable resource) {
        try {
            resource.close();
        } catch (Exception e) {
            LOG.warn("a part of the node failed to close", e);
        }
    }
}
