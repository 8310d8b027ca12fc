package org.hopproof.log.replica;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.hopproof.log.storage.RaftImage;
import org.hopproof.log.wire.Method;
import org.hopproof.net.Binary;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.hopproof.net.rpc.RpcException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Probes the other replicas after a start until the {@link RecoveryRule} names a log, and fetches that log. */
final class Recovery {
    private static final Logger LOGGER = LoggerFactory.getLogger(Recovery.class);
    private static final long POLL_INTERVAL_MILLIS = 50;
    private static final int POLLS_PER_REPORT = 100;

    /** The answers of all voters tolerate more old disks, so a replica waits this long for them. */
    private static final int POLLS_BEFORE_PARTIAL_DECISION = 100;

    /** The response to a probe. */
    record Answer(Probe probe, long incarnation) {
        void writeTo(ByteBuf output) {
            probe.writeTo(output);
            output.writeLong(incarnation);
        }

        static Answer readFrom(ByteBuf input) {
            return new Answer(Probe.readFrom(input), input.readLong());
        }
    }

    private final Fingerprint self;
    private final List<HostRecord> listedReplicas;
    private final Consensus consensus;
    private final PeerConnections peers;
    private final HistoryFetcher historyFetcher;
    private final CiphertextFetcher ciphertextFetcher;
    private final RecoveryRule rule;
    private final Map<Fingerprint, HostRecord> knownReplicas = new ConcurrentHashMap<>();
    private final Map<Fingerprint, CompletableFuture<?>> probesInFlight = new HashMap<>();
    private final Map<Fingerprint, Answer> latestAnswers = new ConcurrentHashMap<>();
    private final Queue<CompletableFuture<Void>> resumeRequests = new ConcurrentLinkedQueue<>();

    /** How many of the disks that answer may be old; 0 while the operator vouches for them. */
    private int oldDiskCount = 1;

    /** A term above any in which this replica acknowledged an entry before its start, or 0 until that is known. */
    private int fenceTerm;

    private volatile String waitCause = "probing the other replicas";

    Recovery(
            Fingerprint self,
            List<HostRecord> listedReplicas,
            Consensus consensus,
            PeerConnections peers,
            HistoryFetcher historyFetcher,
            CiphertextFetcher ciphertextFetcher,
            RecoveryRule rule) {
        this.ciphertextFetcher = ciphertextFetcher;
        this.self = self;
        this.listedReplicas = listedReplicas;
        this.consensus = consensus;
        this.peers = peers;
        this.historyFetcher = historyFetcher;
        this.rule = rule;
        addReplicas(listedReplicas);
    }

    private void addReplicas(List<HostRecord> replicas) {
        replicas.forEach(replica -> knownReplicas.putIfAbsent(replica.fingerprint(), replica));
    }

    /** Returns the replicas named by the federation file and by any probed log. Thread-safe. */
    List<HostRecord> getKnownReplicas() {
        return List.copyOf(knownReplicas.values());
    }

    /** Thread-safe. */
    String getWaitCause() {
        return waitCause;
    }

    /** Blocks until it has the state to start from, or returns null once {@code stopped} is done. */
    @Nullable
    RaftImage recoverImage(CompletableFuture<?> stopped) throws IOException, InterruptedException, ExecutionException {
        for (int poll = 1; !stopped.isDone(); poll++) {
            latestAnswers.put(self, new Answer(consensus.readProbe().get(), consensus.incarnation));
            latestAnswers.values().forEach(answer -> addReplicas(answer.probe().voters()));
            Map<Fingerprint, Answer> answers = Map.copyOf(latestAnswers);
            RecoveryRule.Decision decision = decideRecovery(answers);
            if (decision instanceof RecoveryRule.Adopt first && first.needsSecondRound()) {
                answers = repeatProbes(answers, 0);
                decision = decideRecovery(answers);
            } else if (decision instanceof RecoveryRule.Wait && canResumeWithoutAll(answers, poll)) {
                answers = fenceReplicas(answers);
                decision = decideWithoutAll(answers, oldDiskCount);
            }
            if (decision instanceof RecoveryRule.Adopt adopt) {
                RaftImage image = fetchImage(
                        adopt.source(),
                        Objects.requireNonNull(answers.get(adopt.source())).probe());
                if (image != null && fetchSnapshotContent(adopt.source(), image)) {
                    LOGGER.info(
                            "recovered up to index {} in term {}",
                            image.getLastEntry().getIndex(),
                            adopt.term());
                    return image.withTerm(adopt.term());
                }
            } else if (decision instanceof RecoveryRule.Wait wait) {
                waitCause = wait.cause()
                        + (decideWithoutAll(answers, 0) instanceof RecoveryRule.Adopt
                                        && decideWithoutAll(answers, 1) instanceof RecoveryRule.Wait
                                ? "; see also 'log resume'"
                                : "");
            }
            knownReplicas.values().forEach(this::sendProbe);
            if (poll % POLLS_PER_REPORT == 0) {
                LOGGER.warn("still recovering: {}", waitCause);
            }
            TimeUnit.MILLISECONDS.sleep(POLL_INTERVAL_MILLIS);
        }
        return null;
    }

    /**
     * Makes this replica continue with a bare majority, whose disks the operator vouches for. Fails with the cause if
     * even that is missing. The result is completed only while {@link #recoverImage} waits. Thread-safe.
     */
    CompletableFuture<Void> requestResume() {
        CompletableFuture<Void> request = new CompletableFuture<>();
        resumeRequests.add(request);
        return request;
    }

