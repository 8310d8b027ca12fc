package org.hopproof.router.facts;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.path.Update;
import org.hopproof.net.Clock;
import org.hopproof.router.enforcement.EnforcementRules;
import org.hopproof.router.enforcement.PrefixKey;
import org.hopproof.router.facts.RouteFilter.KeptRoute;

/**
 * Turns one network's current leaks into the {@link RouteFilter} of its routers. It has no thread and does no I/O. Not
 * thread-safe.
 *
 * <p>A pattern is in the filter in these states:
 *
 * <pre>
 *                 its epochs are current   an epoch has changed         the log is stale
 * a leak needs it yes                      for 23 s, or until reproven  yes, since the leak is held
 * no leak does    for 23 s                 no                           no
 * </pre>
 *
 * The lower row spares routers a pass over their tables whenever a leak flaps, or is announced again with its tag.
 *
 * <p>A route that is exempt or over the limit needs no pattern. If the other patterns deny it, it becomes a {@link
 * KeptRoute}. Past {@link #MAX_KEPT_ROUTE_COUNT} of those, the facts that deny the most of them are withheld instead.
 */
public final class FactTable {
    /** Past it, the patterns with the most routes are taken. */
    public static final int MAX_PATTERN_COUNT = 4096;

    public static final int MAX_KEPT_ROUTE_COUNT = 10_000;

    /** As long as a verdict may outlast its epoch. */
    public static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(23);

    /** One state of the host's mirror and public records. */
    public interface LogState {
        boolean isUsable();

        /** Returns the time since the sync that showed this state. */
        long getAgeNanos();

        /** Returns whether {@code fact} still follows from {@code epoch}, which may be {@link LeakProof#PUBLIC_RECORD}. */
        boolean isCurrent(Fact fact, int epoch);
    }

    private static final class Entry {
        final Set<LeakProof> proofs = new HashSet<>(2);
        int routeCount;
        long neededNanos;
        long confirmedNanos;
        boolean isActive;

        Entry(long nowNanos) {
            confirmedNanos = nowNanos;
        }
    }

    private record KeptGroup(LeakGroup group, List<PrefixKey> prefixes) {}

    private final Clock clock;
    private final Map<LeakPattern, Entry> entries = new HashMap<>();
    private final List<KeptGroup> keptGroups = new ArrayList<>();

    /** The leaks without their kept routes. */
    private final List<LeakGroup> enforcedGroups = new ArrayList<>();

    private List<LeakGroup> deniedLeaks = List.of();
    private RouteFilter filter = RouteFilter.EMPTY;
    private boolean hasChanged;

    public FactTable(Clock clock) {
        this.clock = clock;
    }

    /**
     * Replaces the inputs.
     *
     * @param releasedPrefixes as {@link UnroutedLimit} returns them
     */
    public void setLeaks(
            List<LeakGroup> groups, EnforcementRules rules, Map<LeakGroup.Source, Set<PrefixKey>> releasedPrefixes) {
        long nowNanos = clock.getMonotonicNanos();
        for (Entry entry : entries.values()) {
            entry.neededNanos = entry.routeCount > 0 ? nowNanos : entry.neededNanos;
            entry.routeCount = 0;
        }
        keptGroups.clear();
        enforcedGroups.clear();
        for (LeakGroup group : groups) {
            List<PrefixKey> kept =
                    findKeptPrefixes(group, rules, releasedPrefixes.getOrDefault(group.getSource(), Set.of()));
            if (!kept.isEmpty()) {
                keptGroups.add(new KeptGroup(group, kept));
            }
            if (kept.size() < group.prefixes().size()) {
                Entry entry = entries.computeIfAbsent(group.proof().pattern(), pattern -> new Entry(nowNanos));
                if (entry.routeCount == 0) {
                    entry.proofs.clear();
                }
                entry.proofs.add(group.proof());
                entry.routeCount += group.prefixes().size() - kept.size();
                enforcedGroups.add(kept.isEmpty() ? group : group.withoutPrefixes(Set.copyOf(kept)));
            }
        }
        for (KeptGroup kept : keptGroups) {
            entries.computeIfPresent(kept.group.proof().pattern(), (key, entry) -> entry.routeCount > 0 ? entry : null);
        }
        hasChanged = true;
    }

    private static List<PrefixKey> findKeptPrefixes(LeakGroup group, EnforcementRules rules, Set<PrefixKey> released) {
        if (!rules.hasExemptions() && released.isEmpty()) {
            return List.of();
        }
        Update route = group.route().copy();
        return group.prefixes().stream()
                .filter(prefix -> {
                    prefix.copyTo(route);
                    return released.contains(prefix) || rules.findExemption(route, group.leaker()) != null;
                })
                .toList();
    }

