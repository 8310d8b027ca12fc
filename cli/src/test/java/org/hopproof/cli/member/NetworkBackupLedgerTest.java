package org.hopproof.cli.member;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.hopproof.prover.budget.BudgetReport.Status;
import org.junit.jupiter.api.Test;

class NetworkBackupLedgerTest extends MemberTestBase {
    @Test
    void backupOfOneNetworkCarriesItsLedger() throws IOException {
        startNode(nodeDirectory).setPolicy(POLICY).join();
        stopNodes();
        runCommand(
                new BackupCommand(),
                "--config",
                getConfig(nodeDirectory),
                "--output",
                backupFile,
                "--as",
                "4200000000");
        Path target = root.resolve("other");
        runInit("--as", "64501", "--directory", target);
        runCommand(
                new RestoreCommand(),
                "--config",
                getConfig(target),
                "--input",
                backupFile,
                "--passphrase-file",
                nodeDirectory.resolve("backup.passphrase"));
        runCommand(new MoveCommand((files, identity, networks) -> log.getDirectory()), "--config", getConfig(target));

        assertThat(startNode(target).getBudget().createReport().parseStatus())
                .as("the status of the budget")
                .isEqualTo(Status.OPEN);
    }
}
