package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.NONE;
import static org.hopproof.prover.ProverFixture.asns;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.hopproof.core.policy.Policy;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.Database;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.SecretsRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which hosts decide routes when the log shows no change of customers. */
class InSyncSetTest extends StandbyTestBase {
    private static final Duration FRESHNESS_LIMIT = Duration.ofSeconds(30);

    private void assertRefusesRoutes(TestHost host) {
        assertThat(findDecidingPolicy(host)).isNull();
        assertThat(host.group.getAnswerCheck().getStatus(host.getProver(1))).isEqualTo(InSyncStatus.OUT_OF_SYNC);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void partitionHasTheSameEffectWithAndWithoutAChangeOfCustomers(boolean hasChange) {
        first.getProver(1).setPolicy(withCustomers(5, 6)).join();
        int fence = getLoggedFence();
        setPartitioned(true);
        waitUntilExcluded(second);
        assertThat(getLoggedFence()).isGreaterThan(fence);
        var logState = getLoggedState();
        Policy expected = hasChange ? withCustomers(6, 7) : withCustomers(5, 6);
        if (hasChange) {
            assertThat(first.getProver(1).setPolicy(expected).join()).isEqualTo(1);
            assertThat(first.getProver(1).isReplicated()).isFalse();
        }

        fixture.advanceClock(FRESHNESS_LIMIT);
        assertRefusesRoutes(second);
        assertThat(fixture.verifyReply(second.sendQuestion(1, 2))).isTrue();
        waitUntil(() -> expected.equals(findDecidingPolicy(first)));
        assertThat(getLoggedState()).isEqualTo(logState);

        setPartitioned(false);
        waitUntil(() -> expected.equals(findDecidingPolicy(second)));
        assertThat(fixture.getLoggedEpoch(1)).isEqualTo(1);
    }

    @Test
    void routersLeaveAnExcludedHostBeforeItStopsDeciding() {
        setPartitioned(true);
        waitUntilExcluded(second);
        AnswerCheck check = second.group.getAnswerCheck();
        Prover prover = second.getProver(1);
        // Real time also passes, so each assertion holds only for an age that is read after its subject.
        for (int seconds = 0; seconds < 21; seconds++) {
            boolean isServing = check.isServing(prover);
            boolean isDeciding = check.findCommitted(prover, 1) != null;
            long ageMillis = prover.getInSyncStatus().lastView().getAgeMillis(fixture.clock);
            assertThat(isServing || ageMillis >= 15_000).isTrue();
            assertThat(isDeciding || ageMillis >= 20_000).isTrue();
            assertThat(isServing && seconds >= 15).isFalse();
            assertThat(isDeciding && seconds >= 20).isFalse();
            fixture.advanceClock(Duration.ofSeconds(1));
        }
    }

    @Test
    void standbyThatCanOnlyCallStaysCurrentByFetching() {
        blockOutgoingCalls(first);
        first.getProver(1).setPolicy(withCustomers(5)).join();
        waitUntilExcluded(second);
        fixture.advanceClock(FRESHNESS_LIMIT);

        waitUntil(() -> withCustomers(5).equals(findDecidingPolicy(second)));
    }

    private static void failWrites(TestHost host) throws IOException {
        try (Database database = new Database(host.dataDirectory.resolve(NodeStore.FILE_NAME))) {
            database.executeStatement(
                    "CREATE TRIGGER full BEFORE INSERT ON network_states BEGIN SELECT RAISE(FAIL, 'disk is full'); END");
        }
    }

    @Test
    void standbyThatCannotWriteIsExcludedAndFailsNoChange() throws IOException {
        failWrites(second);
        assertThat(addCustomer(first, 5).join()).isEqualTo(1);
        assertThat(first.getProver(1).isReplicated()).isFalse();
        waitUntilExcluded(second);
        // One jump would look like a pause, which stops the host for another reason.
        for (int step = 0; step < 3; step++) {
            fixture.advanceClock(FRESHNESS_LIMIT.dividedBy(3));
            second.mirror.syncNow().join();
        }

        assertThat(second.group.getAnswerCheck().findCommitted(second.getProver(1), 1))
                .isNull();
    }

    @Test
    void standbyChangesCustomersOnceARepetitionHasTakenOverFromACommitterThatCannotWrite() throws IOException {
        failWrites(first);
        assertThatThrownBy(addCustomer(second, 5)::join).hasCauseInstanceOf(ProverUnavailableException.class);
        assertThat(getLogged().findCommitter()).isEqualTo(first.fingerprint);

        second.getProver(1).setPolicy(withCustomers()).join();
        assertThat(addCustomer(second, 5).join()).isEqualTo(1);
        assertThat(second.getProver(1).getPolicy()).isEqualTo(withCustomers(5));
    }

    @Test
    void standbyOfADeadCommitterKeepsDecidingAcrossARestart() throws IOException {
        first.getProver(1).setPolicy(withCustomers(5)).join();
        waitUntilInSync(second);
        first.stop();
        var logState = getLoggedState();
        second.stop();
        second.start();
        fixture.advanceClock(FRESHNESS_LIMIT);

        waitUntil(() -> withCustomers(5).equals(findDecidingPolicy(second)));
        assertThat(getLoggedState()).isEqualTo(logState);
    }

    @Test
    void standbyKeepsDecidingIfItsCommitterDiesRightAfterItsStart() throws IOException {
        first.stop();
        int fence = getLoggedFence();
        first.fenceAppender = commands -> {
            first.syncFailure = new IOException("the log is unreachable");
            setPartitioned(true);
            return fixture.log.append(commands);
        };
        first.startAsync();
        waitUntil(() -> getLoggedFence() > fence);
        first.stop();
        fixture.advanceClock(FRESHNESS_LIMIT);

        waitUntil(() -> withCustomers().equals(findDecidingPolicy(second)));
    }

    @Test
    void excludedStandbyDecidesNothingAfterItsCommitterDiesUntilItGetsAllLists() throws IOException {
        second.stop();
        first.getProver(1).setPolicy(withCustomers(5)).join();
        first.stop();
        second.start();
        assertRefusesRoutes(second);
        assertThatThrownBy(
                        second.getProver(1).updatePolicy(policy -> new Policy(1, asns(3), NONE, policy.customers()))
                                ::join)
                .hasMessageContaining("may lack a change of customers");

        submitRequest(second, SecretsRequest.removeHost(first.fingerprint));
        second.stop();
        second.start();
        assertRefusesRoutes(second);

        second.getProver(1).setPolicy(withCustomers(5, 6)).join();
        assertThat(findDecidingPolicy(second)).isEqualTo(withCustomers(5, 6));
    }

    @Test
    void excludedHostThatTookOverFetchesTheChangesThatItMissed() throws IOException {
        setPartitioned(true);
        first.getProver(1).setPolicy(withCustomers(5)).join();
        submitRequest(second, SecretsRequest.replaceCredential(Access.ROUTER, "router"));
        fixture.advanceClock(FRESHNESS_LIMIT);
        assertRefusesRoutes(second);

        setPartitioned(false);
        List.of(first, second).forEach(host -> waitUntil(() -> withCustomers(5).equals(findDecidingPolicy(host))));
        assertThat(fixture.getLoggedEpoch(1)).isEqualTo(1);
    }

    @Test
    void committerOnAnEmptyDiskNoticesThatItsExcludedStandbyMayLackAChange() throws IOException {
        setPartitioned(true);
        first.getProver(1).setPolicy(withCustomers(5)).join();
        waitUntilExcluded(second);
        first.stop();
        setPartitioned(false);
        restartOn(first, null);
        fixture.advanceClock(FRESHNESS_LIMIT);

        for (TestHost host : List.of(first, second)) {
            waitUntil(() ->
                    host.group.getAnswerCheck().getStatus(host.getProver(1)).equals(InSyncStatus.OUT_OF_SYNC));
            assertRefusesRoutes(host);
        }
    }

    @Test
    void secondHostSurvivesTheCommitterWhileTheThirdIsExcluded() throws IOException {
        TestHost third = addStandby();
        isolateHost(third);
        waitUntilExcluded(third);
        assertThat(addCustomer(second, 8).join()).isEqualTo(1);
        assertThat(second.getProver(1).isReplicated()).isFalse();
        waitUntilInSync(second);
        first.stop();
        fixture.advanceClock(FRESHNESS_LIMIT);

        waitUntil(() -> withCustomers(8).equals(findDecidingPolicy(second)));
        assertRefusesRoutes(third);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void standbyThatRepeatsOrUndoesAFailedChangeLeavesNoHostWithTheOtherList(boolean isUndone) throws IOException {
        TestHost third = addStandby();
        savePendingCustomers(() -> isolateHost(third), 7);
        waitUntil(() -> second.getProver(1).getNetwork().inSyncSet().hasPendingEdits());
        first.stop();
        first.syncFailure = null;
        first.start();

        Policy expected = isUndone ? withCustomers() : withCustomers(7);
        waitUntil(() -> second.getProver(1)
                .setPolicy(expected)
                .handle((epoch, failure) -> failure == null)
                .join());
        fixture.advanceClock(FRESHNESS_LIMIT);

        List.of(first, second).forEach(host -> waitUntil(() -> expected.equals(findDecidingPolicy(host))));
        assertRefusesRoutes(third);
        assertThat(fixture.getLoggedEpoch(1)).isEqualTo(1);
    }
}
