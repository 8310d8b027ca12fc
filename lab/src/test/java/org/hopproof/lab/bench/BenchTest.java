package org.hopproof.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.hopproof.core.BadInputException;
import org.hopproof.core.policy.Policy;
import org.hopproof.lab.cluster.Cluster;
import org.hopproof.lab.cluster.Counter;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.lab.cluster.ProcessKind;
import org.hopproof.lab.cluster.StallLog;
import org.hopproof.lab.cluster.Stalls;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TopologyGenerator;
import org.hopproof.relay.link.Timing;
import org.hopproof.verifier.evaluation.Pipeline;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the scenarios against one small lab of real processes. Misses depend on the machine and are not asserted. */
class BenchTest {
    private static final Topology TOPOLOGY = TopologyGenerator.generate(120, 5);
    private static final double MAX_LIVE_SHARE = 0.001;

    /** When each phase was measured. */
    private static final IdentityHashMap<PhaseReport, StallLog.Interval> INTERVALS = new IdentityHashMap<>();

    private static StallLog stallLog;
    private static CallLog failedLookups;
    private static CallLog liveQuestions;
    private static Lab lab;

    @BeforeAll
    static void startLab(@TempDir Path stallDirectory, @TempDir Path callDirectory) throws IOException {
        LabOptions options = LabOptions.createLightweight();
        options.hostCount = 2;
        stallLog = StallLog.install(options, stallDirectory);
        failedLookups = CallLog.install(
                options,
                callDirectory,
                "RelayedLookups",
                "if (!queue.isUsable()) {",
                "void completeWithMiss(int sequence, int flags) {");
        liveQuestions = CallLog.install(
                options,
                callDirectory,
                "RelayedSender",
                "Reason sendQuestion(Directory directory, int proverIndex, Question question, int tag) {");
        lab = Lab.createTemporary(TOPOLOGY, options);
    }

    @AfterAll
    static void stopLab() throws IOException {
        lab.close();
    }

    private static BenchParameters createParameters(Scenario scenario, Integer... rates) {
        BenchParameters parameters = new BenchParameters(scenario);
        parameters.rates = List.of(rates);
        parameters.durationSeconds = 0.5;
        parameters.warmUpSeconds = 0.1;
        parameters.loadThreadCount = 2;
        return parameters;
    }

    /** Returns the lab with the method {@code methodName} replaced by {@code replacement}. */
    private static Cluster overrideMethod(String methodName, Function<Object[], Object> replacement) {
        return (Cluster) Proxy.newProxyInstance(
                Cluster.class.getClassLoader(),
                new Class<?>[] {Cluster.class},
                (proxy, method, arguments) -> method.getName().equals(methodName)
                        ? replacement.apply(arguments)
                        : method.invoke(lab, arguments));
    }

    private static BenchReport runUnchecked(Cluster cluster, BenchParameters parameters) throws IOException {
        BenchTarget whole = BenchTarget.ofLab(lab);
        BenchTarget target = new BenchTarget(
                cluster, lab, whole.linkTokens(), whole.processNames(), whole.hostNamesByAsn(), whole.hostSites());
        long[] startNanos = {0};
        parameters.progress = line -> startNanos[0] = line.startsWith("Measuring ") ? System.nanoTime() : startNanos[0];
        return Bench.runScenarios(
                target,
                List.of(parameters),
                null,
                report -> report.phases()
                        .forEach(phase ->
                                INTERVALS.putIfAbsent(phase, new StallLog.Interval(startNanos[0], System.nanoTime()))));
    }

    private static BenchReport runScenario(Cluster cluster, BenchParameters parameters) throws IOException {
        BenchReport report = runUnchecked(cluster, parameters);
        for (PhaseReport phase : report.phases()) {
            assertThat(phase.wrongExamples()).isEmpty();
            for (TrafficReport traffic : phase.traffic()) {
                long missCount = traffic.misses().values().stream()
                        .mapToLong(count -> count)
                        .sum();
                assertThat(traffic.misses()).doesNotContainKey("no_result");
                assertThat(traffic.decidedInTimeCount() + missCount)
                        .as("%s", traffic)
                        .isEqualTo(traffic.offeredCount());
            }
        }
        return report;
    }

