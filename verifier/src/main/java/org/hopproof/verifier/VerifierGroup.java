package org.hopproof.verifier;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.hopproof.core.Labels;
import org.hopproof.core.commitment.OwnCommitment;
import org.hopproof.core.policy.AspaRecords;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.log.client.LogView;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Clock;
import org.hopproof.transport.QuestionSender;
import org.hopproof.transport.SealedAnswerSource;
import org.hopproof.verifier.cache.CacheMemory;
import org.hopproof.verifier.cache.HeapBudget;
import org.hopproof.verifier.cache.MemoryLimit;
import org.hopproof.verifier.evaluation.OwnPolicy;
import org.hopproof.verifier.evaluation.Pipeline;
import org.hopproof.verifier.fetch.AnswerSources;
import org.hopproof.verifier.fetch.LogReader;
import org.jspecify.annotations.Nullable;

/**
 * The verifiers of one host. Each may use every event loop. Their home loops are assigned in the order of first use,
 * so that the routers that connect together are spread evenly. Thread-safe.
 */
public final class VerifierGroup {
    private static final double ANSWER_HEAP_SHARE = 0.25;
    private static final double ROUTE_HEAP_SHARE = 0.35;

    private static final List<Reason> QUESTION_FAILURES =
            List.of(Reason.UNREACHABLE, Reason.TIMEOUT, Reason.BAD_PROOF, Reason.BUDGET_EXCEEDED, Reason.OVERLOADED);

    final List<VerifierLoop> loops = new CopyOnWriteArrayList<>();
    private final HeapBudget heapBudget = new HeapBudget(Runtime.getRuntime().maxMemory());
    final CacheMemory answerMemory = new CacheMemory(createLimit(ANSWER_HEAP_SHARE));
    final Supplier<LogView> viewSupplier;
    final Clock clock;
    final MemoryLimit routeMemory = createLimit(ROUTE_HEAP_SHARE);
    private final List<EventLoop> eventLoops;
    private final AtomicInteger assignedCount = new AtomicInteger();
    private volatile AspaRecords aspaRecords = AspaRecords.EMPTY;
    private @Nullable Directory syncedDirectory;

    public VerifierGroup(
            List<EventLoop> eventLoops,
            QuestionSender.Factory senderFactory,
            SealedAnswerSource.Factory sealedFactory,
            Supplier<LogView> viewSupplier,
            Clock clock) {
        // List.copyOf has another class for the two loops of the warm-up, which would discard the compiled callers.
        this.eventLoops = new ArrayList<>(eventLoops);
        this.viewSupplier = viewSupplier;
        this.clock = clock;
        if (eventLoops.size() > Pipeline.MAX_LOOP_COUNT) {
            throw new IllegalArgumentException(
                    "threads is " + eventLoops.size() + "; the limit is " + Pipeline.MAX_LOOP_COUNT);
        }
        for (EventLoop eventLoop : eventLoops) {
            loops.add(new VerifierLoop(
                    new AnswerSources(eventLoop, senderFactory, sealedFactory),
                    loops,
                    eventLoops.size(),
                    new LogReader(viewSupplier, clock),
                    () -> aspaRecords,
                    routeMemory));
        }
    }

    /** Creates the verifier of {@code asn}. {@code commitmentsByEpoch} gives that network's own commitments. */
    public NetworkVerifier createVerifier(int asn, IntFunction<@Nullable OwnCommitment> commitmentsByEpoch) {
        return new NetworkVerifier(asn, new OwnPolicy(asn, commitmentsByEpoch), this);
    }

    /** Returns whether the event loop with {@code loopIndex} has a lookup or a question in flight. The read is racy. */
    public boolean isAwaitingAnswers(int loopIndex) {
        return loops.get(loopIndex).pipeline.getCounters().openLookupCount > 0
                || loops.get(loopIndex).pipeline.getCounters().openQuestionCount > 0;
    }

    public HeapBudget getHeapBudget() {
        return heapBudget;
    }

    /** Replaces the public records of networks without a commitment. Watched routes follow within about a second. */
    public void setAspaRecords(AspaRecords records) {
        aspaRecords = records;
    }

    public AspaRecords getAspaRecords() {
        return aspaRecords;
    }

    /**
     * Makes every event loop take a new directory now. An idle loop would otherwise compare it with the one of its last
     * update, which may be that of the host's start, while its next update waits. Called by one thread at a time.
     */
    @SuppressWarnings("ReferenceEquality")
    public void handleSync(LogView view) {
        if (view.directory() == syncedDirectory) {
            return;
        }
        syncedDirectory = view.directory();
        try {
            loops.forEach(loop -> loop.eventLoop.execute(loop.log::refresh));
        } catch (RejectedExecutionException e) {
            // The host is stopping.
        }
    }

    public VerifierStatistics getStatistics(int connectedHostCount) {
        List<Verdict> verdicts = List.of(Verdict.values());
        List<Reason> reasons = List.of(Reason.values()).subList(Reason.NONE.ordinal() + 1, Reason.values().length);
        return new VerifierStatistics(
                sumByLabel(verdicts, loop -> loop.counters.verdictCounts),
                sumByLabel(reasons, loop -> loop.counters.reasonCounts),
                sumCounter(loop -> loop.pipeline.getCounters().sentQuestionCount),
                sumCounter(loop -> loop.pipeline.getCounters().verifiedAnswerCount),
                sumByLabel(QUESTION_FAILURES, loop -> loop.pipeline.getCounters().failedQuestionCounts),
                sumCounter(loop -> loop.watcher.getWatchedRouteCount()),
                sumCounter(loop -> loop.counters.pushedChangeCount),
                answerMemory.getUsedBytes(),
                routeMemory.getUsedBytes(),
                Math.max(0, routeMemory.getFreeBytes()),
                sumCounter(loop -> loop.counters.unwatchedRouteCount),
                connectedHostCount,
                sumByLabel(verdicts, loop -> loop.counters.lookupCounts),
                sumCounter(loop -> loop.counters.provenLeakCount),
                sumCounter(loop -> loop.counters.leakingRouteCount),
                sumCounter(loop -> loop.counters.blockedHopCount),
                sumByLabel(verdicts, loop -> loop.watcher.routeVerdictCounts));
    }

    /** Returns all event loops, starting at the next home loop. */
    List<EventLoop> rotateEventLoops() {
        List<EventLoop> rotated = new ArrayList<>(eventLoops);
        Collections.rotate(rotated, -assignedCount.getAndIncrement());
        return List.copyOf(rotated);
    }

    VerifierLoop getLoop(EventLoop eventLoop) {
        int index = eventLoops.indexOf(eventLoop);
        if (index < 0) {
            throw new IllegalArgumentException("eventLoop is not one of the verifier's event loops");
        }
        return loops.get(index);
    }

    private MemoryLimit createLimit(double heapShare) {
        return new MemoryLimit((long) (Runtime.getRuntime().maxMemory() * heapShare), heapBudget);
    }

    private long sumCounter(ToLongFunction<VerifierLoop> counter) {
        return loops.stream().mapToLong(counter).sum();
    }

    private Map<String, Long> sumByLabel(List<? extends Enum<?>> labels, Function<VerifierLoop, long[]> counts) {
        Map<String, Long> sums = new LinkedHashMap<>();
        labels.forEach(
                label -> sums.put(Labels.format(label), sumCounter(loop -> counts.apply(loop)[label.ordinal()])));
        return sums;
    }
}
