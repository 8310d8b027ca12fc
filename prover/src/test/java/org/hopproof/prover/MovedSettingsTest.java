package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.withProviders;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Clock;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.budget.HostCheckpoint;
import org.hopproof.prover.replication.Replicator;
import org.hopproof.prover.replication.SharedSettings;
import org.hopproof.prover.store.NodeStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A move keeps the shared settings if and only if they are current. */
class MovedSettingsTest extends ProverTestBase {
    private static final String KEY = "mode";

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aBackupOfOneNetworkIsLostOnlyIfOutdated(boolean isNewHost, boolean isOutdated) throws IOException {
        TestHost source = fixture.provisionHost(withProviders(1, 2));
        TestHost target = fixture.provisionHost(withProviders(3, 2));
        fixture.admitNetworks(1, 3);
        SharedSettings sourceSettings = configureSettings(source, Identity.generate());
        Identity identity = Identity.generate();
        configureSettings(target, identity);
        source.start();
        setValue(source, 1, "saved");
        byte[] backup = sourceSettings.encodeBackup(Set.of(1));
        if (isOutdated) {
            setValue(source, 1, "later");
        }
        source.stop();
        if (!isNewHost) {
            target.start();
            if (isOutdated) {
                target.replication.sharedSettings().observeGeneration(sourceSettings.getGeneration());
                setValue(target, 3, "latest");
            }
            target.stop();
        }
        try (NodeStore sourceStore = NodeStore.open(source.dataDirectory);
                NodeStore targetStore = NodeStore.open(target.dataDirectory)) {
            targetStore.saveNetworks(sourceStore.loadNetworks());
        }
        new SharedSettings(target.dataDirectory, Clock.SYSTEM).restoreBackup(backup, Set.of(1), false);

        SharedSettings moved = configureSettings(target, identity);
        MovedLedgerTest.moveNetwork(target);
        assertThat(moved.isLost(1)).isEqualTo(isOutdated);
        assertThat(moved.isLost(3)).isFalse();

        waitUntilLogged(target);
        target.stop();
        SharedSettings restarted = configureSettings(target, identity);
        target.start();
        assertThat(restarted.isLost(1)).isEqualTo(isOutdated);
    }

    @Test
    void aNetworkThatReturnsWithoutItsChangeIsLostWhateverItsFormerHostHasChanged() throws IOException {
        TestHost former = fixture.provisionHost(withProviders(1, 2), withProviders(3, 2));
        fixture.admitNetworks(1, 3);
        Identity identity = Identity.generate();
        configureSettings(former, identity);
        former.start();
        former.stop();
        TestHost target = fixture.createHost();
        try (NodeStore store = NodeStore.open(former.dataDirectory)) {
            NodeStore.create(target.dataDirectory, List.of(store.loadNetwork(1)));
        }
        SharedSettings targetSettings = configureSettings(target, Identity.generate());
        MovedLedgerTest.moveNetwork(target);
        setValue(target, 1, "report_only");
        target.stop();
        former.start();
        former.replication.sharedSettings().observeGeneration(targetSettings.getGeneration());
        setValue(former, 3, "enforce");
        former.stop();

        SharedSettings returned = configureSettings(former, identity);
        MovedLedgerTest.moveNetwork(former);
        assertThat(returned.isLost(1)).isTrue();
        assertThat(returned.isLost(3)).isFalse();
    }

    @Test
    void aFileOfVersion1HasTheGenerationOfItsEntries(@TempDir Path directory) throws IOException {
        Files.writeString(directory.resolve(SharedSettings.FILE_NAME), """
                {"version": 1, "networks": {"1": {"mode": {"changed_millis": 1735689660000, "value": "enforce"}}}}""");
        assertThat(new SharedSettings(directory, Clock.SYSTEM).getGeneration()).isEqualTo(60);
    }

    private static SharedSettings configureSettings(TestHost host, Identity identity) throws IOException {
        SharedSettings settings = new SharedSettings(host.dataDirectory, Clock.SYSTEM);
        host.fingerprint = identity.getFingerprint();
        host.replication = new Replicator.Settings(
                identity, Transport.Interceptor.NONE, null, Path.of(host.dataDirectory + "-rejoin"), settings);
        return settings;
    }

    private void setValue(TestHost host, int asn, String value) throws IOException {
        host.replication.sharedSettings().changeValues(asn, Set.of(KEY), values -> values.put(KEY, value));
        waitUntilLogged(host);
    }

    private void waitUntilLogged(TestHost host) {
        waitUntil(() -> {
            Directory directory = fixture.log.getDirectory();
            return HostCheckpoint.read(directory, directory.findHostIndex(host.fingerprint))
                            .settingsGeneration()
                    == host.replication.sharedSettings().getGeneration();
        });
    }
}
