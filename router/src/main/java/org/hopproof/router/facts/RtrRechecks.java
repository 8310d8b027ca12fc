package org.hopproof.router.facts;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a router whose routes differ from its RTR records check them again. BIRD 3 misses a change of the facts for the routes that
 * a running check has passed, and RTR has no request for another. So a pattern that denies nothing is added or removed.
 *
 * <p>One thread calls {@link #updateRouters}; {@link #applyToFilter} is thread-safe.
 */
public final class RtrRechecks {
    /** Both ASNs are reserved (RFC 6793, RFC 7300). A pattern of two facts is in the tables for every kind of session. */
    private static final LeakPattern UNUSED_PATTERN =
            new LeakPattern(new Fact(23_456, 65_535), new Fact(23_456, 65_535));

    private final Map<String, ReloadSchedule> schedulesByAddress = new HashMap<>();
    private final Set<String> addressesWithPattern = ConcurrentHashMap.newKeySet();

    /** Takes the mismatches of each connected router, and returns whether {@link #applyToFilter} has changed for one. */
    public boolean updateRouters(Map<String, Integer> mismatchCountsByAddress, long nowNanos) {
        schedulesByAddress.keySet().retainAll(mismatchCountsByAddress.keySet());
        boolean hasChanged = false;
        for (Map.Entry<String, Integer> router : mismatchCountsByAddress.entrySet()) {
            ReloadSchedule schedule =
                    schedulesByAddress.computeIfAbsent(router.getKey(), address -> new ReloadSchedule());
            if (schedule.isReloadDue(router.getValue(), nowNanos)) {
                hasChanged = true;
                if (!addressesWithPattern.remove(router.getKey())) {
                    addressesWithPattern.add(router.getKey());
                }
            }
        }
        return hasChanged;
    }

    /** Returns what the router at {@code address} gets over RTR for {@code filter}. */
    public RouteFilter applyToFilter(@Nullable String address, RouteFilter filter) {
        if (address == null || !addressesWithPattern.contains(address)) {
            return filter;
        }
        return new RouteFilter(
                filter.isFresh(),
                Stream.concat(filter.patterns().stream(), Stream.of(UNUSED_PATTERN))
                        .sorted()
                        .toList(),
                filter.keptRoutes());
    }
}
