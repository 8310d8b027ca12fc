package org.hopproof.verifier;

import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongBiFunction;
import java.util.stream.Stream;
import org.hopproof.core.commitment.PeerClaims;
import org.hopproof.core.path.LinkTokens;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Reason;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.log.client.LogView;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Address;
import org.hopproof.net.Clock;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.transport.AnswerListener;
import org.hopproof.transport.Question;
import org.hopproof.transport.QuestionSender;
import org.hopproof.verifier.SimulatedProver.Behavior;

/** Real verifiers on two event loops, in virtual time and on one thread, with a simulated transport and provers. */
final class SimulatedFederation implements Clock {
    private record Reply(long dueMillis, long sequence, Runnable delivery) {}

    private static final int QUESTION_TIMEOUT_MILLIS = 1_000;
    private static final Fingerprint HOST = Identity.generate().getFingerprint();

    final InMemoryLog log = new InMemoryLog();
    final Map<Integer, SimulatedProver> provers = new HashMap<>();
    final List<Question> questions = new ArrayList<>();
    final SimulatedRelay relay = new SimulatedRelay(this);
    final VerifierGroup group;
    boolean recordsQuestions = true;
    boolean isLogReachable = true;

    /** The time that the provers together need for one question. */
    long serviceMicros;

    /** A delay that no load changes, and that the transport reports as queueing. */
    int batchingMillis;

    /** The questions of one event loop that the transport holds, past which it refuses. */
    int transportWindowSize = Integer.MAX_VALUE;

    /** The time that passes with each reading of the monotonic clock, which makes the event loops slow. */
    int clockReadMicros;

    int refusedQuestionCount;
    int maxInFlightCount;
    long nowMillis = 1_000;

    /** What the wall clock is ahead of the monotonic one. */
    long wallOffsetMillis;

    private final List<EmbeddedChannel> channels =
            Stream.generate(EmbeddedChannel::new).limit(2).toList();
    private final PriorityQueue<Reply> replies =
            new PriorityQueue<>(Comparator.comparingLong(Reply::dueMillis).thenComparingLong(Reply::sequence));
    private long sequence;
    private long busyMicros;
    private long busyUntilMicros;
    private LogView view;

    /** A neighbor with no policy is listed and is no member. */
    SimulatedFederation(List<Policy> policies) {
        log.listAsns(policies.stream()
                .flatMapToInt(policy -> Arrays.stream(policy.getNeighbors()))
                .distinct()
                .toArray());
        policies.forEach(policy -> admitMember(policy.asn()));
        policies.forEach(this::commitPolicy);
        channels.forEach(EmbeddedChannel::freezeTime);
        group = new VerifierGroup(
                channels.stream().map(EmbeddedChannel::eventLoop).toList(), Sender::new, relay, () -> view, this);
    }

    /** Returns an observed path, neighbor first, with the tokens of both ends of each hop. */
    static Update createTaggedPath(int... path) {
        return attachTokens(
                Update.of(Role.OBSERVER, path),
                path,
                LinkTokens.EXPORT_MARKER,
                LinkTokens.IMPORT_MARKER,
                SimulatedProver::getLinkToken);
    }

    /** Like {@link #createTaggedPath}, with the second halves of the tokens too. */
    static Update createSealedPath(int... path) {
        return attachTokens(
                createTaggedPath(path),
                path,
                LinkTokens.EXPORT_SECOND_MARKER,
                LinkTokens.IMPORT_SECOND_MARKER,
                SimulatedRelay::getSecondHalf);
    }

    private static Update attachTokens(
            Update update, int[] path, int exportMarker, int importMarker, ToLongBiFunction<Integer, Integer> tokens) {
        for (int index = 1; index < path.length; index++) {
            int sender = path[index];
            int receiver = path[index - 1];
            LinkTokens.attachToken(update, sender, exportMarker, tokens.applyAsLong(sender, receiver));
            LinkTokens.attachToken(update, receiver, importMarker, tokens.applyAsLong(receiver, sender));
        }
        return update;
    }

