package org.hopproof.cli.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.hopproof.core.policy.Policy;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.log.directory.Admission;
import org.hopproof.net.Clock;
import org.hopproof.net.FileTrees;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.Prover;
import org.hopproof.prover.budget.BudgetReport;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.budget.LedgerImport;
import org.hopproof.prover.replication.SharedSettings;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.Backup;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.StoredNetwork;
import org.hopproof.router.enforcement.Enforcement;
import org.hopproof.router.enforcement.EnforcementRules;
import org.hopproof.router.enforcement.Mode;
import org.junit.jupiter.api.Test;

/** What a backup carries, and what a restore keeps. */
class BackupContentTest extends RestoreTestBase {
    @Test
    void restoresEveryFileAndTable() throws IOException {
        Prover prover = startNode(nodeDirectory);
        prover.setPolicy(POLICY).join();
        prover.getBudget().setBlocked(64502, true).join();
        prover.getBudget().rotateTokenKey(Duration.ofDays(1)).join();
        stopNodes();
        changeEnforcement(nodeDirectory);
        runCommand(new MoveCommand(), "--config", getConfig(nodeDirectory));
        runCommand(new RotateCommand(), "credential", "router", "--config", getConfig(nodeDirectory));
        saveBackup();

        Path target = restoreOnAnotherMachine();
        assertThat(readFiles(target)).isEqualTo(readFiles(nodeDirectory));
        assertThat(readTables(target)).isEqualTo(readTables(nodeDirectory));
        assertThat(startNode(target).authenticate(readCredential(target, Access.ROUTER)))
                .isEqualTo(Access.ROUTER);
    }

    @Test
    void aBackupOfOneNetworkCarriesItsEnforcementAndLimits() throws IOException {
        BudgetSettings limits = new BudgetSettings(32, 16, 2);
        configureLimits(nodeDirectory, limits);
        changeEnforcement(nodeDirectory);
        Path target = addToAnotherHost();

        assertThat(readRules(target)).usingRecursiveComparison().isEqualTo(readRules(nodeDirectory));
        assertThat(startNode(target).getBudget().createReport().settings()).isEqualTo(limits);
    }

    @Test
    void replacingOneNetworkKeepsTheOthers() throws IOException {
        Path target = addToAnotherHost();
        restoreBackup(target, "--replace");

        try (NodeStore store = NodeStore.open(target.resolve("data"))) {
            assertThat(store.loadNetworks()).map(StoredNetwork::asn).containsExactlyInAnyOrder(ASN, 64501);
        }
    }

    @Test
    void replacingAnOldDiskReplacesItsProfilesAndLedger() throws IOException {
        startNode(nodeDirectory).setPolicy(POLICY).join();
        stopNodes();
        Path oldDisk = root.resolve("old");
        FileTrees.copySecret(nodeDirectory, oldDisk);
        Files.delete(oldDisk.resolve("data/ledger/ledger.snapshot"));
        startNode(nodeDirectory);
        runCommand(new RotateCommand(), "credential", "operator", "--config", getConfig(nodeDirectory));
        stopNodes();
        saveBackup();

        restoreBackup(oldDisk, "--replace");
        assertThat(readCredential(oldDisk, Access.OPERATOR)).isEqualTo(readCredential(nodeDirectory, Access.OPERATOR));
        assertThat(oldDisk.resolve("data/ledger/ledger.snapshot"))
                .hasSameBinaryContentAs(nodeDirectory.resolve("data/ledger/ledger.snapshot"));
    }

    @Test
    void replacingAnOldDiskKeepsTheStricterOfEachLimit() throws IOException {
        Path oldDisk = root.resolve("old");
        FileTrees.copySecret(nodeDirectory, oldDisk);
        configureLimits(oldDisk, new BudgetSettings(32, 12, null, true));
        configureLimits(nodeDirectory, new BudgetSettings(0, 16, 2));
        saveBackup();

        restoreBackup(oldDisk, "--replace");
        assertThat(NodeConfig.load(getConfig(oldDisk)).budget).isEqualTo(new BudgetSettings(0, 12, 2));
    }

    /** Without that key, the move would stop the standbys and not fetch their last changes. */
    @Test
    void aBackupOfAnUnfinishedMoveHasTheKeyThatTheStandbysAccept() throws IOException {
        addStandby();
        runCommand(new MoveCommand(), "--config", getConfig(nodeDirectory));
        saveBackup();

        Path keyFile = Path.of("data/replaced-host.pem");
        assertThat(restoreOnAnotherMachine().resolve(keyFile)).hasSameBinaryContentAs(nodeDirectory.resolve(keyFile));
    }

