package org.hopproof.benchmarks;

import io.netty.channel.embedded.EmbeddedChannel;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.hopproof.core.commitment.OwnCommitment;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.lab.topology.Oracle;
import org.hopproof.lab.topology.RoutePlanner;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TopologyGenerator;
import org.hopproof.lab.topology.TrafficPatterns;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.lab.workload.LinkTokenSource;
import org.hopproof.log.client.LogView;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Clock;
import org.hopproof.transport.Question;
import org.hopproof.transport.QuestionSender;
import org.hopproof.transport.SealedAnswerSource;
import org.hopproof.verifier.VerdictListener;
import org.hopproof.verifier.VerifierGroup;
import org.hopproof.verifier.VerifierSession;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.Warmup;

/**
 * The time of an announcement at cold verifiers on one event loop, from the session to the result: tables, lookups,
 * decryption and proof checks, without sockets. A map stands in for the relay. A verdict that differs from the oracle's
 * fails the benchmark.
 */
@BenchmarkMode(Mode.SingleShotTime)
@Warmup(iterations = 10)
@Measurement(iterations = 10)
@SuppressWarnings("NullAway.Init") // JMH calls setUp first.
public class ColdVerifierBenchmark extends Microbenchmark {
    private static final int UPDATE_COUNT = 100_000;
    private static final int ROUTER_COUNT = 20;

    /** A round has the updates of one millisecond. Its lookups are answered after the next one. */
    private static final int UPDATES_PER_ROUND = 100;

    @Param("10000")
    public int networkCount;

    /** The resets of many routers, or the start of one full table, with all of a path's routes together. */
    @Param({"resets", "table"})
    public String traffic;

    private SealedFederation federation;
    private UpdatePlan plan;
    private int routerCount;
    private Update[] updates;
    private byte[] expectedVerdicts;

    @Setup
    public void setUp() {
        Topology topology = TopologyGenerator.generate(networkCount, 1);
        federation = new SealedFederation(topology);
        TrafficPatterns patterns = new TrafficPatterns(new RoutePlanner(topology, 1, RoutePlanner.DEFAULT_LEAK_SHARE));
        int[] routers = new SplittableRandom(1)
                .ints(0, networkCount)
                .distinct()
                .limit(ROUTER_COUNT)
                .toArray();
        plan = traffic.equals("resets")
                ? patterns.planResets(routers, UPDATE_COUNT / ROUTER_COUNT)
                : patterns.planFullTable(routers[0], false);
        routerCount = (int) plan.getVerifiers().count();
        expectedVerdicts = plan.computeVerdicts(new Oracle(topology));
        LinkTokenSource tokens = SealedFederation::findLinkToken;
        Update update = new Update();
        updates = IntStream.range(0, UPDATE_COUNT)
                .mapToObj(index -> {
                    plan.readUpdate(index, update);
                    tokens.attachTokens(plan.getVerifier(index), update);
                    return update.copy();
                })
                .toArray(Update[]::new);
    }

    @Benchmark
    @OperationsPerInvocation(UPDATE_COUNT)
    public void announceRoutes() {
        Run run = new Run();
        for (int start = 0; start < UPDATE_COUNT || !run.lookups.isEmpty(); start += UPDATES_PER_ROUND) {
            run.runRound(start, Math.min(start + UPDATES_PER_ROUND, UPDATE_COUNT));
        }
        if (run.correctCount != UPDATE_COUNT) {
            throw new IllegalStateException(run.correctCount + " of " + UPDATE_COUNT + " verdicts were correct");
        }
    }

    /** A new host in virtual time, and its transport. */
    private final class Run implements Clock, SealedAnswerSource, QuestionSender, VerdictListener {
        /** An id and a tag for each. */
        final LongArrayFIFOQueue lookups = new LongArrayFIFOQueue();

        int correctCount;

        private final EmbeddedChannel channel = new EmbeddedChannel();
        private final Int2ObjectOpenHashMap<VerifierSession> sessions = new Int2ObjectOpenHashMap<>();
        private final VerifierGroup group;
        private SealedAnswerSource.Listener answerListener;
        private long nowMillis;

        Run() {
            channel.freezeTime();
            LogView view = new LogView(federation.getDirectory(), 0, 0);
            group = new VerifierGroup(
                    List.of(channel.eventLoop()),
                    (loop, listener) -> this,
                    (loop, listener) -> openSource(listener),
                    () -> view,
                    this);
        }

        private SealedAnswerSource openSource(SealedAnswerSource.Listener listener) {
            answerListener = listener;
            return this;
        }

        private VerifierSession openSession(int asn) {
            OwnCommitment commitment = federation.createCommitment(asn);
            return group.createVerifier(asn, epoch -> commitment).openSession(this);
        }

        void runRound(int start, int end) {
            int dueCount = lookups.size() / 2;
            for (int router = start; router < Math.min(start + routerCount, end); router++) {
                VerifierSession session = sessions.computeIfAbsent(plan.getVerifier(router), this::openSession);
                session.beginBatch(getMonotonicNanos());
                for (int index = router; index < end; index += routerCount) {
                    session.announce(index, updates[index]);
                }
            }
            sessions.values().forEach(VerifierSession::endBatch);
            for (int count = 0; count < dueCount; count++) {
                byte[] answer = Objects.requireNonNull(federation.findSealedAnswer(lookups.dequeueLong()));
                long lengthAndTag = lookups.dequeueLong();
                answerListener.onSealedAnswer((int) lengthAndTag, answer, 0, (int) (lengthAndTag >>> Integer.SIZE));
            }
            answerListener.onSealedBatchEnd();
            nowMillis++;
            channel.advanceTimeBy(1, TimeUnit.MILLISECONDS);
            channel.runPendingTasks();
        }

        @Override
        public boolean requestSealedAnswer(int prover, int epoch, long idHigh, long idLow, int prefixLength, int tag) {
            lookups.enqueue(idHigh);
            lookups.enqueue((long) prefixLength << Integer.SIZE | tag);
            return true;
        }

        @Override
        public void onVerdict(long routeId, Result result) {
            correctCount += result.verdict.ordinal() == expectedVerdicts[(int) routeId] ? 1 : 0;
        }

        @Override
        public Reason sendQuestion(Directory directory, int proverIndex, Question question, int tag) {
            return Reason.UNREACHABLE;
        }

        @Override
        public int getRoundTripMillis(Directory directory, int proverIndex) {
            return 1;
        }

        @Override
        public int getQueueDelayMillis() {
            return 0;
        }

        @Override
        public long getMonotonicNanos() {
            return TimeUnit.MILLISECONDS.toNanos(nowMillis);
        }

        @Override
        public long getWallMillis() {
            return nowMillis;
        }
    }
}
