package org.hopproof.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.verifier.SimulatedProver.Behavior;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Open-loop load in virtual time. Each update needs two new questions, in two rounds when the provers are near. */
class AdmissionTest {
    private static final int SIDE_COUNT = 40;
    private static final int LINK_COUNT = SIDE_COUNT * SIDE_COUNT;

    /** Updates in a millisecond. */
    private static final int CAPACITY = 20;

    private final SimulatedFederation federation = new SimulatedFederation(createPolicies());
    private final List<Long> arrivalTimes = new ArrayList<>();
    private List<VerifierSession> sessions;
    private int resultCount;
    private int decidedCount;

    AdmissionTest() {
        federation.recordsQuestions = false;
        federation.serviceMicros = 1_000 / (2 * CAPACITY);
    }

    @ParameterizedTest
    @CsvSource({"2, 2", "3, 2", "10, 2", "3, 30", "3, 80"})
    void rateDecidedInTimeStaysNearCapacityInAnOverload(int loadFactor, int roundTripMillis) {
        federation.provers.values().forEach(prover -> prover.roundTripMillis = roundTripMillis);
        offerLoad(loadFactor * CAPACITY, 1_000);
        decidedCount = 0;

        offerLoad(loadFactor * CAPACITY, 1_000);

        assertThat(decidedCount).isGreaterThan(1_000 * CAPACITY * 9 / 10);
        federation.advanceTime(VerifierSession.TIME_LIMIT_MILLIS);
        assertThat(resultCount).isEqualTo(arrivalTimes.size());
    }

    @Test
    void burstThatFitsTheDeadlineIsDecidedAlsoAfterAnOverload() {
        offerLoad(3 * CAPACITY, 1_000);
        federation.advanceTime(300);
        decidedCount = 0;

        offerLoad(10 * CAPACITY, 14);
        federation.advanceTime(VerifierSession.TIME_LIMIT_MILLIS);

        assertThat(decidedCount).isEqualTo(14 * 10 * CAPACITY);
    }

    /** 60,000 questions in 5 ms. Each loop has 30,000 of them, and the provers need 120 ms for all. */
    @ParameterizedTest
    @CsvSource({"8192, 2", "8192, 20", "1000000, 2", "1000000, 20"})
    void burstPastTheWindowsOfAdmissionAndTransportIsDecided(int transportWindowSize, int roundTripMillis) {
        federation.provers.values().forEach(prover -> prover.roundTripMillis = roundTripMillis);
        federation.transportWindowSize = transportWindowSize;
        federation.serviceMicros = 2;

        offerLoad(6_000, 5);
        federation.advanceTime(VerifierSession.TIME_LIMIT_MILLIS);

        assertThat(decidedCount).isEqualTo(30_000);
        assertThat(federation.maxInFlightCount).isGreaterThanOrEqualTo(8_192);
        assertThat(federation.refusedQuestionCount > 0).isEqualTo(transportWindowSize == 8_192);
    }

    @ParameterizedTest
    @CsvSource({"40, 10", "50, 30", "55, 30", "65, 30", "75, 10"})
    void constantDelayOfRelaysIsNotTakenForCongestion(int batchingMillis, int updatesPerMilli) {
        federation.serviceMicros = 0;
        federation.batchingMillis = batchingMillis;

        offerLoad(updatesPerMilli, 2_000);
        federation.advanceTime(VerifierSession.TIME_LIMIT_MILLIS);

        assertThat(decidedCount).isEqualTo(arrivalTimes.size());
    }

    @Test
    void silentProversDoNotHoldOtherPaths() {
        IntStream.rangeClosed(1, SIDE_COUNT / 2).forEach(asn -> federation.provers.get(asn).behavior = Behavior.STALLS);

        offerLoad(CAPACITY / 2, 1_000);
        federation.advanceTime(VerifierSession.TIME_LIMIT_MILLIS);

        assertThat(decidedCount).isEqualTo(arrivalTimes.size() / 2);
    }

    /** Each of the first networks buys from each of the others. */
    private static List<Policy> createPolicies() {
        int[] providers = IntStream.rangeClosed(SIDE_COUNT + 1, 2 * SIDE_COUNT).toArray();
        return IntStream.rangeClosed(1, 2 * SIDE_COUNT)
                .mapToObj(asn -> new Policy(asn, asn <= SIDE_COUNT ? providers : new int[0], new int[0], new int[0]))
                .toList();
    }

    private void offerLoad(int updatesPerMilli, int millis) {
        for (int step = 0; step < millis * updatesPerMilli; step++) {
            int link = arrivalTimes.size() % LINK_COUNT;
            if (link == 0) {
                sessions = openColdSessions();
            }
            VerifierSession session = sessions.get(link % sessions.size());
            arrivalTimes.add(federation.nowMillis);
            session.beginBatch(federation.getMonotonicNanos());
            session.verify(
                    arrivalTimes.size() - 1,
                    SimulatedFederation.createTaggedPath(1 + link % SIDE_COUNT, 1 + SIDE_COUNT + link / SIDE_COUNT),
                    false);
            session.endBatch();
            federation.advanceTime((step + 1) % updatesPerMilli == 0 ? 1 : 0);
        }
    }

    private List<VerifierSession> openColdSessions() {
        Verifier verifier = federation.createVerifier(1_000 + arrivalTimes.size());
        VerifierClient client = verifier.createClient("router");
        VerdictListener listener = (requestId, result) -> {
            boolean isInTime =
                    federation.nowMillis - arrivalTimes.get((int) requestId) <= VerifierSession.TIME_LIMIT_MILLIS;
            resultCount += isInTime ? 1 : 0;
            decidedCount += isInTime && result.verdict == Verdict.VALID ? 1 : 0;
        };
        return verifier.getEventLoops().stream()
                .map(eventLoop -> client.openSession(eventLoop, listener))
                .toList();
    }
}
