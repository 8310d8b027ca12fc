package org.hopproof.promises.check;

import static org.hopproof.promises.history.Event.Verdict.UNKNOWN;

import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.promises.check.Report.Promise;
import org.hopproof.promises.history.Event.BudgetRead;
import org.hopproof.promises.history.Event.CredentialUse;
import org.hopproof.promises.history.Event.Host;
import org.hopproof.promises.history.Event.LogRead;
import org.hopproof.promises.history.Event.Request;
import org.hopproof.promises.history.Event.Result;
import org.hopproof.promises.history.Topology;
import org.junit.jupiter.api.Test;

class PrivacyHistoryTest extends HistoryFixture {
    private static final int NEIGHBOR = Topology.FIRST_HIDDEN_CUSTOMER + 1;
    private static final int SAMPLE_COUNT = 30;

    @Test
    void rejectsSpentBudgetThatAnswersAboutANeighbor() {
        addGuess(64506, NEIGHBOR, 6000, true);
        assertViolation("a spent budget answered about a neighbor", Promise.G2_ODDS);
    }

    @Test
    void rejectsAnswerDespiteGuessLimitOfZero() {
        addGuess(Topology.OUTSIDER, Topology.FIRST_GUESS, 6000, true);
        assertViolations(Promise.P5_BUDGET);
    }

    private void addGuessPairs(boolean answersOthers, int otherLatencyMs) {
        for (int i = 0; i < SAMPLE_COUNT; i++) {
            events.add(createGuess(64501, 64507, Topology.FIRST_GUESS + i, 0, answersOthers)
                    .withTimes(200, 200L + otherLatencyMs));
            addGuess(64507, NEIGHBOR + i, 200, true);
        }
    }

    @Test
    void acceptsEqualTreatmentOfNeighbors() {
        addGuessPairs(true, 5);
        addCharges(new Host(64507, 0), 0, BudgetCheck.MAX_CHARGE_COUNT);
        assertViolations();
    }

    @Test
    void rejectsRefusalsThatSpareNeighbors() {
        addGuessPairs(false, 5);
        assertViolation("'answered' identifies neighbors", Promise.G2_ODDS);
    }

    @Test
    void rejectsFasterAnswersAboutNeighbors() {
        addGuessPairs(true, 9);
        assertViolation("'answered within 8 ms' identifies neighbors", Promise.G2_ODDS);
    }

    @Test
    void rejectsChargeForEveryWrongGuess() {
        for (int asn : List.of(64503, 64504)) {
            addCharges(new Host(asn, 0), 0, BudgetCheck.MAX_CHARGE_COUNT);
            IntStream.range(0, BudgetCheck.MAX_CHARGE_COUNT)
                    .forEach(i -> addGuess(asn, Topology.FIRST_GUESS + i, 200, true));
        }
        assertViolation("16 of 16", Promise.G2_ODDS);
    }

    @Test
    void rejectsRetryThatAsksAboutAThirdSubject() {
        addLoopResult(1, 2);
        assertViolation("over 2 subjects", Promise.G5_SPENDING);
    }

    @Test
    void rejectsChargeForAThirdSubject() {
        events.add(new BudgetRead(new Host(64507, 0), 200, 201, List.of(Topology.FIRST_LOOP_SUBJECT + 2), 4));
        assertViolation("over 2 subjects", Promise.G5_SPENDING);
    }

    @Test
    void rejectsChargeForASubjectThatAnotherHostPaidFor() {
        addCharges(HOST, 0, 1);
        events.add(new BudgetRead(STANDBY, 6000, 6001, List.of(Topology.FIRST_GUESS), 0));
        assertViolations();
        events.add(new BudgetRead(STANDBY, 9000, 9001, List.of(Topology.FIRST_GUESS), 4));
        assertViolation("a subject that was paid for", Promise.G5_SPENDING);
    }

    @Test
    void rejectsSpendingThatFalls() {
        addCharges(HOST, 0, 1);
        events.add(new BudgetRead(HOST, 6000, 6001, List.of(), 0));
        assertViolation("had spent 4 guesses", Promise.P5_BUDGET);
    }

    @Test
    void rejectsAnswerToBlockedQuerier() {
        addProbe(Topology.BLOCKED_QUERIER, 20_000, true);
        addProbe(Topology.BLOCKED_QUERIER, 59_999, true);
        assertViolations();
        addProbe(Topology.BLOCKED_QUERIER, 20_001, true);
        assertViolations(Promise.BLOCK);
    }

    @Test
    void rejectsRevokedTokenAfter25SecondsOfAFault() {
        faults = Fault.parseFaults(List.of("15 50 outage 1 partition"));
        addProbe(Topology.REVOKED_TOKEN_QUERIER, 45_000, true);
        assertViolations();
        addProbe(Topology.REVOKED_TOKEN_QUERIER, 45_001, true);
        assertViolations(Promise.TOKEN_ROTATION);
    }

    @Test
    void rejectsReplacedCredentialOnItsHost() {
        events.add(new CredentialUse(HOST, 20_101, 20_102, true));
        assertViolations(Promise.CREDENTIAL_ROTATION);
    }

    @Test
    void rejectsReplacedCredentialOnStandbyAfter5Seconds() {
        events.add(new CredentialUse(STANDBY, 25_100, 25_102, true));
        assertViolations();
        events.add(new CredentialUse(STANDBY, 25_101, 25_102, true));
        assertViolations(Promise.CREDENTIAL_ROTATION);
    }

    @Test
    void rejectsReturnOfReplacedKey() {
        events.add(new LogRead(0, 64502, 30_000, 30_001, 1, "b1", "old key"));
        assertViolations(Promise.KEY_ROTATION);
    }

    @Test
    void rejectsUnprovenPeeringOfOtherNetworksInKeyRotation() {
        rotations = Rotation.parseRotations(List.of("19 20 credential 64505 0", "19 20 keys 64507 0"));
        events.add(new LogRead(0, 64507, 18_000, 18_001, 1, "g1", "old key"));
        events.add(new LogRead(0, 64507, 21_000, 21_001, 1, "g1", "new key"));
        assertViolations();
        events.add(createResult(
                Request.VERIFY, List.of(64501, 64502, 64507), 30_000, UNKNOWN, "peering_unconfirmed", List.of()));
        assertViolations(Promise.AVAILABILITY);
    }

    @Test
    void rejectsPeeringThatStaysUnprovenAfterKeyRotation() {
        Result unknown = createResult(
                Request.VERIFY, List.of(64501, 64502, 64507), 60_000, UNKNOWN, "peering_unconfirmed", List.of());
        events.add(unknown);
        assertViolation("exempt_in_key_rotation=1");
        events.add(unknown.withTimes(60_001, 60_002));
        assertViolations(Promise.AVAILABILITY);
    }
}
