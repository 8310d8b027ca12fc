package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.NONE;
import static org.hopproof.prover.ProverFixture.asns;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.hopproof.core.policy.Policy;
import org.hopproof.net.Database;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.replication.FormerHosts;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.InSyncSet;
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
            long outOfSyncMillis = check.getOutOfSyncMillis(prover);
            long ageMillis = prover.getInSyncStatus().lastView().getAgeMillis(fixture.clock);
            assertThat(outOfSyncMillis).isBetween(1_000L * seconds, ageMillis);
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
        // It would stop with the committer, so its status must not invite an upgrade of that host.
        assertThat(second.getProver(1).getHosts()).anyMatch(host -> host.isLocal() && !host.isCurrent());
    }

    static void failWrites(TestHost host) throws IOException {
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
    void standbyKeepsDecidingWhileItsCommitterFailsToStart() throws IOException {
        first.stop();
        for (int attempt = 0; attempt < 3; attempt++) {
            failStart(first);
        }
        fixture.advanceClock(FRESHNESS_LIMIT);

        assertThat(getLogged().isInSync(second.getProver(1).getNetwork(), second.fingerprint))
                .isTrue();
        waitUntil(() -> withCustomers().equals(findDecidingPolicy(second)));
    }

    @Test
    void cutOffStandbyRefusesAChangeOfSecretsThatWouldStopItsCommitter() {
        setPartitioned(true);
        waitUntilExcluded(second);
        assertThatThrownBy(second.getProver(1).getBudget().setBlocked(7, true)::join)
                .hasMessageContaining("Nothing has changed");
        fixture.advanceClock(FRESHNESS_LIMIT);

        waitUntil(() -> withCustomers().equals(findDecidingPolicy(first)));
    }

    @Test
    void cutOffStandbyDefersAQueuedRequestUntilItReachesItsCommitter() throws IOException {
        setPartitioned(true);
        waitUntilExcluded(second);
        try (NodeStore store = NodeStore.open(second.dataDirectory)) {
            second.stop();
            SecretsRequest.Queued queued =
                    store.addRequest(1, SecretsRequest.replaceCredential(Access.ROUTER, "router"));
            second.start();
            // This request is served only after the queued one has been applied or deferred.
            assertThatThrownBy(addCustomer(second, 5)::join).hasMessageContaining("Nothing has changed");
            assertThat(getLogged().findCommitter()).isEqualTo(first.fingerprint);

            setPartitioned(false);
            waitUntil(() -> !store.hasRequest(queued));
        }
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
    void standbyAcceptsAllListsIfItsCommitterIsBehindToo() throws IOException {
        TestHost third = addStandby();
        isolateHost(first);
        addCustomer(first, 5).join();
        first.stop();
        submitRequest(second, SecretsRequest.removeHost(first.fingerprint));
        waitUntil(() -> third.getProver(1).getPartners().size() == 1);
        // Ends the wait for the committer's next set.
        fixture.advanceClock(Duration.ofSeconds(10));

        third.getProver(1).setPolicy(withCustomers(5)).join();
        List.of(second, third).forEach(host -> waitUntil(() -> withCustomers(5).equals(findDecidingPolicy(host))));
    }

    @Test
    void excludedHostThatTookOverFetchesTheChangesThatItMissed() throws IOException {
        TestHost third = addStandby();
        setPartitioned(true);
        first.getProver(1).setPolicy(withCustomers(5)).join();
        submitRequest(second, SecretsRequest.removeHost(third.fingerprint));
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void committerThatHasLostTheRecordOfAnExclusionDecidesNothing(boolean isDiskEmpty) throws IOException {
        Path oldDisk = copyDisk(first);
        addCustomer(first, 4).join();
        second.syncFailure = new IOException("the log is unreachable");
        setPartitioned(true);
        addCustomer(first, 5).join();
        first.stop();
        restartOn(first, isDiskEmpty ? null : oldDisk);
        second.syncFailure = null;
        setPartitioned(false);
        waitUntil(() -> first.getProver(1).hasAllCopies() && second.getProver(1).hasAllCopies());
        fixture.advanceClock(FRESHNESS_LIMIT);

        List.of(first, second)
                .forEach(host -> assertThat(findDecidingPolicy(host)).isNull());
        first.getProver(1).setPolicy(withCustomers(4, 5)).join();
        List.of(first, second)
                .forEach(host -> waitUntil(() -> withCustomers(4, 5).equals(findDecidingPolicy(host))));
    }

    /** Stops the committer once the log has its exclusion of {@code excluded}, and before it saves or copies the next set. */
    private void crashAfterExclusion(TestHost excluded) throws IOException {
        addCustomer(first, 5).join();
        crashAtExclusion(first, excluded, true);
    }

    @Test
    void committerThatCrashesDuringAnExclusionDecidesAfterItsRestart() throws IOException {
        crashAfterExclusion(second);
        first.start();

        waitUntil(() -> withCustomers(5).equals(findDecidingPolicy(first)));
    }

    @Test
    void secondHostSurvivesACommitterThatCrashesWhileItExcludesTheThird() throws IOException {
        crashAfterExclusion(addStandby());
        second.mirror.syncNow().join();
        fixture.advanceClock(FRESHNESS_LIMIT);

        assertThat(findDecidingPolicy(second)).isEqualTo(withCustomers(5));
    }

    @Test
    void standbyThatAnInterruptedExclusionRetainsTakesOverAndReadmitsTheThird() throws IOException {
        TestHost third = addStandby();
        crashAfterExclusion(third);
        fixture.advanceClock(FRESHNESS_LIMIT);
        assertRefusesRoutes(third);

        submitChange(second, 1, 7).join();
        isolateHost(null);
        setPartitioned(false);
        waitUntil(() -> new Policy(1, asns(2), asns(7), asns(5)).equals(findDecidingPolicy(third)));
    }

    /** The second host holds the plan to exclude the third, which the committer's old disk lacks. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartedCommitterExcludesAStandbyThatHoldsAnEarlierPlan(boolean isThirdReachable) throws IOException {
        TestHost third = addStandby();
        Path oldDisk = copyDisk(first);
        // A change follows the raise of the start.
        addCustomer(first, 4).join();
        crashAtExclusion(first, third, false);
        isolateHost(second);
        setPartitioned(!isThirdReachable);
        restartOn(first, oldDisk);
        addCustomer(first, 5).join();
        fixture.advanceClock(FRESHNESS_LIMIT);

        assertThat(getLogged().isInSync(second.getProver(1).getNetwork(), second.fingerprint))
                .isFalse();
    }

    @Test
    void committerExcludesAStandbyThatHoldsItsPlanToExcludeTheOther() throws IOException {
        TestHost third = addStandby();
        first.fenceAppender = commands -> CompletableFuture.failedFuture(new IOException("no leader"));
        isolateHost(third);
        waitUntil(() -> second.getProver(1).getNetwork().inSyncSet().plan() != null);
        isolateHost(second);
        waitUntil(() -> first.getProver(1).getPartners().stream()
                .allMatch(partner -> partner.isDown() == partner.getHost().equals(getRecord(second))));
        first.fenceAppender = fixture.log::append;
        addCustomer(first, 5).join();

        assertThat(getLogged().isInSync(second.getProver(1).getNetwork(), second.fingerprint))
                .isFalse();
    }

    @Test
    void copyWithoutASetDoesNotConfirmAnExcludedStandby() throws IOException {
        TestHost third = addStandby();
        isolateHost(first);
        addCustomer(first, 5).join();
        waitUntilExcluded(second);
        first.stop();
        third.stop();
        // A host of version 0.3.0 stores no set, and merges none.
        try (NodeStore store = NodeStore.open(third.dataDirectory)) {
            store.saveNetworks(
                    List.of(second.getProver(1).getNetwork().withInSyncSet(InSyncSet.createEmpty(getLoggedFence()))));
        }
        failWrites(third);
        third.startAsync();
        waitUntil(() -> second.getProver(1).getPartners().stream()
                .anyMatch(partner -> partner.getHost().fingerprint().equals(third.fingerprint)
                        && partner.fetchCopy(1)
                                .handle((copy, failure) -> failure == null)
                                .join()));

        assertThatThrownBy(second.group.getReadBarrier().awaitCurrent(second.getProver(1))::join)
                .hasMessageContaining("may lack a change of customers");
        CustomerSearch search = new CustomerSearch(second.getProver(1), new FormerHosts(second.dataDirectory));
        Round round = new Round(
                second.mirror.getView(),
                null,
                second.fingerprint,
                0,
                0,
                null,
                () -> {},
                (sender, copies) -> CompletableFuture.completedFuture(null));
        waitUntil(() -> search.pollResult(getLogged(), round) != CustomerSearch.Result.WAITING);
        assertThat(search.pollResult(getLogged(), round)).isEqualTo(CustomerSearch.Result.NOT_FOUND);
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
