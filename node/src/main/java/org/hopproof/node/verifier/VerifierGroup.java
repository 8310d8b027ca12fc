package org.hopproof.node.verifier;

import io.netty.channel.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.hopproof.core.Labels;
import org.hopproof.core.policy.AspaRecords;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.log.client.LogView;
import org.hopproof.net.Clock;
import org.hopproof.node.prover.CommittedPolicy;
import org.hopproof.node.transport.QuestionSender;
import org.jspecify.annotations.Nullable;

/**
 * The verifiers of one host, dealt out to the event loops of its transport in the order of first use, so that the
 * routers that connect together are spread evenly. Each event loop has its own connections, so a question and its
 * answer never change threads. Thread-safe.
 */
public final class VerifierGroup {
    private static final double ANSWER_HEAP_SHARE = 0.25;
    private static final double ROUTE_HEAP_SHARE = 0.35;

    private static final List<Reason> QUESTION_FAILURES =
            List.of(Reason.UNREACHABLE, Reason.TIMEOUT, Reason.BAD_PROOF, Reason.BUDGET_EXCEEDED, Reason.OVERLOADED);

    private final QuestionSender.Factory senders;
    private final Supplier<LogView> viewSupplier;
    private final Clock clock;
    private final VerifierSettings settings;
    private final List<EventLoop> eventLoops;
    private final List<VerifierShard> shards = new CopyOnWriteArrayList<>();
    private final MemoryLimit answerMemory = createLimit(ANSWER_HEAP_SHARE);
    private final MemoryLimit routeMemory = createLimit(ROUTE_HEAP_SHARE);
    private int assignedCount;
    private volatile AspaRecords aspaRecords = AspaRecords.EMPTY;

    public VerifierGroup(
            List<EventLoop> eventLoops,
            QuestionSender.Factory senders,
            Supplier<LogView> viewSupplier,
            Clock clock,
            VerifierSettings settings) {
        this.senders = senders;
        this.viewSupplier = viewSupplier;
        this.clock = clock;
        this.settings = settings;
        this.eventLoops = eventLoops;
    }

    /** Creates the verifier of {@code asn}. {@code commitmentsByEpoch} gives that network's own commitments. */
    public synchronized Verifier createVerifier(int asn, IntFunction<@Nullable CommittedPolicy> commitmentsByEpoch) {
        if (shards.size() < eventLoops.size()) {
            EventLoop eventLoop = eventLoops.get(shards.size());
            VerifierShard shard = new VerifierShard(
                    eventLoop,
                    viewSupplier,
                    clock,
                    listener -> senders.createSender(eventLoop, listener),
                    settings,
                    routeMemory);
            shards.add(shard);
            eventLoop.execute(shard::start);
        }
        return new NetworkVerifier(asn, this::takeNextShard, new LinkCache(answerMemory), commitmentsByEpoch);
    }

    public VerifierStatistics getStatistics(int connectedHostCount) {
        List<Reason> reasons = List.of(Reason.values()).subList(Reason.NONE.ordinal() + 1, Reason.values().length);
        return new VerifierStatistics(
                sumByLabel(List.of(Verdict.values()), counters -> counters.verdictCounts),
                sumByLabel(reasons, counters -> counters.reasonCounts),
                sumCounter(counters -> counters.sentQuestionCount),
                sumCounter(counters -> counters.verifiedAnswerCount),
                sumByLabel(QUESTION_FAILURES, counters -> counters.failedQuestionCounts),
                sumCounter(counters -> counters.watchedRouteCount),
                sumCounter(counters -> counters.pushedChangeCount),
                answerMemory.getUsedBytes(),
                routeMemory.getUsedBytes(),
                connectedHostCount,
                sumByLabel(List.of(Verdict.values()), counters -> counters.lookupCounts),
                sumCounter(counters -> counters.provenLeakCount),
                sumCounter(counters -> counters.leakingRouteCount));
    }

    /** Returns the watched routes of a verifier of this group. */
    public static WatchedTable getWatchedTable(Verifier verifier) {
        return ((NetworkVerifier) verifier).leaks;
    }

    /** Replaces the public records that stand in for non-members. */
    public void setAspaRecords(AspaRecords records) {
        aspaRecords = records;
    }

    public AspaRecords getAspaRecords() {
        return aspaRecords;
    }

    private synchronized VerifierShard takeNextShard() {
        return shards.get(assignedCount++ % shards.size());
    }

    private static MemoryLimit createLimit(double heapShare) {
        return new MemoryLimit((long) (Runtime.getRuntime().maxMemory() * heapShare));
    }

    private long sumCounter(ToLongFunction<VerifierCounters> counter) {
        return shards.stream().map(shard -> shard.counters).mapToLong(counter).sum();
    }

    private Map<String, Long> sumByLabel(List<? extends Enum<?>> labels, Function<VerifierCounters, long[]> counts) {
        Map<String, Long> sums = new LinkedHashMap<>();
        labels.forEach(label ->
                sums.put(Labels.format(label), sumCounter(counters -> counts.apply(counters)[label.ordinal()])));
        return sums;
    }
}
