package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.prover.ProverFixture.withProviders;

import java.io.IOException;
import java.util.List;
import org.hopproof.log.directory.Commands;
import org.hopproof.net.FileTrees;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.budget.BudgetReport.Status;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.SecretsRequest;
import org.junit.jupiter.api.Test;

/** A revocation erases the hosts with whose checkpoints a move compares its ledger and enforcement settings. */
class RevokedMoveTest extends StandbyTestBase {
    @Test
    void moveAfterASecondAdmissionTrustsNeitherLedgerNorSettings() throws IOException {
        submitRequest(first, SecretsRequest.removeHost(second.fingerprint));
        second.stop();
        first.stop();
        TestHost moved = fixture.createHost();
        FileTrees.copySecret(first.dataDirectory, moved.dataDirectory);
        configureReplication(moved);
        first.start();
        MovedLedgerTest.payCharge(first);
        first.stop();
        fixture.log
                .appendAll(List.of(Commands.revoke(fixture.log.getDirectory(), fixture.log.getFederationKey(), 1)))
                .join();
        fixture.admitNetworks(1);
        try (NodeStore store = NodeStore.open(moved.dataDirectory)) {
            store.setMoveRequested(List.of(1), true);
        }
        moved.start();
        moved.getProver(1).setPolicy(withProviders(1, 2)).join();

        assertThat(moved.getProver(1).getBudget().createReport().parseStatus()).isEqualTo(Status.LEDGER_LOST);
        assertThat(moved.replication.sharedSettings().isLost(1)).isTrue();
    }
}