    private static void assertSealedAnswers(PhaseReport phase) throws IOException {
        assertThat(phase.usage().getEndValue(Counter.STORED_BUNDLES)).isEqualTo(2L * TOPOLOGY.getSize());
        assertThat(phase.usage().getIncrease(Counter.LOOKUP_HITS)).isPositive();
        Share liveShare = phase.shares().get(PhaseReport.PROVER_SHARE);
        assertThat(liveShare.total()).as(phase.name()).isPositive();
        StallLog.Interval interval = Objects.requireNonNull(INTERVALS.get(phase));
        if (liveShare.computeRatio() >= MAX_LIVE_SHARE) {
            // A stall explains lookups that time out, and none that a relay could not answer. Both relays count each of
            // those.
            long missCount = phase.usage().getIncrease(Counter.LOOKUP_MISSES)
                    + phase.usage().getIncrease(Counter.AWAITED_LOOKUPS);
            assertThat(missCount / 2.0 / liveShare.total()).as(phase.name()).isLessThan(MAX_LIVE_SHARE);
            assertThat(liveQuestions.readCallNanos().count()).isPositive();
            double limit = MAX_LIVE_SHARE * liveShare.total();
            Polling.waitUntil(
                    "stalls that explain the failed lookups and the live questions of " + phase.name() + ", "
                            + liveShare,
                    StallLog.TIMEOUT,
                    // After a failed lookup, a path may ask in further rounds until its deadline.
                    () -> countUnexplainedCalls(failedLookups, interval, 0) < limit
                            && countUnexplainedCalls(liveQuestions, interval, Pipeline.TIME_LIMIT_MILLIS) < limit);
        }
    }

    /**
     * Counts the calls within {@code interval} that follow no stall by at most {@code maxDelayMillis}. The stall must explain
     * a lookup's timeout at the relays, or a link's timeout at a host.
     */
    private static long countUnexplainedCalls(CallLog log, StallLog.Interval interval, long maxDelayMillis)
            throws IOException {
        Stalls relayStalls = stallLog.readStalls(lab, process -> process.kind() == ProcessKind.RELAY);
        Stalls hostStalls = stallLog.readStalls(lab, process -> process.kind() == ProcessKind.HOST);
        return log.readCallNanos()
                .filter(nanos -> nanos >= interval.startNanos() && nanos <= interval.endNanos())
                // A stalled host notices a timeout late.
                .mapToObj(nanos -> createIntervalUntil(
                        nanos,
                        maxDelayMillis + hostStalls.sumMillis(createIntervalUntil(nanos, Timing.REPLY_TIMEOUT_MILLIS))))
                .filter(expiry -> !explainsTimeout(relayStalls, expiry, Timing.REPLY_TIMEOUT_MILLIS)
                        && !explainsTimeout(hostStalls, expiry, Timing.LINK_TIMEOUT_MILLIS))
                .count();
    }

    private static boolean explainsTimeout(Stalls stalls, StallLog.Interval expiry, long timeoutMillis) {
        return stalls.explainsTimeout(expiry, timeoutMillis, 2 * timeoutMillis);
    }

    private static StallLog.Interval createIntervalUntil(long endNanos, long durationMillis) {
        return new StallLog.Interval(endNanos - TimeUnit.MILLISECONDS.toNanos(durationMillis), endNanos);
    }

    @Test
    void steadyOffersEachRateWithLinkTokens() throws IOException {
        BenchParameters parameters = createParameters(Scenario.STEADY, 400, 1_000);
        assertThat(runScenario(lab, parameters).phases())
                .extracting(PhaseReport::sumOfferedCounts)
                .containsExactly(200L, 500L);
    }

