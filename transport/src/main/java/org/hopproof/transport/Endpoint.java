package org.hopproof.transport;

import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Identity;
import org.hopproof.net.PinnedTls;
import org.hopproof.net.Transport;
import org.hopproof.relay.link.QueueBudget;
import org.hopproof.transport.TransportStatus.RelayStatus;

/**
 * Carries a host's questions, lookups and bundles through its relays, once the directory has a route with its message key. Each
 * event loop has a link of its own to each relay, so a question and its answer never change threads. It has no thread
 * of its own; {@link HostTransport} adds the background work of a real host. Thread-safe.
 */
public final class Endpoint implements QuestionSender.Factory, SealedAnswerSource.Factory, AutoCloseable {
    final PeerTable peers;
    private final List<EndpointLoop> loops = new ArrayList<>();
    private final NoticeChannel notices;
    private final LongAdder rejectedCount = new LongAdder();
    private volatile boolean isWarmingUp;
    private volatile QuestionHandler handler =
            (question, writer) -> writer.writeRefusal(question.id, Refusal.UNAVAILABLE);

    /** {@code eventLoops} belong to {@code transport}. The supplier's directories must never go back in height. */
    public Endpoint(
            Transport transport,
            List<EventLoop> eventLoops,
            Identity identity,
            Supplier<Directory> directorySupplier,
            QueueBudget budget) {
        peers = new PeerTable(directorySupplier, identity.getFingerprint());
        notices = new NoticeChannel(peers, () -> loops.get(0));
        SslContext tls = PinnedTls.createClientContext(
                identity, key -> directorySupplier.get().findRelayIndex(key) >= 0);
        RelayLinks.Context context = new RelayLinks.Context(transport, tls, peers, budget, eventLoops.size());
        for (EventLoop eventLoop : eventLoops) {
            loops.add(new EndpointLoop(
                    context, eventLoop, loops.size(), () -> handler, () -> isWarmingUp, notices, rejectedCount));
        }
    }

    /** Returns the public key that this host's route must name. */
    public byte[] getMessageKey() {
        return peers.getOwnKeys().getPublicKey();
    }

    /** Starts estimating the round trips to the relays, which otherwise count as 0, and probing hosts that have failed. */
    public void startMonitor() {
        loops.get(0).monitor = new HealthMonitor(loops.get(0), peers);
    }

    /** Starts replacing silent relays with other shared ones. */
    RelayFailover startFailover() {
        RelayFailover failover = new RelayFailover(loops.get(0), peers, this::refreshLinks);
        loops.get(0).failover = failover;
        return failover;
    }

    /**
     * Sets this host's clock for expiries to {@code wallMillis}, before any message. Hosts whose wall clocks agree then
     * accept each other's first questions. Between others, the first costs one more round trip.
     */
    public void alignClock(long wallMillis) {
        peers.clockOffsetMillis = (int) wallMillis - loops.get(0).readMillis();
    }

    /** Starts answering. Until then every question is refused as unavailable. */
    public void setHandler(QuestionHandler newHandler) {
        handler = newHandler;
    }

    /** While this is true, replies ask the queriers to prefer another of the prover's hosts. Each querier gets one at once. */
    public void setWarmingUp(boolean newValue) {
        isWarmingUp = newValue;
        if (newValue) {
            executeOnFirstLoop(loop -> loop.receiver.announceWarmUp(peers.iteratePeers()));
        }
    }

    /** Has the relays bounce further questions, so that they go to a standby at once. Those in flight are answered. */
    public void startDrain() {
        loops.forEach(loop -> loop.execute(loop.links::startDrain));
    }

    @Override
    public QuestionSender createSender(EventLoop eventLoop, AnswerListener listener) {
        RelayedSender sender = getLoop(eventLoop).sender;
        sender.setListener(listener);
        return sender;
    }

    @Override
    public SealedAnswerSource createSource(EventLoop eventLoop, SealedAnswerSource.Listener listener) {
        RelayedLookups lookups = getLoop(eventLoop).lookups;
        lookups.setListener(listener);
        return lookups;
    }

    private EndpointLoop getLoop(EventLoop eventLoop) {
        return loops.stream()
                .filter(candidate -> candidate.eventLoop.equals(eventLoop))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("eventLoop is not one of this endpoint's"));
    }

    public NoticeChannel getNotices() {
        return notices;
    }

    public BundlePublisher getBundlePublisher() {
        return loops.get(0).offers;
    }

    public List<RelayStatus> getRelayStatuses() {
        return loops.get(0).links.getStatuses().stream()
                .map(first -> new RelayStatus(
                        first.address(),
                        loops.stream()
                                .allMatch(loop -> loop.links.getStatuses().stream()
                                        .anyMatch(status -> status.isConnected()
                                                && status.address().equals(first.address()))),
                        first.roundTripMillis(),
                        first.lacksMemory()))
                .toList();
    }

    /** Returns whether a relay has responded in the last 600 ms or so. */
    public boolean isConnected() {
        return loops.get(0).links.getStatuses().stream().anyMatch(RelayStatus::isConnected);
    }

    /** Returns whether all links are open, their relays have reported, and the other hosts know its key. */
    boolean isSettled() {
        List<RelayStatus> relays = getRelayStatuses();
        HealthMonitor monitor = loops.get(0).monitor;
        return !relays.isEmpty()
                && relays.stream().allMatch(RelayStatus::isConnected)
                && monitor != null
                && monitor.isSettled();
    }

    public long getRejectedMessageCount() {
        return rejectedCount.sum();
    }

    /** Opens the links of a new route, or notes those that have opened, without waiting for the next tick. */
    void refreshLinks() {
        loops.forEach(loop -> loop.execute(loop::runTick));
    }

    void executeOnFirstLoop(Consumer<EndpointLoop> task) {
        loops.get(0).execute(() -> task.accept(loops.get(0)));
    }

    @Override
    public void close() {
        loops.forEach(loop -> loop.execute(loop::close));
    }
}
