package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.withProviders;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.hopproof.log.client.MissingBlockException;
import org.hopproof.log.directory.Admission;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.FileTrees;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.ProverStatus.State;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.SecretsRequest;
import org.junit.jupiter.api.Test;

/** A revocation and a second admission with the same keys reset the log's record, but not the network's history. */
class ReadmissionTest extends StandbyTestBase {
    private void admitAgain() {
        fixture.log
                .appendAll(List.of(Commands.revoke(fixture.log.getDirectory(), fixture.log.getFederationKey(), 1)))
                .join();
        fixture.admitNetworks(1);
    }

    /** A host of version 0.3.0 reads no history, and binds itself whatever its secrets. */
    private void bindAsVersion030(TestHost host) {
        NetworkKeys keys = fixture.networks.get(1).keys();
        fixture.log
                .appendAll(List.of(Commands.addHost(fixture.log.getDirectory(), 1, keys, host.fingerprint, null)))
                .join();
    }

    /** The revocation resets the log's sequence number, which alone showed that the first host is outdated. */
    @Test
    void outdatedHostThatStartsFirstAfterASecondAdmissionRejectsAReplacedCredential() throws IOException {
        submitRequest(first, SecretsRequest.replaceCredential(Access.OPERATOR, "replaced"));
        waitUntilReplicated();
        first.stop();
        submitRequest(second, SecretsRequest.replaceCredential(Access.OPERATOR, "current"));
        second.stop();
        admitAgain();
        first.start();

        assertThat(first.getProver(1).authenticate("replaced"))
                .as("the access of the replaced credential")
                .isNull();
    }

    @Test
    void hostAcceptsNoCredentialUntilItHasReadTheHistory() throws IOException {
        submitRequest(first, SecretsRequest.replaceCredential(Access.OPERATOR, "current"));
        first.stop();
        second.stop();
        admitAgain();
        AtomicInteger failureCount = new AtomicInteger();
        first.blockReader = height -> {
            failureCount.incrementAndGet();
            return CompletableFuture.failedFuture(new IOException("the log is unavailable"));
        };
        CompletableFuture<Void> ready = first.startAsync();
        waitUntil(() -> failureCount.get() > 1);
        assertThat(first.getProver(1).authenticate("current")).isNull();
        assertThat(first.group.isSecretsVersionConfirmed(first.getProver(1))).isFalse();
        assertThat(getLogged().findCommitter()).isNull();

        first.blockReader = height -> fixture.log.readBlocks(height).thenApply(blocks -> blocks.subList(0, 1));
        assertThat(ready).succeedsWithin(Duration.ofMinutes(1));
        assertThat(first.getProver(1).authenticate("current")).isEqualTo(Access.OPERATOR);
    }

    @Test
    void hostFromBeforeAMoveDoesNotBindItselfAfterTwoRevocations() throws IOException {
        submitRequest(first, SecretsRequest.removeHost(second.fingerprint));
        second.stop();
        first.stop();
        TestHost moved = fixture.createHost();
        FileTrees.copySecret(first.dataDirectory, moved.dataDirectory);
        try (NodeStore store = NodeStore.open(moved.dataDirectory)) {
            store.setMoveRequested(List.of(1), true);
            moved.start();
            waitUntil(() -> store.loadMoveRequests().isEmpty());
        }
        moved.stop();
        admitAgain();
        admitAgain();
        first.start();
        assertThat(first.getProver(1).getStatus().state()).isEqualTo(State.MOVED);
        moved.start();
        assertThat(moved.getProver(1).setPolicy(withProviders(1, 3)).join()).isEqualTo(2);
    }

    @Test
    void standbyDoesNotWaitForAFirstHostThatIsDown() throws IOException {
        first.stop();
        second.stop();
        admitAgain();
        second.start();
        assertThat(second.getProver(1).setPolicy(withProviders(1, 3)).join()).isEqualTo(2);
        first.start();
        waitUntilProves(first, withProviders(1, 3));
    }

    @Test
    void secretsThatTheLogAcceptedBeforeACrashAreCurrent() throws IOException {
        second.stop();
        CompletableFuture<Void> appended = new CompletableFuture<>();
        first.appender = commands -> {
            fixture.log.appendAll(commands).join();
            first.syncFailure = new IOException("the log is unavailable");
            appended.complete(null);
            return new CompletableFuture<>();
        };
        try (NodeStore store = NodeStore.open(first.dataDirectory)) {
            store.addRequest(1, SecretsRequest.replaceCredential(Access.OPERATOR, "current"));
        }
        appended.join();
        first.stop();
        admitAgain();
        first.restartFrom(first.readStoreFile());
        assertThat(first.getProver(1).authenticate("current")).isEqualTo(Access.OPERATOR);
    }

