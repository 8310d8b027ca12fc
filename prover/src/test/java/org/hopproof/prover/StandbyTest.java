package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.NONE;
import static org.hopproof.prover.ProverFixture.QUERIER;
import static org.hopproof.prover.ProverFixture.asns;
import static org.hopproof.prover.ProverFixture.withProviders;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Clock;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.ProverStatus.State;
import org.hopproof.prover.budget.BudgetGroup;
import org.hopproof.prover.budget.BudgetReport;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.budget.BudgetSpec;
import org.hopproof.prover.budget.BudgetState;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.SecretsRequest;
import org.hopproof.transport.Refusal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replication, takeovers and shared budgets. */
class StandbyTest extends StandbyTestBase {
    private static int getSpentCount(TestHost host) {
        return host.getProver(1).getBudget().createReport().spentGuessCount();
    }

    /** Returns how many charges {@code host} pays out before it refuses. */
    private int exhaustBudget(TestHost host, int firstSubject) {
        int before = getSpentCount(host);
        int epoch = fixture.getLoggedEpoch(1);
        IntStream.range(firstSubject, firstSubject + 200)
                .forEach(subject -> host.sendQuestion(subject, 1, epoch, subject, 0));
        return getSpentCount(host) - before;
    }

    @Test
    void acknowledgesAChangeAtEitherHostOnceBothAnswerFromIt() {
        Policy policy = new Policy(1, asns(3), asns(4), asns(5));
        assertThat(first.getProver(1).setPolicy(policy).join()).isEqualTo(2);
        assertThat(first.getProver(1).isReplicated()).isTrue();
        assertThat(second.getProver(1).getPolicy()).isEqualTo(policy);
        assertThat(second.sendQuestion(1, 3).opening())
                .isEqualTo(first.sendQuestion(1, 3).opening());

        assertThat(second.getProver(1).setPolicy(withProviders(1, 6)).join()).isEqualTo(3);
        assertThat(first.getProver(1).getPolicy()).isEqualTo(withProviders(1, 6));
        assertThat(first.getProver(1).getHosts())
                .extracting(NetworkHost::isCommitter)
                .containsExactly(false, true);

        first.getProver(1).getBudget().setBlocked(QUERIER, true).join();
        assertThat(second.sendQuestion(1, 6).refusal()).isEqualTo(Refusal.BUDGET_EXCEEDED);
    }

    @Test
    void standbyAnswersARootWhoseCommitterDiedAtTheAppend() throws IOException {
        CompletableFuture<Void> appended = new CompletableFuture<>();
        first.appender = commands -> {
            setPartitioned(true);
            fixture.log.append(commands).thenRun(() -> appended.complete(null));
            return new CompletableFuture<>();
        };
        first.getProver(1).setPolicy(withProviders(1, 3));
        appended.join();
        first.stop();
        waitUntilProves(second, withProviders(1, 3));
    }

    @Test
    void takeoverVoidsTheChangeThatTheOldCommitterHadNotAppended() throws IOException {
        CompletableFuture<Runnable> lateAppend = new CompletableFuture<>();
        first.appender = commands -> {
            lateAppend.complete(() -> fixture.log.append(commands).join());
            return new CompletableFuture<>();
        };
        first.getProver(1).setPolicy(withProviders(1, 3));
        lateAppend.join();
        first.stop();
        second.getProver(1).getBudget().setBlocked(599, true).join();
        assertThat(second.getProver(1).isReplicated()).isFalse();
        lateAppend.join().run();
        first.restartFrom(first.readStoreFile());
        waitUntilProves(first, withProviders(1, 2));
        first.getProver(1).getBudget().setBlocked(599, false).join();
        assertThat(fixture.getLoggedEpoch(1)).isEqualTo(1);
    }

