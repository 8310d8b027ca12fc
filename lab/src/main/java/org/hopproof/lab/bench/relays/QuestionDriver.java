package org.hopproof.lab.bench.relays;

import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import org.HdrHistogram.Histogram;
import org.hopproof.core.crypto.LaneSelector;
import org.hopproof.core.proof.LeafAddress;
import org.hopproof.core.sealed.AnswerBatch;
import org.hopproof.core.verdict.Reason;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.directory.Directory;
import org.hopproof.transport.AnswerListener;
import org.hopproof.transport.Question;
import org.hopproof.transport.QuestionSender;

/**
 * Makes the simulated hosts of one event loop ask each other, and verifies every opening. Each asks a few fixed
 * provers, because the first question of a pair costs both ends a key agreement. Runs one phase at a time, on that loop.
 */
final class QuestionDriver implements AnswerListener {
    private static final int PROVERS_PER_HOST = 2;
    private static final int MAX_CONTACT_WINDOW = 32;

    /** Tags wrap here, far above the questions that can be outstanding within their timeout. */
    private static final int TAG_COUNT = 1 << 20;

    private record Pair(QuestionSender sender, int querier, int prover) {}

    private final EventLoop eventLoop;
    private final LogMirror mirror;
    private final SplittableRandom random;
    private final Question question = new Question();
    private final AnswerBatch verifier = new AnswerBatch(LaneSelector.Mode.SCALAR);
    private final LeafAddress address = new LeafAddress();

    /** The pairs of simulated hosts, then those with the real host as prover. */
    private final List<Pair> pairs = new ArrayList<>();

    private final int simulatedPairCount;
    private final int[] pairIndexByTag = new int[TAG_COUNT];
    private final long[] dueNanosByTag = new long[TAG_COUNT];
    private Histogram latencies = new Histogram(2);
    private IntConsumer failureListener = pairIndex -> {};
    private long sentCount;
    private long failedCount;
    private long wrongCount;

    /** {@code hostCount} is the number of simulated hosts in all processes. */
    QuestionDriver(EventLoop eventLoop, List<SimulatedHost> hosts, int hostCount, LogMirror mirror, long seed) {
        this.eventLoop = eventLoop;
        this.mirror = mirror;
        random = new SplittableRandom(seed);
        List<Pair> realPairs = new ArrayList<>();
        for (SimulatedHost host : hosts) {
            QuestionSender sender = host.endpoint.createSender(eventLoop, this);
            random.ints(PROVERS_PER_HOST, 0, hostCount)
                    .forEach(offset -> pairs.add(new Pair(sender, host.asn, Hierarchy.ROOT_ASN + offset)));
            realPairs.add(new Pair(sender, host.asn, Hierarchy.VERIFIER_ASN));
        }
        simulatedPairCount = pairs.size();
        pairs.addAll(realPairs);
    }

    /** Asks until every pair has had an answer. The real host then has a session from each host, as in production. */
    CompletableFuture<StepResult> contactProvers() {
        IntArrayFIFOQueue unanswered = new IntArrayFIFOQueue();
        for (int pairIndex = 0; pairIndex < pairs.size(); pairIndex++) {
            unanswered.enqueue(pairIndex);
        }
        return runPhase(unanswered::enqueue, () -> {
            for (long free = MAX_CONTACT_WINDOW - countOutstanding(); free > 0 && !unanswered.isEmpty(); free--) {
                sendQuestion(unanswered.dequeueInt(), System.nanoTime());
            }
            return unanswered.isEmpty();
        });
    }

    /** Offers questions open-loop between random pairs. Latency counts from the scheduled time. */
    CompletableFuture<StepResult> offerQuestions(double questionsPerSecond, int seconds) {
        long startNanos = System.nanoTime();
        long totalCount = (long) (questionsPerSecond * seconds);
        return runPhase(pairIndex -> {}, () -> {
            for (long nowNanos = System.nanoTime(); sentCount < totalCount; ) {
                long dueNanos = startNanos + (long) (sentCount * 1e9 / questionsPerSecond);
                if (dueNanos - nowNanos > 0) {
                    return false;
                }
                sendQuestion(random.nextInt(simulatedPairCount), dueNanos);
            }
            return true;
        });
    }

    /** Runs {@code step} each millisecond, until it returns true and no question is outstanding. */
    private CompletableFuture<StepResult> runPhase(IntConsumer newFailureListener, BooleanSupplier step) {
        CompletableFuture<StepResult> result = new CompletableFuture<>();
        eventLoop.execute(() -> {
            failureListener = newFailureListener;
            latencies = new Histogram(2);
            sentCount = 0;
            failedCount = 0;
            wrongCount = 0;
            Future<?> ticks = eventLoop.scheduleWithFixedDelay(
                    () -> {
                        if (step.getAsBoolean() && countOutstanding() == 0) {
                            result.complete(StepResult.of(sentCount, wrongCount, latencies));
                        }
                    },
                    0,
                    1,
                    TimeUnit.MILLISECONDS);
            result.whenComplete((stepResult, failure) -> ticks.cancel(false));
        });
        return result;
    }

    private long countOutstanding() {
        return sentCount - latencies.getTotalCount() - failedCount - wrongCount;
    }

    private void sendQuestion(int pairIndex, long dueNanos) {
        Pair pair = pairs.get(pairIndex);
        int tag = (int) (sentCount++ % TAG_COUNT);
        pairIndexByTag[tag] = pairIndex;
        dueNanosByTag[tag] = dueNanos;
        Directory directory = mirror.getView().directory();
        int proverIndex = directory.findIndex(pair.prover);
        question.querier = pair.querier;
        question.prover = pair.prover;
        question.subject = Hierarchy.getProvider(pair.prover);
        question.proverEpoch = directory.getEpoch(proverIndex);
        Reason reason = pair.sender.sendQuestion(directory, proverIndex, question, tag);
        if (reason != Reason.NONE) {
            onFailure(tag, reason);
        }
    }

    @Override
    public void onAnswer(int tag, long answerToken, byte[] bytes, int offset, int openingLength) {
        Directory directory = mirror.getView().directory();
        int prover = pairs.get(pairIndexByTag[tag]).prover;
        int proverIndex = directory.findIndex(prover);
        int subject = Hierarchy.getProvider(prover);
        directory.locateLeaf(proverIndex, directory.findIndex(subject), address);
        verifier.addLiveAnswer(address, bytes, offset + PEER_FIELDS_LENGTH, openingLength);
        if (verifier.openAnswers() == 1) {
            StepResult.recordLatency(latencies, dueNanosByTag[tag]);
        } else {
            wrongCount++;
        }
    }

    @Override
    public void onFailure(int tag, Reason reason) {
        failedCount++;
        failureListener.accept(pairIndexByTag[tag]);
    }
}
