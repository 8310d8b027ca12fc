package org.hopproof.leaks.filter;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.hopproof.leaks.LeakTracker;
import org.hopproof.leaks.LeakTracker.LeakCopy;
import org.hopproof.node.Host;
import org.hopproof.router.enforcement.EnforcementRules;
import org.hopproof.router.enforcement.Mode;
import org.hopproof.router.enforcement.PrefixKey;
import org.hopproof.router.facts.FactTable;
import org.hopproof.router.facts.FilterSource;
import org.hopproof.router.facts.FilteringRouter;
import org.hopproof.router.facts.LeakGroup;
import org.hopproof.router.facts.RouteFilter;
import org.hopproof.router.facts.RouterInspection;
import org.hopproof.router.facts.RtrRechecks;
import org.jspecify.annotations.Nullable;

/**
 * Feeds one network's {@link FactTable} with copies of its listed leaks and with inspections of its routers, and publishes
 * the result. {@link #updateFilter} runs on the publisher's thread and never waits; the other methods are thread-safe.
 *
 * <p>Both inputs cost time in proportion to the leaks, on other threads. So each pauses for a multiple of its last duration.
 */
public final class NetworkFilter implements FilterSource {
    private static final int PAUSE_FACTOR = 4;
    private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(4);
    private static final long MIN_INSPECTION_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A filter, and the current leaks that it denies. */
    public record Denials(RouteFilter filter, List<LeakGroup> leaks) {}

    private record Published(Denials denials, EnforcementRules rules) {}

    private record RulesChange(EnforcementRules rules, CompletableFuture<Void> completion) {}

    private final int asn;
    private final Host host;
    private final LeakTracker leaks;
    private final Supplier<List<FilteringRouter>> routers;
    private final FactTable table;
    private final RtrRechecks rechecks = new RtrRechecks();
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private final Queue<RulesChange> rulesChanges = new ConcurrentLinkedQueue<>();
    private final CompletableFuture<Void> firstFilter = new CompletableFuture<>();
    private volatile Published published =
            new Published(new Denials(RouteFilter.EMPTY, List.of()), EnforcementRules.DEFAULT);
    private volatile List<RouterInspection> inspections = List.of();

    /** Whether an RTR listener or a watcher has followed the filter, also before a restart. Until then, a router may only be monitored. */
    private volatile boolean isFollowed;

    private List<LeakGroup> groups = List.of();
    private @Nullable CompletableFuture<LeakCopy> pendingCopy;
    private long copiedChangeCount = -1;
    private long copyNanos;
    private Map<LeakGroup.Source, Set<PrefixKey>> releasedPrefixes = Map.of();
    private @Nullable CompletableFuture<List<RouterInspection>> pendingInspections;
    private long inspectionNanos;

    NetworkFilter(int asn, Host host, LeakTracker leaks, Supplier<List<FilteringRouter>> routers) {
        this.asn = asn;
        this.host = host;
        this.leaks = leaks;
        this.routers = routers;
        table = new FactTable(host.getClock());
        copyNanos = host.getClock().getMonotonicNanos();
        inspectionNanos = copyNanos;
    }

    /** Completes once the published filter follows {@code rules}. */
    CompletableFuture<Void> applyRules(EnforcementRules rules) {
        RulesChange change = new RulesChange(rules, new CompletableFuture<>());
        rulesChanges.add(change);
        return change.completion;
    }

    @SuppressWarnings("ReferenceEquality") // An unchanged result of the table is the same instance.
    void updateFilter() {
        long nowNanos = host.getClock().getMonotonicNanos();
        // A failed inspection throws, so it comes before anything is taken from the other inputs.
        boolean hasNewReleases = pollInspections(nowNanos);
        boolean hasNewLeaks = pollLeaks(nowNanos);
        RulesChange change = rulesChanges.poll();
        EnforcementRules rules = change == null ? published.rules : change.rules;
        if (hasNewReleases || hasNewLeaks || change != null) {
            table.setLeaks(groups, rules, releasedPrefixes);
        }
        RouteFilter filter = table.updateFilter(MirrorState.read(host));
        if (filter != published.denials.filter || table.getDeniedLeaks() != published.denials.leaks || change != null) {
            published = new Published(new Denials(filter, table.getDeniedLeaks()), rules);
            listeners.forEach(Runnable::run);
        }
        if (change != null) {
            change.completion.complete(null);
        }
        if (copiedChangeCount >= 0 && rulesChanges.isEmpty()) {
            firstFilter.complete(null);
        }
    }

