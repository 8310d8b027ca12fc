package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.withProviders;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.hopproof.prover.ProverFixture.Reply;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.budget.Budget;
import org.hopproof.prover.budget.BudgetReport.Status;
import org.hopproof.transport.Refusal;
import org.junit.jupiter.api.Test;

/** The budget as a querier meets it, through the answer path and the log. */
class ProverBudgetTest extends ProverTestBase {
    /** Asks AS1 about 24 chargeable subjects at once, each from its own querier. */
    private static List<Reply> sendChargeableBurst(TestHost host) {
        List<CompletableFuture<Reply>> replies = IntStream.range(100, 600)
                .filter(host.getProver(1).getBudget().getState()::isChargeable)
                .limit(24)
                .mapToObj(subject -> CompletableFuture.supplyAsync(
                        () -> host.sendQuestion(subject, 1, 1, subject, 0), task -> new Thread(task).start()))
                .toList();
        return replies.stream().map(CompletableFuture::join).toList();
    }

    @Test
    void burstGetsOneChargeAndNoAnswerWithoutTheLogAndTheChargeLimitWithIt() throws IOException {
        TestHost host = fixture.startHost(withProviders(1, 2));
        Budget budget = host.getProver(1).getBudget();
        fixture.log.setAvailable(false);
        assertThat(sendChargeableBurst(host)).extracting(Reply::refusal).containsOnly(Refusal.UNAVAILABLE);
        assertThat(host.sendQuestion(1, 2).refusal()).isEqualTo(Refusal.UNAVAILABLE);
        fixture.log.setAvailable(true);
        waitUntil(() -> budget.getStatus() == Status.OPEN);
        assertThat(budget.createReport().queriers()).hasSize(1);

        waitUntil(() -> {
            sendChargeableBurst(host).stream()
                    .filter(reply -> reply.refusal() == null)
                    .forEach(fixture::verifyReply);
            return budget.createReport().parseStatus() == Status.EXHAUSTED;
        });
        waitUntil(() -> budget.createReport().queriers().size() == 8);
    }

    @Test
    void memberThatIsAdmittedAgainOnANewNodeHasAnOpenBudget() throws IOException {
        fixture.startHost(withProviders(1, 2)).stop();
        fixture.revokeNetwork(1);
        TestHost host = fixture.startHost(withProviders(1, 2));
        host.getProver(1).setPolicy(withProviders(1, 2)).join();
        assertThat(fixture.verifyReply(host.sendQuestion(1, 2))).isTrue();
    }
}
