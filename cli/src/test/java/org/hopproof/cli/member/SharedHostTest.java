package org.hopproof.cli.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.hopproof.prover.Prover;
import org.hopproof.prover.ProverGroup;
import org.hopproof.prover.ProverStatus.State;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.Change;
import org.hopproof.prover.state.States;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores and moves on a host of two networks. */
class SharedHostTest extends MemberTestBase {
    private static final int OTHER_ASN = 64505;
    private static final BudgetSettings LIMITS = new BudgetSettings(0, 16, 2);

    @BeforeEach
    void startBothMembersOnce() throws IOException {
        configureLimits("first", LIMITS);
        startNode("first");
        runInit("shared", Integer.toString(OTHER_ASN));
        admitMember("shared");
        waitForState(launchNode("shared").getProvers().findProver(OTHER_ASN), State.NO_POLICY);
        stopNodes();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " --as 4200000000"})
    void addedNetworkKeepsItsLimitsAndLeavesTheHostsFiles(String backupOptions) throws IOException {
        saveBackup(backupOptions);
        Map<Path, String> expected = readFiles("shared");

        run(formatRestore("shared"));
        run("move --config @shared/node.toml --as 4200000000");
        run(formatRestore("shared") + " --replace");

        expected.remove(Path.of("access.json"));
        assertThat(readFiles("shared")).containsAllEntriesOf(expected);
        ProverGroup provers = launchNode("shared").getProvers();
        waitForState(provers.findProver(ASN), State.READY);
        waitForState(provers.findProver(OTHER_ASN), State.NO_POLICY);
        assertThat(provers.findProver(ASN).getBudget().createReport().settings())
                .isEqualTo(LIMITS);
        assertThat(provers.findProver(OTHER_ASN).getBudget().createReport().settings())
                .isEqualTo(BudgetSettings.DEFAULT);
        assertThat(listHosts(provers.findProver(ASN))).containsExactly(loadFingerprint("shared"));
    }

    /** Makes {@code first} the only host of both networks, with a recovery key of each. */
    private void addOtherNetwork() {
        run("restore --config @first/node.toml --input @shared/recovery.key --move");
        run("recovery-key create --config @first/node.toml --as " + OTHER_ASN);
    }

    @ParameterizedTest
    @ValueSource(strings = {"before the backup", "before the backup and a move", "after the backup"})
    void repeatedRestoreWithMoveLeavesADepartedNetwork(String departure) throws IOException {
        addOtherNetwork();
        run(
                "standby add --config @first/node.toml --as 4200000000 --address second.example.net:8475 --output @invitation");
        run("standby join --input @invitation --directory @second" + createListenOptions());
        saveBackup("");
        run("standby remove --config @second/node.toml --fingerprint " + loadFingerprint("first"));
        if (departure.startsWith("before")) {
            saveBackup("");
        }
        if (departure.endsWith("move")) {
            run("move --config @first/node.toml");
        }

        run(formatRestore("new") + " --move");
        run(formatRestore("new") + " --move");

        NodeFiles files = loadFiles("second");
        assertThat(RecordSession.listReadable(files, files.loadIdentity(), files.selectNetworks(null)))
                .containsExactly(ASN);
        waitForState(launchNode("new").getProvers().findProver(OTHER_ASN), State.NO_POLICY);
    }

    @Test
    void moveWithADamagedHostKeyLeavesADepartedNetwork() throws IOException {
        addOtherNetwork();
        run("restore --config @shared/node.toml --input @first/recovery-64505.key --move");
        Files.writeString(getPath("first/host.pem"), "");

        assertThat(run("move --config @first/node.toml")).contains("move --as " + OTHER_ASN);

        NodeFiles files = loadFiles("shared");
        assertThat(RecordSession.listReadable(files, files.loadIdentity(), files.selectNetworks(null)))
                .containsExactly(OTHER_ASN);
        startNode("first");
    }

    @Test
    void backupHoldsEachRecoveryKeyOnTheMachineAndNamesTheMissingOnes() throws IOException {
        addOtherNetwork();
        saveBackup("");
        Files.delete(getPath("first/recovery-64505.key"));
        assertThat(run("backup --config @first/node.toml --output @partial"))
                .contains("needs the recovery key of AS64505")
                .doesNotContain("includes the recovery key");
        run("move --config @first/node.toml");

        run(formatRestore("new") + " --move");

        ProverGroup provers = launchNode("new").getProvers();
        waitForState(provers.findProver(ASN), State.READY);
        waitForState(provers.findProver(OTHER_ASN), State.NO_POLICY);
    }

    @Test
    void restoreWithTheKeyOfAnotherNetworkKeepsTheLimitsOfALostConfiguration() throws IOException {
        addOtherNetwork();
        Files.delete(getPath("first/node.toml"));

        run("restore --config @first/node.toml --input @first/recovery-64505.key");

        changeAddresses("first");
        Prover prover = startNode("first");
        waitUntil(() -> States.getConfiguredLimits(prover.findRecord()).equals(BudgetSettings.DEFAULT));
        assertThat(States.getLimits(prover.findRecord())).isEqualTo(LIMITS);
    }

    @Test
    void backupOfOneNetworkHasNoHostKeyAndNeverReplacesTheRecoveryKey() throws IOException {
        Files.move(getPath("first/recovery.key"), getPath("recovery.key"));
        assertThat(runWithStatus(2, "backup --config @first/node.toml --output @backup --as 4200000000"))
                .contains("give --recovery-key");

        saveBackup(" --as 4200000000 --recovery-key @recovery.key");

        RestoreSource source = RestoreSource.load(
                getPath("backup"),
                () -> Files.readString(getPath("first/backup.passphrase")).strip());
        assertThat(source.hostKey()).isNull();
        assertThat(source.files()).isEmpty();
        assertThat(source.recoveryKeys()).hasSize(1);
    }

    @Test
    void backupOfOneNetworkHoldsNoKeyOfAnother() throws IOException {
        saveBackup(" --as 4200000000");
        run(formatRestore("shared"));
        Files.delete(getPath("shared/recovery.key"));
        run("recovery-key create --config @shared/node.toml");
        String backup = "backup --config @shared/node.toml --output @backup --replace --as 4200000000";

        assertThat(runWithStatus(2, backup)).contains("also opens other networks");
        run("recovery-key create --config @shared/node.toml --as 4200000000");
        run(backup);
    }

    @Test
    void backupOfANetworkWithoutARecoveryKeyCreatesOneAndCanBeRepeated() throws IOException {
        Files.delete(getPath("first/recovery.key"));
        startNode("first")
                .submitChange(Change.of((state, context) -> state.toBuilder()
                        .clearWriters()
                        .addWriters(state.getWriters(0))
                        .build()))
                .join();

        saveBackup(" --as 4200000000");
        saveBackup(" --as 4200000000");

        assertThat(run("status --wait 60 --profile @first/operator.toml")).contains("recovery-4200000000.key");
        run(formatRestore("shared"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rotatingTheHostKeyLeavesADepartedNetwork(boolean isRevoked) throws IOException {
        saveBackup(" --as 4200000000");
        run(formatRestore("shared"));
        run(
                isRevoked
                        ? "federation revoke --federation @log/federation.toml 4200000000"
                        : "move --config @first/node.toml --as 4200000000");

        assertThat(run("move --config @shared/node.toml --recovery-key @first/recovery.key"))
                .contains("AS4200000000 has left this host", "only host of 1 network");

        ProverGroup provers = launchNode("shared").getProvers();
        waitForState(provers.findProver(OTHER_ASN), State.NO_POLICY);
        waitForState(provers.findProver(ASN), isRevoked ? State.NOT_ADMITTED : State.MOVED);
    }
}
