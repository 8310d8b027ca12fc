package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.prover.ProverFixture.NONE;
import static org.hopproof.prover.ProverFixture.QUERIER;
import static org.hopproof.prover.ProverFixture.asns;
import static org.hopproof.prover.ProverFixture.withProviders;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.policy.Policy;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.ProverStatus.State;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.AccessChanges;
import org.hopproof.prover.state.Change;
import org.hopproof.prover.state.PolicyChanges;
import org.hopproof.prover.store.Access;
import org.hopproof.transport.Refusal;
import org.junit.jupiter.api.Test;

class ProverTest extends ProverTestBase {
    @Test
    void provesEachSubjectOfTheInitialPolicy() throws IOException {
        TestHost host = fixture.startHost(new Policy(1, asns(2, 300), asns(3), asns(4, 300)));
        for (int subject : asns(2, 3, 4, 5, 300, 599)) {
            assertThat(fixture.verifyReply(host.sendQuestion(1, subject))).isEqualTo(subject == 2 || subject == 300);
        }
        assertThat(fixture.verifyReply(host.sendQuestion(1, 1)))
                .as("the provider claim")
                .isTrue();
    }

    @Test
    void bindsAndCommitsHundredsOfNetworksInOneWriteEach() throws IOException {
        TestHost host = fixture.provisionHost(IntStream.range(1, 300)
                .mapToObj(asn -> withProviders(asn, asn + 1))
                .toArray(Policy[]::new));
        fixture.admitNetworks(IntStream.range(1, 300).toArray());
        AtomicInteger writeCount = new AtomicInteger();
        host.submitter = transaction -> {
            writeCount.incrementAndGet();
            return host.registers.submit(transaction);
        };
        host.start();
        assertThat(host.group.countByState()).containsOnlyKeys(State.READY);
        assertThat(writeCount).hasValue(299);
    }

    @Test
    void acknowledgesAChangeOnlyOnceTheLogHoldsIt() throws IOException {
        TestHost host = fixture.startHost(withProviders(1, 2));
        assertThat(host.getProver(1).setPolicy(withProviders(1, 3)).join()).isEqualTo(2);
        assertThat(fixture.getLoggedEpoch(1)).isEqualTo(2);
        assertThat(host.getProver(1).getPolicy()).isEqualTo(withProviders(1, 3));
        assertThat(fixture.verifyReply(host.sendQuestion(1, 2))).isFalse();
        assertThat(fixture.verifyReply(host.sendQuestion(1, 3))).isTrue();
    }

    @Test
    void appliesConcurrentUpdatesInOrderWithoutLosingAny() throws IOException {
        Prover prover = fixture.startHost(withProviders(1)).getProver(1);
        List<CompletableFuture<Change.Receipt>> receipts = IntStream.range(2, 12)
                .mapToObj(added -> prover.submitChange(PolicyChanges.updatePolicy(
                        policy -> withProviders(
                                1,
                                IntStream.concat(IntStream.of(policy.providers()), IntStream.of(added))
                                        .toArray()),
                        null)))
                .toList();

        assertThat(receipts.stream()
                        .mapToInt(receipt -> (int) receipt.join().policyVersion())
                        .toArray())
                .isEqualTo(IntStream.range(2, 12).toArray());
        assertThat(prover.getPolicy().providers())
                .isEqualTo(IntStream.range(2, 12).toArray());
    }

    @Test
    void changeOfCustomersLeavesNoBlockAndSurvivesAnEmptyDisk() throws IOException {
        TestHost host = fixture.startHost(withProviders(1, 2));
        Policy changed = new Policy(1, asns(2), NONE, asns(7, 500));
        long height = fixture.log.getDirectory().getHeight();
        assertThat(host.getProver(1).setPolicy(changed).join()).isEqualTo(1);
        assertThat(host.getProver(1).findCommitted(1).findEntry(500)).isNotNull();
        host.restartFrom(null);

        assertThat(fixture.log.getDirectory().getHeight()).isEqualTo(height);
        assertThat(host.getProver(1).getPolicy()).isEqualTo(changed);
        assertThat(fixture.getLoggedEpoch(1)).isEqualTo(1);
        assertThat(fixture.verifyReply(host.sendQuestion(1, 500))).isFalse();
    }

