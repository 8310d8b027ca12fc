package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Set;
import org.hopproof.net.Clock;
import org.hopproof.net.WallClock;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.budget.BudgetReport;
import org.hopproof.prover.budget.HostCheckpoint;
import org.hopproof.prover.replication.Partner;
import org.hopproof.prover.replication.Replicator;
import org.hopproof.prover.replication.SharedSettings;
import org.junit.jupiter.api.Test;

/** Shared settings on a host that has been away, cut off, or on an old disk. */
class SettingsReplicationTest extends StandbyTestBase {
    private static final String KEY = "mode";

    @Test
    void aPausedHostFetchesWhatItMissedBeforeItAnswers() throws IOException {
        stopPushesOfFirst();
        setValue(first, "changed");

        fixture.advanceClock(Duration.ofSeconds(35));
        second.mirror.syncNow().join();
        waitUntil(() -> second.group.isServingAny());
        assertThat(getSettings(second).getValues(1)).containsEntry(KEY, "changed");
    }

    @Test
    void aHostWithoutItsFileFetchesItBeforeItIsReady() throws IOException {
        stopPushesOfFirst();
        setValue(first, "changed");

        restartWithoutSettings(second, Clock.SYSTEM);
        assertThat(getSettings(second).getValues(1)).containsEntry(KEY, "changed");
    }

    @Test
    void anOldFileIsLostUntilAnotherHostSendsItsOwn() throws IOException {
        setValue(first, "changed");
        waitUntil(() -> getSettings(second).getValues(1).containsKey(KEY));
        setPartitioned(true);

        restartWithoutSettings(first, Clock.SYSTEM);
        assertThat(getSettings(first).isLost(1)).isTrue();
        assertThat(first.getProver(1).getBudget().createReport().parseStatus()).isEqualTo(BudgetReport.Status.OPEN);

        setPartitioned(false);
        waitUntil(() -> !getSettings(first).isLost(1));
        assertThat(getSettings(first).getValues(1)).containsEntry(KEY, "changed");
    }

    @Test
    void theLaterChangeWinsAgainstAClockThatIsAhead() throws IOException {
        restartWithoutSettings(first, new WallClock(() -> System.currentTimeMillis() + 3_600_000));
        setPartitioned(true);
        setValue(first, "earlier");
        second.mirror.syncNow().join();
        setValue(second, "later");
        assertThat(second.group.countUnreplicated()).isEqualTo(1);

        setPartitioned(false);
        waitUntil(() -> first.group.countUnreplicated() + second.group.countUnreplicated() == 0);
        assertThat(getSettings(first).getValues(1)).containsEntry(KEY, "later");
    }

    private void stopPushesOfFirst() {
        hostWithoutReplies = first;
        waitUntil(() -> first.group.getPartners().stream().allMatch(Partner::isDown));
    }

    private static SharedSettings getSettings(TestHost host) {
        return host.replication.sharedSettings();
    }

    private void setValue(TestHost host, String value) throws IOException {
        host.group.getSettingsCoordinator().prepareChange(host.getProver(1));
        getSettings(host).changeValues(1, Set.of(KEY), values -> values.put(KEY, value));
        waitUntil(() -> {
            var directory = fixture.log.getDirectory();
            return HostCheckpoint.read(directory, directory.findHostIndex(host.fingerprint))
                            .settingsGeneration()
                    == getSettings(host).getGeneration();
        });
    }

    private static void restartWithoutSettings(TestHost host, Clock clock) throws IOException {
        host.stop();
        Files.deleteIfExists(host.dataDirectory.resolve(SharedSettings.FILE_NAME));
        Replicator.Settings old = host.replication;
        host.replication = new Replicator.Settings(
                old.identity(),
                old.interceptor(),
                null,
                old.rejoinFile(),
                new SharedSettings(host.dataDirectory, clock));
        host.start();
    }
}
