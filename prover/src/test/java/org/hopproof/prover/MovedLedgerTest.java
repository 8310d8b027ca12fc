package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.withProviders;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.FileTrees;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.budget.Budget;
import org.hopproof.prover.budget.BudgetReport;
import org.hopproof.prover.budget.BudgetReport.Status;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.budget.LedgerImport;
import org.hopproof.prover.store.NodeStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void chargesOfAnotherNetworkDoNotMakeADepartedAccountCurrent(boolean isRunningDuringMove) throws IOException {
        TestHost original = fixture.startHost(withProviders(1, 2), withProviders(3, 2));
        TestHost target = copyHost(original);
        if (isRunningDuringMove) {
            original.start();
        }
        moveNetwork(target);
        payCharge(target);
        if (isRunningDuringMove) {
            original.mirror.syncNow().join();
            original.waitForState(1, ProverStatus.State.MOVED);
        } else {
            original.start();
        }
        IntStream.range(10, 500)
                .filter(original.getProver(3).getBudget().getState()::isChargeable)
                .limit(3)
                .forEach(subject ->
                        waitUntil(() -> original.sendQuestion(3, subject).refusal() == null));
        assertThat(original.group.findBudgets().countByStatus()).containsEntry(Status.LEDGER_LOST, 0);
        target.stop();
        try (NodeStore store = NodeStore.open(target.dataDirectory)) {
            store.setMoveRequested(List.of(3), true);
        }
        original.stop();
        target.start();
        target.waitForState(3, ProverStatus.State.READY);
        target.stop();

        TestHost returned = copyHost(original);
        try (NodeStore store = NodeStore.open(returned.dataDirectory)) {
            store.setMoveRequested(List.of(3), true);
        }
        moveNetwork(returned);
        assertThat(getBudget(returned).createReport().parseStatus()).isEqualTo(Status.LEDGER_LOST);
    }

    @Test
    void aChargeOfTheFormerHostDuringTheMoveMakesTheLedgerLost() throws IOException {
        TestHost original = fixture.startHost(withProviders(1, 2));
        TestHost moved = copyHost(original);
        original.start();
        AtomicBoolean hasPaid = new AtomicBoolean();
        moved.appender = commands -> {
            if (!hasPaid.getAndSet(true)) {
                payCharge(original);
            }
            return fixture.log.append(commands);
        };
        moveNetwork(moved);

        waitUntil(() -> getBudget(moved).createReport().parseStatus() == Status.LEDGER_LOST);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anImportedAccountPassesOnlyIfItIsCurrent(boolean isOutdated) throws IOException {
        TestHost source = fixture.startHost(withProviders(1, 2));
        TestHost target = fixture.startHost(withProviders(3, 2));
        payCharge(source, 0);
        Map<String, byte[]> files = LedgerImport.extractFiles(
                source.dataDirectory.resolve(ProverGroup.LEDGER_DIRECTORY), source.fingerprint, Set.of(1));
        if (isOutdated) {
            payCharge(source, 1);
        }
        TestHost sourceCopy = copyHost(source);
        target.stop();
        try (NodeStore sourceStore = NodeStore.open(source.dataDirectory);
                NodeStore targetStore = NodeStore.open(target.dataDirectory)) {
            targetStore.saveNetworks(sourceStore.loadNetworks());
        }
        Path file = target.dataDirectory.resolve(ProverGroup.LEDGER_DIRECTORY).resolve(LedgerImport.getFileName(1));
        Files.write(file, files.get(LedgerImport.getFileName(1)));
        moveNetwork(target);
        waitUntil(() -> !Files.exists(file));

        BudgetReport report = getBudget(target).createReport();
        assertThat(report.parseStatus()).isEqualTo(isOutdated ? Status.LEDGER_LOST : Status.OPEN);
        assertThat(target.getProver(3).getBudget().createReport().parseStatus()).isEqualTo(Status.OPEN);
        if (!isOutdated) {
            assertThat(report.spentGuessCount()).isEqualTo(BudgetSettings.GUESSES_PER_CHARGE);
            // The new host's own count of checkpoints would only now reach that of the source.
            payCharge(target, 1);
            target.stop();
            moveNetwork(sourceCopy);
            assertThat(getBudget(sourceCopy).createReport().parseStatus()).isEqualTo(Status.LEDGER_LOST);
        }
    }

    private static Budget getBudget(TestHost host) {
        return host.getProver(1).getBudget();
    }

    static void payCharge(TestHost host) {
        payCharge(host, 0);
    }

    static void payCharge(TestHost host, int subjectIndex) {
        int subject = IntStream.range(10, 500)
                .filter(getBudget(host).getState()::isChargeable)
                .skip(subjectIndex)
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