    /** Applies the clock and {@code log}, and returns the filter: the same instance for as long as it is equal. */
    public RouteFilter updateFilter(LogState log) {
        long nowNanos = clock.getMonotonicNanos();
        entries.values().removeIf(entry -> !updateEntry(entry, log, nowNanos));
        if (hasChanged || filter.isFresh() != log.isUsable()) {
            hasChanged = false;
            RouteFilter newFilter = createFilter(log.isUsable());
            filter = newFilter.equals(filter) ? filter : newFilter;
            Set<LeakPattern> patterns = new HashSet<>(filter.patterns());
            deniedLeaks = enforcedGroups.stream()
                    .filter(group -> patterns.contains(group.proof().pattern()))
                    .toList();
        }
        return filter;
    }

    /** Returns the leaks that the last filter has a pattern for, without kept routes. */
    public List<LeakGroup> getDeniedLeaks() {
        return deniedLeaks;
    }

    /** Returns false if the entry has no further use. */
    private boolean updateEntry(Entry entry, LogState log, long nowNanos) {
        boolean isCurrent = log.isUsable() && entry.proofs.stream().anyMatch(proof -> isCurrent(proof, log));
        if (isCurrent) {
            entry.confirmedNanos = nowNanos - log.getAgeNanos();
        } else if (!log.isUsable() && entry.isActive) {
            entry.confirmedNanos = nowNanos;
        }
        boolean isActive = entry.routeCount > 0
                ? isCurrent || nowNanos - entry.confirmedNanos < GRACE_NANOS
                : isCurrent && nowNanos - entry.neededNanos < GRACE_NANOS;
        hasChanged |= isActive != entry.isActive;
        entry.isActive = isActive;
        return isActive || entry.routeCount > 0;
    }

    private static boolean isCurrent(LeakProof proof, LogState log) {
        Fact notDown = proof.pattern().notDown();
        return log.isCurrent(proof.pattern().notUp(), proof.notUpEpoch())
                && (notDown == null || log.isCurrent(notDown, proof.notDownEpoch()));
    }

    private RouteFilter createFilter(boolean isFresh) {
        List<LeakPattern> patterns = entries.entrySet().stream()
                .filter(entry -> entry.getValue().isActive)
                .sorted(Comparator.<Map.Entry<LeakPattern, Entry>>comparingInt(entry -> -entry.getValue().routeCount)
                        .thenComparing(Map.Entry::getKey))
                .limit(MAX_PATTERN_COUNT)
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
        while (true) {
            Set<Fact> facts = new RouteFilter(isFresh, patterns, List.of()).collectFacts();
            Map<Fact, Set<KeptRoute>> deniedRoutes = findDeniedRoutes(facts);
            Set<Fact> withheldFacts = selectWithheldFacts(deniedRoutes);
            if (withheldFacts.isEmpty()) {
                Set<KeptRoute> keptRoutes = new TreeSet<>(KeptRoute.ORDER);
                deniedRoutes.values().forEach(keptRoutes::addAll);
                return new RouteFilter(isFresh, patterns, List.copyOf(keptRoutes));
            }
            patterns = patterns.stream()
                    .filter(pattern -> pattern.streamFacts().noneMatch(withheldFacts::contains))
                    .toList();
        }
    }

    private Map<Fact, Set<KeptRoute>> findDeniedRoutes(Set<Fact> facts) {
        Map<Fact, Set<KeptRoute>> deniedRoutes = new HashMap<>();
        for (KeptGroup kept : keptGroups) {
            Fact fact = kept.group.findDenyingFact(facts);
            if (fact != null) {
                Set<KeptRoute> routes = deniedRoutes.computeIfAbsent(fact, key -> new HashSet<>());
                kept.prefixes.forEach(prefix -> routes.add(new KeptRoute(prefix, kept.group.getFirstAsn())));
            }
        }
        return deniedRoutes;
    }

    private static Set<Fact> selectWithheldFacts(Map<Fact, Set<KeptRoute>> deniedRoutes) {
        List<Map.Entry<Fact, Set<KeptRoute>>> smallestFirst = new ArrayList<>(deniedRoutes.entrySet());
        smallestFirst.sort(Comparator.<Map.Entry<Fact, Set<KeptRoute>>>comparingInt(
                        entry -> entry.getValue().size())
                .thenComparing(Map.Entry::getKey));
        Set<Fact> withheldFacts = new HashSet<>();
        int routeCount = 0;
        for (Map.Entry<Fact, Set<KeptRoute>> entry : smallestFirst) {
            routeCount += entry.getValue().size();
            if (routeCount > MAX_KEPT_ROUTE_COUNT) {
                withheldFacts.add(entry.getKey());
            }
        }
        return withheldFacts;
    }
}
