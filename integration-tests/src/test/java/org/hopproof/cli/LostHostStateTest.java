package org.hopproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.concurrent.TimeUnit;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.net.FileTrees;
import org.hopproof.net.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Old disks, old backups, moves and late writes lose no acknowledged change, and apply no failed one after it. */
@Execution(ExecutionMode.CONCURRENT)
class LostHostStateTest extends OperatorTestBase {
    /** None of these changes commits an epoch. */
    private void changePrivateState(String host) {
        runAt(host, "policy add --customer 64509");
        runAt(host, "enforcement mode report-only");
        runAt(host, "budget block 64510");
    }

    private void assertPrivateState(String host) throws IOException {
        assertPolicy(host, "[64501]", "[64509]");
        assertThat(readMode(host)).isEqualTo("report_only");
        assertThat(readJson(host, "budget show").get("blocked_queriers")).hasToString("[64510]");
    }

    private String readMode(String host) throws IOException {
        return readJson(host, "enforcement show").get("mode").asText();
    }

    @ParameterizedTest
    @ValueSource(strings = {"old disk", "empty disk", "old backup", "move from an old backup"})
    void onlyHostRegainsItsChanges(String fault) throws Exception {
        saveDisk("first");
        saveBackup("first");
        changePrivateState("first");
        stopDaemons("first");

        switch (fault) {
            case "old disk" -> restoreDisk("first");
            case "empty disk" -> FileTrees.delete(root.resolve("first/data"));
            default -> restoreBackup("first");
        }
        if (fault.startsWith("move")) {
            run("move --config @first/node.toml --as 64500");
        }
        startHosts("first");

        assertPrivateState("first");
    }

    @Test
    void recoveryKeyFromBeforeEveryRotationRestoresTheNetwork() throws Exception {
        Files.move(root.resolve("first/recovery.key"), root.resolve("recovery.key"));
        changePrivateState("first");
        runAt("first", "tokens rotate --overlap 0");
        run("rotate keys --config @first/node.toml");
        String tokens = readTokens("first");
        stopDaemons("first");
        Files.createDirectory(root.resolve("second"));
        Files.copy(root.resolve("first/node.toml"), root.resolve("second/node.toml"));
        Files.copy(root.resolve("log/federation.toml"), root.resolve("second/federation.toml"));
        FileTrees.delete(root.resolve("first"));

        run("restore --config @second/node.toml --input @recovery.key --move");
        run("rotate credential operator --config @second/node.toml");
        startHosts("second");

        assertPrivateState("second");
        assertThat(readTokens("second")).isEqualTo(tokens);
    }

    @Test
    void backupOfAStandbyRestoresToReadyWhileNoOtherHostRuns() throws Exception {
        addStandby("first", "second");
        saveBackup("second");
        stopDaemons("second");
        changePrivateState("first");
        stopDaemons("first");
        startHosts("first");
        stopDaemons("first");

        restoreBackup("second");
        startHosts("second");

        assertPrivateState("second");
    }

    @Test
    void backupFromBeforeAStandbysJoinEnforcesAcrossRestarts() throws Exception {
        runAt("first", "enforcement mode report-only");
        run("standby add --config @first/node.toml --output @invitation --address " + takeAddress());
        saveBackup("first");
        run("standby join --input @invitation --directory @second" + takeListenOptions());
        startHosts("second");
        runAt("second", "enforcement mode enforce");
        stopDaemons("first", "second");

        restoreBackup("first");
        for (int start = 0; start < 2; start++) {
            startHosts("first");
            assertThat(readMode("first")).isEqualTo("enforce");
            assertThat(runAt("first", "status")).doesNotContain("enforcement mode");
            stopDaemons("first");
        }
    }

    @Test
    void moveFromABackupBeforeTheStandbyKeepsThatStandbysChanges() throws Exception {
        saveBackup("first");
        addStandby("first", "second");
        String fingerprint = null;
        for (var host : readJson("first", "status").get("hosts")) {
            fingerprint =
                    host.get("is_local").asBoolean() ? host.get("fingerprint").asText() : fingerprint;
        }
        stopDaemons("first");
        run("standby remove --config @second/node.toml --fingerprint " + fingerprint);
        changePrivateState("second");
        stopDaemons("second");

        restoreBackup("first");
        run("move --config @first/node.toml");
        startHosts("first");

        assertPrivateState("first");
    }

    @Test
    void hostThatAMoveHasDroppedAcknowledgesNoChange() throws Exception {
        addStandby("first", "second");
        stopDaemons("first");
        run("move --config @first/node.toml");
        startHosts("first");
        runAt("first", "enforcement mode enforce");

        assertThat(tryRunAt("second", "enforcement mode report-only").status()).isOne();
        assertThat(readMode("first")).isEqualTo("enforce");
    }

