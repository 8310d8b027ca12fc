package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.hopproof.log.directory.Commands;
import org.hopproof.net.FileTrees;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.KnownIssue;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.budget.Budget;
import org.hopproof.prover.budget.BudgetReport;
import org.hopproof.prover.budget.BudgetReport.Status;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.store.SecretsRequest;
import org.junit.jupiter.api.Test;

/** Cases in which a network must not spend a part of its budget twice. */
class ForgottenChargeTest extends StandbyTestBase {
    /** The first move has appended its binding, but not its checkpoint. */
    @Test
    @KnownIssue
    void oldLedgerIsLostAfterAMoveThatLostItsDiskBetweenItsAppends() throws IOException {
        submitRequest(first, SecretsRequest.removeHost(second.fingerprint));
        second.stop();
        first.getProver(1).getBudget().reset().join();
        Path oldDisk = copyDisk(first);
        MovedLedgerTest.payCharge(first);
        first.stop();
        Fingerprint lostHost = new Fingerprint("f".repeat(64));
        fixture.log
                .appendAll(List.of(Commands.bindHost(
                        fixture.log.getDirectory(), 1, fixture.networks.get(1).keys(), lostHost, null)))
                .join();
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
}