    NetworkVerifier createVerifier(int asn) {
        return group.createVerifier(
                asn,
                epoch -> provers.containsKey(asn) ? provers.get(asn).findCommitment(epoch, log.getDirectory()) : null);
    }

    void admitMember(int asn) {
        admitMemberWithoutHost(asn);
        log.appendAll(List.of(Commands.bindHost(log.getDirectory(), asn, provers.get(asn).keys, HOST, null)))
                .join();
        syncLog();
    }

    void admitMemberWithoutHost(int asn) {
        SimulatedProver prover = provers.computeIfAbsent(asn, unused -> new SimulatedProver());
        prover.keys = NetworkKeys.generate();
        log.admit(List.of(prover.keys.createAdmission(asn)));
        syncLog();
    }

    void commitPolicy(Policy policy) {
        Directory directory = log.getDirectory();
        SimulatedProver prover = provers.get(policy.asn());
        int epoch = directory.getLastEpoch(directory.findIndex(policy.asn())) + 1;
        byte[] root = prover.buildTree(policy, epoch, directory);
        log.appendAll(List.of(Commands.commit(directory, policy.asn(), prover.keys, epoch, directory.getSize(), root)))
                .join();
        syncLog();
    }

    void commitAgain(int asn) {
        Directory directory = log.getDirectory();
        int epoch = directory.getEpoch(directory.findIndex(asn));
        commitPolicy(provers.get(asn).findCommitment(epoch, directory).policy());
    }

    void recordSecurityChange(int asn) {
        Directory directory = log.getDirectory();
        long sequence = directory.getSecuritySequence(directory.findIndex(asn));
        log.appendAll(List.of(
                        Commands.raiseSecuritySequence(directory, asn, provers.get(asn).keys, sequence, sequence + 1)))
                .join();
        syncLog();
    }

    /** Publishes a new message key for the host of all networks. */
    void restartHost(int asn) {
        HostRoute route = new HostRoute(Identity.generate().getFingerprint().toBytes(), new int[] {0});
        if (log.getDirectory().getRelayCount() == 0) {
            HostRecord relayRecord = new HostRecord(
                    new Address("127.0.0.1", 1), Identity.generate().getFingerprint());
            log.appendAll(List.of(Commands.addRelays(log.getDirectory(), log.getFederationKey(), List.of(relayRecord))))
                    .join();
        }
        log.appendAll(List.of(Commands.setHostRoute(log.getDirectory(), asn, provers.get(asn).keys, HOST, route)))
                .join();
        syncLog();
    }

    void revokeMember(int asn) {
        log.appendAll(List.of(Commands.revoke(log.getDirectory(), log.getFederationKey(), asn)))
                .join();
        syncLog();
    }

    void advanceTime(int millis) {
        for (int step = 0; step < millis; step++) {
            nowMillis++;
            if (nowMillis % 1_000 == 0) {
                syncLog();
            }
            channels.forEach(channel -> channel.advanceTimeBy(1, TimeUnit.MILLISECONDS));
            busyMicros = Math.max(0, busyMicros - 1_000);
            if (busyMicros > 0) {
                continue;
            }
            while (!replies.isEmpty() && replies.peek().dueMillis() <= nowMillis) {
                replies.remove().delivery().run();
            }
            // Twice, for the tasks that the loops hand to each other.
            channels.forEach(EmbeddedChannel::runPendingTasks);
            channels.forEach(EmbeddedChannel::runPendingTasks);
        }
    }

    boolean isIdle() {
        return channels.stream().noneMatch(channel -> channel.runScheduledPendingTasks() >= 0);
    }

    @Override
    public long getMonotonicNanos() {
        busyMicros += clockReadMicros;
        return TimeUnit.MILLISECONDS.toNanos(nowMillis) + TimeUnit.MICROSECONDS.toNanos(busyMicros);
    }

