package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.NONE;
import static org.hopproof.prover.ProverFixture.asns;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.Binary;
import org.hopproof.log.directory.Commands;
import org.hopproof.net.FileTrees;
import org.hopproof.net.KnownIssue;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.SecretsRequest;
import org.hopproof.prover.store.StoredNetwork;
import org.junit.jupiter.api.Test;

/** Known cases in which a change takes effect after a later, acknowledged one. */
class SupersededChangeTest extends StandbyTestBase {
    /** The revocation resets the log's sequence number, which alone showed that the first host is outdated. */
    @Test
    @KnownIssue
    void outdatedHostThatStartsFirstAfterASecondAdmissionRejectsAReplacedCredential() throws IOException {
        submitRequest(first, SecretsRequest.replaceCredential(Access.OPERATOR, "replaced"));
        waitUntilReplicated();
        first.stop();
        submitRequest(second, SecretsRequest.replaceCredential(Access.OPERATOR, "current"));
        second.stop();
        fixture.log
                .appendAll(List.of(Commands.revoke(fixture.log.getDirectory(), fixture.log.getFederationKey(), 1)))
                .join();
        fixture.admitNetworks(1);
        first.start();

        assertThat(first.getProver(1).authenticate("replaced"))
                .as("the access of the replaced credential")
                .isNull();
    }

    /** The standby stands for a host of version 0.3.0, whose encoding has no request ids. */
    @Test
    @KnownIssue
    void oldDiskDoesNotRepeatARotationAfterACopyInTheFormatOfVersion030() throws IOException {
        first.stop();
        SecretsRequest.Queued queued;
        try (NodeStore store = NodeStore.open(first.dataDirectory)) {
            queued = store.addRequest(1, SecretsRequest.replaceCredential(Access.ROUTER, "replaced"));
        }
        Path oldDisk = Path.of(first.dataDirectory + "-copy");
        FileTrees.copySecret(first.dataDirectory, oldDisk);
        first.start();
        waitUntilDeleted(queued);
        submitRequest(first, SecretsRequest.replaceCredential(Access.ROUTER, "current"));
        waitUntil(() -> second.getProver(1).authenticate("current") == Access.ROUTER);
        first.stop();
        second.stop();
        try (NodeStore store = NodeStore.open(second.dataDirectory)) {
            StoredNetwork network = store.loadNetwork(1);
            byte[] encoded = Binary.encode(output -> network.writeTo(output, StoredNetwork.Format.RELEASE_0_3));
            StoredNetwork decoded = Binary.decode(encoded, input -> StoredNetwork.readFrom(input, false));
            store.saveNetworks(List.of(decoded));
        }
        second.start();
        restartOn(first, oldDisk);
        waitUntilDeleted(queued);

        assertThat(first.getProver(1).authenticate("replaced"))
                .as("the access of the replaced credential")
                .isNull();
    }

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

    private void waitUntilDeleted(SecretsRequest.Queued queued) throws IOException {
        try (NodeStore store = NodeStore.open(first.dataDirectory)) {
            waitUntil(() -> !store.hasRequest(queued));
        }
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