    @Test
    void answersASupersededEpochFor60Seconds() throws IOException {
        TestHost host = fixture.startHost(withProviders(1, 2));
        byte[] opening = host.sendQuestion(1, 2).opening();
        host.getProver(1).setPolicy(withProviders(1, 3)).join();
        assertThat(host.sendQuestion(QUERIER, 1, 1, 2, 0).opening()).isEqualTo(opening);

        fixture.advanceClock(Duration.ofSeconds(60));
        host.syncLog();
        assertThat(host.sendQuestion(QUERIER, 1, 1, 2, 0).refusal()).isEqualTo(Refusal.UNAVAILABLE);
        assertThat(fixture.verifyReply(host.sendQuestion(1, 3))).isTrue();
    }

    @Test
    void recomputesTheStoredEntryOfEveryRelationAndStoresNoOther() throws IOException {
        TestHost host = fixture.startHost(new Policy(1, asns(2), asns(3, 599), asns(4)), withProviders(3));
        CommittedPolicy committed = host.getProver(1).getCurrent();
        for (int subject : asns(2, 3, 4, 599)) {
            assertThat(committed.computeEntry(subject)).isEqualTo(committed.findEntry(subject));
        }
        assertThat(fixture.verifyReply(host.sendQuestion(1, 400))).isFalse();
        assertThat(committed.findEntry(400)).isNull();
    }

    @Test
    void refusesProvidersAndNonNeighborsAlikeOnceTheQuerierIsAtItsLimit() throws IOException {
        TestHost host = fixture.startHost(withProviders(1, 2));
        IntStream.range(100, 300).forEach(subject -> host.sendQuestion(1, subject));
        assertThat(host.sendQuestion(1, 2).refusal()).isEqualTo(Refusal.BUDGET_EXCEEDED);
        assertThat(host.sendQuestion(1, 400).refusal()).isEqualTo(Refusal.BUDGET_EXCEEDED);
    }

    @Test
    void refusesAnUnknownProverEpochOrSubject() throws IOException {
        TestHost host = fixture.startHost(withProviders(1, 2));
        fixture.log.listAsns(700);
        assertThat(List.of(
                        host.sendQuestion(QUERIER, 9, 1, 2, 0),
                        host.sendQuestion(QUERIER, 1, 0, 2, 0),
                        host.sendQuestion(QUERIER, 1, 1, 700, 0),
                        host.sendQuestion(QUERIER, 1, 1, -1, 0),
                        host.sendQuestion(QUERIER, 1, 1, 2, 1)))
                .allMatch(reply -> reply.refusal() == Refusal.UNAVAILABLE);
        assertThat(host.sendQuestion(QUERIER, 1, 2, 2, 0).refusal()).isEqualTo(Refusal.BEHIND);
    }

    @Test
    void rejectsAPolicyWithAnotherOwner() throws IOException {
        Prover prover = fixture.startHost(withProviders(1, 2)).getProver(1);
        assertThatThrownBy(prover.setPolicy(withProviders(2, 3))::join)
                .hasCauseInstanceOf(BadInputException.class)
                .hasMessageContaining("is for AS2, not AS1");
        assertThat(fixture.getLoggedEpoch(1)).isEqualTo(1);
    }

    @Test
    void listingCausesNoCommitAndThePeriodicEpochAddsItsLeaf() throws IOException {
        TestHost host = fixture.startHost(withProviders(1, 2, 900), withProviders(2, 3));
        fixture.log.listAsns(900, 901);
        for (int hour = 0; hour < 3; hour++) {
            fixture.advanceClock(Duration.ofHours(1));
            host.syncLog();
            host.getProver(1).setPolicy(withProviders(1, 2, 900)).join();
            host.getProver(2).setPolicy(withProviders(2, 3)).join();
        }
        assertThat(host.sendQuestion(1, 900).refusal()).isEqualTo(Refusal.UNAVAILABLE);
        assertThat(List.of(fixture.getLoggedEpoch(1), fixture.getLoggedEpoch(2)))
                .containsOnly(1);

        fixture.wallOffsetMillis = Duration.ofDays(7).toMillis();
        fixture.advanceClockUntil(() -> fixture.getLoggedEpoch(1) > 1 && fixture.getLoggedEpoch(2) > 1);
        host.syncLog();

        assertThat(List.of(fixture.getLoggedEpoch(1), fixture.getLoggedEpoch(2)))
                .containsOnly(2);
        assertThat(fixture.verifyReply(host.sendQuestion(1, 900))).isTrue();
        assertThat(fixture.verifyReply(host.sendQuestion(2, 901))).isFalse();
    }

