package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Clock;
import org.hopproof.net.FileTrees;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.budget.Budget;
import org.hopproof.prover.budget.BudgetReport;
import org.hopproof.prover.budget.BudgetReport.Status;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.SecretsRequest;
import org.junit.jupiter.api.Test;

/** Cases in which a network must not spend a part of its budget twice. */
class ForgottenChargeTest extends StandbyTestBase {
    /** The host of the first move hears nothing from the log after its first append, and is then lost. */
    @Test
    void oldLedgerIsLostAfterAMoveThatLostItsDiskAfterItsFirstAppend() throws IOException {
        submitRequest(first, SecretsRequest.removeHost(second.fingerprint));
        second.stop();
        first.getProver(1).getBudget().reset().join();
        Path oldDisk = copyDisk(first);
        MovedLedgerTest.payCharge(first);
        first.stop();
        TestHost lost = fixture.createHost();
        FileTrees.copySecret(first.dataDirectory, lost.dataDirectory);
        try (NodeStore store = NodeStore.open(lost.dataDirectory)) {
            store.setMoveRequested(List.of(1), true);
        }
        lost.appender = commands -> {
            lost.syncFailure = new IOException("cut off");
            return fixture.log.append(commands);
        };
        lost.mirror = LogMirror.start(lost, Clock.SYSTEM);
        lost.group =
                ProverGroup.start(lost.dataDirectory, lost.fingerprint, lost.budgetSettings, lost.mirror, Clock.SYSTEM);
        waitUntil(() -> fixture.log.getDirectory().findHostIndex(lost.fingerprint) >= 0);
        lost.stop();
        TestHost moved = fixture.createHost();
        FileTrees.copySecret(oldDisk, moved.dataDirectory);
        MovedLedgerTest.moveNetwork(moved);

        assertThat(moved.getProver(1).getBudget().createReport().parseStatus())
                .as("the status of the budget")
                .isEqualTo(Status.LEDGER_LOST);
    }

    @Test
    void revocationOnADiskFromBeforeTheStandbyCountsItsShareAsSpent() throws IOException {
        waitUntilProves(second, first.getProver(1).getPolicy());
        MovedLedgerTest.payCharge(second);
        second.stop();
        restartOn(first, diskWithoutStandby);
        submitRequest(first, SecretsRequest.revokeAll("router", "operator"));
        first.waitForState(1, ProverStatus.State.READY);
        Budget budget = first.getProver(1).getBudget();
        budget.setSettings(BudgetSettings.DEFAULT).join();
        BudgetReport report = waitUntil(budget::createReport, value -> value.effectiveGuessLimit() > 0);

        assertThat(report.parseStatus() == Status.LEDGER_LOST || report.spentGuessCount() > 0)
                .as("the standby's charge is counted in %s", report)
                .isTrue();
    }

    @Test
    void diskFromBeforeAStandbyThatWasAddedAndRemovedIsLost() throws IOException {
        waitUntilProves(second, first.getProver(1).getPolicy());
        MovedLedgerTest.payCharge(second);
        second.stop();
        submitRequest(first, SecretsRequest.removeHost(second.fingerprint));
        waitUntil(() -> {
            Directory directory = fixture.log.getDirectory();
            return directory.getLedgerSequence(directory.findHostIndex(first.fingerprint)) > 0;
        });
        restartOn(first, diskWithoutStandby);
        submitRequest(first, SecretsRequest.revokeAll("router", "operator"));
        first.waitForState(1, ProverStatus.State.READY);

        assertThat(first.getProver(1).getBudget().createReport().parseStatus()).isEqualTo(Status.LEDGER_LOST);
    }

    @Test
    void replacementThatWasAddedBeforeTheRemovalGetsHalfOfWhatIsLeft() throws IOException {
        waitUntilProves(second, first.getProver(1).getPolicy());
        first.getProver(1)
                .getBudget()
                .setSettings(new BudgetSettings(96, 16, null))
                .join();
        second.stop();
        TestHost replacement = createStandby();
        submitRequest(first, SecretsRequest.removeHost(second.fingerprint));

        for (TestHost host : List.of(first, replacement)) {
            BudgetReport report = waitUntil(
                    host.getProver(1).getBudget()::createReport,
                    value -> value.parseStatus() != Status.LEDGER_LOST && value.effectiveGuessLimit() == 48);
            assertThat(report.spentGuessCount()).isEqualTo(24);
        }
    }
}
