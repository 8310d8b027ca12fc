package org.hopproof.cli.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.log.directory.Admission;
import org.hopproof.log.directory.Commands;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.store.NodeStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Restores and moves on a host of two networks. */
class SharedHostTest extends RestoreTestBase {
    private static final int OTHER_ASN = 64501;

    @Test
    void aNewerBackupOfOneNetworkKeepsItsLimitsAndLeavesThoseOfTheHost() throws IOException {
        BudgetSettings limits = new BudgetSettings(0, 16, 2);
        configureLimits(nodeDirectory, limits);
        Path target = addToAnotherHost();
        runCommand(new MoveCommand(), "--config", getConfig(target), "--as", "4200000000");
        restoreBackup(target, "--replace");

        assertThat(NodeConfig.load(getConfig(target)).budget).isEqualTo(BudgetSettings.DEFAULT);
        assertThat(startNode(target).getBudget().createReport().settings()).isEqualTo(limits);
    }

    @Test
    void aNewerBackupOfAnAddedHostKeepsTheKeyAndTheOtherNetwork() throws IOException {
        saveBackup();
        Path target = root.resolve("other");
        runInit("--as", OTHER_ASN, "--directory", target);
        restoreBackup(target);
        Map<String, List<String>> expectedTables = readTables(target);
        Fingerprint expectedKey = NodeFiles.load(getConfig(target)).loadFingerprint();
        restoreBackup(target, "--replace");

        assertThat(readTables(target)).isEqualTo(expectedTables);
        assertThat(NodeFiles.load(getConfig(target)).loadFingerprint()).isEqualTo(expectedKey);
    }

    @Test
    void restoreAdvisesAMoveThatKeepsTheHostKey() {
        assertThat(restoreBackup(addToAnotherHost(), "--replace")).contains("'hopproof move --as 4200000000'");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void rotatingTheHostKeyLeavesADepartedNetwork(boolean isKeyDamaged, boolean isRevoked) throws IOException {
        Path shared = root.resolve("other");
        runInit("--as", OTHER_ASN, "--directory", shared);
        log.admit(List.of(Admission.load(shared.resolve("admission.json"))));
        startNode(shared);
        startNode(nodeDirectory).setPolicy(POLICY).join();
        stopNodes();
        if (isRevoked) {
            log.appendAll(List.of(Commands.revoke(log.getDirectory(), log.getFederationKey(), ASN)))
                    .join();
        }
        saveNetworkBackup();
        restoreBackup(shared);
        if (isKeyDamaged) {
            Files.writeString(shared.resolve("data/host.pem"), "-----BEGIN PRIVATE KEY-----\n!\n");
        }

        // The second command finds a key that the log does not know yet.
        for (int count = 0; count < 2; count++) {
            runCommand(
                    new MoveCommand((files, identity, networks) -> log.getDirectory()), "--config", getConfig(shared));
            try (NodeStore store = NodeStore.open(shared.resolve("data"))) {
                assertThat(store.loadMoveRequests()).containsExactly(OTHER_ASN);
            }
        }
    }

    @Test
    void moveOfSeveralNetworksChangesNothingWithoutTheLog() throws IOException {
        Path shared = addToAnotherHost();
        Map<Path, String> expected = readFiles(shared);

        assertThatThrownBy(() ->
                        runCommand(new MoveCommand((files, identity, networks) -> null), "--config", getConfig(shared)))
                .hasMessageContaining("cannot read the log");
        assertThat(readFiles(shared)).isEqualTo(expected);
    }
}
