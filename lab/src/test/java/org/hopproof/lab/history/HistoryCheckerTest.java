package org.hopproof.lab.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.HopType;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.workload.Workload;
import org.hopproof.prover.budget.BudgetSettings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Synthetic histories of one route: AS1, its provider AS2, and AS2's provider AS3, which verifies. AS n is on host n - 1. */
class HistoryCheckerTest {
    private static final int[] NO_ASNS = {};
    private static final long[] NONE = {};
    private static final int END_MILLIS = 100_000;
    private static final Topology TOPOLOGY = new Topology(List.of(
            new Policy(1, new int[] {2}, NO_ASNS, NO_ASNS),
            new Policy(2, new int[] {3}, NO_ASNS, new int[] {1}),
            new Policy(3, NO_ASNS, NO_ASNS, new int[] {2}),
            new Policy(4, NO_ASNS, NO_ASNS, NO_ASNS)));

    @TempDir
    Path directory;

    private HistoryWriter history;

    /** The epoch of AS1 in the last read of the log. */
    private int finalEpoch = 1;

    @BeforeEach
    void startHistory() throws IOException {
        Workload updates = new Workload() {
            @Override
            public int getSize() {
                return 1;
            }

            @Override
            public long getTimeNanos(int index) {
                return 0;
            }

            @Override
            public int getVerifier(int index) {
                return 3;
            }

            @Override
            public void readUpdate(int index, Update update) {
                update.role = Role.CUSTOMER;
                update.addAsn(2);
                update.addAsn(1);
            }
        };
        history = new HistoryWriter(directory, TOPOLOGY, updates, 0, 4, 1, new BudgetSettings(16, 12, null));
        history.writeEvent(new Event.ChargeableSubjects(
                1,
                LongStream.concat(LongStream.of(2), LongStream.range(100, 200)).toArray()));
        List<Event.Root> roots = LongStream.rangeClosed(1, 4)
                .mapToObj(asn -> new Event.Root(asn, 1, "root-1"))
                .toList();
        history.writeEvent(new Event.LogRead("log-0", 0, 1, roots));
    }

    @Test
    void correctHistoryPasses() throws IOException {
        addResult(1_000, createValid(1));
        addResult(1_500, createValid(1));
        addCommit(2_000, 2);
        addResult(32_010, createValid(1));
        addResult(33_000, createInvalid(2));

        assertThat(findViolations()).isEmpty();
    }

    @Test
    void verdictThatItsCitationsDoNotSupportBreaksP1() throws IOException {
        Result result = createValid(1);
        result.verdict = Verdict.INVALID;
        addResult(1_000, result);

        assertThat(findViolations()).containsExactly(Promise.P1);
    }

    @Test
    void falseCitationBreaksP2() throws IOException {
        addResult(1_000, createInvalid(1));

        assertThat(findViolations()).containsExactly(Promise.P2);
    }

    @Test
    void epochCitedBeforeItsSubmissionBreaksP2() throws IOException {
        addResult(1_000, createInvalid(2));
        addCommit(2_000, 2);

        assertThat(findViolations()).containsExactly(Promise.P2);
    }

    /** A step of 40 days makes the periodic epoch due, which repeats the policy. */
    @Test
    void periodicEpochAfterAClockStepIsNoViolation() throws IOException {
        addClockStep("host-0", 1_000, Duration.ofDays(40));
        addResult(6_000, createValid(2));
        finalEpoch = 2;

        assertThat(findViolations()).isEmpty();
    }

    @Test
    void periodicEpochWithAnotherPolicyBreaksP2() throws IOException {
        addClockStep("host-0", 1_000, Duration.ofDays(40));
        addResult(6_000, createInvalid(2));
        finalEpoch = 2;

        assertThat(findViolations()).containsExactly(Promise.P2);
    }