    @Test
    void hostThatIsCutOffNeitherAnswersNorEditsWhatItLacks() throws IOException {
        setPartitioned(true);
        first.getProver(1).setPolicy(withProviders(1, 3)).join();
        assertThat(first.getProver(1).isReplicated()).isFalse();
        assertThat(first.group.countUnreplicated()).isEqualTo(1);
        assertThatThrownBy(second.getProver(1).updatePolicy(policy -> policy)::join)
                .hasMessageContaining("behind the log");
        assertThat(second.sendQuestion(1, 3).refusal()).isEqualTo(Refusal.UNAVAILABLE);

        submitRequest(first, SecretsRequest.replaceCredential(Access.ROUTER, "replacement"));
        waitUntil(() -> second.getProver(1).authenticate(fixture.networks.get(1).routerCredential()) == null);
        assertThat(second.sendQuestion(QUERIER, 1, 1, 2, 0).refusal()).isEqualTo(Refusal.UNAVAILABLE);

        setPartitioned(false);
        waitUntilProves(second, withProviders(1, 3));
        assertThat(second.getProver(1).authenticate("replacement")).isEqualTo(Access.ROUTER);
    }

    @Test
    void hostWithAPartnerCannotConfirmItsCredentialsOnAStaleLog() {
        waitUntil(() -> second.group.isSecretsVersionConfirmed(second.getProver(1)));
        fixture.log.setAvailable(false);
        waitUntil(() -> {
            fixture.advanceClock(Duration.ofSeconds(26));
            return !second.group.isSecretsVersionConfirmed(second.getProver(1));
        });

        fixture.log.setAvailable(true);
        waitUntil(() -> second.group.isSecretsVersionConfirmed(second.getProver(1)));
    }

    @Test
    void hostAnswersNothingWhileItsProversTrailTheMirrorByTheUsableTime() {
        CompletableFuture<Void> appendStart = new CompletableFuture<>();
        CompletableFuture<Void> appendEnd = new CompletableFuture<>();
        second.appender = commands -> {
            appendStart.complete(null);
            return appendEnd.thenCompose(unused -> CompletableFuture.failedFuture(new IOException("no leader")));
        };
        second.getProver(1).setPolicy(withProviders(1, 3));
        appendStart.orTimeout(60, TimeUnit.SECONDS).join();
        setPartitioned(true);
        first.getProver(1).getBudget().setBlocked(QUERIER, true).join();

        fixture.advanceClock(Duration.ofSeconds(35));
        second.mirror.syncNow().join();
        assertThat(second.sendQuestion(1, 2).refusal()).isEqualTo(Refusal.UNAVAILABLE);
        appendEnd.complete(null);
    }

    @Test
    void committerOnAnOldDiskNamesTheHostThatItHasNotHeard() throws IOException {
        Path oldDisk = copyDisk(first);
        Policy changed = new Policy(1, new int[] {2}, new int[0], new int[] {9});
        first.getProver(1).setPolicy(changed).join();
        waitUntilReplicated();
        setPartitioned(true);
        restartOn(first, oldDisk);
        ReadBarrier barrier = first.group.getReadBarrier();
        assertThat(barrier.awaitCurrent(first.getProver(1)).join()).hasSize(1);

        setPartitioned(false);
        waitUntil(() -> barrier.awaitCurrent(first.getProver(1)).join().isEmpty());
        assertThat(first.getProver(1).getPolicy()).isEqualTo(changed);
    }

