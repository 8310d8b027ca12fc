package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.FileTrees;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.SecretsRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request in the store applies exactly once, whatever the other hosts do. */
class QueuedRequestTest extends StandbyTestBase {
    /** The command has replaced the profile, so the operator has no other credential. */
    @Test
    void newCredentialWorksWhileItsRequestWaitsForTheLog() throws IOException {
        String oldCredential = fixture.networks.get(1).operatorCredential();
        fixture.log.setAvailable(false);
        try (NodeStore store = NodeStore.open(first.dataDirectory)) {
            SecretsRequest.Queued queued =
                    store.addRequest(1, SecretsRequest.replaceCredential(Access.OPERATOR, "queued"));
            waitUntil(() -> first.getProver(1).authenticate("queued") == Access.OPERATOR);
            assertThat(first.getProver(1).authenticate(oldCredential)).isEqualTo(Access.OPERATOR);
            fixture.log.setAvailable(true);
            waitUntil(() -> !store.hasRequest(queued));
        }
        assertThat(first.getProver(1).authenticate(oldCredential)).isNull();

        submitRequest(second, SecretsRequest.replaceCredential(Access.OPERATOR, "later"));
        first.mirror.syncNow().join();
        assertThat(first.getProver(1).authenticate("queued")).isNull();
    }

    private static SecretsRequest.Queued queueRequest(TestHost host, SecretsRequest request) throws IOException {
        try (NodeStore store = NodeStore.open(host.dataDirectory)) {
            return store.addRequest(1, request);
        }
    }

    /** Returns whether the request was replicated. */
    private static boolean waitUntilFinished(TestHost host, SecretsRequest.Queued queued) throws IOException {
        try (NodeStore store = NodeStore.open(host.dataDirectory)) {
            waitUntil(() -> !store.hasRequest(queued));
            return store.isLastRequestReplicated(1);
        }
    }

    private boolean hasLoggedKeys(NetworkKeys keys) {
        return fixture.log.getDirectory().isCurrentKey(1, keys.getSigningKey());
    }

    @Test
    void appliesARequestOfAStoppedHostAfterALaterOneOfAnotherHost() throws IOException {
        first.stop();
        SecretsRequest.Queued queued =
                queueRequest(first, SecretsRequest.replaceCredential(Access.OPERATOR, "operator"));
        waitUntil(() -> System.currentTimeMillis() > queued.timeMillis());
        submitRequest(second, SecretsRequest.replaceCredential(Access.ROUTER, "router"));
        first.start();
        waitUntilFinished(first, queued);
        assertThat(first.getProver(1).getNetwork().secrets().authenticate("operator"))
                .isEqualTo(Access.OPERATOR);
        assertThat(first.getProver(1).getNetwork().secrets().authenticate("router"))
                .isEqualTo(Access.ROUTER);
    }

    @Test
    void leavesTheTimeByWhichVersion030DeletesItsRequests() throws IOException {
        submitRequest(first, SecretsRequest.replaceCredential(Access.ROUTER, "router"));
        assertThat(first.getProver(1).getNetwork().secrets().version().requestMillis())
                .isZero();
    }

    @Test
    void oldDiskDoesNotRepeatARotationThatALaterOneReplaced() throws IOException {
        first.stop();
        SecretsRequest.Queued queued = queueRequest(first, SecretsRequest.replaceCredential(Access.ROUTER, "earlier"));
        Path oldDisk = Path.of(first.dataDirectory + "-copy");
        FileTrees.copySecret(first.dataDirectory, oldDisk);
        first.start();
        waitUntilFinished(first, queued);
        submitRequest(second, SecretsRequest.replaceCredential(Access.ROUTER, "later"));
        restartOn(first, oldDisk);
        waitUntilFinished(first, queued);
        assertThat(first.getProver(1).getNetwork().secrets().authenticate("later"))
                .isEqualTo(Access.ROUTER);
    }

    @Test
    void oldDiskDoesNotRepeatARevocation() throws IOException {
        second.stop();
        first.stop();
        long sequence = LoggedNetwork.find(fixture.log.getDirectory(), 1).getSequence();
        SecretsRequest.Queued queued = queueRequest(first, SecretsRequest.revokeAll("router", "earlier", sequence));
        Path oldDisk = Path.of(first.dataDirectory + "-copy");
        FileTrees.copySecret(first.dataDirectory, oldDisk);
        first.start();
        waitUntilFinished(first, queued);
        submitRequest(first, SecretsRequest.replaceCredential(Access.OPERATOR, "later"));
        sequence = LoggedNetwork.find(fixture.log.getDirectory(), 1).getSequence();
        restartOn(first, oldDisk);
        assertThat(first.getProver(1).getNetwork().pendingSecrets()).isNull();
        assertThat(LoggedNetwork.find(fixture.log.getDirectory(), 1).getSequence())
                .isEqualTo(sequence);

        waitUntilFinished(first, queueRequest(first, SecretsRequest.revokeAll("router", "last")));
        waitUntilFinished(first, queued);
        assertThat(first.getProver(1).getNetwork().secrets().authenticate("last"))
                .isEqualTo(Access.OPERATOR);
    }

    @Test
    void keyRotationDuringAnUnfinishedOnePublishesItsOwnKeys() throws IOException {
        NetworkKeys unfinished = NetworkKeys.generate();
        submitRequest(first, SecretsRequest.rotateKeys(unfinished));
        waitUntil(() -> hasLoggedKeys(unfinished));
        first.stop();
        submitRequest(second, SecretsRequest.removeHost(first.fingerprint));
        NetworkKeys keys = NetworkKeys.generate();
        submitRequest(second, SecretsRequest.rotateKeys(keys));
        waitUntil(() -> {
            fixture.advanceClock(Duration.ofMillis(50));
            return second.getProver(1).getNetwork().secrets().nextKeys() == null;
        });
        assertThat(hasLoggedKeys(keys)).isTrue();
    }

    @Test
    void standbyFinishesTheKeyRotationOfADeadCommitter() throws IOException {
        NetworkKeys keys = NetworkKeys.generate();
        submitRequest(first, SecretsRequest.rotateKeys(keys));
        waitUntil(() -> hasLoggedKeys(keys));
        first.stop();
        waitUntil(() -> {
            fixture.advanceClock(Duration.ofMillis(200));
            return Arrays.equals(second.getProver(1).getNetwork().keys().toBytes(), keys.toBytes());
        });
        assertThat(fixture.getLoggedEpoch(1)).isGreaterThan(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsWhetherTheOtherHostsHaveAFinishedRequest(boolean isStandbyRunning) throws IOException {
        if (!isStandbyRunning) {
            second.stop();
        }
        assertThat(waitUntilFinished(
                        first, queueRequest(first, SecretsRequest.replaceCredential(Access.ROUTER, "router"))))
                .isEqualTo(isStandbyRunning);
    }
}