    @ParameterizedTest
    @CsvSource({"host-1, 1000, 2", "host-0, 7000, 2", "host-0, 1000, 4"})
    void clockStepExplainsNoEpochOfAnotherHostNoEarlierOneAndAtMostTwo(String process, int startMillis, int epoch)
            throws IOException {
        addClockStep(process, startMillis, Duration.ofDays(-40));
        addResult(6_000, createValid(epoch));

        assertThat(findViolations()).contains(Promise.P2);
    }

    @ParameterizedTest
    @CsvSource({"PT1S", "PT1H", "-PT1H", "P2D"})
    void smallClockStepExplainsNoEpoch(Duration step) throws IOException {
        addClockStep("host-0", 1_000, step);
        addResult(6_000, createValid(2));
        finalEpoch = 2;

        assertThat(findViolations()).contains(Promise.P2);
    }

    private void addClockStep(String process, int startMillis, Duration step) throws IOException {
        history.writeEvent(
                new Event.Fault(FaultKind.CLOCK_STEP, process, startMillis, startMillis + 4_000, step.toMillis()));
    }

    @Test
    void timedOutCommitMayTakeEffectLateOrNever() throws IOException {
        addCommit(2_000, 0);
        addResult(50_000, createValid(1));
        addResult(60_000, createInvalid(2));

        assertThat(findViolations()).isEmpty();
    }

    @Test
    void verdictsMustAgreeOnThePolicyOfAnUnacknowledgedEpoch() throws IOException {
        addCommit(2_000, 0);
        addCommit(3_000, 0, 2, 4);
        addResult(4_000, createValid(2));
        addResult(5_000, createInvalid(2));

        assertThat(findViolations()).containsExactly(Promise.P2);
    }

    @Test
    void lostCommitBreaksP3() throws IOException {
        addResult(1_000, createValid(1));
        addCommit(2_000, 2);
        finalEpoch = 1;

        assertThat(findViolations()).containsExactly(Promise.P3);
    }

    @Test
    void secondRootOfAnEpochBreaksP3() throws IOException {
        addResult(1_000, createValid(1));
        history.writeEvent(new Event.LogRead("log-0", 10, 11, List.of(new Event.Root(2, 1, "other"))));

        assertThat(findViolations()).containsExactly(Promise.P3);
    }

    @Test
    void repeatedResultThatTurnsStaleBreaksP4() throws IOException {
        addResult(1_000, createValid(1));
        addCommit(2_000, 2);
        addResult(32_011, createValid(1));

        assertThat(findViolations()).containsExactly(Promise.P4);
    }

    @Test
    void watchedRouteThatMissesAChangeBreaksP4() throws IOException {
        history.getResults().writeResult(ResultKind.ANNOUNCE, 0, 1_000, 1, createValid(1));
        addCommit(2_000, 2);
        addResult(3_000, createInvalid(2));

        assertThat(findViolations()).containsExactly(Promise.P4);
    }

    @Test
    void chargesOverTheLimitBreakP5() throws IOException {
        addResult(1_000, createValid(1));
        for (int querier = 10; querier < 15; querier++) {
            addQuestions(querier, 1_000, new long[] {100 + querier}, NONE);
        }

        assertThat(findViolations()).containsExactly(Promise.P5);
    }

    @Test
    void chargesOverTheQuerierLimitBreakP5() throws IOException {
        addResult(1_000, createValid(1));
        addQuestions(4, 1_000, new long[] {100, 101, 102, 103}, NONE);

        assertThat(findViolations()).containsExactly(Promise.P5);
    }

