package org.hopproof.cli.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.hopproof.core.policy.Policy;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.prover.Prover;
import org.hopproof.prover.ProverStatus;
import org.hopproof.prover.budget.BudgetReport;
import org.hopproof.prover.store.CustomerEdits;
import org.hopproof.prover.store.InSyncSet;
import org.hopproof.prover.store.NodeStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code restore --replace} keeps of the files that it replaces. */
class RestoreReplaceTest extends RestoreTestBase {
    /** Reading offset 0 of this file fails with EIO. */
    private static final Path UNREADABLE_FILE = Path.of("/proc/self/mem");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void marksTheInSyncSetAsRestoredAndKeepsTheRoleAtTheBackup(boolean isCommitter) throws IOException {
        addStandby();
        NodeFiles files = NodeFiles.load(getConfig(nodeDirectory));
        InSyncSet saved = InSyncSet.create(3, Set.of(files.loadFingerprint()), Set.of(), CustomerEdits.NONE)
                .recordRole(isCommitter);
        try (NodeStore store = files.openStore()) {
            store.saveNetworks(List.of(store.loadNetwork(ASN).withInSyncSet(saved)));
        }
        saveBackup();

        restoreBackup(nodeDirectory, "--replace");

        try (NodeStore store = files.openStore()) {
            assertThat(store.loadNetwork(ASN).inSyncSet()).isEqualTo(saved.withRestored(true));
        }
    }

    @Test
    void keepsAnEpochOfTheNodeThatPrecedesAChangeOfCustomers() throws IOException {
        int[] providers = {64501, 65100};
        Prover prover = startNode(nodeDirectory);
        prover.setPolicy(new Policy(ASN, providers, new int[0], new int[0])).join();
        saveBackup();
        int savedEpoch = prover.getStatus().epoch();
        log.listAsns(65100);
        waitUntil(() -> prover.getStatus().epoch() > savedEpoch);
        Policy expected = new Policy(ASN, providers, new int[0], new int[] {64701});
        prover.setPolicy(expected).join();
        stopNodes();

        restoreBackup(nodeDirectory, "--replace");

        Prover restored = startNode(nodeDirectory);
        assertThat(restored.getStatus().state()).isEqualTo(ProverStatus.State.READY);
        assertThat(restored.getPolicy()).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"rw-------", "rw-r-----"})
    void keepsTheModeOfTheConfigurationWhoseLimitsItTightens(String mode) throws IOException {
        Path configFile = getConfig(nodeDirectory);
        Object expectedLimits = NodeConfig.load(configFile).budget;
        saveBackup();
        Files.writeString(
                configFile,
                Files.readString(configFile).replaceFirst("budget\\.guess_limit = \\d+", "budget.guess_limit = 64"));
        assertThat(NodeConfig.load(configFile).budget).isNotEqualTo(expectedLimits);
        Files.setPosixFilePermissions(configFile, PosixFilePermissions.fromString(mode));

        restoreBackup(nodeDirectory, "--replace");

        assertThat(NodeConfig.load(configFile).budget).isEqualTo(expectedLimits);
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(configFile)))
                .isEqualTo(mode);
    }

    @Test
    void keepsTheTextOfTheConfigurationWhoseLimitsItTightens() throws IOException {
        Path configFile = getConfig(nodeDirectory);
        String text = "# Ask the NOC first.\n" + Files.readString(configFile) + "\n[budget] # audited\n";
        Files.writeString(configFile, text + "disclosure_limit = 5\n");
        saveBackup();
        Files.writeString(configFile, text + "guess_limit = 64 # raised for a test\n");

        restoreBackup(nodeDirectory, "--replace");

        assertThat(configFile)
                .content()
                .isEqualTo(text + "disclosure_limit = 5\nguess_limit = 32 # raised for a test\n");
    }

    @Test
    void replacesALedgerWhoseReadsFail() throws IOException {
        startNode(nodeDirectory).setPolicy(POLICY).join();
        stopNodes();
        saveBackup();
        Path snapshotFile = nodeDirectory.resolve("data/ledger/ledger.snapshot");
        Files.delete(snapshotFile);
        Files.createSymbolicLink(snapshotFile, UNREADABLE_FILE);

        restoreBackup(nodeDirectory, "--replace");

        assertThat(startNode(nodeDirectory).getBudget().createReport().parseStatus())
                .isEqualTo(BudgetReport.Status.OPEN);
    }

    @Test
    void advisesNoMoveToAHostThatTheNetworkLists() throws IOException {
        addStandby();
        saveNetworkBackup();

        assertThat(restoreBackup(nodeDirectory, "--replace")).doesNotContain("hopproof move");
    }

    @Test
    void archivesAStoreWhoseReadsFail() throws IOException {
        saveBackup();
        Path dataDirectory = nodeDirectory.resolve("data");
        Files.delete(dataDirectory.resolve(NodeStore.FILE_NAME));
        Files.createSymbolicLink(dataDirectory.resolve(NodeStore.FILE_NAME), UNREADABLE_FILE);

        restoreBackup(nodeDirectory, "--replace");

        assertThat(readTables(nodeDirectory).get("network_states")).hasSize(1);
        try (Stream<Path> children = Files.list(dataDirectory)) {
            assertThat(children.filter(child -> child.getFileName().toString().startsWith("replaced-")))
                    .singleElement()
                    .satisfies(archive -> assertThat(Files.readSymbolicLink(archive.resolve(NodeStore.FILE_NAME)))
                            .isEqualTo(UNREADABLE_FILE));
        }
    }
}
