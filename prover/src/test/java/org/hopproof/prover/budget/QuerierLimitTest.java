package org.hopproof.prover.budget;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.prover.budget.BudgetFixture.INITIAL_STATE;
import static org.hopproof.prover.budget.BudgetFixture.QUERIER;

import java.util.ArrayList;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.Random;
import java.util.stream.IntStream;
import org.hopproof.prover.state.Change;
import org.hopproof.prover.state.SteppedWriter;
import org.hopproof.prover.state.TestNetwork;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuerierLimitTest {
    /** The querier floods all hosts, which write and sync in a seeded order. */
    @ParameterizedTest
    @CsvSource({"1, 100", "2, 96", "3, 92"})
    void querierGetsItsOwnLimitLessItsOwnReserve(int hostCount, int minChargeCount) {
        BudgetSettings limits = new BudgetSettings(10_000, 400, null);
        TestNetwork network = new TestNetwork(limits);
        network.host.applyChange(Change.of((state, context) -> state.toBuilder()
                .setBudget(BudgetState.deriveConfig(new byte[] {1}))
                .build()));
        List<SteppedWriter> hosts = new ArrayList<>(List.of(network.host));
        IntStream.range(1, hostCount).forEach(index -> hosts.add(network.addHost(limits)));
        List<Budget> budgets = hosts.stream().map(QuerierLimitTest::startBudget).toList();
        PrimitiveIterator.OfInt subjects = IntStream.range(1000, 100_000)
                .filter(INITIAL_STATE::isChargeable)
                .iterator();
        Random random = new Random(hostCount);
        for (int round = 0; round < 200; round++) {
            for (int count = 0; count < 50; count++) {
                budgets.get(random.nextInt(hostCount))
                        .admit(
                                BudgetFixture.createQuestion(QUERIER, subjects.nextInt()),
                                BudgetFixture.POLICY,
                                false,
                                new Admission());
            }
            hosts.get(random.nextInt(hostCount)).runUntilIdle();
        }
        hosts.forEach(SteppedWriter::runUntilIdle);
        network.host.syncLog();
        assertThat(network.host.getState().getLedger().getChargesCount()).isBetween(minChargeCount, 100);
    }

    private static Budget startBudget(SteppedWriter host) {
        Budget budget = new Budget(
                TestNetwork.ASN, host.key.getFingerprint(), host.synchronizer::submitChange, timeout -> {}, host);
        host.listener = view -> budget.applyRecord(view.cached(), view.ledgerMillis());
        host.syncLog();
        return budget;
    }
}