    @Test
    void aNewerBackupContinuesAnUnfinishedMove() throws IOException {
        Prover prover = startNode(nodeDirectory);
        prover.setPolicy(POLICY).join();
        saveBackup();
        Path target = restoreOnAnotherMachine();
        runCommand(new MoveCommand(), "--config", getConfig(target));
        Fingerprint movedHost = NodeFiles.load(getConfig(target)).loadFingerprint();
        prover.setPolicy(new Policy(ASN, new int[] {64502}, new int[0], new int[0]))
                .join();
        Files.delete(backupFile);
        saveBackup();

        restoreBackup(target, "--replace");
        Prover moved = startNode(target);
        assertThat(moved.getPolicy().providers()).containsExactly(64502);
        assertThat(log.getDirectory()
                        .isHostedBy(
                                log.getDirectory().findIndex(ASN),
                                log.getDirectory().findHostIndex(movedHost)))
                .isTrue();
        assertThat(moved.getBudget().createReport().parseStatus()).isEqualTo(BudgetReport.Status.OPEN);
    }

    /** A directory at the path of a ledger's import makes its write fail, as a full disk does. */
    @Test
    void aReplacementThatFailsAndIsRepeatedKeepsTheOtherNetworks() throws IOException {
        startNode(nodeDirectory).setPolicy(POLICY).join();
        stopNodes();
        Path target = addToAnotherHost();
        Path importFile = target.resolve("data/ledger").resolve(LedgerImport.getFileName(ASN));
        Files.delete(importFile);
        Files.createDirectories(importFile.resolve("blocking"));
        assertThatThrownBy(() -> restoreBackup(target, "--replace")).hasCauseInstanceOf(IOException.class);
        FileTrees.delete(importFile);
        restoreBackup(target, "--replace");

        try (NodeStore store = NodeStore.open(target.resolve("data"))) {
            assertThat(store.loadNetworks()).map(StoredNetwork::asn).containsExactlyInAnyOrder(ASN, 64501);
        }
    }

    @Test
    void replacingAStoreKeepsItsLaterChangeOfCustomers() throws IOException {
        Prover prover = startNode(nodeDirectory);
        prover.setPolicy(POLICY).join();
        saveBackup();
        prover.setPolicy(new Policy(ASN, POLICY.providers(), POLICY.peers(), new int[] {64503}))
                .join();
        stopNodes();

        restoreBackup(nodeDirectory, "--replace");
        assertThat(startNode(nodeDirectory).getPolicy().customers()).containsExactly(64503);
    }

    @Test
    void restoreOnAnEmptyMachineWritesTheAdmissionRequest() throws IOException {
        saveBackup();

        assertThat(Admission.load(restoreOnAnotherMachine().resolve(NodeFiles.ADMISSION_NAME))
                        .signingKey())
                .isEqualTo(Admission.load(nodeDirectory.resolve(NodeFiles.ADMISSION_NAME))
                        .signingKey());
    }

    @Test
    void theRestoredPassphraseOpensLaterBackups() throws IOException {
        saveBackup();
        Path laterBackup = root.resolve("later.backup");
        runCommand(new BackupCommand(), "--config", getConfig(restoreOnAnotherMachine()), "--output", laterBackup);

        String storedPassphrase =
                Files.readString(nodeDirectory.resolve("backup.passphrase")).strip();
        assertThat(Backup.load(laterBackup, () -> storedPassphrase).networks()).hasSize(1);
    }

    @Test
    void onlyTheBackupThatDrawsAPassphraseSaysSo() {
        Object[] arguments = {"--config", getConfig(nodeDirectory), "--output", backupFile, "--replace"};
        assertThat(runCommand(new BackupCommand(), arguments)).contains("NEW passphrase");
        assertThat(runCommand(new BackupCommand(), arguments)).doesNotContain("NEW passphrase");
    }

    private static Enforcement openEnforcement(Path directory) throws IOException {
        return new Enforcement(new SharedSettings(directory.resolve("data"), Clock.SYSTEM), Clock.SYSTEM);
    }

    private static void changeEnforcement(Path directory) throws IOException {
        try (Enforcement enforcement = openEnforcement(directory)) {
            enforcement.setMode(ASN, Mode.REPORT_ONLY);
            enforcement.setRouterMode(ASN, "192.0.2.1", Mode.ENFORCE);
            enforcement.setMaxUnroutedPrefixes(ASN, 100);
        }
    }

    private static EnforcementRules readRules(Path directory) throws IOException {
        try (Enforcement enforcement = openEnforcement(directory)) {
            return enforcement.readRules(ASN);
        }
    }

    private static String readCredential(Path directory, Access access) throws IOException {
        return ClientProfile.load(NodeFiles.load(getConfig(directory)).getProfileFile(access))
                .credential();
    }
}
