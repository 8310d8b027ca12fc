package org.hopproof.lab.history.run;

import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.hopproof.core.path.Asn;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Reason;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.MemberEndpoint;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.lab.history.Event;
import org.hopproof.lab.history.HistoryWriter;
import org.hopproof.log.directory.Directory;
import org.hopproof.transport.AnswerListener;
import org.hopproof.transport.Question;
import org.hopproof.transport.QuestionSender;

/**
 * Members with a host of their own that ask the lab's target networks questions without tokens, and record the outcomes. They
 * ask a few all the time, so that every fault meets a budget in use, and many during a flood. Thread-safe: only one event
 * loop changes the state.
 */
final class Coalition implements AutoCloseable {
    /** The lab lists them as non-members with no links. */
    static final int[] QUERIERS =
            IntStream.range(0, 8).map(offset -> (int) 4_200_000_000L + offset).toArray();

    private static final Duration REFUSAL_TIMEOUT = Duration.ofMinutes(2);
    private static final int PROBE_INTERVAL_MILLIS = 100;
    private static final int FLOOD_INTERVAL_MILLIS = 5;
    private static final int FLOOD_BATCH_SIZE = 500;
    private static final int MAX_OUTSTANDING_COUNT = 8_000;

    private record Pending(Batch batch, int subject) {}

    private final HistoryWriter history;
    private final Supplier<Directory> directories;
    private final SplittableRandom random;
    private final MemberEndpoint endpoint;
    private final EventLoop eventLoop;
    private final QuestionSender sender;
    private final Int2ObjectMap<Pending> pendingByTag = new Int2ObjectOpenHashMap<>();

    /** For each prover, the queriers that its budget has refused. */
    private final Map<Integer, Set<Integer>> refusedQueriers = new ConcurrentHashMap<>();

    private int nextTag;

    Coalition(Lab lab, Supplier<Directory> directories, SplittableRandom random, HistoryWriter history)
            throws IOException {
        this.history = history;
        this.directories = directories;
        this.random = random;
        endpoint = MemberEndpoint.admit(lab, QUERIERS);
        eventLoop = endpoint.getEventLoop();
        AnswerListener listener = new AnswerListener() {
            @Override
            public void onAnswer(int tag, long answerToken, byte[] bytes, int offset, int openingLength) {
                onFailure(tag, Reason.NONE);
            }

            @Override
            public void onFailure(int tag, Reason reason) {
                Pending pending = pendingByTag.remove(tag);
                pending.batch.addOutcome(pending.subject, reason);
            }
        };
        sender = endpoint.createSender(listener);
    }

    /** Starts to ask each of {@code targets} about one neighbor and one random ASN at a time. */
    void startProbes(List<Policy> targets) {
        eventLoop.scheduleWithFixedDelay(
                () -> targets.forEach(target -> sendBatch(target, 2)), 0, PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Returns once each of {@code targets} has refused every querier. Any later answer of theirs breaks P5. */
    void waitForRefusals(List<Policy> targets) throws IOException {
        Polling.waitUntil(
                "the exhaustion of the targets' budgets",
                REFUSAL_TIMEOUT,
                () -> targets.stream()
                        .allMatch(target -> refusedQueriers
                                        .getOrDefault(target.asn(), Set.of())
                                        .size()
                                == QUERIERS.length));
    }

    /** Asks {@code target} up to 100,000 questions a second, and returns after {@code durationMillis}. */
    void floodTarget(Policy target, int durationMillis) throws InterruptedException {
        var timer = eventLoop.scheduleAtFixedRate(
                () -> sendBatch(target, FLOOD_BATCH_SIZE), 0, FLOOD_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        try {
            Thread.sleep(durationMillis);
        } finally {
            timer.cancel(false);
        }
    }

    private void sendBatch(Policy target, int size) {
        if (pendingByTag.size() > MAX_OUTSTANDING_COUNT) {
            return;
        }
        Directory directory = directories.get();
        int proverIndex = directory.findIndex(target.asn());
        Question question = new Question();
        question.querier = QUERIERS[random.nextInt(QUERIERS.length)];
        question.prover = target.asn();
        question.proverEpoch = directory.getEpoch(proverIndex);
        Batch batch = new Batch(question.querier, question.prover, size);
        int[] neighbors = target.getNeighbors();
        for (int count = 0; count < size; count++) {
            question.subject = count == 0
                    ? neighbors[random.nextInt(neighbors.length)]
                    : directory.getAsn((proverIndex + random.nextInt(1, directory.getSize())) % directory.getSize());
            question.subjectEpoch = directory.getEpoch(directory.findIndex(question.subject));
            int tag = nextTag++ & Integer.MAX_VALUE;
            Reason failure = sender.sendQuestion(directory, proverIndex, question, tag);
            if (failure == Reason.NONE) {
                pendingByTag.put(tag, new Pending(batch, question.subject));
            } else {
                batch.countCompletion();
            }
        }
    }

    @Override
    public void close() {
        endpoint.close();
    }

    private final class Batch {
        private final int querier;
        private final int prover;
        private final int sentMillis = history.getNowMillis();
        private final LongArrayList answered = new LongArrayList();
        private final LongArrayList refused = new LongArrayList();
        private final LongArrayList failed = new LongArrayList();
        private int remainingCount;

        Batch(int querier, int prover, int size) {
            this.querier = querier;
            this.prover = prover;
            remainingCount = size;
        }

        void addOutcome(int subject, Reason reason) {
            if (reason == Reason.BUDGET_EXCEEDED) {
                refusedQueriers
                        .computeIfAbsent(prover, key -> ConcurrentHashMap.newKeySet())
                        .add(querier);
            }
            (reason == Reason.NONE ? answered : reason == Reason.BUDGET_EXCEEDED ? refused : failed)
                    .add(Asn.toLong(subject));
            countCompletion();
        }

        void countCompletion() {
            if (--remainingCount == 0 && answered.size() + refused.size() + failed.size() > 0) {
                history.writeEvent(new Event.Questions(
                        Asn.toLong(querier),
                        Asn.toLong(prover),
                        sentMillis,
                        history.getNowMillis(),
                        answered.toLongArray(),
                        refused.toLongArray(),
                        failed.toLongArray()));
            }
        }
    }
}
