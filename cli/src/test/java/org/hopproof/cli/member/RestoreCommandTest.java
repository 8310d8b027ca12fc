package org.hopproof.cli.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.net.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.hopproof.core.BadInputException;
import org.hopproof.core.policy.Policy;
import org.hopproof.formats.text.PolicyFile;
import org.hopproof.net.FileTrees;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Json;
import org.hopproof.prover.Prover;
import org.hopproof.prover.budget.BudgetReport;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.AccessChanges;
import org.hopproof.prover.state.PolicyChanges;
import org.hopproof.prover.store.Access;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups, recovery keys and their restore, on a host of one network. */
class RestoreCommandTest extends MemberTestBase {
    private static final String RESTORE_FROM_KEY = "restore --config @new/node.toml --input @first/recovery.key";

    @Test
    void backupOfARunningNodeRestoresItsFilesAndEveryLaterChange() throws IOException {
        Prover original = startNode("first");
        saveBackup("");
        original.submitChange(AccessChanges.setBlocked(64509, true)).join();
        stopNodes();

        run(formatRestore("new"));

        Prover restored = startNode("new");
        assertThat(restored.getPolicy()).isEqualTo(POLICY);
        assertThat(restored.getStatus().epoch()).isEqualTo(1);
        assertThat(listHosts(restored)).containsExactly(loadFingerprint("first"));
        assertThat(restored.getBudget().createReport().parseStatus()).isEqualTo(BudgetReport.Status.OPEN);
        assertThat(restored.getBudget().createReport().blockedQueriers()).containsExactly(64509L);
        for (String name : List.of(
                "node.toml",
                "federation.toml",
                "router.toml",
                "operator.toml",
                "admission.json",
                "backup.passphrase")) {
            assertThat(getPath("new/" + name)).hasSameBinaryContentAs(getPath("first/" + name));
        }
        assertThat(getPath("new/recovery.key")).doesNotExist();
    }

    @Test
    void backupReturnsAChangeThatTheLogAndAFilledCacheLack() throws IOException {
        startNode("first");
        stopDaemons();
        FileTrees.copySecret(getPath("log/data"), getPath("log.disk"));
        startLog();
        startNode("first").submitChange(AccessChanges.setBlocked(64509, true)).join();
        saveBackup("");
        stopDaemons();
        FileTrees.delete(getPath("first/data"));
        FileTrees.delete(getPath("log/data"));
        FileTrees.copySecret(getPath("log.disk"), getPath("log/data"));
        run("log force-recovery --config @log/log.toml --key @log/federation.key --accept-data-loss");
        startLog();
        assertThat(startNode("first").getBudget().createReport().blockedQueriers())
                .isEmpty();
        stopNodes();

        run(formatRestore("first"));

        assertThat(startNode("first").getBudget().createReport().blockedQueriers())
                .containsExactly(64509L);
    }

    @Test
    void savesThePolicyOfABackupWhoseKeyTheLogHasLost() throws IOException {
        startNode("first");
        stopDaemons();
        FileTrees.copySecret(getPath("log/data"), getPath("log.disk"));
        startLog();
        run("move --config @first/node.toml");
        Policy expected = new Policy(ASN, new int[] {64501}, new int[] {64502}, new int[] {64509});
        startNode("first").submitChange(PolicyChanges.setPolicy(expected, null)).join();
        saveBackup("");
        stopDaemons();
        FileTrees.delete(getPath("log/data"));
        FileTrees.copySecret(getPath("log.disk"), getPath("log/data"));
        run("log force-recovery --config @log/log.toml --key @log/federation.key --accept-data-loss");
        startLog();

        assertThat(run(formatRestore("new"))).contains("backup-policy-4200000000.toml");

        assertThat(getPath("new/data/backup-policy-4200000000.toml")).hasContent(PolicyFile.format(expected));
    }

    @Test
    void restoresOnlyWithThePassphraseHoweverItsFileWasSaved() throws IOException {
        Path passphraseFile = Files.writeString(getPath("passphrase"), "caf\u00e9 au lait");
        saveBackup(" --passphrase-file @passphrase");
        assertThat(Files.readString(getPath("backup"), StandardCharsets.ISO_8859_1))
                .doesNotContain("networks");
        String restore = "restore --config @new/node.toml --input @backup";

        assertThat(runWithStatus(2, restore)).contains("give --passphrase-file");
        Files.writeString(passphraseFile, "another");
        assertThat(runWithStatus(2, restore + " --passphrase-file @passphrase")).contains("does not open");
        assertThat(getPath("new")).doesNotExist();

        Files.writeString(passphraseFile, "\uFEFFcafe\u0301 au lait \r\n");
        run(restore + " --passphrase-file @passphrase");
        assertThat(startNode("new").getPolicy()).isEqualTo(POLICY);
    }