    @Test
    void enforcementChangeWithoutTheLogIsNotAcknowledged() throws Exception {
        runAt("first", "enforcement mode enforce");
        saveDisk("first");
        stopDaemons(LOG);

        assertThat(tryRunAt("first", "enforcement mode report-only").status()).isOne();

        stopDaemons("first");
        restoreDisk("first");
        startDaemon(LOG);
        startHosts("first");
        assertThat(readMode("first")).isEqualTo("enforce");
    }

    /** Shows that the delayed writes of the next tests would apply without the later change. */
    @Test
    void lateWriteAppliesIfNoChangeFollowedIt() throws Exception {
        interruptChange("first", "policy add --provider 64502");
        proxy.releaseWrites().get(1, TimeUnit.MINUTES);
        startHosts("first");

        assertPolicy("first", "[64501,64502]", "[]");
    }

    @Test
    void lateWriteDoesNotApplyAfterAnOldDiskAndAChangeOfCustomers() throws Exception {
        saveDisk("first");
        interruptChange("first", "policy add --provider 64502");
        restoreDisk("first");
        startHosts("first");
        runAt("first", "policy add --customer 64509");

        proxy.releaseWrites().get(1, TimeUnit.MINUTES);

        assertPolicy("first", "[64501]", "[64509]");
        assertThat(readJson("first", "status").get("epoch").asInt()).isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {"tokens rotate --overlap 0", "rotate credential operator", "rotate keys"})
    void lateWriteDoesNotApplyAfterAnOldDiskAndAChangeOfSecrets(String rotation) throws Exception {
        saveDisk("first");
        interruptChange("first", "policy add --provider 64502");
        restoreDisk("first");
        startHosts("first");
        String oldSecrets = readSecrets("first");
        run(rotation
                + (rotation.startsWith("rotate") ? " --config @first/node.toml" : " --profile @first/operator.toml"));
        Polling.waitUntil(
                "the new secrets", TIMEOUT, () -> !readSecrets("first").equals(oldSecrets));
        String newSecrets = readSecrets("first");

        proxy.releaseWrites().get(1, TimeUnit.MINUTES);
        stopDaemons("first");
        FileTrees.delete(root.resolve("first/data"));
        startHosts("first");

        assertPolicy("first", "[64501]", "[]");
        assertThat(readSecrets("first")).isEqualTo(newSecrets);
    }

    /** Returns the link tokens, the operator's credential, with which it reads them, and the public keys. */
    private String readSecrets(String host) throws IOException {
        return readTokens(host)
                + Files.readString(root.resolve(host + "/operator.toml"))
                + Json.MAPPER
                        .readTree(root.resolve(host + "/admission.json").toFile())
                        .required("signing_key");
    }

    @Test
    void lateRotationOfTokensDoesNotFollowALaterChange() throws Exception {
        String tokens = readTokens("first");
        interruptChange("first", "tokens rotate --overlap 0");
        startHosts("first");
        runAt("first", "budget block 64510");

        proxy.releaseWrites().get(1, TimeUnit.MINUTES);

        assertThat(readTokens("first")).isEqualTo(tokens);
        assertThat(readJson("first", "budget show").get("blocked_queriers")).hasToString("[64510]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"policy add --provider 64502", "policy add --customer 64508"})
    void onlyHostsOldDiskDoesNotRepeatItsFailedChange(String failedChange) throws Exception {
        interruptChange("first", failedChange);
        FileTrees.copySecret(root.resolve("first/data"), root.resolve("first.disk"));
        startHosts("first");
        changePrivateState("first");
        stopDaemons("first");

        restoreDisk("first");
        startHosts("first");
        proxy.releaseWrites().get(1, TimeUnit.MINUTES);
        runAt("first", "enforcement mode enforce");
        runAt("first", "enforcement mode report-only");

        assertPrivateState("first");
        assertThat(readJson("first", "status").get("epoch").asInt()).isOne();
    }

    @Test
    void failedChangeOfCustomersDoesNotFollowAnotherHostsChange() throws Exception {
        addStandby("first", "second");
        interruptChange("second", "policy add --customer 64508");
        runAt("first", "policy add --customer 64509");

        proxy.releaseWrites().get(1, TimeUnit.MINUTES);
        startHosts("second");

        assertPolicy("first", "[64501]", "[64509]");
        assertPolicy("second", "[64501]", "[64509]");
    }
}
