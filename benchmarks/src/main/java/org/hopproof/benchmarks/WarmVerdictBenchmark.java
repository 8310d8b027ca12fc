package org.hopproof.benchmarks;

import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Result;
import org.hopproof.daemon.warmup.PrivateFederation;
import org.hopproof.lab.cluster.LinkToken;
import org.hopproof.lab.topology.Oracle;
import org.hopproof.lab.topology.RoutePlanner;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TopologyGenerator;
import org.hopproof.lab.topology.TrafficPatterns;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.lab.workload.LinkTokenSource;
import org.hopproof.net.Environment;
import org.hopproof.node.Host;
import org.hopproof.prover.budget.Budget;
import org.hopproof.verifier.VerdictListener;
import org.hopproof.verifier.Verifier;
import org.hopproof.verifier.VerifierSession;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/**
 * Paths per second on one core, for a real verifier that has cached the answers of its full table. The table is
 * shuffled. The time includes filling each {@link Update} and comparing each verdict with the oracle's; a verdict that
 * differs, or that is not given from the cache, fails the benchmark. Only the pass that fills the cache has link tokens.
 */
@BenchmarkMode(Mode.Throughput)
@OutputTimeUnit(TimeUnit.SECONDS)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 5, time = 1)
@SuppressWarnings("NullAway.Init") // JMH calls setUp first.
public class WarmVerdictBenchmark extends Microbenchmark implements VerdictListener {
    private static final int BATCH_SIZE = 65_536;

    /** The updates of one read from a socket. */
    private static final int READ_BATCH_SIZE = 256;

    private static final int VERIFIER_INDEX = 0;
    private static final int MAX_LOADING_PASSES = 5;

    @Param("40000")
    public int networkCount;

    private final Update update = new Update();
    private final Semaphore loadedResults = new Semaphore(0);
    private PrivateFederation federation;
    private Verifier verifier;
    private VerifierSession session;
    private UpdatePlan table;
    private byte[] expectedVerdicts;

    // Written on the verifier's event loop; a future or the semaphore orders the reads of the JMH thread.
    private int nextIndex;
    private long correctCount;

    @Setup
    public void setUp() throws IOException {
        Topology topology = TopologyGenerator.generate(networkCount, 1);
        table = planTable(topology);
        expectedVerdicts = table.computeVerdicts(new Oracle(topology));
        federation = new PrivateFederation(topology.getMemberPolicies(), 0, Environment.SYSTEM);
        federation.getDaemon().whenReady().join();
        verifier = Objects.requireNonNull(federation.getDaemon().getHost().findNode(topology.getAsn(VERIFIER_INDEX)))
                .getVerifier();
        loadAnswers();
        session = verifier.openSession(this);
    }

    static UpdatePlan planTable(Topology topology) {
        return new TrafficPatterns(new RoutePlanner(topology, 1, RoutePlanner.DEFAULT_LEAK_SHARE))
                .planFullTable(VERIFIER_INDEX, true);
    }

    /** Verifies the table in small batches, and again if a pause made a question time out. */
    private void loadAnswers() {
        Host host = federation.getDaemon().getHost();
        LinkTokenSource tokens = (asn, neighbor) -> {
            Budget budget = Objects.requireNonNull(host.findNode(asn)).getBudget();
            return new LinkToken(budget.findLinkToken(neighbor), budget.findSecondHalf(neighbor));
        };
        VerifierSession loadingSession = verifier.openSession((requestId, result) -> {
            onVerdict(requestId, result);
            loadedResults.release();
        });
        for (int pass = 0; pass < MAX_LOADING_PASSES && correctCount < table.getSize(); pass++) {
            correctCount = 0;
            for (int start = 0; start < table.getSize(); start += READ_BATCH_SIZE) {
                int count = Math.min(READ_BATCH_SIZE, table.getSize() - start);
                verifier.getEventLoop().execute(() -> verifyPaths(loadingSession, count, tokens));
                loadedResults.acquireUninterruptibly(count);
            }
        }
    }

    /** Returns the number of correct verdicts that were given during the calls. */
    private long verifyPaths(VerifierSession target, int count, LinkTokenSource tokens) {
        long initialCount = correctCount;
        for (int start = 0; start < count; start += READ_BATCH_SIZE) {
            target.beginBatch(System.nanoTime());
            verifyGroup(target, Math.min(READ_BATCH_SIZE, count - start), tokens);
            target.endBatch();
        }
        return correctCount - initialCount;
    }

    @SuppressWarnings("ReferenceEquality")
    private void verifyGroup(VerifierSession target, int count, LinkTokenSource tokens) {
        for (int offset = 0; offset < count; offset++, nextIndex = getNextIndex(nextIndex)) {
            table.readUpdate(nextIndex, update);
            if (tokens != LinkTokenSource.NONE) {
                tokens.attachTokens(table.getVerifier(nextIndex), update);
            }
            target.verify(nextIndex, update, false);
        }
    }

    private int getNextIndex(int index) {
        return index + 1 == table.getSize() ? 0 : index + 1;
    }

    @Override
    public void onVerdict(long requestId, Result result) {
        if (result.verdict.ordinal() == expectedVerdicts[(int) requestId]) {
            correctCount++;
        }
    }

    @Benchmark
    @OperationsPerInvocation(BATCH_SIZE)
    public void verifyCachedPaths() {
        long count = verifier.getEventLoop()
                .submit(() -> verifyPaths(session, BATCH_SIZE, LinkTokenSource.NONE))
                .syncUninterruptibly()
                .getNow();
        if (count != BATCH_SIZE) {
            throw new IllegalStateException(
                    count + " of " + BATCH_SIZE + " paths got a correct verdict from the cache");
        }
    }

    @TearDown
    public void tearDown() throws IOException {
        federation.close();
    }
}
