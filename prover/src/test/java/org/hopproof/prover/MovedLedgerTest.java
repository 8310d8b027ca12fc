package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.withProviders;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.FileTrees;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.budget.Budget;
import org.hopproof.prover.budget.BudgetReport.Status;
import org.hopproof.prover.store.NodeStore;
import org.junit.jupiter.api.Test;

/** A move makes no old ledger current. */
class MovedLedgerTest extends ProverTestBase {
    @Test
    void aBackupFromBeforeAChargeIsLostAfterTwoMoves() throws IOException {
        TestHost original = fixture.startHost(withProviders(1, 2));
        TestHost backup = copyHost(original);
        original.start();
        payCharge(original);
        TestHost moved = copyHost(original);
        moveNetwork(moved);
        assertThat(getBudget(moved).createReport().parseStatus()).isEqualTo(Status.OPEN);
        waitUntil(() -> {
            Directory directory = fixture.log.getDirectory();
            return directory.getLedgerSequence(directory.findHostIndex(moved.fingerprint)) > 0;
        });
        moved.stop();

        moveNetwork(backup);
        assertThat(getBudget(backup).createReport().parseStatus()).isEqualTo(Status.LEDGER_LOST);
    }

    @Test
    void aNetworkThatReturnsToAFormerHostIsLostThere() throws IOException {
        TestHost original = fixture.startHost(withProviders(1, 2));
        TestHost moved = copyHost(original);
        moveNetwork(moved);
        payCharge(moved);
        moved.stop();

        moveNetwork(original);
        assertThat(getBudget(original).createReport().parseStatus()).isEqualTo(Status.LEDGER_LOST);
    }

    private static Budget getBudget(TestHost host) {
        return host.getProver(1).getBudget();
    }

    static void payCharge(TestHost host) {
        int subject = IntStream.range(10, 500)
                .filter(getBudget(host).getState()::isChargeable)
                .findFirst()
                .orElseThrow();
        waitUntil(() -> host.sendQuestion(1, subject).refusal() == null);
    }

    /** Stops {@code source}, and returns a stopped host with its files and another key. */
    private TestHost copyHost(TestHost source) throws IOException {
        source.stop();
        TestHost copy = fixture.createHost();
        FileTrees.copySecret(source.dataDirectory, copy.dataDirectory);
        return copy;
    }

    static void moveNetwork(TestHost host) throws IOException {
        try (NodeStore store = NodeStore.open(host.dataDirectory)) {
            store.setMoveRequested(List.of(1), true);
        }
        host.start();
        host.waitForState(1, ProverStatus.State.READY);
    }
}