    @Test
    void resetAtAStandbyRefillsEachHostOnceAndOutdatesNoCopy() {
        long firstCount = exhaustBudget(first, 100);
        assertThat(firstCount).isPositive();
        long sequence = fixture.log
                .getDirectory()
                .getSecuritySequence(fixture.log.getDirectory().findIndex(1));

        second.getProver(1).getBudget().reset().join();
        waitUntil(() -> first.getProver(1).getBudget().createReport().spentGuessCount() == 0);

        assertThat(fixture.log
                        .getDirectory()
                        .getSecuritySequence(fixture.log.getDirectory().findIndex(1)))
                .isEqualTo(sequence);
        assertThat(exhaustBudget(first, 100)).isEqualTo(firstCount);
        second.getProver(1).getBudget().rotateTokenKey(Duration.ZERO).join();
        assertThat(exhaustBudget(first, 100)).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"empty", "old", "older than the standby"})
    void catchesUpFromItsPartnerWithoutALostChangeOrARefill(String diskAge) throws IOException {
        Path disk = diskAge.equals("empty") ? null : diskAge.equals("old") ? copyDisk(first) : diskWithoutStandby;
        Policy policy = new Policy(1, asns(3), NONE, asns(9));
        first.getProver(1).setPolicy(withProviders(1, 3)).join();
        first.getProver(1).setPolicy(policy).join();
        first.getProver(1).getBudget().reset().join();
        first.getProver(1).getBudget().rotateTokenKey(Duration.ZERO).join();
        long token = first.getProver(1).getBudget().findLinkToken(3);
        assertThat(exhaustBudget(first, 100)).isPositive();
        // The ledger is copied no later than a change that follows it.
        first.getProver(1).setPolicy(policy).join();

        restartOn(first, disk);
        waitUntil(() -> first.getProver(1).getStatus().state() == State.READY
                && first.getProver(1).getBudget().createReport().parseStatus() != BudgetReport.Status.LEDGER_LOST);
        assertThat(first.getProver(1).getPolicy()).isEqualTo(policy);
        assertThat(first.getProver(1).getBudget().findLinkToken(3)).isEqualTo(token);
        assertThat(first.sendQuestion(1, 400).refusal()).isEqualTo(Refusal.BUDGET_EXCEEDED);
        assertThat(fixture.getLoggedEpoch(1)).isEqualTo(2);
    }

    @Test
    void hostsThatAreCutOffPayOneLimitTogetherAndChargeTheSameSubjects() {
        setPartitioned(true);
        int spentCount = exhaustBudget(first, 100) + exhaustBudget(second, 100);
        assertThat(spentCount).isEqualTo(BudgetSettings.DEFAULT.guessLimit());
        assertThat(second.getProver(1).getBudget().createReport().queriers())
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(
                        first.getProver(1).getBudget().createReport().queriers());
        for (TestHost host : List.of(first, second)) {
            assertThat(host.sendQuestion(1, 2).refusal()).isEqualTo(Refusal.BUDGET_EXCEEDED);
        }
    }

    @Test
    void firstBudgetReportAfterARestartShowsTheShareOfTheHost() throws IOException {
        int spentCount = exhaustBudget(first, 100);
        first.stop();
        FutureTask<BudgetReport> firstReport = new FutureTask<>(this::pollFirstReport);
        new Thread(firstReport).start();
        try {
            first.start();
            assertThat(firstReport)
                    .succeedsWithin(Duration.ofMinutes(1))
                    .extracting(BudgetReport::spentGuessCount, BudgetReport::effectiveGuessLimit)
                    .containsExactly(spentCount, BudgetSettings.DEFAULT.guessLimit() / 2);
        } finally {
            firstReport.cancel(true);
        }
    }

    /** Polls without a delay, because the committer's first round follows the opening of the budget within milliseconds. */
    private BudgetReport pollFirstReport() throws InterruptedException {
        while (!Thread.interrupted()) {
            ProverGroup group = first.group;
            if (group != null && group.findBudgets() != null) {
                return group.findProver(1).getBudget().createReport();
            }
        }
        throw new InterruptedException();
    }

    /** At a start, the committer rebuilds the trees between this call and its first round. */
    @Test
    void openedBudgetReportsTheShareOfTheHostBeforeTheFirstRound() throws IOException {
        Prover prover = first.getProver(1);
        first.stop();
        BudgetState state = BudgetState.decode(prover.getNetwork().secrets().budgetState());
        try (BudgetGroup budgets = BudgetGroup.open(
                first.dataDirectory.resolve("new-ledger"),
                Clock.SYSTEM,
                List.of(new BudgetSpec(1, BudgetSettings.DEFAULT, state, false)),
                0,
                (asn, update) -> new CompletableFuture<>())) {
            prover.setBudget(budgets.getBudget(1));
            assertThat(prover.getBudget().createReport().effectiveGuessLimit())
                    .isEqualTo(BudgetSettings.DEFAULT.guessLimit() / 2);
        }
    }

    @Test
    void newStandbyOfASpentBudgetHasNothingToPayOut() throws IOException {
        exhaustBudget(first, 100);
        exhaustBudget(second, 300);
        TestHost third = addStandby();
        waitUntil(() -> third.getProver(1).getBudget().createReport().parseStatus() != BudgetReport.Status.LEDGER_LOST);
        assertThat(third.getProver(1).getBudget().createReport().parseStatus())
                .isEqualTo(BudgetReport.Status.EXHAUSTED);
        // Its share is 2 charges, so it sends the querier to another host.
        assertThat(third.sendQuestion(1, 550).refusal()).isEqualTo(Refusal.UNAVAILABLE);
        assertThat(first.sendQuestion(1, 550).refusal()).isEqualTo(Refusal.BUDGET_EXCEEDED);
    }

    @Test
    void removedHostLeavesTheDirectoryAndStopsAnswering() throws IOException {
        submitRequest(second, SecretsRequest.removeHost(first.fingerprint));
        first.waitForState(1, State.MOVED);
        assertThat(first.sendQuestion(1, 2).refusal()).isEqualTo(Refusal.UNAVAILABLE);
        Directory directory = fixture.log.getDirectory();
        assertThat(directory.getHostedCount(directory.findHostIndex(first.fingerprint)))
                .isZero();
        assertThat(second.getProver(1).getHosts()).isEmpty();
        waitUntilProves(second, withProviders(1, 2));
    }

    @Test
    void standbyFollowsAKeyRotationAndRecommitsForADeadCommitter() throws IOException {
        NetworkKeys keys = NetworkKeys.generate();
        submitRequest(first, SecretsRequest.rotateKeys(keys));
        waitUntil(() -> {
            fixture.advanceClock(Duration.ofMillis(20));
            return Arrays.equals(second.getProver(1).getNetwork().keys().toBytes(), keys.toBytes());
        });
        first.stop();
        fixture.log.listAsns(900);
        waitUntil(() -> {
            fixture.advanceClock(Duration.ofMillis(200));
            return second.getProver(1).getStatus().epoch() == 3;
        });
        assertThat(second.getProver(1).getCurrent().getLeafCount()).isEqualTo(601);
    }

    @Test
    void keyRotationFinishesWhileChangesAlternateBetweenTheHosts() throws IOException {
        NetworkKeys keys = NetworkKeys.generate();
        submitRequest(first, SecretsRequest.rotateKeys(keys));
        for (int step = 0; step < 12; step++) {
            Prover prover = (step % 2 == 0 ? second : first).getProver(1);
            Policy policy = withProviders(1, 10 + step);
            // A change can lose to the rotation's own epoch.
            waitUntil(() -> prover.setPolicy(policy)
                    .handle((epoch, failure) -> failure == null)
                    .join());
            fixture.advanceClock(Duration.ofSeconds(2));
        }
        assertThat(first.getProver(1).getNetwork().keys().toBytes()).isEqualTo(keys.toBytes());
    }

    @Test
    void losesNoAcknowledgedEditAmongConcurrentOnesAtThreeHosts() throws IOException {
        List<TestHost> hosts = List.of(first, second, addStandby());
        Random random = new Random(1);
        int[] expected = IntStream.range(10, 40).toArray();
        List<Integer> unacknowledged =
                new ArrayList<>(IntStream.of(expected).boxed().toList());
        // A race decides how many edits a takeover fails, so each burst repeats those and no acknowledged one.
        waitUntil(() -> {
            List<CompletableFuture<Integer>> results = unacknowledged.stream()
                    .map(added -> hosts.get(random.nextInt(hosts.size()))
                            .getProver(1)
                            .updatePolicy(policy -> withProviders(
                                    1,
                                    IntStream.concat(IntStream.of(policy.providers()), IntStream.of(added))
                                            .distinct()
                                            .toArray()))
                            .handle((epoch, failure) -> failure == null ? added : Integer.valueOf(0)))
                    .toList();
            unacknowledged.removeAll(
                    results.stream().map(CompletableFuture::join).toList());
            return unacknowledged.isEmpty();
        });
        for (TestHost host : hosts) {
            waitUntil(() -> host.getProver(1).getStatus().epoch() == fixture.getLoggedEpoch(1));
            assertThat(host.getProver(1).getPolicy().providers()).contains(expected);
        }
    }

    @Test
    void acknowledgesSeveralOfABurstOfEditsAtThreeHosts() throws IOException {
        List<TestHost> hosts = List.of(first, second, addStandby());
        Random random = new Random(1);
        List<CompletableFuture<Integer>> acknowledged = new ArrayList<>();
        for (int provider = 10; provider < 40; provider++) {
            int added = provider;
            acknowledged.add(hosts.get(random.nextInt(hosts.size()))
                    .getProver(1)
                    .updatePolicy(policy -> withProviders(
                            1,
                            IntStream.concat(IntStream.of(policy.providers()), IntStream.of(added))
                                    .toArray()))
                    .handle((epoch, failure) -> failure == null ? added : 2));
        }
        int[] expected = acknowledged.stream()
                .mapToInt(CompletableFuture::join)
                .distinct()
                .toArray();
        assertThat(expected).hasSizeGreaterThan(5);
    }

    @Test
    void acknowledgesEveryChangeOfABurstOfAllKindsAtThreeHosts() throws IOException {
        List<TestHost> hosts = List.of(first, second, addStandby());
        List<CompletableFuture<?>> results = new ArrayList<>();
        for (int index = 0; index < 18; index++) {
            results.add(submitChange(hosts.get(index % 3), index / 3 % 3, 100 + index));
        }

        results.forEach(CompletableFuture::join);
        Policy expected =
                new Policy(1, asns(2), asns(103, 104, 105, 112, 113, 114), asns(106, 107, 108, 115, 116, 117));
        hosts.forEach(host -> waitUntilProves(host, expected));
    }

    @Test
    void sealingIsRefusedUntilEveryHostHasReportedItsVersion() throws IOException {
        second.stop();
        first.stop();
        first.start();
        Prover prover = first.getProver(1);
        int epoch = prover.setSealing(false).join();
        assertThatThrownBy(prover.setSealing(true)::join).hasMessageContaining("has not reported its version");
        assertThat(fixture.getLoggedEpoch(1)).isEqualTo(epoch);
        assertThat(first.group.getSealingStatus(prover).enabled()).isFalse();
        second.start();
        waitUntilReplicated();
        assertThat(prover.setSealing(true).join()).isEqualTo(epoch + 1);
    }

    @Test
    void bothHostsBuildTheSameBundleAfterARotationAtTheStandby() {
        first.getProver(1).setSealing(true).join();
        second.getProver(1).getBudget().rotateTokenKey(Duration.ZERO).join();
        List<byte[]> bundles = new ArrayList<>();
        for (TestHost host : List.of(first, second)) {
            Prover prover = host.getProver(1);
            var bundle = BundleBuilder.buildBundle(
                    prover.getCurrent(),
                    prover.getNetwork().keys(),
                    fixture.log.getFederation().publicKey());
            assertThat(bundle.getEpoch()).isEqualTo(3);
            assertThat(bundle.getEntryCount()).isPositive();
            bundles.add(bundle.toBytes());
        }
        assertThat(bundles.get(0)).isEqualTo(bundles.get(1));
    }
}