    /** Returns whether {@link #groups} has changed. {@link #copyNanos} is the time of the pending copy, or of the next. */
    private boolean pollLeaks(long nowNanos) {
        CompletableFuture<LeakCopy> request = pendingCopy;
        if (request == null) {
            if (leaks.getChangeCount(asn) != copiedChangeCount && nowNanos - copyNanos >= 0) {
                copyNanos = nowNanos;
                pendingCopy = leaks.copyLeaks(asn);
            }
            return false;
        }
        if (request.isDone()) {
            pendingCopy = null;
            LeakCopy copy = request.join();
            groups = copy.groups();
            copiedChangeCount = copy.changeCount();
            copyNanos = nowNanos + Math.min(PAUSE_FACTOR * copy.durationNanos(), MAX_PAUSE_NANOS);
            return true;
        }
        // A tracker that hangs on its disk would not report the end of a hold.
        boolean isOverdue = nowNanos - copyNanos > FactTable.GRACE_NANOS && !groups.isEmpty();
        groups = isOverdue ? List.of() : groups;
        return isOverdue;
    }

    /** Returns whether {@link #releasedPrefixes} has changed. */
    private boolean pollInspections(long nowNanos) {
        CompletableFuture<List<RouterInspection>> request = pendingInspections;
        if (request == null && nowNanos - inspectionNanos >= 0) {
            inspectionNanos = nowNanos;
            pendingInspections = inspectRouters();
        }
        if (request == null || !request.isDone()) {
            return false;
        }
        pendingInspections = null;
        inspectionNanos = nowNanos + computeInspectionPause(nowNanos - inspectionNanos);
        inspections = request.join();
        Map<String, Integer> mismatchCounts = inspections.stream()
                .collect(Collectors.toMap(
                        inspection -> inspection.getStatus().address(),
                        RouterInspection::getMismatchCount,
                        Integer::sum));
        if (rechecks.updateRouters(mismatchCounts, nowNanos)) {
            listeners.forEach(Runnable::run);
        }
        Map<LeakGroup.Source, Set<PrefixKey>> released = new HashMap<>();
        inspections.forEach(inspection -> released.putAll(inspection.getReleasedPrefixes()));
        boolean hasChanged = !released.equals(releasedPrefixes);
        releasedPrefixes = released;
        return hasChanged;
    }

    /** {@code durationNanos} includes any time for which the process was stopped, so the pause has a maximum. */
    static long computeInspectionPause(long durationNanos) {
        return Math.max(MIN_INSPECTION_PAUSE_NANOS, Math.min(PAUSE_FACTOR * durationNanos, MAX_PAUSE_NANOS));
    }

    private CompletableFuture<List<RouterInspection>> inspectRouters() {
        Set<LeakGroup.Source> releasedSources = releasedPrefixes.keySet();
        List<CompletableFuture<RouterInspection>> requests = new ArrayList<>();
        for (FilteringRouter router : isFollowed ? routers.get() : List.<FilteringRouter>of()) {
            String session = router.getSessionName();
            List<LeakGroup> routerGroups = groups.stream()
                    .filter(group -> group.session().equals(session))
                    .toList();
            Published current = published;
            requests.add(RouterInspection.readFlags(router, routerGroups)
                    .thenCombineAsync(
                            router.inspectOtherRoutes(),
                            (flags, otherRoutes) -> new RouterInspection(
                                    router.getAddress(),
                                    router.countMissingTokens(),
                                    otherRoutes,
                                    routerGroups,
                                    flags,
                                    current.denials.filter,
                                    current.rules,
                                    releasedSources)));
        }
        return CompletableFuture.allOf(requests.toArray(CompletableFuture<?>[]::new))
                .thenApply(
                        unused -> requests.stream().map(CompletableFuture::join).toList());
    }

    List<RouterInspection> getInspections() {
        return inspections;
    }

    /**
     * Returns the number of routes that differ from {@link #getFilter} at the router with {@code address}, or without one at all
     * routers that have the network's mode.
     */
    public int countMismatches(@Nullable String address) {
        Mode networkMode = published.rules.getMode();
        return inspections.stream()
                .filter(inspection -> address == null
                        ? inspection.getStatus().mode() == networkMode
                        : inspection.getStatus().address().equals(address))
                .mapToInt(RouterInspection::getMismatchCount)
                .sum();
    }

    /** Completes once the filter covers the leaks that were listed when it was opened. */
    public CompletableFuture<Void> whenReady() {
        return firstFilter.copy();
    }

    @Override
    public RouteFilter getFilter(@Nullable String address) {
        return rechecks.applyToFilter(address, getDenials(address).filter);
    }

    /** Returns the filter for a watcher, which reloads it by itself, and the leaks. */
    public Denials getDenials(@Nullable String address) {
        Published current = published;
        Mode mode = address == null ? current.rules.getMode() : current.rules.getRouterMode(address);
        return mode == Mode.ENFORCE
                ? current.denials
                : new Denials(current.denials.filter.withoutPatterns(), List.of());
    }

    void markFollowed() {
        isFollowed = true;
    }

    @Override
    public void addListener(Runnable listener) {
        markFollowed();
        listeners.add(listener);
    }

    @Override
    public void removeListener(Runnable listener) {
        listeners.remove(listener);
    }
}
