package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.prover.ProverFixture.NONE;
import static org.hopproof.prover.ProverFixture.asns;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.hopproof.core.policy.Policy;
import org.hopproof.net.KnownIssue;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.SecretsRequest;
import org.junit.jupiter.api.Test;

/** Known cases in which a change takes effect after a later, acknowledged one. */
class SupersededChangeTest extends StandbyTestBase {
    @Test
    @KnownIssue
    void changeOfSecretsVoidsAFailedChangeOfCustomers() throws IOException {
        failCustomerChange();
        submitRequest(second, SecretsRequest.replaceCredential(Access.ROUTER, "router"));

        assertThat(reconnectAndReadCustomers()).as("the customers").containsExactly(5);
    }

    @Test
    @KnownIssue
    void policyEditOfARestartedStandbyVoidsAFailedChangeOfCustomers() throws IOException {
        failCustomerChange();
        second.stop();
        second.start();
        second.getProver(1)
                .updatePolicy(policy -> new Policy(1, asns(3), NONE, policy.customers()))
                .join();

        assertThat(reconnectAndReadCustomers()).as("the customers").containsExactly(5);
    }

    /** Commits the customer AS5. Its replacement by AS6 then fails, since the link is cut between probe and copy. */
    private void failCustomerChange() {
        waitUntilReplicated();
        first.getProver(1).setPolicy(new Policy(1, asns(4), NONE, asns(5))).join();
        waitUntilReplicated();
        AtomicInteger evaluationCount = new AtomicInteger();
        CompletableFuture<Integer> result = first.getProver(1)
                .computePolicy(
                        () -> {
                            setPartitioned(evaluationCount.incrementAndGet() > 1);
                            return new Policy(1, asns(4), NONE, asns(6));
                        },
                        null);
        assertThat(result.handle((epoch, failure) -> failure).join()).hasMessageContaining("may still take effect");
    }

    /** Returns the customers on the standby once it has the other host's copy. */
    private int[] reconnectAndReadCustomers() {
        setPartitioned(false);
        first.getProver(1).copyToPartners();
        waitUntilReplicated();
        return second.getProver(1).getPolicy().customers();
    }
}
