package org.hopproof.lab.collusion;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.hopproof.lab.collusion.CollusionReport.Timing;
import org.hopproof.node.budget.BudgetSettings;
import org.hopproof.node.transport.Question;

/** Tests whether the latency of a reply tells the hub's neighbors from other networks, on an idle lab over loopback. */
final class TimingExperiment {
    private static final int MAX_SAMPLE_COUNT = 1_000;
    private static final BudgetSettings UNLIMITED =
            new BudgetSettings(BudgetSettings.MAX_LIMIT, BudgetSettings.MAX_LIMIT, 0, null);

    private final Testbed testbed;
    private final Target hub;
    private final int[] nonNeighbors;

    TimingExperiment(Testbed testbed) {
        this.testbed = testbed;
        hub = testbed.getHub();
        nonNeighbors = testbed.shuffleNonNeighbors(hub);
    }

    List<Timing> run() throws IOException {
        int[] customers = hub.policy().customers();
        List<Timing> timings = new ArrayList<>();
        hub.resetBudget(UNLIMITED);
        timings.add(compare("answer: customer against new guess", index -> createQuestion(customers, index)));
        timings.add(compare("answer: customer against repeated guess", index -> createQuestion(customers, index)));
        timings.add(compare(
                "answer: peer against repeated guess",
                index -> createQuestion(hub.policy().peers(), index)));
        timings.add(compare("control: customer with a token against repeated guess", index -> {
            Question question = createQuestion(customers, index);
            question.linkTokens[0] = testbed.lab.getLinkToken(question.prover, question.subject);
            return question;
        }));
        hub.resetBudget(BudgetSettings.DEFAULT);
        new Coalition(testbed, hub, testbed.maxColluderCount).askTarget(nonNeighbors);
        timings.add(compare(
                "refusal: neighbor against non-neighbor",
                index -> createQuestion(hub.policy().getNeighbors(), index)));
        return timings;
    }

    private Question createQuestion(int[] subjects, int index) {
        return testbed.client.createQuestion(testbed.members[0], hub.getAsn(), subjects[index % subjects.length]);
    }

    /** Sends questions of both kinds one at a time, in random order. */
    private Timing compare(String name, IntFunction<Question> neighborQuestions) {
        int count = Math.min(MAX_SAMPLE_COUNT, nonNeighbors.length);
        int[] order = testbed.shuffle(IntStream.range(0, 2 * count));
        List<QuestionClient.Reply> replies = testbed.client.askAll(
                IntStream.of(order)
                        .mapToObj(index -> index < count
                                ? neighborQuestions.apply(index)
                                : createQuestion(nonNeighbors, index - count))
                        .toList(),
                1);
        long[] latencies = new long[order.length];
        for (int position = 0; position < order.length; position++) {
            latencies[order[position]] = replies.get(position).latencyNanos();
        }
        long[] neighbor = Arrays.stream(latencies, 0, count).sorted().toArray();
        long[] other = Arrays.stream(latencies, count, 2 * count).sorted().toArray();
        long fasterCount = Arrays.stream(neighbor)
                .map(latency -> Arrays.stream(other)
                        .filter(otherLatency -> latency < otherLatency)
                        .count())
                .sum();
        return new Timing(
                name, count, neighbor[count / 2] / 1e3, other[count / 2] / 1e3, (double) fasterCount / count / count);
    }
}
