package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Clock;
import org.hopproof.net.FileTrees;
import org.hopproof.net.KnownIssue;
import org.hopproof.net.WallClock;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.budget.HostCheckpoint;
import org.hopproof.prover.replication.Replicator;
import org.hopproof.prover.replication.SharedSettings;
import org.hopproof.prover.store.SecretsRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No host enforces a mode that a later change has replaced. */
class StaleSettingsTest extends StandbyTestBase {
    private static final String KEY = "mode";
    private static final Duration LEASE_DURATION = Duration.ofSeconds(25);

    @BeforeEach
    void injectClock() throws IOException {
        for (TestHost host : List.of(first, second)) {
            host.stop();
            startWithClock(host, fixture.clock);
            waitUntilReplicated();
        }
    }

    @Test
    void laterChangeDuringALogOutageWinsAgainstAClockThatIsAhead() throws IOException {
        first.stop();
        startWithClock(first, new WallClock(() -> System.currentTimeMillis() + 3_600_000));
        setPartitioned(true);
        fixture.log.setAvailable(false);
        setMode(first, "enforce");
        setMode(second, "report_only");
        fixture.log.setAvailable(true);
        setPartitioned(false);
        waitUntil(() -> first.group.countUnreplicated() + second.group.countUnreplicated() == 0);

        assertThat(findTrustedMode(second)).as("the mode").isEqualTo("report_only");
    }

    @Test
    @KnownIssue
    void oldFileThatLacksAChangeFromALogOutageIsDetected() throws IOException {
        second.stop();
        setMode(first, "enforce");
        Path file = first.dataDirectory.resolve(SharedSettings.FILE_NAME);
        byte[] oldContent = Files.readAllBytes(file);
        fixture.log.setAvailable(false);
        setMode(first, "report_only");
        first.stop();
        fixture.log.setAvailable(true);
        Files.write(file, oldContent);
        startWithClock(first, Clock.SYSTEM);

        assertThat(findTrustedMode(first)).as("the mode").isNotEqualTo("enforce");
    }

    /** The log holds the generation of the change, so the host could tell that its settings are behind. */
    @Test
    void hostThatIsCutOffFromItsPartnerStopsTrustingItsReplacedMode() throws IOException {
        setMode(first, "enforce");
        waitUntil(() -> "enforce".equals(findTrustedMode(second)));
        setPartitioned(true);
        setMode(first, "report_only");
        waitUntilLogged(first);
        fixture.advanceClock(Duration.ofSeconds(35));
        second.mirror.syncNow().join();
        waitUntil(second.group::isSettled);

        assertThat(findTrustedMode(second)).as("the mode").isNotEqualTo("enforce");
    }

    @Test
    void runningHostOnlyReportsFromAMissedChangeUntilItHasIt() throws IOException {
        setMode(first, "enforce");
        waitUntil(() -> "enforce".equals(findTrustedMode(second)));
        waitUntilModeIsReplicated();
        setPartitioned(true);
        setMode(first, "report_only");
        expireLease(second);
        assertThat(findTrustedMode(first)).isEqualTo("report_only");

        setPartitioned(false);
        waitUntil(() -> "report_only".equals(findTrustedMode(second)));
    }

    @Test
    void runningHostKeepsItsModeAfterAMissedChangeUntilItsLeaseExpires() throws IOException {
        long startNanos = System.nanoTime();
        missLimitChange();
        assertThat(findTrustedMode(second)).isEqualTo("enforce");
        fixture.advanceClock(Duration.ofSeconds(15));
        String mode = findTrustedMode(second);
        // The fixture's clock also follows real time, so a stall can use up the rest of the lease.
        if (Duration.ofNanos(System.nanoTime() - startNanos).plusSeconds(15).compareTo(LEASE_DURATION) < 0) {
            assertThat(mode).isEqualTo("enforce");
        }

        // Neither a later change nor a later sync extends the lease, and its expiry needs no log.
        fixture.advanceClock(LEASE_DURATION.minusSeconds(20));
        setLimit(first, "2");
        second.mirror.syncNow().join();
        second.mirror.syncNow().join();
        fixture.log.setAvailable(false);
        fixture.advanceClock(Duration.ofSeconds(5));
        assertThat(findTrustedMode(second)).isNull();
    }

    @Test
    void leaseEndsWithTheProcess() throws IOException {
        missLimitChange();
        second.stop();
        startWithClock(second, fixture.clock);

        assertThat(findTrustedMode(second)).isNull();
    }

    /** The missed change may be an exemption, of which the operator has had no warning. */
    @Test
    void modeThatIsSetDuringTheLeaseAcceptsNoMissedChange() throws IOException {
        missLimitChange();
        setMode(second, "enforce");
        fixture.advanceClock(LEASE_DURATION);
        assertThat(findTrustedMode(second)).isNull();

        setMode(second, "enforce");
        fixture.advanceClock(LEASE_DURATION);
        assertThat(findTrustedMode(second)).isEqualTo("enforce");
    }

    /** Returns once the second host, which was current in mode enforce, has failed to fetch a change of the first. */
    private void missLimitChange() throws IOException {
        setMode(first, "enforce");
        waitUntilModeIsReplicated();
        // The listeners of one sync have run once the next has ended.
        second.mirror.syncNow().join();
        second.mirror.syncNow().join();
        setPartitioned(true);
        AtomicBoolean isNotified = new AtomicBoolean();
        second.replication.sharedSettings().addListener(asn -> isNotified.set(true));
        setLimit(first, "1");
        waitUntil(isNotified::get);
    }

