package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.NONE;
import static org.hopproof.prover.ProverFixture.asns;

import java.io.IOException;
import java.util.stream.Stream;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.SecretsRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After a forced recovery, the only host with the lost commitments returns when the other one has made a change. */
class LateLostCommitmentTest extends StandbyTestBase {
    private static final Policy LOST_POLICY = new Policy(1, asns(3), NONE, asns(7));

    /** Leaves only the second host running. */
    private void loseEpochs(int epochCount) throws IOException {
        waitUntilReplicated();
        Directory recovered = fixture.log.getDirectory();
        second.stop();
        for (int count = 1; count < epochCount; count++) {
            first.getProver(1)
                    .setPolicy(new Policy(1, asns(20 + count), NONE, NONE))
                    .join();
        }
        first.getProver(1).setPolicy(LOST_POLICY).join();
        first.stop();
        fixture.log.rollBack(recovered);
        second.start();
    }

    private void assertBothHostsDecideFrom(Policy expected) throws IOException {
        first.start();
        waitUntilReplicated();
        waitUntil(() -> Stream.of(first, second)
                .allMatch(host -> host.getProver(1).hasAllCopies() && findDecidingPolicy(host) != null));
        for (TestHost host : new TestHost[] {first, second}) {
            Policy policy = findDecidingPolicy(host);
            assertThat(policy.providers()).as("the providers").containsExactly(expected.providers());
            assertThat(policy.customers()).as("the customers").containsExactly(expected.customers());
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "3, 1", "1, 3"})
    void customersOfALostCommitmentDoNotJoinLaterProviders(int lostCount, int laterCount) throws IOException {
        loseEpochs(lostCount);
        for (int count = 1; count <= laterCount; count++) {
            int provider = 10 + count;
            second.getProver(1)
                    .updatePolicy(policy -> new Policy(1, asns(provider), NONE, policy.customers()), NONE)
                    .join();
        }

        assertBothHostsDecideFrom(new Policy(1, asns(10 + laterCount), NONE, NONE));
    }

    @ParameterizedTest
    @CsvSource({"1, false", "3, false", "1, true", "3, true"})
    void lostCommitmentDoesNotReplaceALaterChangeOfCustomers(int lostCount, boolean isWholeList) throws IOException {
        // Only the committer can change customers alone while the other host is down.
        submitRequest(second, SecretsRequest.replaceCredential(Access.ROUTER, "router"));
        loseEpochs(lostCount);
        (isWholeList ? second.getProver(1).setPolicy(withCustomers(8)) : addCustomer(second, 8)).join();

        assertBothHostsDecideFrom(withCustomers(8));
    }

    @Test
    void lostCommitmentDoesNotReplaceARepeatedPolicy() throws IOException {
        loseEpochs(1);
        second.getProver(1).setPolicy(withCustomers()).join();

        assertBothHostsDecideFrom(withCustomers());
    }

    @Test
    void lostCommitmentReturnsIfNoChangeHasFollowed() throws IOException {
        loseEpochs(2);

        assertBothHostsDecideFrom(LOST_POLICY);
    }

    /** Leaves only the first host running, with a lost commitment, after the second has added a customer. */
    private void returnAlone() throws IOException {
        submitRequest(second, SecretsRequest.replaceCredential(Access.ROUTER, "router"));
        loseEpochs(1);
        addCustomer(second, 8).join();
        second.stop();
        first.start();
    }

    @Test
    void hostThatReturnsAloneDoesNotReplaceALaterChangeOfCustomers() throws IOException {
        returnAlone();
        assertThat(first.getProver(1).getStatus()).isEqualTo(InSyncStatus.OUT_OF_SYNC);
        second.start();
        waitUntilReplicated();
        waitUntil(() -> findDecidingPolicy(first) != null && findDecidingPolicy(second) != null);

        assertThat(findDecidingPolicy(first)).isEqualTo(withCustomers(8));
        assertThat(findDecidingPolicy(second)).isEqualTo(withCustomers(8));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hostThatReturnsAloneGoesOnAfterARemovalOrAWholePolicy(boolean isRemoval) throws IOException {
        returnAlone();
        if (isRemoval) {
            submitRequest(first, SecretsRequest.removeHost(second.fingerprint));
        }
        first.getProver(1).setPolicy(withCustomers(9)).join();

        waitUntil(() -> withCustomers(9).equals(findDecidingPolicy(first)));
    }

    /** The lost change has a later logical time than its successor, because the recovery has lowered the fence. */
    @Test
    void lostChangeOfTheSameCustomerDoesNotReplaceALaterOne() throws IOException {
        submitRequest(second, SecretsRequest.replaceCredential(Access.ROUTER, "router"));
        addCustomer(second, 7).join();
        waitUntilReplicated();
        Directory recovered = fixture.log.getDirectory();
        second.stop();
        NetworkKeys keys = first.getProver(1).getNetwork().keys();
        first.getProver(1).setPolicy(new Policy(1, asns(20), NONE, asns(7))).join();
        first.stop();
        fixture.log
                .appendAll(Commands.raiseFence(fixture.log.getDirectory(), 1, keys, second.fingerprint, 20))
                .join();
        first.start();
        first.getProver(1).setPolicy(LOST_POLICY).join();
        first.stop();
        fixture.log.rollBack(recovered);
        second.start();
        second.getProver(1).setPolicy(withCustomers()).join();

        assertBothHostsDecideFrom(withCustomers());
    }
}
