package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import org.hopproof.net.KnownIssue;
import org.hopproof.prover.ProverFixture.TestHost;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup of a network with a standby is restored after the log's fence has risen. */
class RestoredCommitterTest extends StandbyTestBase {
    /** Returns a backup of {@code host} that has the customer AS5. */
    private Path takeBackup(TestHost host) throws IOException {
        addCustomer(first, 5).join();
        Path backup = copyDisk(host);
        waitUntilReplicated();
        return backup;
    }

    private void excludeStandby() throws IOException {
        int fence = getLoggedFence();
        second.stop();
        waitUntil(() -> getLoggedFence() >= fence + FenceRaiser.EXCLUSION_INCREMENT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backupFromBeforeAnExclusionRestoresToReady(boolean isStandbyRunning) throws IOException {
        Path backup = takeBackup(first);
        excludeStandby();
        first.stop();
        if (isStandbyRunning) {
            second.start();
        }
        restoreBackup(first, backup);

        waitUntil(() -> withCustomers(5).equals(findDecidingPolicy(first)));
        assertThat(fixture.getLoggedEpoch(1)).isEqualTo(1);
        assertThat(first.getProver(1).getNetwork().inSyncSet().isRestored()).isFalse();
    }

    @Test
    void backupStaysBehindIfAnExcludedStandbyShowsThatItLacksAChange() throws IOException {
        Path backup = takeBackup(first);
        addCustomer(first, 6).join();
        excludeStandby();
        addCustomer(first, 7).join();
        first.stop();
        second.start();
        restoreBackup(first, backup);

        assertThat(findDecidingPolicy(first)).isNull();
    }

    /** The host cannot tell a lost committer from one that is cut off from it and changes customers. */
    @Test
    @KnownIssue
    void backupOfAStandbyFromBeforeItsExclusionRestoresToReadyWithoutItsCommitter() throws IOException {
        Path backup = takeBackup(second);
        excludeStandby();
        first.stop();
        restoreBackup(second, backup);

        assertThat(findDecidingPolicy(second)).isEqualTo(withCustomers(5));
    }
}