    @Test
    void onlyTheBackupThatDrawsAPassphraseSaysSoAndNoneOverwritesAFile() {
        String backup = "backup --config @first/node.toml --output @backup";
        assertThat(run(backup)).contains("NEW passphrase", "includes the recovery key");
        assertThat(runWithStatus(2, backup)).contains("already exists");
        assertThat(run(backup + " --replace")).doesNotContain("NEW passphrase");
    }

    @Test
    void rejectsEveryMutatedOrTruncatedBackup() throws IOException {
        saveBackup("");
        Path backupFile = getPath("backup");
        byte[] intact = Files.readAllBytes(backupFile);
        Random random = new Random(1);
        for (int i = 0; i < 400; i++) {
            int position = i < 100 ? i / 2 : random.nextInt(intact.length);
            byte[] mutated = intact.clone();
            mutated[position] ^= (byte) (1 + random.nextInt(255));
            Files.write(backupFile, i % 2 == 0 ? mutated : Arrays.copyOf(intact, position));
            assertThatThrownBy(() -> RestoreSource.load(backupFile, () -> "unused"))
                    .isInstanceOf(BadInputException.class);
        }
    }

    @Test
    void backupFromBeforeARotationRevivesNoCredential() throws IOException {
        startNode("first");
        saveBackup("");
        String revoked = readCredential("first", Access.ROUTER);
        run("rotate credential router --config @first/node.toml");
        stopNodes();

        assertThat(run(formatRestore("new"))).contains("router.toml has been replaced");

        Prover restored = startNode("new");
        assertThat(restored.authenticate(revoked)).isNull();
        run("rotate credential router --config @new/node.toml");
        assertProfilesWork("new", restored);
    }