    /** The operator's word lapses when the majority does, so that it cannot apply to other disks later. */
    private boolean canResumeWithoutAll(Map<Fingerprint, Answer> answers, int poll) {
        RecoveryRule.Decision withCurrentDisks = decideWithoutAll(answers, 0);
        for (CompletableFuture<Void> request; (request = resumeRequests.poll()) != null; ) {
            if (withCurrentDisks instanceof RecoveryRule.Wait wait) {
                request.completeExceptionally(RpcException.createUnavailable(wait.cause()));
            } else if (request.complete(null)) {
                LOGGER.warn("resuming with a bare majority at the operator's request");
                oldDiskCount = 0;
            }
        }
        if (withCurrentDisks instanceof RecoveryRule.Wait) {
            oldDiskCount = 1;
        }
        return oldDiskCount == 0
                || (poll > POLLS_BEFORE_PARTIAL_DECISION && decideWithoutAll(answers, 1) instanceof RecoveryRule.Adopt);
    }

    /** Raises each replica of {@code first} to {@link #fenceTerm}, and returns the new answers of those that are there. */
    private Map<Fingerprint, Answer> fenceReplicas(Map<Fingerprint, Answer> first)
            throws InterruptedException, ExecutionException {
        if (fenceTerm == 0) {
            fenceTerm = 1
                    + first.values().stream()
                            .mapToInt(answer -> answer.probe().term())
                            .max()
                            .orElseThrow();
        }
        consensus.raiseTerm(fenceTerm).get();
        Map<Fingerprint, Answer> second = repeatProbes(first, fenceTerm);
        second.entrySet()
                .removeIf(entry ->
                        !entry.getKey().equals(self) && entry.getValue().probe().term() < fenceTerm);
        second.put(self, new Answer(consensus.readProbe().get(), consensus.incarnation));
        return second;
    }

    private static Map<Fingerprint, Probe> getProbes(Map<Fingerprint, Answer> answers) {
        return answers.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().probe()));
    }

    private RecoveryRule.Decision decideRecovery(Map<Fingerprint, Answer> answers) {
        Map<Fingerprint, Probe> probes = getProbes(answers);
        return RecoveryRule.requireListedMajority(rule.decideRecovery(self, probes), listedReplicas, probes);
    }

    private RecoveryRule.Decision decideWithoutAll(Map<Fingerprint, Answer> answers, int toleratedCount) {
        Map<Fingerprint, Probe> probes = getProbes(answers);
        return RecoveryRule.requireListedMajority(
                RecoveryRule.decideWithoutAll(self, probes, toleratedCount), listedReplicas, probes);
    }

    /** Returns a new answer from each replica of {@code first} that has not restarted since. */
    private Map<Fingerprint, Answer> repeatProbes(Map<Fingerprint, Answer> first, int minTerm) {
        Map<Fingerprint, Answer> second =
                new ConcurrentHashMap<>(Map.of(self, Objects.requireNonNull(first.get(self))));
        first.entrySet().stream()
                .filter(entry -> !entry.getKey().equals(self))
                .map(entry -> callProbe(Objects.requireNonNull(knownReplicas.get(entry.getKey())), minTerm)
                        .handle((answer, failure) -> answer != null
                                        && answer.incarnation()
                                                == entry.getValue().incarnation()
                                ? second.put(entry.getKey(), answer)
                                : null))
                .toList()
                .forEach(CompletableFuture::join);
        return second;
    }

    private CompletableFuture<Answer> callProbe(HostRecord replica, int minTerm) {
        byte[] request =
                Binary.encode(output -> output.writeLong(consensus.incarnation).writeInt(minTerm));
        return peers.getConnection(replica, PeerConnections.Traffic.CONTROL)
                .call(Method.PROBE, request, Answer::readFrom);
    }

    private void sendProbe(HostRecord replica) {
        Fingerprint key = replica.fingerprint();
        CompletableFuture<?> inFlight = probesInFlight.get(key);
        if (!key.equals(self) && (inFlight == null || inFlight.isDone())) {
            probesInFlight.put(
                    key,
                    callProbe(replica, 0)
                            .handle((answer, failure) ->
                                    answer == null ? latestAnswers.remove(key) : latestAnswers.put(key, answer)));
        }
    }

    /** Returns whether the history and the ciphertexts are ready for {@code image}. The replica's own image replaces nothing. */
    private boolean fetchSnapshotContent(Fingerprint source, RaftImage image) throws IOException {
        if (source.equals(self)) {
            return true;
        }
        HostRecord replica = Objects.requireNonNull(knownReplicas.get(source));
        waitCause = "fetching the history from " + replica.address();
        return historyFetcher.fetchSnapshotHistory(image.snapshot(), replica)
                && ciphertextFetcher.fetchSnapshotCiphertexts(image.snapshot(), replica);
    }

    /** Returns the source's state, or null if it is unreachable or has left the state on which the rule decided. */
    private @Nullable RaftImage fetchImage(Fingerprint source, Probe decided) throws InterruptedException {
        try {
            RaftImage image = source.equals(self)
                    ? consensus.readImage().get()
                    : peers.getConnection(
                                    Objects.requireNonNull(knownReplicas.get(source)), PeerConnections.Traffic.FETCH)
                            .call(Method.READ_IMAGE, new byte[0], RaftImage::readFrom)
                            .get();
            return decided.isSatisfiedBy(Probe.of(decided.condition(), image)) ? image : null;
        } catch (ExecutionException e) {
            waitCause = "cannot fetch the log: " + RpcException.from(e).getMessage();
            return null;
        }
    }
}
