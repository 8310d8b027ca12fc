package org.hopproof.verifier;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Answer;
import org.hopproof.verifier.cache.AnswerCache;
import org.hopproof.verifier.cache.CacheLock;
import org.hopproof.verifier.cache.LinkEnd;
import org.hopproof.verifier.evaluation.OwnPolicy;
import org.hopproof.verifier.fetch.LogReader;
import org.hopproof.verifier.fetch.Querier;
import org.hopproof.verifier.path.SharedTokens;
import org.hopproof.verifier.watch.NeighborScan;
import org.hopproof.verifier.watch.NeighborScan.NeighborRole;
import org.hopproof.verifier.watch.PolicyPreview;
import org.hopproof.verifier.watch.PreviewFindings;
import org.hopproof.verifier.watch.RouteTable;
import org.hopproof.verifier.watch.UnansweredLinkScan;
import org.hopproof.verifier.watch.UnansweredLinkScan.ClientLink;
import org.hopproof.verifier.watch.UndecidedScan;
import org.hopproof.verifier.watch.WatchScheduler;
import org.jspecify.annotations.Nullable;

/** The state that one network's sessions share, and that no other network sees. Thread-safe. */
public final class NetworkVerifier implements Verifier, WatchedTable {
    final OwnPolicy ownPolicy;
    final List<Listener> leakListeners = new CopyOnWriteArrayList<>();
    final BlockedHops blockedHops = new BlockedHops();
    volatile long holdMillis = DEFAULT_HOLD_DURATION.toMillis();

    /** The number of route tables, by the name of their client. */
    private final Map<String, Integer> tableCounts = new ConcurrentHashMap<>(0);

    /** The balance of {@link #setClientConnected}, by name. */
    private final Map<String, Integer> connectionCounts = new ConcurrentHashMap<>(0);

    final int asn;
    private final VerifierGroup group;

    // Created at first use, because most networks of a lab never verify.
    private @Nullable List<EventLoop> eventLoops;
    private @Nullable AnswerCache cache;
    private @Nullable Map<VerifierLoop, SharedTokens> sharedTokensByLoop;

    NetworkVerifier(int asn, OwnPolicy ownPolicy, VerifierGroup group) {
        this.asn = asn;
        this.group = group;
        this.ownPolicy = ownPolicy;
    }

    @Override
    public EventLoop getEventLoop() {
        return getEventLoops().get(0);
    }

    @Override
    public synchronized List<EventLoop> getEventLoops() {
        if (eventLoops == null) {
            eventLoops = group.rotateEventLoops();
        }
        return eventLoops;
    }

    @Override
    public VerifierSession openSession(VerdictListener listener) {
        return createClient("").openSession(getEventLoop(), listener);
    }

    synchronized AnswerCache getOrCreateCache() {
        if (cache == null) {
            cache = new AnswerCache(group.answerMemory);
        }
        return cache;
    }

    @Override
    public VerifierClient createClient(String name) {
        AnswerCache shared = getOrCreateCache();
        return (eventLoop, listener) ->
                new Session(this, new Querier(asn, shared, null), name, group.getLoop(eventLoop), listener);
    }

    @Override
    public void setClientConnected(String name, boolean isConnected) {
        addCount(connectionCounts, name, isConnected ? 1 : -1);
    }

    @Override
    public synchronized boolean isCold() {
        return cache == null || cache.getOutcomeCount() == 0;
    }

    /** Forgets half of the cached answers, as a full cache would. */
    public synchronized void evictAnswers() {
        if (cache != null) {
            try (CacheLock lock = new CacheLock()) {
                lock.lockCache(cache);
                cache.evictLinks();
            }
        }
    }

    @Override
    public void addListener(Listener listener) {
        leakListeners.add(listener);
    }

    @Override
    public void removeListener(Listener listener) {
        leakListeners.remove(listener);
    }

    @Override
    public CompletableFuture<Preview> previewPolicy(Policy proposed, int maxChangeCount) {
        PreviewFindings findings = new PreviewFindings(maxChangeCount);
        return visitTables((table, watcher) -> new PolicyPreview(table, watcher, proposed, findings).start())
                .thenApply(routeCounts -> new Preview(
                        routeCounts.stream().mapToLong(Long::longValue).sum(),
                        findings.getChangeCount(),
                        findings.listChanges(),
                        findings.copyRejectedNeighbors(),
                        findings.copyUndecidedNeighbors()));
    }