    @Test
    void neighborsUnchargeableSubjectsAndThosePaidBeforeAResetAreFree() throws IOException {
        addResult(1_000, createValid(1));
        addQuestions(4, 1_000, new long[] {2, 200, 201, 100, 101, 102}, NONE);
        history.writeEvent(new Event.BudgetReset(1, 1_500, 1_510));
        addQuestions(4, 2_000, new long[] {2, 202, 100, 101, 102, 103, 104, 105}, NONE);

        assertThat(findViolations()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"104, false", "105, true"})
    void hostsOfOneNetworkShareItsLimit(int subjectEnd, boolean isViolation) throws IOException {
        addStandbys();
        addResult(1_000, createValid(1));
        addQuestions(4, 1_000, new long[] {100, 101}, new long[] {102});
        addQuestions(4, 2_000, LongStream.range(102, subjectEnd).toArray(), NONE);

        assertThat(findViolations()).isEqualTo(isViolation ? Set.of(Promise.P5) : Set.of());
    }

    @Test
    void unspentChargesOfStandbysDoNotCarryOverAReset() throws IOException {
        addStandbys();
        addResult(1_000, createValid(1));
        history.writeEvent(new Event.BudgetReset(1, 1_500, 1_510));
        addQuestions(4, 2_000, LongStream.range(100, 105).toArray(), NONE);

        assertThat(findViolations()).containsExactly(Promise.P5);
    }

    @Test
    void answerAboutANeighborAfterAllSharesArePaidOutBreaksP5() throws IOException {
        addStandbys();
        addResult(1_000, createValid(1));
        addQuestions(4, 1_000, LongStream.range(100, 104).toArray(), NONE);
        addQuestions(10, 2_000, new long[] {2}, NONE);

        assertThat(findViolations()).containsExactly(Promise.P5);
    }

    @ParameterizedTest
    @CsvSource({"115, false", "116, true"})
    void refusedSubjectsAreFreeAfterAResetOnlyUpToTheChargesThatNoAnswerShowed(int subjectEnd, boolean isViolation)
            throws IOException {
        addResult(1_000, createValid(1));
        addQuestions(
                4, 1_000, new long[] {100, 101, 102}, LongStream.range(110, 200).toArray());
        history.writeEvent(new Event.BudgetReset(1, 1_500, 1_510));
        addQuestions(4, 2_000, LongStream.range(110, subjectEnd).toArray(), NONE);

        assertThat(findViolations()).isEqualTo(isViolation ? Set.of(Promise.P5) : Set.of());
    }

    @ParameterizedTest
    @CsvSource({
        "KILL, host-0, 1500, true",
        "KILL, host-2, 1999, false",
        "KILL, host-2, 2000, true",
        "DELAY, host-0, 5000, false",
        "ONE_WAY_PARTITION, host-0, 5000, true",
        "ONE_WAY_PARTITION, host-2, 5000, false",
        "LOG_PARTITION, host-0, 5000, true",
        "RELAY_KILL, relay-0, 1000, true"
    })
    void standbysAndRelaysLeaveOnlyTheFailoverOfARouterExempt(
            FaultKind kind, String process, int sentMillis, boolean isViolation) throws IOException {
        addStandbys();
        history.writeEvent(new Event.Fault(kind, process, 1_000, 10_000));
        addResult(sentMillis, createUnknown(Reason.UNREACHABLE));
        addResult(16_000, createValid(1));

        assertThat(findViolations()).isEqualTo(isViolation ? Set.of(Promise.PROGRESS) : Set.of());
    }

    @Test
    void invalidWithoutLeakProvenBreaksP1() throws IOException {
        addCommit(500, 2);
        Result result = createInvalid(2);
        result.leakProven = false;
        addResult(1_000, result);

        assertThat(findViolations()).containsExactly(Promise.P1);
    }

    @Test
    void leakProvenOnAValleyFreePathBreaksP1() throws IOException {
        addResult(1_000, createValid(1));
        Result result = createValid(1);
        result.verdict = Verdict.UNKNOWN;
        result.reason = Reason.TIMEOUT;
        result.leakProven = true;
        history.writeEvent(new Event.Fault(FaultKind.KILL, "host-0", 2_000, 3_000));
        addResult(2_000, result);
        addResult(9_000, createValid(1));

        assertThat(findViolations()).containsExactly(Promise.P1);
    }