    private void expireLease(TestHost host) {
        waitUntilLogged(host == first ? second : first);
        fixture.advanceClock(LEASE_DURATION);
        waitUntil(() -> host.replication.sharedSettings().isLost(1));
    }

    private void waitUntilLogged(TestHost host) {
        waitUntil(() ->
                readLoggedGeneration(host) == host.replication.sharedSettings().getGeneration());
    }

    private static void setLimit(TestHost host, String limit) throws IOException {
        host.group.getSettingsCoordinator().prepareChange(host.getProver(1));
        host.replication.sharedSettings().changeValues(1, Set.of(), values -> values.put("limit", limit));
    }

    /** A directory at the file's path makes its write fail, as a full disk does. */
    @Test
    void hostThatCannotWriteFollowsAChangeWithoutConfirmingIt() throws IOException {
        setMode(first, "enforce");
        waitUntilModeIsReplicated();
        Path file = second.dataDirectory.resolve(SharedSettings.FILE_NAME);
        synchronized (second.replication.sharedSettings()) {
            Files.delete(file);
            Files.createDirectories(file.resolve("blocking"));
        }
        setMode(first, "report_only");
        waitUntil(() -> "report_only".equals(findTrustedMode(second)));
        assertThat(first.group.countUnreplicated()).isEqualTo(1);

        Files.delete(file.resolve("blocking"));
        Files.delete(file);
        waitUntil(() -> first.group.countUnreplicated() == 0);
        assertThat(new SharedSettings(second.dataDirectory, Clock.SYSTEM).getValues(1))
                .containsEntry(KEY, "report_only");
    }

    @Test
    void missedChangeOutlastsTheRemovalOfItsHostAndARestartUntilAModeIsSet() throws IOException {
        setMode(first, "enforce");
        waitUntilModeIsReplicated();
        setPartitioned(true);
        setMode(second, "report_only");
        expireLease(first);
        second.stop();
        submitRequest(first, SecretsRequest.removeHost(second.fingerprint));
        waitUntil(() -> new SharedSettings(first.dataDirectory, Clock.SYSTEM).isLost(1));
        first.stop();
        startWithClock(first, Clock.SYSTEM);
        assertThat(findTrustedMode(first)).isNull();

        setMode(first, "enforce");
        first.stop();
        startWithClock(first, Clock.SYSTEM);
        assertThat(findTrustedMode(first)).isEqualTo("enforce");
    }

    @Test
    void hostThatHasEveryChangeKeepsItsModeWhileItsPartnerIsDown() throws IOException {
        setMode(first, "enforce");
        waitUntil(() -> first.group.countUnreplicated() == 0);
        second.stop();
        first.stop();
        startWithClock(first, Clock.SYSTEM);

        assertThat(findTrustedMode(first)).isEqualTo("enforce");
    }

    @Test
    void twoHostsThatEachMissedAChangeRecoverTogether() throws IOException {
        setPartitioned(true);
        setMode(first, "enforce");
        expireLease(second);
        setLimit(second, "1");
        expireLease(first);

        setPartitioned(false);
        waitUntil(() -> "enforce".equals(findTrustedMode(first)) && "enforce".equals(findTrustedMode(second)));
    }

    /** The copy's host may be cut off before it confirms, and its number in the log must then not look like a change. */
    @Test
    void copyOfAChangeRaisesNoGeneration() throws IOException {
        setMode(first, "enforce");
        waitUntilModeIsReplicated();

        assertThat(second.replication.sharedSettings().getGeneration()).isZero();
    }

    @Test
    void diskFromBeforeARemovedHostLacksThatHostsChange() throws IOException {
        setMode(second, "report_only");
        waitUntil(() -> "report_only".equals(findTrustedMode(first)) && readLoggedGeneration(second) > 0);
        second.stop();
        submitRequest(first, SecretsRequest.removeHost(second.fingerprint));
        waitUntil(() -> readLoggedGeneration(first) > 0);
        first.stop();
        FileTrees.delete(first.dataDirectory);
        FileTrees.copySecret(diskWithoutStandby, first.dataDirectory);
        startWithClock(first, Clock.SYSTEM);

        assertThat(first.replication.sharedSettings().isLost(1)).isTrue();
    }

    private long readLoggedGeneration(TestHost host) {
        Directory directory = fixture.log.getDirectory();
        return HostCheckpoint.read(directory, directory.findHostIndex(host.fingerprint))
                .settingsGeneration();
    }

    private void waitUntilModeIsReplicated() {
        waitUntil(() -> first.group.countUnreplicated() == 0 && "enforce".equals(findTrustedMode(second)));
    }

    /** Returns null if the host has no mode, or has marked its settings as lost. */
    private static String findTrustedMode(TestHost host) {
        SharedSettings settings = host.replication.sharedSettings();
        return settings.isLost(1) ? null : settings.getValues(1).get(KEY);
    }

    private static void setMode(TestHost host, String mode) throws IOException {
        SettingsCoordinator coordinator = host.group.getSettingsCoordinator();
        coordinator.prepareChange(host.getProver(1));
        host.replication.sharedSettings().confirmValues(1, Set.of(KEY), values -> values.put(KEY, mode));
        coordinator.whenLogged().join();
    }

    /** Starts {@code host} with settings that are read from its file again, and dated by {@code clock}. */
    private static void startWithClock(TestHost host, Clock clock) throws IOException {
        SharedSettings settings = new SharedSettings(host.dataDirectory, clock);
        Replicator.Settings previous = host.replication;
        host.replication = new Replicator.Settings(
                previous.identity(), previous.interceptor(), null, previous.rejoinFile(), settings);
        host.start();
    }
}
