package org.hopproof.node.host;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.hopproof.core.policy.AspaRecords;
import org.hopproof.log.client.LogClient;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.HostRecord;
import org.hopproof.net.Address;
import org.hopproof.net.Clock;
import org.hopproof.net.Environment;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.hopproof.node.budget.BudgetGroup;
import org.hopproof.node.prover.ProverGroup;
import org.hopproof.node.transport.QuestionServer;
import org.hopproof.node.verifier.VerifierGroup;
import org.jspecify.annotations.Nullable;

/**
 * Runs the nodes in one data directory. They share threads, connections, the store and the mirror of the log. A
 * question between two of them goes through a TLS connection to this host like any other. Thread-safe.
 */
public final class Host implements Closeable {
    private static final int CONNECT_POLL_MILLIS = 50;

    /** A host is ready without the hosts that are down, once no connection has opened for this many polls. */
    private static final int MAX_IDLE_POLL_COUNT = 40;

    private final Identity identity;
    private final Clock clock;
    private final Transport transport;
    private final LogMirror mirror;
    private final QuestionServer questionServer;
    private final ProverGroup provers;
    private final VerifierGroup verifiers;
    private final List<Node> nodes;
    private final Supplier<CompletableFuture<Void>> warmUp;
    private final CompletableFuture<Void> ready = new CompletableFuture<>();

    private final Int2ObjectOpenHashMap<Node> nodesByAsn = new Int2ObjectOpenHashMap<>();

    private Host(
            HostSettings settings,
            LogClient logClient,
            Environment environment,
            Supplier<CompletableFuture<Void>> warmUp,
            Deque<Runnable> cleanUps)
            throws IOException {
        this.warmUp = warmUp;
        identity = settings.identity();
        clock = environment.clock();
        transport = Transport.createPaced("host", settings.threadCount(), environment.interceptor());
        cleanUps.push(transport::close);
        mirror = LogMirror.start(logClient, clock);
        cleanUps.push(mirror::close);
        questionServer = new QuestionServer(
                transport,
                settings.peerListen(),
                identity,
                () -> mirror.getView().directory());
        Address address = settings.peerAddress() != null ? settings.peerAddress() : questionServer.getAddress();
        provers = ProverGroup.start(
                settings.dataDirectory(),
                new HostRecord(address, identity.getFingerprint()),
                settings.budget(),
                mirror,
                clock);
        questionServer.setHandler(provers);
        verifiers = new VerifierGroup(transport, identity, mirror::getView, clock, settings.verifier());
        questionServer.setConnectListener(verifiers::resetBackoff);
        nodes = provers.getProvers().stream()
                .map(prover -> new Node(prover, verifiers.createVerifier(prover.getAsn(), prover::findCommitted)))
                .toList();
        nodes.forEach(node -> nodesByAsn.put(node.getAsn(), node));
        provers.whenReady().whenComplete((unused, failure) -> {
            if (failure != null) {
                ready.completeExceptionally(failure);
            } else {
                pollConnections(0, 0);
            }
        });
    }

    /** Opens the listener and returns without waiting for the log. Closing the host leaves {@code logClient} open. */
    public static Host start(HostSettings settings, LogClient logClient, Environment environment) throws IOException {
        return start(settings, logClient, environment, () -> CompletableFuture.completedFuture(null));
    }

    /** Calls {@code warmUp}, which must not block, as the last step before the host is ready. */
    public static Host start(
            HostSettings settings,
            LogClient logClient,
            Environment environment,
            Supplier<CompletableFuture<Void>> warmUp)
            throws IOException {
        Deque<Runnable> cleanUps = new ArrayDeque<>();
        try {
            return new Host(settings, logClient, environment, warmUp, cleanUps);
        } catch (IOException | RuntimeException e) {
            cleanUps.forEach(Runnable::run);
            throw e;
        }
    }

    /** Completes when the provers have started and the connections to the reachable hosts are open. */
    public CompletableFuture<Void> whenReady() {
        return ready.copy();
    }

    public @Nullable Node findNode(int asn) {
        return nodesByAsn.get(asn);
    }

    /** Returns the nodes in ascending order of ASN. */
    public List<Node> getNodes() {
        return nodes;
    }

    public Identity getIdentity() {
        return identity;
    }

    public Clock getClock() {
        return clock;
    }

    public Transport getTransport() {
        return transport;
    }

    public LogMirror getMirror() {
        return mirror;
    }

    public ProverGroup getProvers() {
        return provers;
    }

    /** Returns the budgets, or null before the first log sync. */
    public @Nullable BudgetGroup findBudgets() {
        return provers.findBudgets();
    }

    public Address getPeerAddress() {
        return questionServer.getAddress();
    }

    /** Returns the number of hosts, this one included, to which every verifier has a connection. */
    public int getConnectedHostCount() {
        return verifiers.getConnectedHostCount();
    }

    /** Replaces the public ASPA records that stand in for non-members, and evaluates the affected routes again. */
    public void setAspaRecords(AspaRecords records) {
        verifiers.setAspaRecords(records);
    }

    public HostStatistics getStatistics() {
        return new HostStatistics(
                verifiers.getStatistics(),
                nodes.stream().mapToLong(Node::getReceivedQuestionCount).sum());
    }

    @Override
    public void close() throws IOException {
        ready.cancel(false);
        questionServer.close();
        transport.close();
        try (mirror) {
            provers.close();
        }
    }

    private void pollConnections(int previousCount, int idlePollCount) {
        Directory directory = mirror.getView().directory();
        long hostCount = IntStream.range(0, directory.getHostCount())
                .filter(hostIndex -> directory.getHostedCount(hostIndex) > 0)
                .count();
        int connectedCount = getConnectedHostCount();
        if (connectedCount >= hostCount || idlePollCount >= MAX_IDLE_POLL_COUNT) {
            warmUp.get().whenComplete((unused, failure) -> ready.complete(null));
        } else if (!ready.isDone()) {
            transport
                    .getNextEventLoop()
                    .schedule(
                            () -> pollConnections(
                                    Math.max(previousCount, connectedCount),
                                    connectedCount > previousCount ? 0 : idlePollCount + 1),
                            CONNECT_POLL_MILLIS,
                            TimeUnit.MILLISECONDS);
        }
    }
}