    @ParameterizedTest
    @CsvSource({"35000, false", "37000, true"})
    void watchedLeakProvenMustEndWithin30SecondsOfAChangeDespiteAFault(int retractionMillis, boolean isViolation)
            throws IOException {
        addCommit(500, 2);
        history.writeEvent(new Event.Fault(FaultKind.PARTITION, "host-1", 900, 60_000));
        Result result = createInvalid(2);
        result.verdict = Verdict.UNKNOWN;
        result.reason = Reason.UNREACHABLE;
        result.setHop(0, HopType.UNPROVEN, Answer.NOT_PROVIDER, 2, Answer.NONE, 0);
        history.getResults().writeResult(ResultKind.ANNOUNCE, 0, 1_000, 1, result);
        addCommit(5_000, 3, 2);
        history.getResults().writeResult(ResultKind.PUSH, 0, retractionMillis, 0, createValid(3));
        addResult(70_000, createValid(3));

        assertThat(findViolations()).isEqualTo(isViolation ? Set.of(Promise.P4) : Set.of());
    }

    @Test
    void answerAboutANeighborAfterARefusalBreaksP5() throws IOException {
        addResult(1_000, createValid(1));
        addQuestions(4, 1_000, NONE, new long[] {100});
        addQuestions(4, 2_000, new long[] {2}, NONE);

        assertThat(findViolations()).containsExactly(Promise.P5);
    }

    @Test
    void resetRefillsTheBudget() throws IOException {
        addResult(1_000, createValid(1));
        addQuestions(4, 1_000, new long[] {100, 101}, new long[] {102});
        history.writeEvent(new Event.BudgetReset(1, 1_500, 1_510));
        addQuestions(4, 2_000, new long[] {103, 104}, new long[] {105});

        assertThat(findViolations()).isEmpty();
    }

    @Test
    void alwaysAnsweringUnknownFailsEvenWithoutDeadlines() throws IOException {
        for (int sentMillis = 0; sentMillis < 10_000; sentMillis += 100) {
            addResult(sentMillis, createUnknown(Reason.NO_COMMITMENT));
        }
        finishHistory();

        assertThat(HistoryChecker.checkHistory(directory, false).violations()).containsOnlyKeys(Promise.PROGRESS);
    }

    @Test
    void faultExemptsItsOwnPathsUntilFiveSecondsAfterRecovery() throws IOException {
        history.writeEvent(new Event.Fault(FaultKind.KILL, "host-0", 1_000, 10_000));
        addResult(14_999, createUnknown(Reason.UNREACHABLE));
        addResult(15_000, createValid(1));

        assertThat(findViolations()).isEmpty();
    }

    @Test
    void slowRecoveryBreaksProgress() throws IOException {
        history.writeEvent(new Event.Fault(FaultKind.KILL, "host-0", 1_000, 10_000));
        addResult(15_000, createUnknown(Reason.UNREACHABLE));
        addResult(16_000, createValid(1));

        assertThat(findViolations()).containsExactly(Promise.PROGRESS);
    }

    @Test
    void lateVerdictOnAPathThatAvoidsTheFaultBreaksProgress() throws IOException {
        history.writeEvent(new Event.Fault(FaultKind.KILL, "host-3", 1_000, 10_000));
        history.getResults().writeResult(ResultKind.VERIFY, 0, 2_000, 201, createValid(1));
        addResult(16_000, createValid(1));

        assertThat(findViolations()).containsExactly(Promise.PROGRESS);
    }

