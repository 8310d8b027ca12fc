package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.withProviders;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.hopproof.log.directory.Admission;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.KnownIssue;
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

    private LoggedNetwork getLogged() {
        return LoggedNetwork.find(fixture.log.getDirectory(), 1);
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
        waitUntil(() -> getLogged().getSequence() > 0);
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

    /** The secrets of a network without a standby list no host, and the store does not record the removal. */
    @Test
    @KnownIssue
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
}