    @Test
    void workersTogetherOfferTheLoadOfOneRun() throws IOException {
        BenchParameters parameters = createParameters(Scenario.MASS_RESET, 4_000);
        parameters.routerCount = 40;
        BenchReport[] reports = new BenchReport[2];
        for (int host = 0; host < reports.length; host++) {
            int hostIndex = host;
            reports[host] = runScenario(
                    overrideMethod("isLocal", arguments -> TOPOLOGY.getHostIndex((int) arguments[0], 2) == hostIndex),
                    parameters);
        }
        TrafficReport whole =
                runScenario(lab, parameters).phases().get(0).traffic().get(0);
        TrafficReport merged =
                reports[0].merge(reports[1]).phases().get(0).traffic().get(0);
        assertThat(reports[0].phases().get(0).sumOfferedCounts()).isBetween(500L, 1_500L);
        assertSealedAnswers(reports[0].phases().get(0));
        assertThat(merged.offeredCount()).isEqualTo(whole.offeredCount()).isEqualTo(2_000);
        assertThat(merged.newHopCount()).isEqualTo(whole.newHopCount());
    }

    @Test
    void secondRunOnTheSameVerifiersFails() throws IOException {
        BenchParameters parameters = createParameters(Scenario.MASS_RESET, 1_000);
        parameters.routerCount = 4;
        runScenario(lab, parameters);
        assertThat(runScenario(lab, parameters).findFailures()).contains("1,000/s: 4 measured verifiers were not cold");
    }

    @Test
    void questionFloodRepeatsNoLink() throws IOException {
        BenchParameters parameters = createParameters(Scenario.QUESTION_FLOOD, 2_000);
        parameters.variants = Scenario.QUESTION_FLOOD.getVariants();
        assertThat(runScenario(lab, parameters).phases()).hasSize(2).allSatisfy(phase -> {
            assertThat(phase.traffic().get(0).newHopCount()).isEqualTo(phase.sumOfferedCounts());
            assertSealedAnswers(phase);
        });
    }

    @Test
    void singleResetCountsPathsOfLostHostsApart() throws IOException {
        BenchParameters parameters = createParameters(Scenario.SINGLE_RESET, 10_000, 10_000);
        parameters.addFaults(PlannedFault.Type.EXTERNAL, List.of("host-1"));
        assertThat(runScenario(lab, parameters).phases())
                .hasSize(4)
                .anySatisfy(phase ->
                        assertThat(phase.traffic()).hasSize(2).allMatch(traffic -> traffic.offeredCount() > 0));
    }

    @Test
    void hubChangeFindsAffectedRoutesAndCountsTheHubsQuestions() throws IOException {
        BenchParameters parameters = createParameters(Scenario.HUB_CHANGE, 200);

        List<PhaseReport> phases = runScenario(lab, parameters).phases();
        Map<String, Long> sums = phases.get(2).sums();
        assertThat(phases.get(0).sumOfferedCounts()).isGreaterThanOrEqualTo(15_000);
        assertThat(sums.get("affected_routes")).isPositive();
        assertThat(sums).containsKey("hub_questions");
        assertSealedAnswers(phases.get(0));
    }

    @Test
    void verdictsOfAnotherTopologyFailTheRun() throws IOException {
        int[] none = {};
        // The oracle takes every link for a peering, so the hosts' true answers contradict it.
        Topology alteredTopology = new Topology(TOPOLOGY.getMemberPolicies().stream()
                .map(policy -> new Policy(policy.asn(), none, policy.getNeighbors(), none))
                .toList());
        BenchParameters parameters = createParameters(Scenario.STEADY, 1_000);
        BenchReport report = runUnchecked(overrideMethod("getTopology", arguments -> alteredTopology), parameters);
        assertThat(report.findFailures()).anyMatch(failure -> failure.contains("wrong"));
        assertThat(ReportFormat.toLines(report)).anyMatch(line -> line.contains("WRONG"));
    }

    @Test
    void rejectsBadParametersBeforeStartingAnything() {
        assertThatThrownBy(() -> Bench.runInNewLab(createParameters(Scenario.MASS_RESET, 2_000_000_000)))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("rate 2000000000");
    }
}