    @Test
    void truncatedResultFileIsBadInput() throws IOException {
        addResult(1_000, createValid(1));
        finishHistory();
        Path file = directory.resolve(History.RESULT_FILE_NAME);
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 12));

        assertThatThrownBy(() -> HistoryChecker.checkHistory(directory, true))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(History.RESULT_FILE_NAME);
    }

    @Test
    void mutatedFilesGiveAReportOrBadInput() throws IOException {
        history.writeEvent(new Event.Fault(FaultKind.KILL, "host-0", 1_000, 10_000));
        history.getResults().writeResult(ResultKind.ANNOUNCE, 0, 1_000, 1, createValid(1));
        addCommit(2_000, 2);
        addResult(3_000, createInvalid(2));
        addResult(4_000, createInvalid(2));
        addQuestions(4, 1_000, new long[] {100}, new long[] {102});
        finishHistory();
        Path resultFile = directory.resolve(History.RESULT_FILE_NAME);
        Path eventFile = directory.resolve(History.EVENT_FILE_NAME);
        byte[] events = Files.readAllBytes(eventFile);
        byte[] results;
        try (InputStream input = new GZIPInputStream(Files.newInputStream(resultFile))) {
            results = input.readAllBytes();
        }
        SplittableRandom random = new SplittableRandom(1);
        int rejectedCount = 0;
        for (int round = 0; round < 400; round++) {
            Files.write(eventFile, round % 2 == 0 ? mutateByte(events, random) : events);
            try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(resultFile))) {
                output.write(round % 2 == 1 ? mutateByte(results, random) : results);
            }
            try {
                HistoryChecker.checkHistory(directory, true);
            } catch (BadInputException e) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isBetween(1, 399);
    }

    private static byte[] mutateByte(byte[] bytes, SplittableRandom random) {
        byte[] mutated = bytes.clone();
        mutated[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
        return mutated;
    }

    private static Result createResult(Verdict verdict, Reason reason, int hopCount) {
        Result result = new Result();
        result.reset(hopCount);
        result.verdict = verdict;
        result.leakProven = verdict == Verdict.INVALID;
        result.reason = reason;
        Arrays.setAll(result.asns, index -> index + 1);
        result.setHop(1, HopType.UP, Answer.NONE, 0, Answer.NOT_PROVIDER, 1);
        return result;
    }

    private static Result createValid(int originEpoch) {
        Result result = createResult(Verdict.VALID, Reason.NONE, 2);
        result.setHop(0, HopType.UP, Answer.PROVIDER, originEpoch, Answer.NONE, 0);
        return result;
    }

    private static Result createInvalid(int originEpoch) {
        Result result = createResult(Verdict.INVALID, Reason.ROUTE_LEAK, 2);
        result.setHop(0, HopType.UNLISTED, Answer.NOT_PROVIDER, originEpoch, Answer.NOT_PROVIDER, 1);
        return result;
    }

    private static Result createUnknown(Reason reason) {
        return createResult(Verdict.UNKNOWN, reason, 1);
    }

    /** Makes host-3 the standby of the route's networks. */
    private void addStandbys() {
        history.writeEvent(new Event.Standby("host-3", new long[] {1, 2, 3}));
    }

    private void addResult(int sentMillis, Result result) {
        history.getResults().writeResult(ResultKind.VERIFY, 0, sentMillis, 1, result);
    }

    /** Sets the providers of AS1. The attempt ends 10 ms later with {@code epoch}, or 0 for a timeout. */
    private void addCommit(int sentMillis, int epoch, long... providers) {
        history.writeEvent(new Event.Commit(1, providers, NONE, sentMillis, sentMillis + 10, epoch));
        finalEpoch = Math.max(finalEpoch, epoch);
    }

    private void addQuestions(long querier, int sentMillis, long[] answered, long[] refused) {
        history.writeEvent(new Event.Questions(querier, 1, sentMillis, sentMillis + 1, answered, refused, NONE));
    }

    private void finishHistory() throws IOException {
        history.writeEvent(new Event.LogRead(
                "log-0", END_MILLIS - 1, END_MILLIS, List.of(new Event.Root(1, finalEpoch, "root-" + finalEpoch))));
        history.finishHistory(END_MILLIS);
    }

    private Set<Promise> findViolations() throws IOException {
        finishHistory();
        return HistoryChecker.checkHistory(directory, true).violations().keySet();
    }
}