    @Test
    void newKeysStartWithoutTheHistoryOfTheLostOnes() throws IOException {
        first.stop();
        second.stop();
        TestHost replacement = fixture.provisionHost(withProviders(1, 2));
        admitAgain();
        replacement.start();
        assertThat(replacement.getProver(1).setPolicy(withProviders(1, 3)).join())
                .isEqualTo(2);
    }

    @Test
    void oldDiskStaysOutdated() throws IOException {
        submitRequest(first, SecretsRequest.removeHost(second.fingerprint));
        Path oldDisk = copyDisk(first);
        submitRequest(first, SecretsRequest.replaceCredential(Access.OPERATOR, "replacement"));
        admitAgain();
        first.getProver(1).setPolicy(withProviders(1, 3)).join();
        restartOn(first, oldDisk);
        assertThat(first.getProver(1).getStatus().state()).isEqualTo(State.SECRETS_OUTDATED);
    }

    @Test
    void removedHostThatStartsFirstStaysRemoved() throws IOException {
        submitRequest(second, SecretsRequest.removeHost(first.fingerprint));
        first.waitForState(1, State.MOVED);
        try (NodeStore store = NodeStore.open(first.dataDirectory)) {
            waitUntil(() -> store.loadNetwork(1).history().missedSequence() > 0);
        }
        first.stop();
        second.stop();
        admitAgain();
        first.start();
        assertThat(getLogged().findCommitter()).isNull();
        second.start();
        assertThat(second.getProver(1).setPolicy(withProviders(1, 3)).join()).isEqualTo(2);
    }

    @Test
    void hostThatMissedItsRemovalYieldsToTheNewerSecrets() throws IOException {
        first.stop();
        submitRequest(second, SecretsRequest.removeHost(first.fingerprint));
        second.stop();
        admitAgain();
        first.start();
        assertThat(getLogged().findCommitter()).isNull();
        bindAsVersion030(first);
        long firstSequence = first.getProver(1).getNetwork().secrets().version().sequence();
        fixture.log
                .appendAll(List.of(Commands.raiseSecuritySequence(
                        fixture.log.getDirectory(), 1, fixture.networks.get(1).keys(), 0, firstSequence)))
                .join();
        second.start();
        first.waitForState(1, State.MOVED);
        assertThat(getLogged().findCommitter()).isEqualTo(second.fingerprint);
    }

    @Test
    void hostWithTheFirstSecretsYieldsToTheHostOfAMove() throws IOException {
        submitRequest(second, SecretsRequest.removeHost(first.fingerprint));
        first.stop();
        second.stop();
        admitAgain();
        restartOn(first, diskWithoutStandby);
        assertThat(getLogged().findCommitter()).isNull();
        bindAsVersion030(first);
        assertThat(getLogged().findCommitter()).isEqualTo(first.fingerprint);
        assertThat(getLogged().getSequence()).isZero();
        second.start();
        first.waitForState(1, State.MOVED);
        assertThat(getLogged().findCommitter()).isEqualTo(second.fingerprint);
    }

    /** Gives the stopped {@code second} the secrets that omit it, as a committer of version 0.3.0 does. */
    private void removeSecondHostAsVersion030() throws IOException {
        second.stop();
        submitRequest(first, SecretsRequest.removeHost(second.fingerprint));
        try (NodeStore store = NodeStore.open(second.dataDirectory)) {
            store.saveNetworks(List.of(first.getProver(1).getNetwork()));
        }
        first.stop();
    }

    @Test
    void runningHostThatVersion030HasRemovedDoesNotBindItself() throws IOException {
        removeSecondHostAsVersion030();
        second.start();
        admitAgain();
        // A change makes the host sync first.
        assertThat(second.getProver(1).setPolicy(withProviders(1, 3))).failsWithin(Duration.ofMinutes(1));
        assertThat(getLogged().findCommitter()).isNull();
    }

    @Test
    void hostThatItsSecretsOmitDoesNotBindItself() throws IOException {
        addStandby().stop();
        removeSecondHostAsVersion030();
        admitAgain();
        second.start();
        assertThat(getLogged().findCommitter()).isNull();
    }

    /** The secrets of a network without a standby list no host, so only the log's history shows the removal. */
    @Test
    void restartedHostThatVersion030HasRemovedDoesNotBindItself() throws IOException {
        removeSecondHostAsVersion030();
        admitAgain();
        second.start();
        assertThat(getLogged().findCommitter()).isNull();
    }