    @Override
    public long getWallMillis() {
        return nowMillis + wallOffsetMillis;
    }

    /** Returns whole seconds within a minute before 2^31 or 2^32 ms, where a 32-bit time changes its sign. */
    static long drawUptimeMillis(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        return ((1L << (31 + seed % 2)) / 1_000 - random.nextInt(60)) * 1_000;
    }

    /** Leaves the host without a sync, as after its start, until the log is reachable again. */
    void resetMirror() {
        isLogReachable = false;
        view = LogView.createUnsynced(log.getDirectory());
    }

    void syncLog() {
        if (isLogReachable) {
            view = new LogView(log.getDirectory(), TimeUnit.MILLISECONDS.toNanos(nowMillis), getWallMillis());
            if (group != null) {
                group.handleSync(view);
            }
        }
    }

    /** Reports the queue delay of the last reply, so it lags as a real one does. */
    private final class Sender implements QuestionSender {
        private final AnswerListener listener;
        private int inFlightCount;
        private int queueDelayMillis;

        Sender(EventLoop eventLoop, AnswerListener listener) {
            this.listener = listener;
        }

        @Override
        public Reason sendQuestion(Directory directory, int proverIndex, Question question, int tag) {
            SimulatedProver prover = provers.get(question.prover);
            if (prover.behavior == Behavior.DOWN) {
                return Reason.UNREACHABLE;
            }
            if (prover.isWindowFull || inFlightCount >= transportWindowSize) {
                refusedQuestionCount++;
                return Reason.OVERLOADED;
            }
            if (recordsQuestions) {
                questions.add(question.copy());
            }
            if (prover.behavior == Behavior.STALLS) {
                addReply(QUESTION_TIMEOUT_MILLIS, () -> listener.onFailure(tag, Reason.TIMEOUT));
                return Reason.NONE;
            }
            busyUntilMicros = Math.max(busyUntilMicros, 1_000 * nowMillis) + serviceMicros;
            int delayMillis = (int) (busyUntilMicros / 1_000 - nowMillis) + batchingMillis;
            boolean hasToken = prover.isFree(question);
            boolean isRefused = prover.behavior == Behavior.BLOCKS
                    || (!hasToken
                            && question.answerToken == 0
                            && (question.requiresToken || prover.behavior == Behavior.EXHAUSTED));
            byte[] answer = prover.createAnswer(question, directory);
            maxInFlightCount = Math.max(maxInFlightCount, ++inFlightCount);
            addReply(
                    delayMillis + prover.roundTripMillis + (hasToken || isRefused ? 0 : prover.tokenlessDelayMillis),
                    () -> {
                        queueDelayMillis = --inFlightCount == 0 ? 0 : delayMillis;
                        if (prover.behavior == Behavior.FLOODED && !hasToken && !isRefused) {
                            listener.onFailure(tag, Reason.OVERLOADED);
                        } else if (isRefused) {
                            listener.onFailure(tag, Reason.BUDGET_EXCEEDED);
                        } else {
                            long answerToken =
                                    hasToken ? SimulatedProver.INHERITING_TOKEN : SimulatedProver.PLAIN_TOKEN;
                            listener.onAnswer(tag, answerToken, answer, 0, answer.length - PeerClaims.FIELDS_LENGTH);
                            listener.onAnswerBatchEnd();
                        }
                    });
            return Reason.NONE;
        }

        @Override
        public int getRoundTripMillis(Directory directory, int proverIndex) {
            SimulatedProver prover = provers.get(directory.getAsn(proverIndex));
            return prover == null ? 0 : prover.roundTripMillis;
        }

        @Override
        public int getQueueDelayMillis() {
            return queueDelayMillis;
        }

        private void addReply(int delayMillis, Runnable delivery) {
            replies.add(new Reply(nowMillis + delayMillis, sequence++, delivery));
        }
    }
}
