package org.hopproof.cli.member;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.hopproof.prover.ProverGroup;
import org.hopproof.prover.ProverStatus.State;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.Change;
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