    @Test
    void admissionRequestFollowsARotationOnAnotherHost() throws IOException {
        Path file = first.replication.rejoinFile().resolveSibling("admission.json");
        fixture.networks.get(1).admission().save(file);
        NetworkKeys keys = NetworkKeys.generate();
        submitRequest(second, SecretsRequest.rotateKeys(keys));
        waitUntil(() -> Arrays.equals(Admission.load(file).signingKey(), keys.getSigningKey()));
    }

    @Test
    void repeatsARotationWhoseRetiredKeysTheLogHoldsAgain() throws IOException {
        NetworkKeys keys = NetworkKeys.generate();
        submitRequest(first, SecretsRequest.rotateKeys(keys));
        waitUntil(() -> {
            fixture.advanceClock(Duration.ofMillis(50));
            return second.getProver(1).getNetwork().secrets().nextKeys() == null
                    && first.getProver(1).getNetwork().secrets().nextKeys() == null;
        });
        first.stop();
        second.stop();
        fixture.log
                .appendAll(List.of(Commands.rotateKeys(
                        fixture.log.getDirectory(),
                        1,
                        keys,
                        fixture.networks.get(1).keys())))
                .join();
        first.start();
        assertThat(first.getProver(1).getStatus().state()).isEqualTo(State.READY);
        assertThat(fixture.log.getDirectory().isCurrentKey(1, keys.getSigningKey()))
                .isTrue();
    }

    @Test
    void keepsTheChoiceOfSealing() {
        first.getProver(1).setSealing(true).join();
        admitAgain();
        first.getProver(1).setPolicy(withProviders(1, 3)).join();
        assertThat(first.getProver(1).getCurrent().getMetadata().isSealingEnabled())
                .isTrue();
        waitUntil(() -> second.getProver(1).getStatus().epoch() == 3);
    }

    private void admitAgainWithoutHistory() throws IOException {
        for (TestHost host : List.of(first, second)) {
            host.stop();
            host.blockReader = height -> CompletableFuture.failedFuture(new MissingBlockException(height));
        }
        admitAgain();
    }

    @Test
    void revocationOfAllAccessRecoversANetworkWithoutTheHistory() throws IOException {
        submitRequest(first, SecretsRequest.replaceCredential(Access.OPERATOR, "replaced"));
        waitUntilReplicated();
        first.stop();
        for (String credential : List.of("second", "third", "fourth")) {
            submitRequest(second, SecretsRequest.replaceCredential(Access.OPERATOR, credential));
        }
        admitAgainWithoutHistory();
        first.startAsync();
        first.waitForState(1, State.SECRETS_OUTDATED);
        assertThat(first.getProver(1).getStatus().operatorAction()).contains("history", "rotate all");
        assertThat(first.getProver(1).authenticate("replaced")).isNull();

        submitRequest(first, SecretsRequest.revokeAll("router", "operator"));
        assertThat(first.getProver(1).setPolicy(withProviders(1, 3)).join()).isEqualTo(2);
        second.start();
        second.waitForState(1, State.MOVED);
        assertThat(second.getProver(1).authenticate("fourth")).isNull();
        assertThat(first.getProver(1).authenticate("operator")).isEqualTo(Access.OPERATOR);
    }

    @Test
    void repairOfTheHistoryConfirmsTheSecrets() throws IOException {
        admitAgainWithoutHistory();
        first.startAsync();
        first.waitForState(1, State.SECRETS_OUTDATED);
        try (NodeStore store = NodeStore.open(first.dataDirectory)) {
            waitUntil(() -> store.loadNetwork(1).history().missedSequence() > 0);
        }
        first.stop();
        first.blockReader = fixture.log::readBlocks;
        first.start();

        assertThat(first.getProver(1).setPolicy(withProviders(1, 3)).join()).isEqualTo(2);
    }

    @Test
    void hostThatMissedTheLastEpochKeepsTheChoiceOfSealing() throws IOException {
        second.stop();
        first.getProver(1).setSealing(true).join();
        first.getProver(1).setPolicy(withProviders(1, 4)).join();
        first.stop();
        admitAgain();
        first.start();
        second.start();
        waitUntil(() -> first.getProver(1).getHosts().stream().allMatch(NetworkHost::isReachable)
                && first.getProver(1).hasAllCopies());
        second.getProver(1).setPolicy(withProviders(1, 3)).join();

        assertThat(second.getProver(1).getCurrent().getMetadata().isSealingEnabled())
                .isTrue();
    }
}