    @Test
    void needsAStoppedNodeAndKeepsItsLaterProfiles() throws IOException {
        startNode("first");
        saveBackup("");
        run("rotate credential operator --config @first/node.toml");
        assertThat(runWithStatus(2, formatRestore("first"))).contains("a node is running");
        stopNodes();
        Map<Path, String> expected = readFiles("first");

        run(formatRestore("first") + " --replace");

        assertThat(readFiles("first")).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"host.pem", "access.json", "operator.toml", "node.toml", "federation.toml", "admission.json"})
    void setsADamagedFileAsideOnlyOnRequest(String name) throws IOException {
        startNode("first");
        saveBackup("");
        stopNodes();
        Files.writeString(getPath("first/" + name), "damaged");

        assertThat(runWithStatus(2, formatRestore("first"))).contains("give --replace");
        JsonNode report = Json.MAPPER.readTree(run(formatRestore("first") + " --replace --json"));

        assertThat(Path.of(report.path("replaced_files").asText(), name)).hasContent("damaged");
        assertProfilesWork("first", startNode("first"));
    }

    @Test
    void replacesAnotherInitOfTheSameNetworkOnlyOnRequest() throws IOException {
        startNode("first");
        saveBackup("");
        stopNodes();
        runInit("new", "4200000000");
        assertThat(runWithStatus(2, formatRestore("new"))).contains("with other keys; give --replace");

        run(formatRestore("new") + " --replace");

        assertProfilesWork("new", startNode("new"));
        assertThat(getPath("new/admission.json")).hasSameBinaryContentAs(getPath("first/admission.json"));
    }

    @Test
    void restoresWithoutTheLogIfTheBackupHasTheHostKey() throws IOException {
        startNode("first");
        saveBackup("");
        stopDaemons();

        assertThat(run(formatRestore("new"))).contains("The log is unavailable");
        assertThat(run("policy show-stored --config @new/node.toml")).contains("64501");

        startLog();
        assertThat(startNode("new").getPolicy()).isEqualTo(POLICY);
    }

    @Test
    void backupOfARemovedHostNeedsTheRecoveryKeyAndGetsANewHostKey() throws IOException {
        startNode("first");
        addStandby("second");
        Files.move(getPath("first/recovery.key"), getPath("recovery.key"));
        saveBackup("");
        run("standby remove --config @second/node.toml --fingerprint " + loadFingerprint("first"));
        stopNodes();

        assertThat(runWithStatus(1, formatRestore("new"))).contains("--recovery-key");
        run(formatRestore("new") + " --recovery-key @recovery.key");

        Prover restored = startNode("new");
        assertThat(listHosts(restored))
                .containsExactlyInAnyOrder(loadFingerprint("second"), loadFingerprint("new"))
                .doesNotContain(loadFingerprint("first"));
        assertProfilesWork("new", restored);
    }

    @Test
    void recoveryKeyAloneRestoresTheLimitsAndCanBeRepeated() throws IOException {
        BudgetSettings limits = new BudgetSettings(0, 16, 2);
        configureLimits("first", limits);
        startNode("first");
        stopNodes();
        assertThat(runWithStatus(2, RESTORE_FROM_KEY)).contains("holds no configuration");
        Files.copy(
                getPath("log/federation.toml"),
                Files.createDirectory(getPath("new")).resolve("federation.toml"));

        run(RESTORE_FROM_KEY + " --move");
        Files.delete(getPath("new/access.json"));
        assertThat(run(RESTORE_FROM_KEY + " --move")).contains("rotate credential operator");

        changeAddresses("new");
        Prover restored = startNode("new");
        assertThat(restored.getPolicy()).isEqualTo(POLICY);
        assertThat(restored.getBudget().createReport().settings()).isEqualTo(limits);
        assertThat(listHosts(restored)).containsExactly(loadFingerprint("new"));
    }

    @Test
    void newRecoveryKeyEndsThePreviousOne() throws IOException {
        Prover prover = startNode("first");
        assertThat(runWithStatus(2, "recovery-key create --config @first/node.toml"))
                .contains("already exists");
        byte[] endedKey = Files.readAllBytes(getPath("first/recovery.key"));
        run("recovery-key create --config @first/node.toml --output @later.key");
        assertThat(getPath("first/recovery.key")).doesNotExist();

        // As after a rotation at another host.
        Files.write(getPath("first/recovery.key"), endedKey);
        prover.syncNow().join();
        assertThat(run("status --wait 60 --profile @first/operator.toml"))
                .contains("recovery.key is not the recovery key")
                .doesNotContain("safe place");
        assertThat(run("backup --config @first/node.toml --output @backup --json"))
                .contains("\"has_recovery_key\":false", "no longer works");
        Files.copy(
                getPath("log/federation.toml"),
                Files.createDirectory(getPath("new")).resolve("federation.toml"));

        assertThat(runWithStatus(1, RESTORE_FROM_KEY)).contains("current recovery key");
        assertThat(run("restore --config @new/node.toml --input @later.key"))
                .contains("earlier hosts are still listed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"rw-------", "rw-r-----"})
    void keepsTheModeAndTheTextOfAConfigurationWhoseLimitsItTightens(String mode) throws IOException {
        configureLimits("first", new BudgetSettings(8, 16, null));
        startNode("first");
        saveBackup("");
        stopNodes();
        Path config = Files.createDirectory(getPath("new")).resolve("node.toml");
        String text = "# The operator's comment\nversion = 1\n\n[budget]\nguess_limit = %d\nquerier_guess_limit = 4\n";
        Files.writeString(config, text.formatted(64));
        Files.setPosixFilePermissions(config, PosixFilePermissions.fromString(mode));

        assertThat(run(formatRestore("new"))).contains("stricter");

        assertThat(config).hasContent(text.formatted(8));
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(config)))
                .isEqualTo(mode);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void moveStopsTheOldHostAndUpdatesTheProfiles(boolean isOneCommand) throws IOException {
        Prover original = startNode("first");
        saveBackup("");

        run(formatRestore("new") + (isOneCommand ? " --move" : ""));
        changeAddresses("new");
        if (!isOneCommand) {
            run("move --config @new/node.toml");
        }

        Prover moved = startNode("new");
        waitUntil(() -> !original.isServing());
        assertThat(moved.getStatus().epoch()).isEqualTo(1);
        assertProfilesWork("new", moved);
        assertThat(listHosts(moved)).containsExactly(loadFingerprint("new")).doesNotContain(loadFingerprint("first"));
    }

    @Test
    void moveThatWasInterruptedAfterItsWriteFinishesWithoutTheRecoveryKey() throws IOException {
        startNode("first");
        stopNodes();
        Files.delete(getPath("first/recovery.key"));
        Path keyFile = getPath("first/host.pem");
        byte[] oldKey = Files.readAllBytes(keyFile);
        Fingerprint replaced = loadFingerprint("first");
        run("move --config @first/node.toml");
        Fingerprint pending = loadFingerprint("first");
        Files.move(keyFile, new PendingFile(keyFile).getPath());
        Files.write(keyFile, oldKey);

        run("move --config @first/node.toml");

        assertThat(listHosts(startNode("first")))
                .containsExactly(loadFingerprint("first"))
                .doesNotContain(replaced, pending);
    }

    @Test
    void moveRepairsADamagedHostKeyWithTheRecoveryKey() throws IOException {
        startNode("first");
        stopNodes();
        Files.writeString(getPath("first/host.pem"), "-----BEGIN PRIVATE KEY-----\n!\n");

        run("move --config @first/node.toml");

        assertProfilesWork("first", startNode("first"));
    }
}
