package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.prover.ProverFixture.NONE;
import static org.hopproof.prover.ProverFixture.asns;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.hopproof.core.policy.Policy;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.SecretsRequest;
import org.junit.jupiter.api.Test;

/** A failed change of customers does not take effect after a later, acknowledged change of any kind. */
class SupersededChangeTest extends StandbyTestBase {
    @Test
    void changeOfSecretsVoidsAFailedChangeOfCustomers() throws IOException {
        failCustomerChange();
        submitRequest(second, SecretsRequest.replaceCredential(Access.ROUTER, "router"));

        assertThat(reconnectAndReadCustomers()).as("the customers").containsExactly(5);
    }

    @Test
    void policyEditOfARestartedStandbyVoidsAFailedChangeOfCustomers() throws IOException {
        failCustomerChange();
        second.stop();
        second.start();
        second.getProver(1)
                .updatePolicy(policy -> new Policy(1, asns(3), NONE, policy.customers()))
                .join();

        assertThat(reconnectAndReadCustomers()).as("the customers").containsExactly(5);
    }

    /** Sets the customer AS5. Its replacement by AS6 then fails, since the committer stops between write and copy. */
    private void failCustomerChange() throws IOException {
        waitUntilReplicated();
        first.getProver(1).setPolicy(withCustomers(5)).join();
        CompletableFuture<Integer> result = savePendingCustomers(() -> setPartitioned(true), 6);
        first.stop();
        assertThat(result.handle((epoch, failure) -> failure).join()).hasMessageContaining("may still take effect");
    }

    /** Returns the customers on the standby once it has the other host's copy, and has ordered another change. */
    private int[] reconnectAndReadCustomers() throws IOException {
        setPartitioned(false);
        first.syncFailure = null;
        first.start();
        first.getProver(1).copyToPartners();
        waitUntilReplicated();
        second.getProver(1).updatePolicy(policy -> policy).join();
        return second.getProver(1).getPolicy().customers();
    }
}
