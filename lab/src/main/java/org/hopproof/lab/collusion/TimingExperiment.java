package org.hopproof.lab.collusion;

import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.hopproof.lab.collusion.CollusionReport.Timing;
import org.hopproof.prover.budget.BudgetReport;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.transport.Question;

/**
 * Tests whether latency distinguishes the hub's neighbors from free non-neighbors. Free questions are unlimited, so each sample
 * is a burst of one question, which adds up any difference in the prover's work.
 */
final class TimingExperiment {
    private static final int SAMPLE_COUNT = 40;
    private static final int BURST_SIZE = 400;

    private final Testbed testbed;
    private final int[] nonNeighbors;

    TimingExperiment(Testbed testbed) {
        this.testbed = testbed;
        nonNeighbors = IntStream.generate(() -> testbed.drawNonNeighbor(testbed.hub.asn()))
                .limit(SAMPLE_COUNT)
                .toArray();
    }

    /** Returns the comparisons for customers and peers, and then the control. */
    List<Timing> compareLatencies() throws IOException {
        // Once paid for, every non-neighbor of the samples is free.
        BudgetSettings unlimited = new BudgetSettings(BudgetSettings.MAX_LIMIT, BudgetSettings.MAX_LIMIT, null);
        testbed.createOperatorClient(testbed.hub.asn())
                .send(HttpMethod.PUT, "budget/settings", unlimited, BudgetReport.class);
        testbed.client.sendQuestions(
                IntStream.range(0, SAMPLE_COUNT)
                        .mapToObj(index -> createQuestion(nonNeighbors, index))
                        .toList(),
                1);
        int[] customers = testbed.shuffle(IntStream.of(testbed.hub.customers()));
        List<Timing> timings = List.of(
                compareWithNonNeighbors("customer", false, index -> createQuestion(customers, index)),
                compareWithNonNeighbors("peer", false, index -> createQuestion(testbed.hub.peers(), index)),
                compareWithNonNeighbors("customer with a token, from a stored opening", true, index -> {
                    Question question = createQuestion(customers, index);
                    question.setLinkToken(testbed.lab.getLinkToken(question.prover, question.subject));
                    return question;
                }));
        testbed.createOperatorClient(testbed.hub.asn())
                .send(HttpMethod.DELETE, "budget/settings", null, BudgetReport.class);
        return timings;
    }

    private Question createQuestion(int[] subjects, int index) {
        return testbed.client.createQuestion(
                testbed.getQuerier(0), testbed.hub.asn(), subjects[index % subjects.length]);
    }

    /** Sends the bursts of both kinds in random order, so that other load on the machine favors neither. */
    private Timing compareWithNonNeighbors(String name, boolean isControl, IntFunction<Question> neighborQuestions) {
        long[] burstNanos = new long[2 * SAMPLE_COUNT];
        for (int index : testbed.shuffle(IntStream.range(0, burstNanos.length))) {
            Question question =
                    index < SAMPLE_COUNT ? neighborQuestions.apply(index) : createQuestion(nonNeighbors, index);
            long startNanos = System.nanoTime();
            testbed.client.sendQuestions(Collections.nCopies(BURST_SIZE, question), BURST_SIZE);
            burstNanos[index] = System.nanoTime() - startNanos;
        }
        long[] neighbor = Arrays.stream(burstNanos, 0, SAMPLE_COUNT).sorted().toArray();
        long[] other = Arrays.stream(burstNanos, SAMPLE_COUNT, burstNanos.length)
                .sorted()
                .toArray();
        long fasterCount = Arrays.stream(neighbor)
                .map(nanos -> Arrays.stream(other)
                        .filter(otherNanos -> nanos < otherNanos)
                        .count())
                .sum();
        double fasterShare = (double) fasterCount / SAMPLE_COUNT / SAMPLE_COUNT;
        // The standard error of the Mann-Whitney statistic for two samples of one distribution.
        double standardError = Math.sqrt((2.0 * SAMPLE_COUNT + 1) / 12) / SAMPLE_COUNT;
        return new Timing(
                name,
                isControl,
                neighbor[SAMPLE_COUNT / 2] / 1e3 / BURST_SIZE,
                other[SAMPLE_COUNT / 2] / 1e3 / BURST_SIZE,
                fasterShare,
                Math.abs(fasterShare - 0.5) / standardError);
    }
}
