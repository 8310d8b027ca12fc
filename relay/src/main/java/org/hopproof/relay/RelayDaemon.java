package org.hopproof.relay;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Federation;
import org.hopproof.net.Environment;
import org.hopproof.net.Identity;
import org.hopproof.net.MetricSet;
import org.hopproof.net.MetricsServer;
import org.hopproof.net.Transport;
import org.hopproof.relay.link.Frames;
import org.hopproof.relay.link.QueueBudget;
import org.hopproof.relay.log.LogServer;
import org.hopproof.relay.store.BundleSettings;

/** A {@link Relay} with its mirror of the log and its metrics: what {@code hopproof relay} runs. Thread-safe. */
public final class RelayDaemon implements AutoCloseable {
    /** In the order of closing. */
    private final Deque<Runnable> closers;

    private final LogMirror mirror;
    private final Transport transport;
    private final Relay relay;
    private final LogServer logServer;

    private RelayDaemon(RelayConfig config, Environment environment, Deque<Runnable> closers) throws IOException {
        this.closers = closers;
        Path federationFile = config.resolvePath(config.federationFile);
        Identity identity = Identity.load(config.resolvePath(config.identityFile));
        RemoteLogClient client = RemoteLogClient.createForBoundHost(
                        Federation.load(federationFile), identity, environment)
                .updateFederationFile(federationFile);
        closers.push(client::close);
        mirror = LogMirror.start(client, environment.clock());
        closers.push(mirror::close);
        RelayWarmUp.run(Duration.ofSeconds(config.warmUpSeconds), environment);
        transport = Transport.createPaced("relay", config.resolveThreadCount(), environment.interceptor());
        closers.push(transport::close);
        Transport bundleThread = new Transport("bundles", 1, environment.interceptor());
        closers.push(bundleThread::close);
        BundleSettings bundleSettings = new BundleSettings(
                config.resolvePath(config.bundleDirectory),
                config.bundleMemoryMib == null ? null : Long.valueOf((long) config.bundleMemoryMib << 20),
                bundleThread.getNextEventLoop(),
                () -> mirror.getView().isUsable(environment.clock()));
        relay = new Relay(
                transport,
                config.listen,
                identity,
                () -> mirror.getView().directory(),
                QueueBudget.createDefault(),
                bundleSettings);
        closers.push(relay::close);
        logServer = new LogServer(
                identity, client, () -> mirror.getView().directory(), relay::getCongestedMillis, environment);
        closers.push(logServer::close);
        relay.setLogServer(logServer);
        if (config.metricsListen != null) {
            closers.push(MetricsServer.start(config.metricsListen, metrics -> addMetrics(metrics, environment))::close);
        }
    }

    /** Warms up and opens the listeners, without waiting for the log. A failed start leaves nothing open. */
    public static RelayDaemon start(RelayConfig config, Environment environment) throws IOException {
        Deque<Runnable> closers = new ArrayDeque<>();
        try {
            return new RelayDaemon(config, environment, closers);
        } catch (IOException | RuntimeException e) {
            closers.forEach(Runnable::run);
            throw e;
        }
    }

    public List<EventLoop> getEventLoops() {
        return transport.getEventLoops();
    }

    public LogMirror getMirror() {
        return mirror;
    }

    public Relay getRelay() {
        return relay;
    }

    /** Lets the questions in flight and the writes of bundles complete, and closes the links. The process may then end. */
    public void drainLinks() {
        relay.startDrain();
        Frames.waitForDrain();
        relay.close();
    }

    private void addMetrics(MetricSet metrics, Environment environment) {
        relay.getBundleStatistics().addMetrics(metrics);
        logServer.addMetrics(metrics);
        RelayStatistics statistics = relay.getStatistics();
        metrics.addCounter(
                "relay_forwarded_messages",
                "Messages passed on, dropped ones included",
                statistics.forwardedMessages());
        metrics.addCounter("relay_forwarded_bytes", "Bytes of those messages", statistics.forwardedBytes());
        metrics.addCounter(
                "relay_dropped_messages", "Messages that a full queue refused", statistics.droppedMessages());
        metrics.addCounter(
                "relay_bounced_messages",
                "Probes, and questions for a host or relay that is not connected",
                statistics.bouncedMessages());
        metrics.addCounter("relay_sent_datagrams", "Datagrams sent to distant relays", statistics.sentDatagrams());
        metrics.addCounter(
                "relay_repaired_datagrams", "Lost datagrams computed from a parity", statistics.repairedDatagrams());
        metrics.addCounter(
                "relay_rejected_datagrams", "Forged, repeated or outdated datagrams", statistics.rejectedDatagrams());
        metrics.addCounter(
                "relay_fallback_messages",
                "Messages for a distant relay that used TCP, because UDP was congested or did not pass",
                statistics.fallbackMessages());
        metrics.addCounter(
                "relay_congested_seconds",
                "Time in which lookups waited for this relay's bandwidth",
                statistics.congestedMillis() / 1000);
        metrics.addGauge("relay_queued_bytes", "Bytes that wait for congested connections", statistics.queuedBytes());
        metrics.addGauge("relay_host_connections", "Connections from hosts", statistics.hostConnections());
        metrics.addGauge("relay_connected_relays", "Other relays with a link", statistics.connectedRelays());
        metrics.addGauge("relay_listed_relays", "Other relays in the directory", statistics.listedRelays());
        metrics.addGauge("relay_listed", "1 if the directory lists this relay", relay.isListed() ? 1 : 0);
        metrics.addGauge(
                "relay_log_current",
                "1 if the last log sync is less than 25 s old",
                mirror.getView().isUsable(environment.clock()) ? 1 : 0);
    }

    @Override
    public synchronized void close() {
        while (!closers.isEmpty()) {
            closers.pop().run();
        }
    }
}
