package org.hopproof.node;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.hopproof.core.policy.AspaRecords;
import org.hopproof.log.client.LogClient;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.client.MirrorFile;
import org.hopproof.net.Clock;
import org.hopproof.net.Environment;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.hopproof.prover.ProverGroup;
import org.hopproof.transport.HostTransport;
import org.hopproof.transport.NoticeChannel;
import org.hopproof.transport.TransportStatus;
import org.hopproof.verifier.NetworkVerifier;
import org.hopproof.verifier.SavedLinks;
import org.hopproof.verifier.VerifierGroup;
import org.hopproof.verifier.cache.HeapBudget;
import org.jspecify.annotations.Nullable;

/**
 * Runs the nodes in one data directory. They share threads, connections, the cache of records and the mirror of the log. A
 * question between two of them is encrypted and goes through a relay like any other. Thread-safe.
 */
public final class Host implements Closeable {
    private final Identity identity;
    private final Clock clock;
    private final Transport transport;
    private final LogMirror mirror;
    private final HostTransport hostTransport;
    private final ProverGroup provers;
    private final VerifierGroup verifiers;
    private final List<Node> nodes;
    private final CacheSaver cacheSaver;
    private final CompletableFuture<Void> ready = new CompletableFuture<>();

    private final Int2ObjectOpenHashMap<Node> nodesByAsn = new Int2ObjectOpenHashMap<>();

    private Host(
            HostSettings settings,
            LogClient logClient,
            Environment environment,
            Function<Host, CompletableFuture<Void>> warmUp,
            Deque<Runnable> cleanUps)
            throws IOException {
        identity = settings.identity();
        clock = environment.clock();
        transport = Transport.createPaced("host", settings.threadCount(), environment.interceptor());
        cleanUps.push(transport::close);
        provers = ProverGroup.start(settings.files(), identity, settings.budget(), logClient, clock);
        mirror = provers.getMirror();
        hostTransport = new HostTransport(transport, identity, mirror, settings.relays(), provers::findSigner);
        hostTransport.getEndpoint().setHandler(provers);
        provers.startPublishing(hostTransport.getEndpoint().getBundlePublisher());
        hostTransport.whenReplaced().thenRun(provers::markReplaced);
        verifiers = new VerifierGroup(
                transport.getEventLoops(),
                hostTransport.getEndpoint(),
                hostTransport.getEndpoint(),
                mirror::getView,
                clock);
        mirror.addListener(verifiers::handleSync);
        List<NetworkVerifier> networkVerifiers = new ArrayList<>();
        nodes = provers.getProvers().stream()
                .map(prover -> {
                    NetworkVerifier verifier = verifiers.createVerifier(prover.getAsn(), prover::findOwnCommitment);
                    networkVerifiers.add(verifier);
                    return new Node(prover, verifier);
                })
                .toList();
        cacheSaver = new CacheSaver(
                mirror,
                new MirrorFile(settings.files().getMirrorFile(), logClient.getFederation()),
                new SavedLinks(settings.files().getLinksFile(), verifiers, networkVerifiers));
        nodes.forEach(node -> nodesByAsn.put(node.getAsn(), node));
        provers.whenReady().whenComplete((unused, failure) -> {
            if (failure != null) {
                ready.completeExceptionally(failure);
            } else {
                hostTransport
                        .whenSettled()
                        .thenCompose(settled -> cacheSaver.refreshLinks())
                        .thenCompose(restored -> warmUp.apply(this))
                        .whenComplete((result, ignored) -> {
                            hostTransport.getEndpoint().setWarmingUp(false);
                            ready.complete(null);
                        });
            }
        });
    }

    /** Opens the listener and returns without waiting for the log. Closing the host leaves {@code logClient} open. */
    public static Host start(HostSettings settings, LogClient logClient, Environment environment) throws IOException {
        return start(settings, logClient, environment, host -> CompletableFuture.completedFuture(null));
    }

    /** Calls {@code warmUp}, which must not block, as the last step before the host is ready. */
    public static Host start(
            HostSettings settings,
            LogClient logClient,
            Environment environment,
            Function<Host, CompletableFuture<Void>> warmUp)
            throws IOException {
        Deque<Runnable> cleanUps = new ArrayDeque<>();
        try {
            return new Host(settings, logClient, environment, warmUp, cleanUps);
        } catch (IOException | RuntimeException e) {
            cleanUps.forEach(Runnable::run);
            throw e;
        }
    }

    /** Completes when the provers have started and the reachable hosts have answered a probe. */
    public CompletableFuture<Void> whenReady() {
        return ready.isDone() ? ready : ready.copy();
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

    /** See {@link VerifierGroup#isAwaitingAnswers}. {@code loopIndex} is that in {@link Transport#getEventLoops}. */
    public boolean isAwaitingAnswers(int loopIndex) {
        return verifiers.isAwaitingAnswers(loopIndex);
    }

    public HeapBudget getHeapBudget() {
        return verifiers.getHeapBudget();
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

    public NoticeChannel getNotices() {
        return hostTransport.getEndpoint().getNotices();
    }

    public TransportStatus getTransportStatus() {
        return hostTransport.getStatus();
    }

    public List<TransportStatus.RelayStatus> getRelayStatuses() {
        return hostTransport.getEndpoint().getRelayStatuses();
    }

    /** Returns whether a relay has responded in the last 600 ms or so. Cheap. */
    public boolean isConnected() {
        return hostTransport.getEndpoint().isConnected();
    }

    /** Returns the number of hosts, this one included, whose last question or probe was answered. */
    public int getConnectedHostCount() {
        return hostTransport.countReachableHosts();
    }

    /** Like {@link #getConnectedHostCount}, but stops counting at {@code maxCount}. */
    public int countConnectedHosts(int maxCount) {
        return hostTransport.countReachableHosts(maxCount);
    }

    /** Replaces the public ASPA records of networks without a commitment, and evaluates the affected routes again. */
    public void setAspaRecords(AspaRecords records) {
        verifiers.setAspaRecords(records);
    }

    public AspaRecords getAspaRecords() {
        return verifiers.getAspaRecords();
    }

    public HostStatistics getStatistics() {
        return new HostStatistics(
                verifiers.getStatistics(getConnectedHostCount()),
                nodes.stream().mapToLong(Node::getReceivedQuestionCount).sum());
    }

    /** Saves the mirror and the verified links, as happens every 10 minutes. It blocks until they are on disk. */
    public void saveCaches() {
        cacheSaver.saveCaches();
    }

    /** Precedes {@link #close} in a planned stop, which then loses no other host's question. It blocks for half a second. */
    public void drainLinks() {
        hostTransport.drainLinks();
    }

    @Override
    public void close() throws IOException {
        ready.cancel(false);
        hostTransport.close();
        transport.close();
        cacheSaver.close();
        provers.close();
    }
}