    @Test
    void peerThatWasListedJustBeforeTheChangeHasALeaf() throws IOException {
        TestHost host = fixture.startHost(withProviders(1, 2));
        fixture.log.listAsns(-2);
        host.getProver(1).setPolicy(new Policy(1, asns(2), asns(-2), NONE)).join();

        assertThat(fixture.verifyReply(host.sendQuestion(1, -2))).isFalse();
    }

    @Test
    void acceptsAnAsnThatWasListedJustBeforeTheChange() throws IOException {
        TestHost host = fixture.startHost(withProviders(1, 2));
        fixture.log.listAsns(-2);
        host.getProver(1).setPolicy(withProviders(1, -2)).join();
        assertThat(fixture.verifyReply(host.sendQuestion(1, -2))).isTrue();
    }

    @Test
    void waitsForItsAdmission() throws IOException {
        TestHost host = fixture.provisionHost(withProviders(1, 2));
        host.start();
        assertThatThrownBy(host.getProver(1).setPolicy(withProviders(1, 3))::join)
                .hasMessageContaining("admission request");

        fixture.admitNetworks(1);
        host.waitForState(1, State.READY);
        assertThat(fixture.verifyReply(host.sendQuestion(1, 2))).isTrue();
    }

    @Test
    void stopsAnsweringWhenRevokedAndCommitsItsRecordAgainAfterReadmission() throws IOException {
        TestHost host = fixture.startHost(withProviders(1, 2));
        fixture.revokeNetwork(1);
        host.waitForState(1, State.NOT_ADMITTED);
        assertThat(host.sendQuestion(QUERIER, 1, 1, 2, 0).refusal()).isEqualTo(Refusal.UNAVAILABLE);

        fixture.admitNetworks(1);
        host.waitForState(1, State.READY);
        assertThat(fixture.getLoggedEpoch(1)).isEqualTo(2);
        assertThat(fixture.verifyReply(host.sendQuestion(1, 2))).isTrue();
    }

    @Test
    void authenticatesOnlyItsOwnCurrentCredentials() throws IOException {
        TestHost host = fixture.startHost(withProviders(1), withProviders(2));
        Prover prover = host.getProver(1);
        String routerCredential = fixture.networks.get(1).routerCredential();
        assertThat(prover.authenticate(routerCredential)).isEqualTo(Access.ROUTER);
        assertThat(prover.authenticate(fixture.networks.get(1).operatorCredential()))
                .isEqualTo(Access.OPERATOR);
        assertThat(prover.authenticate(fixture.networks.get(2).operatorCredential()))
                .isNull();
        assertThat(prover.authenticate("")).isNull();

        long credentialVersion = host.group.getCredentialVersion();
        host.applyChange(1, AccessChanges.replaceCredential(Access.ROUTER, "replacement"));
        assertThat(host.group.getCredentialVersion()).isNotEqualTo(credentialVersion);
        assertThat(prover.authenticate("replacement")).isEqualTo(Access.ROUTER);
        assertThat(prover.authenticate(routerCredential)).isNull();
    }

    @Test
    void providerClaimIsFreeAndStaysSuspendedUntilItIsReset() throws IOException {
        TestHost host = fixture.startHost(withProviders(1, 2, 900));
        Prover prover = host.getProver(1);
        host.applyChange(1, AccessChanges.setLimits(new BudgetSettings(0, 1, 0)));
        assertThat(fixture.verifyReply(host.sendQuestion(1, 1))).isFalse();
        assertThatThrownBy(prover.submitChange(PolicyChanges.resetProviderClaim())::join)
                .hasMessageContaining("AS900");
        fixture.log.listAsns(900);
        prover.setPolicy(withProviders(1, 3, 900)).join();
        prover.setPolicy(withProviders(1, 4, 900)).join();
        assertThat(fixture.verifyReply(host.sendQuestion(1, 1))).isFalse();
        host.applyChange(1, PolicyChanges.resetProviderClaim());
        host.restart();
        assertThat(fixture.verifyReply(host.sendQuestion(1, 1))).isTrue();
    }
}
