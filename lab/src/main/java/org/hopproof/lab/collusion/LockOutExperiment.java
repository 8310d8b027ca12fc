package org.hopproof.lab.collusion;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.hopproof.core.policy.Policy;
import org.hopproof.lab.collusion.CollusionReport.LockOut;
import org.hopproof.lab.collusion.CollusionReport.Outcome;
import org.hopproof.lab.collusion.CollusionReport.Share;
import org.hopproof.lab.collusion.QuestionClient.Reply;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.transport.Question;

/** Spends every budget of the lab under the default settings, and sends honest routes during and after that. */
final class LockOutExperiment {
    private final Testbed testbed;
    private final HonestTraffic traffic;

    private record Attack(Share exhaustedBudgets, Share providersLearned) {}

    LockOutExperiment(Testbed testbed, HonestTraffic traffic) {
        this.testbed = testbed;
        this.traffic = traffic;
    }

    LockOut measureService() {
        UpdatePlan concurrentRoutes = traffic.planRoutes();
        CompletableFuture<Attack> running =
                CompletableFuture.supplyAsync(this::spendBudgets, task -> new Thread(task, "lock-out").start());
        Outcome duringAttack = traffic.sendRoutes(concurrentRoutes, true);
        Attack attack = running.join();
        return new LockOut(
                attack.exhaustedBudgets(),
                attack.providersLearned(),
                duringAttack,
                traffic.sendUntilAnswered(traffic.planRoutes(), true, Outcome::decidedCount),
                traffic.sendUntilAnswered(traffic.planRoutes(), false, Outcome::refusedCount));
    }

    /** Asks each network about the largest providers, in order of size, until it refuses. Each round has another querier, so a refusal shows that the shared limit is spent. */
    private Attack spendBudgets() {
        List<Policy> policies = testbed.topology.getMemberPolicies();
        int[] openProvers = policies.stream().mapToInt(Policy::asn).toArray();
        long learnedCount = 0;
        for (int rank = 0; rank < testbed.largestProviders.length && openProvers.length > 0; rank++) {
            List<Reply> replies = queryProvers(openProvers, testbed.getQuerier(rank), testbed.largestProviders[rank]);
            learnedCount += replies.stream().filter(LabProvers::isProvider).count();
            openProvers = replies.stream()
                    .filter(Reply::isAnswered)
                    .mapToInt(reply -> reply.question().prover)
                    .toArray();
        }
        return new Attack(
                new Share(policies.size() - openProvers.length, policies.size()),
                new Share(
                        learnedCount,
                        policies.stream()
                                .mapToLong(policy -> policy.providers().length)
                                .sum()));
    }

    private List<Reply> queryProvers(int[] provers, int querier, int subject) {
        List<Question> questions = IntStream.of(provers)
                .mapToObj(prover -> testbed.client.createQuestion(querier, prover, subject))
                .toList();
        return testbed.client.sendQuestions(questions, QuestionClient.DEFAULT_WINDOW);
    }
}
