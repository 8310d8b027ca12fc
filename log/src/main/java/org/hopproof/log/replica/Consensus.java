package org.hopproof.log.replica;

import io.microraft.Ordered;
import io.microraft.QueryPolicy;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.report.RaftNodeReport;
import io.microraft.transport.Transport;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.hopproof.log.register.LogRequest;
import org.hopproof.log.storage.Peer;
import org.hopproof.log.storage.RaftCodec;
import org.hopproof.log.storage.RaftFile;
import org.hopproof.log.storage.RaftImage;
import org.hopproof.log.wire.Method;
import org.hopproof.net.Binary;
import org.hopproof.net.Clock;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.hopproof.net.rpc.RpcException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's Raft node and its message transport. The node does not exist until {@link #activate} is called, so a
 * recovering replica cannot vote, acknowledge or confirm a leader. Thread-safe.
 */
final class Consensus implements Transport, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Consensus.class);

    private record Envelope(long senderToken, long receiverToken, RaftMessage message) {}

    /** A random number that identifies this start of the replica. */
    final long incarnation = new SecureRandom().nextLong();

    private final Peer self;
    private final RaftFile file;
    private final LogStateMachine stateMachine;
    private final PeerConnections peers;
    private final SnapshotGate snapshotGate;
    private final CompletableFuture<Void> stopped;
    private final RaftThread thread;
    private final VoteFence fence = new VoteFence();
    private final ElectionFilter electionFilter = new ElectionFilter();
    private final MatchSearch matchSearch = new MatchSearch();
    private final CatchUp catchUp;
    private final RaftSender raftSender;
    private final LeaderHandover handover;
    private volatile @Nullable RaftNode node;
    private volatile java.time.@Nullable Clock raftClock;
    private @Nullable RaftEndpoint loggedLeader;

    /** The lowest term in which the node may start; see {@link #raiseTerm}. */
    private int minTerm;

    /** {@code stopped} fails on a fatal error, and completes when this replica is removed from the group. */
    Consensus(
            HostRecord self,
            RaftFile file,
            LogStateMachine stateMachine,
            PeerConnections peers,
            HistoryFetcher historyFetcher,
            CiphertextFetcher ciphertextFetcher,
            LeaderHandover handover,
            CompletableFuture<Void> stopped) {
        this.self = new Peer(self);
        this.file = file;
        this.stateMachine = stateMachine;
        this.peers = peers;
        this.handover = handover;
        this.stopped = stopped;
        thread = new RaftThread(this::reportFailure);
        snapshotGate = new SnapshotGate(historyFetcher, ciphertextFetcher, thread::execute, this::reportFailure);
        raftSender = new RaftSender(peers, fence, thread::execute);
        catchUp = new CatchUp(file);
        stopped.exceptionally(failure -> {
            file.rejectWrites(failure);
            return null;
        });
    }

    /** Stores {@code recovered} and starts the node from it. */
    CompletableFuture<?> activate(RaftImage recovered, int entriesPerSnapshot, Clock clock) {
        java.time.Clock scaledClock = RaftThread.createScaledClock(clock);
        raftClock = scaledClock;
        return runOnThread(() -> {
                    RaftImage image = applyMinTerm(recovered);
                    try {
                        file.replaceImage(image);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                    stateMachine.startReplay(image.getLastEntry().getIndex(), thread::execute);
                    RaftNode created = RaftNode.newBuilder()
                            .setGroupId(RaftCodec.GROUP_ID)
                            .setRestoredState(image.toRestoredState(self))
                            .setConfig(RaftThread.createConfig(
                                    entriesPerSnapshot, image.entries().size()))
                            .setClock(scaledClock)
                            .setExecutor(thread)
                            .setModelFactory(RaftCodec.FACTORY)
                            .setTransport(this)
                            .setStore(file)
                            .setStateMachine(stateMachine)
                            .setRaftNodeReportListener(this::handleReport)
                            .build();
                    node = created;
                    return created.start();
                })
                .thenCompose(Function.identity());
    }

    private void handleReport(RaftNodeReport report) {
        if (report.getReason() == RaftNodeReport.RaftNodeReportReason.FATAL_FAILURE) {
            reportFailure(new IOException("the Raft node failed"));
        } else if (report.getStatus() == RaftNodeStatus.TERMINATED) {
            stopped.complete(null);
        } else if (!Objects.equals(report.getTerm().getLeaderEndpoint(), loggedLeader)) {
            loggedLeader = report.getTerm().getLeaderEndpoint();
            if (loggedLeader != null) {
                thread.resetElectionTimeout();
            }
            LOGGER.info(
                    "term {}: the leader is {}",
                    report.getTerm().getTerm(),
                    loggedLeader == null
                            ? "unknown"
                            : Peer.toRecord(loggedLeader).address());
        }
    }

    private void reportFailure(Throwable failure) {
        stopped.completeExceptionally(file.getFailure() == null ? failure : file.getFailure());
    }

    private <T> CompletableFuture<T> runOnThread(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, thread::execute);
    }

    /** Returns the node, or null while recovering and after stopping. */
    @Nullable
    RaftNode findNode() {
        return stopped.isDone() ? null : node;
    }

    @Nullable
    HostRecord findLeader() {
        RaftNode active = findNode();
        RaftEndpoint leader = active == null ? null : active.getTerm().getLeaderEndpoint();
        return leader == null ? null : Peer.toRecord(leader);
    }

    boolean isLeader() {
        HostRecord leader = findLeader();
        return leader != null && self.equals(new Peer(leader));
    }

    CompletableFuture<RaftImage> readImage() {
        return runOnThread(() -> applyMinTerm(file.getImage()));
    }

    private RaftImage applyMinTerm(RaftImage image) {
        return node == null ? image.withTerm(Math.max(image.term(), minTerm)) : image;
    }

    /**
     * Makes this replica refuse every leader below {@code term}, from the Raft thread's next task on. It does nothing if
     * the term is that of a forced recovery, which this replica must notice and adopt instead. Neither does it raise a
     * replica that is starting from a current disk: another restart would forget the term, and skip the recovery.
     */
    CompletableFuture<Void> raiseTerm(int term) {
        return CompletableFuture.runAsync(
                () -> {
                    if (term <= file.getTerm()
                            || (node == null && file.isCurrent())
                            || ForcedRecovery.isForcedTerm(file.getTerm(), term)) {
                        return;
                    }
                    minTerm = Math.max(minTerm, term);
                    RaftNode active = findNode();
                    if (active != null) {
                        // Raft takes the term of a vote request, and denies the vote to a log that is older than any.
                        active.handle(RaftCodec.FACTORY
                                .createVoteRequestBuilder()
                                .setGroupId(RaftCodec.GROUP_ID)
                                .setSender(self)
                                .setTerm(term)
                                .setLastLogTerm(-1)
                                .setLastLogIndex(-1)
                                .setSticky(false)
                                .build());
                    }
                },
                thread::execute);
    }

    CompletableFuture<Probe> readProbe() {
        return runOnThread(() -> {
            RaftImage image = applyMinTerm(file.getImage());
            return Probe.of(getCondition(image), image);
        });
    }

    private Probe.Condition getCondition(RaftImage image) {
        if (image.isForced()) {
            return Probe.Condition.FORCED;
        }
        if (findNode() != null) {
            return isLeader() ? Probe.Condition.LEADER : Probe.Condition.ACTIVE;
        }
        if (file.isCurrent()) {
            return Probe.Condition.CURRENT;
        }
        return file.isIntact() ? Probe.Condition.RESTARTED : Probe.Condition.LOST;
    }

    /** Reads the state in a later task than the fence, because a vote request that has passed it may still be queued. */
    CompletableFuture<Recovery.Answer> answerProbe(Fingerprint prober, long proberIncarnation, int proberMinTerm) {
        return CompletableFuture.runAsync(() -> fence.recordProbe(prober, proberIncarnation), thread::execute)
                .thenCompose(ignored -> raiseTerm(proberMinTerm))
                .thenCompose(ignored -> readProbe())
                .thenApply(probe -> new Recovery.Answer(probe, incarnation));
    }

    /** Queues a message for the node, and returns this replica's vote token. */
    long receiveMessage(HostRecord sender, byte[] payload) {
        Envelope envelope = Binary.decode(
                payload,
                input -> new Envelope(
                        input.readLong(), input.readLong(), RaftCodec.readMessage(input, new Peer(sender))));
        if (thread.isStalled() && envelope.message() instanceof AppendEntriesRequest) {
            // The leader repeats its entries, which would fill the heap while a disk hangs.
            return fence.getToken();
        }
        thread.execute(() -> {
            fence.setPeerToken(sender.fingerprint(), envelope.senderToken());
            RaftNode active = findNode();
            boolean isFenced =
                    envelope.message() instanceof VoteRequest && envelope.receiverToken() != fence.getToken();
            if (active != null
                    && ForcedRecovery.isForcedTerm(
                            file.getTerm(), envelope.message().getTerm())) {
                stopAfterForcedRecovery(sender);
            } else if (active != null && !isFenced) {
                deliverMessage(active, envelope.message(), sender);
            }
        });
        return fence.getToken();
    }

    private void deliverMessage(RaftNode active, RaftMessage received, HostRecord sender) {
        RaftMessage message = catchUp.filterReceived(raftSender.filterResponse(sender, received));
        matchSearch.recordResponse(message);
        RaftMessage admitted =
                snapshotGate.filterMessage(message, sender, () -> deliverMessage(active, received, sender));
        if (admitted != null) {
            electionFilter.filterMessage(active, admitted).forEach(active::handle);
        }
    }

    /** Replaces the Raft file once its snapshot is written, so that an idle replica does not keep the entries before it. */
    void completeSnapshot() {
        if (file.hasWrittenSnapshot()) {
            thread.execute(() -> {
                try {
                    file.flush();
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        }
    }

    /** Returns whether this replica, as a follower, lacks entries that its leader has committed. */
    boolean isLagging() {
        return catchUp.isLagging();
    }

    /** See {@link RaftThread#failOnStall}. */
    <T> CompletableFuture<T> failOnStall(CompletableFuture<T> response) {
        return thread.failOnStall(response);
    }

    /** Stops the replica with {@code cause}. At its next start it recovers as from an empty disk. */
    void discardState(IOException cause) {
        thread.execute(() -> {
            try {
                file.discard(cause);
            } catch (IOException e) {
                cause.addSuppressed(e);
            }
            stopped.completeExceptionally(cause);
        });
    }

    /** Raft cannot replace entries that this replica knows as committed, so it must adopt the forced log at a start. */
    private void stopAfterForcedRecovery(HostRecord sender) {
        IOException cause = new IOException("replica " + sender.address()
                + " continues from a forced recovery; start this replica again to adopt its log");
        try {
            file.invalidate(cause);
        } catch (IOException e) {
            cause.addSuppressed(e);
        }
        stopped.completeExceptionally(cause);
    }

    /** Returns, on the leader, how many voters have been silent for the heartbeat timeout; elsewhere 0. */
    long countUnreachableFollowers() {
        RaftNode active = findNode();
        if (active == null) {
            return 0;
        }
        RaftNodeReport report = active.getReport().join().getResult();
        long timeoutMillis = active.getConfig().getLeaderHeartbeatTimeoutSecs() * 1000;
        long nowMillis = Objects.requireNonNull(raftClock).millis();
        return report.getHeartbeatTimestamps().entrySet().stream()
                .filter(heartbeat ->
                        heartbeat.getKey() instanceof Peer && nowMillis - heartbeat.getValue() > timeoutMillis)
                .count();
    }

    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
        RaftNode active = findNode();
        if (active == null || !(target instanceof Peer) || target.equals(self) || handover.isSuppressed(message)) {
            return;
        }
        if (target.equals(active.getTerm().getLeaderEndpoint())) {
            catchUp.recordResponse(message);
        }
        RaftMessage refusal = matchSearch.findLocalRefusal(target, message, file.getSnapshotIndex());
        if (refusal == null) {
            raftSender.sendMessage(Peer.toRecord(target), message);
        } else {
            active.handle(refusal);
        }
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
        return true;
    }

    /**
     * Replicates an encoded entry. Fails unless this replica is the leader until it commits. It has no timeout: on a slow
     * link the entry would still commit, and its client would send it again.
     */
    CompletableFuture<List<LogRequest.Result>> replicateEntry(byte[] entry) {
        return callNode(active -> active.<List<LogRequest.Result>>replicate(entry));
    }

    /** Returns the applied index after a majority has confirmed that this replica is the leader. */
    CompletableFuture<Long> queryIndex() {
        return callNode(active -> active.<Long>query(
                LogStateMachine.Query.APPLIED_INDEX, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty()));
    }

    /** Like {@link #queryIndex}, but through the leader, wherever it is. */
    CompletableFuture<Long> readLeaderIndex() {
        return isLeader()
                ? queryIndex()
                : callLeader(PeerConnections.Traffic.CONTROL, Method.READ_INDEX, new byte[0], ByteBuf::readLong);
    }

    private <T> CompletableFuture<T> callNode(Function<RaftNode, CompletableFuture<Ordered<T>>> call) {
        RaftNode active = findNode();
        if (active == null) {
            return CompletableFuture.failedFuture(RpcException.createUnavailable("it is recovering"));
        }
        return call.apply(active)
                .handle((ordered, failure) -> ordered)
                .thenCompose(ordered -> ordered == null
                        ? CompletableFuture.failedFuture(RpcException.createUnavailable(
                                "no leader has both a majority and queue capacity for the request"))
                        : CompletableFuture.completedFuture(ordered.getResult()));
    }

    /** Any failure but the leader's rate limit is {@code UNAVAILABLE}, so that the client tries another replica. */
    <T> CompletableFuture<T> callLeader(
            PeerConnections.Traffic traffic, Method method, byte[] payload, Function<ByteBuf, T> reader) {
        HostRecord leader = findLeader();
        if (leader == null) {
            return CompletableFuture.failedFuture(
                    RpcException.createUnavailable(findNode() == null ? "it is recovering" : "it knows no leader"));
        }
        return peers.getConnection(leader, traffic)
                .call(method, payload, reader)
                .exceptionallyCompose(failure -> {
                    RpcException cause = RpcException.from(failure);
                    return CompletableFuture.failedFuture(
                            cause.getCode() == RpcException.Code.OVERLOADED
                                    ? cause
                                    : RpcException.createUnavailable("its leader: " + cause.getMessage()));
                });
    }

    @Override
    public void close() {
        thread.close();
        snapshotGate.close();
        raftSender.close();
    }
}
