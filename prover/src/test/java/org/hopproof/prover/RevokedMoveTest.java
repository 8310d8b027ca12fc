package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.withProviders;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.hopproof.log.directory.Commands;
import org.hopproof.net.FileTrees;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.budget.BudgetReport.Status;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.SecretsRequest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A revocation erases the hosts with whose checkpoints a move compares its ledger and enforcement settings. */
class RevokedMoveTest extends StandbyTestBase {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void moveAfterASecondAdmissionTrustsNeitherLedgerNorSettings(boolean isRepeated) throws IOException {
        submitRequest(first, SecretsRequest.removeHost(second.fingerprint));
        second.stop();
        Path backup = copyDisk(first);
        MovedLedgerTest.payCharge(first, 0);
        MovedLedgerTest.payCharge(first, 1);
        Path laterBackup = copyDisk(first);
        MovedLedgerTest.payCharge(first, 2);
        revokeAndAdmit();
        TestHost moved = moveFrom(backup);
        if (isRepeated) {
            moved.group.findBudgets().repeatCheckpoint().join();
            moved.stop();
            moved = moveFrom(laterBackup);
        }

        assertThat(moved.getProver(1).getBudget().createReport().parseStatus()).isEqualTo(Status.LEDGER_LOST);
        assertThat(moved.replication.sharedSettings().isLost(1)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oldLedgerIsLostAlsoBeforeTheFirstPolicyAfterASecondAdmission(boolean isMoved) throws IOException {
        submitRequest(first, SecretsRequest.removeHost(second.fingerprint));
        second.stop();
        Path backup = copyDisk(first);
        MovedLedgerTest.payCharge(first, 0);
        revokeAndAdmit();
        TestHost restored = first;
        if (isMoved) {
            TestHost intermediate = startMove(backup);
            waitUntil(() -> getLogged().isHostedBy(intermediate.fingerprint));
            intermediate.stop();
            restored = startMove(backup);
        } else {
            restartOn(first, backup);
        }
        restored.getProver(1).setPolicy(withProviders(1, 2)).join();

        assertThat(restored.getProver(1).getBudget().createReport().parseStatus())
                .isEqualTo(Status.LEDGER_LOST);
    }

    private void revokeAndAdmit() throws IOException {
        first.stop();
        fixture.log
                .appendAll(List.of(Commands.revoke(fixture.log.getDirectory(), fixture.log.getFederationKey(), 1)))
                .join();
        fixture.admitNetworks(1);
    }

    private TestHost moveFrom(Path backup) throws IOException {
        TestHost moved = startMove(backup);
        moved.getProver(1).setPolicy(withProviders(1, 2)).join();
        return moved;
    }

    private TestHost startMove(Path backup) throws IOException {
        TestHost moved = fixture.createHost();
        FileTrees.copySecret(backup, moved.dataDirectory);
        configureReplication(moved);
        try (NodeStore store = NodeStore.open(moved.dataDirectory)) {
            store.setMoveRequested(List.of(1), true);
        }
        moved.start();
        return moved;
    }
}