    @Override
    public CompletableFuture<List<NeighborCount>> countRoutesByNeighbor() {
        return visitTables((table, watcher) -> new NeighborScan(table, watcher).start())
                .thenApply(tableCounts -> {
                    Map<NeighborRole, Long> sums = new HashMap<>();
                    tableCounts.forEach(counts -> counts.forEach((key, count) -> sums.merge(key, count, Long::sum)));
                    List<NeighborCount> result = new ArrayList<>();
                    sums.forEach((key, count) -> result.add(new NeighborCount(key.neighbor(), key.role(), count)));
                    return result;
                });
    }

    @Override
    public CompletableFuture<Long> scanUndecidedPaths(UndecidedScan.Listener listener) {
        return visitTables((table, watcher) -> new UndecidedScan(table, watcher, listener).start())
                .thenApply(routeCounts ->
                        routeCounts.stream().mapToLong(Long::longValue).sum());
    }

    @Override
    public void setHoldDuration(Duration duration) {
        holdMillis = duration.toMillis();
    }

    @Override
    public CompletableFuture<Long> releaseHolds() {
        return visitTables((table, watcher) -> table.releaseHolds())
                .thenApply(
                        counts -> counts.stream().mapToLong(Integer::longValue).sum());
    }

    @Override
    public Set<String> listWatchingClients() {
        return Set.copyOf(tableCounts.keySet());
    }

    @Override
    public Set<String> listConnectedClients() {
        Set<String> names = new HashSet<>(tableCounts.keySet());
        names.addAll(connectionCounts.keySet());
        return names;
    }

    @Override
    public CompletableFuture<Set<ClientLink>> findUnansweredLinks(Set<ClientLink> links) {
        return visitTables((table, watcher) -> new UnansweredLinkScan(table, watcher, links).findLinks())
                .thenApply(sets -> sets.stream().flatMap(Set::stream).collect(Collectors.toSet()));
    }

    void addTableCount(String clientName, int difference) {
        addCount(tableCounts, clientName, difference);
    }

    private static void addCount(Map<String, Integer> counts, String clientName, int difference) {
        counts.merge(clientName, difference, (count, added) -> count + added == 0 ? null : count + added);
    }

    @Override
    public void repeatLeakReports(long sessionId, long[] routeIds) {
        for (VerifierLoop loop : group.loops) {
            loop.eventLoop.execute(() ->
                    loop.watcher.findTables(ownPolicy).forEach(table -> table.repeatLeakReports(sessionId, routeIds)));
        }
    }

    @Override
    public void reportOmittedLeaks(int maxCount) {
        AtomicInteger remainingCount = new AtomicInteger(maxCount);
        for (VerifierLoop loop : group.loops) {
            loop.eventLoop.execute(() -> loop.watcher
                    .findTables(ownPolicy)
                    .forEach(table -> remainingCount.addAndGet(-table.reportOmittedLeaks(remainingCount.get()))));
        }
    }

    @Override
    public CompletableFuture<Update> attachLeakTokens(long sessionId, long routeId, Update update) {
        Update copy = update.copy();
        return visitTables((table, watcher) -> {
                    table.attachLeakTokens(sessionId, routeId, copy);
                    return CompletableFuture.completedFuture(copy);
                })
                .thenApply(unused -> copy);
    }

    @Override
    public List<BlockedHop> listBlockedHops() {
        return blockedHops.listHops(LogReader.toMillis(group.clock.getMonotonicNanos())).stream()
                .filter(hop -> !isAnswered(hop))
                .toList();
    }

    synchronized SharedTokens getSharedTokens(VerifierLoop loop) {
        if (sharedTokensByLoop == null) {
            sharedTokensByLoop = new HashMap<>();
        }
        return sharedTokensByLoop.computeIfAbsent(loop, unused -> new SharedTokens(group.routeMemory));
    }

    private synchronized boolean isAnswered(BlockedHop hop) {
        long word = Objects.requireNonNull(cache).findWord(hop.prover(), hop.subject());
        return LinkEnd.getCurrentAnswer(word, group.viewSupplier.get().directory()) != Answer.NONE;
    }

    /** Calls {@code visitor} for each of this network's route tables, on the table's event loop. */
    private <T> CompletableFuture<List<T>> visitTables(
            BiFunction<RouteTable, WatchScheduler, CompletableFuture<T>> visitor) {
        List<CompletableFuture<List<T>>> loopResults = group.loops.stream()
                .map(loop -> CompletableFuture.supplyAsync(
                                () -> loop.watcher.findTables(ownPolicy).stream()
                                        .map(table -> visitor.apply(table, loop.watcher))
                                        .toList(),
                                loop.eventLoop)
                        .thenCompose(NetworkVerifier::joinAll))
                .toList();
        return joinAll(loopResults)
                .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
    }

    private static <T> CompletableFuture<List<T>> joinAll(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(
                        unused -> futures.stream().map(CompletableFuture::join).toList());
    }
}
