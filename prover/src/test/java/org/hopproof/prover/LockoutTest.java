package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.withProviders;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Identity;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.budget.HostCheckpoint;
import org.hopproof.prover.store.SecretsRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Losses after which a host must still start, or take its network. */
class LockoutTest extends StandbyTestBase {
    @Test
    @Timeout(value = 2, unit = TimeUnit.MINUTES)
    void emptyDiskFindsAHostThatWasAddedInItsAbsence() throws IOException {
        second.stop();
        TestHost third = createStandby();
        submitRequest(third, SecretsRequest.removeHost(first.fingerprint));
        first.stop();
        restartOn(second, null);

        waitUntil(() -> withProviders(1, 2).equals(findDecidingPolicy(second)));
        assertThat(second.getProver(1).setPolicy(withProviders(1, 3)).join()).isEqualTo(2);
    }

    @Test
    void hostRepeatsItsPolicyIfTheLogIsSetBackToARootThatItMissed() throws IOException {
        second.stop();
        first.getProver(1).setPolicy(withProviders(1, 3)).join();
        Directory recovered = fixture.log.getDirectory();
        first.getProver(1).setPolicy(withProviders(1, 4)).join();
        second.start();
        waitUntilReplicated();
        second.getProver(1).setPolicy(withProviders(1, 5)).join();
        first.stop();
        second.stop();
        fixture.log.rollBack(recovered);
        second.start();
        // The log names the first host as the committer, so it may have changed the customers since the recovery.
        assertThat(second.getProver(1).getStatus()).isEqualTo(InSyncStatus.AWAITING_COMMITTER);
        submitRequest(second, SecretsRequest.removeHost(first.fingerprint));

        second.waitForState(1, ProverStatus.State.READY);
        assertThat(second.getProver(1).getPolicy()).isEqualTo(withProviders(1, 5));
    }

    @Test
    void twoHostsThatAreBothBehindFinishTheirStart() throws IOException {
        Path firstDisk = copyDisk(first);
        Path secondDisk = copyDisk(second);
        first.getProver(1).setPolicy(withProviders(1, 3)).join();
        second.stop();
        restartOn(first, firstDisk);
        restartOn(second, secondDisk);

        assertThat(second.getProver(1).getStatus().state()).isEqualTo(ProverStatus.State.CATCHING_UP);
        waitUntil(() -> first.getProver(1).getHosts().stream().allMatch(NetworkHost::isReachable));
        waitUntil(first.group::isSettled);
        assertThat(second.getProver(1).setPolicy(withProviders(1, 4)).join()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, Directory.SLOT_COUNT})
    void hostReplacesARemovedCommitterThatAForcedRecoveryHasRestored(int hostCount) throws IOException {
        submitRequest(second, SecretsRequest.removeHost(first.fingerprint));
        first.stop();
        second.stop();
        fixture.log.rollBack(logWithoutStandby);
        for (int count = 1; count < hostCount; count++) {
            Fingerprint removed = Identity.generate().getFingerprint();
            fixture.log
                    .appendAll(List.of(Commands.addHost(
                            fixture.log.getDirectory(),
                            1,
                            fixture.networks.get(1).keys(),
                            removed,
                            null)))
                    .join();
        }
        long checkpoint = 1000;
        fixture.log
                .appendAll(List.of(Commands.checkpointLedger(
                        fixture.log.getDirectory(), 1, fixture.networks.get(1).keys(), first.fingerprint, checkpoint)))
                .join();
        second.start();

        assertThat(second.getProver(1).setPolicy(withProviders(1, 3))).succeedsWithin(Duration.ofMinutes(1));
        Directory directory = fixture.log.getDirectory();
        assertThat(HostCheckpoint.read(directory, directory.findHostIndex(second.fingerprint))
                        .ledgerCheckpoint())
                .as("the ledger checkpoint, which must not be the removed host's")
                .isLessThan(checkpoint);
    }

    @Test
    void hostRepeatsARotationIfTheLogIsSetBackToKeysThatItMissed() throws IOException {
        second.stop();
        rotateKeys();
        Directory recovered = fixture.log.getDirectory();
        NetworkKeys keys = rotateKeys();
        second.start();
        waitUntilReplicated();
        first.stop();
        second.stop();
        fixture.log.rollBack(recovered);
        second.start();

        assertThat(fixture.log.getDirectory().isCurrentKey(1, keys.getSigningKey()))
                .isTrue();
    }

    private NetworkKeys rotateKeys() throws IOException {
        NetworkKeys keys = NetworkKeys.generate();
        submitRequest(first, SecretsRequest.rotateKeys(keys));
        waitUntil(() -> {
            fixture.advanceClock(Duration.ofMillis(200));
            return Arrays.equals(first.getProver(1).getNetwork().keys().toBytes(), keys.toBytes());
        });
        return keys;
    }
}
