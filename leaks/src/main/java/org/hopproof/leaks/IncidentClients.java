package org.hopproof.leaks;

import it.unimi.dsi.fastutil.objects.Object2IntArrayMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.hopproof.leaks.ClientMonitor.Visibility;

/**
 * The routers and stream clients that may have routes of one incident. A client is present while the node watches such a
 * route, proven or not. It is lost once its session has ended with one, until it has sent its table and no missing answer may
 * hide a leak on the link. The table counts as sent once the client has been visible for long enough, or has reported a leak on
 * the link and ended it. Confined to the tracker's thread.
 */
final class IncidentClients {
    /** How long the node waits for a client that may never return. */
    static final long DEPARTURE_TIMEOUT_NANOS = TimeUnit.HOURS.toNanos(1);

    /** A lost client has had {@code visibility} since {@code sinceNanos}. {@code hasReported}: a route, since its loss. */
    private record Observation(Visibility visibility, long sinceNanos, boolean hasReported) {}

    private final Object2IntArrayMap<String> routeCountsByKey = new Object2IntArrayMap<>(1);
    private final Map<String, Observation> lostClients = new HashMap<>(0);

    /** Whether a lost client has not returned within the timeout, and no route was reported since. */
    boolean hasTimedOut;

    void addRoute(String clientKey) {
        if (routeCountsByKey.put(clientKey, routeCountsByKey.getInt(clientKey) + 1) == 0) {
            Observation routers = lostClients.remove(ClientMonitor.ALL_ROUTERS);
            Observation last = lostClients.getOrDefault(clientKey, routers);
            if (last != null) {
                lostClients.put(clientKey, new Observation(last.visibility(), last.sinceNanos(), true));
            }
            hasTimedOut = false;
        }
    }

    void removeRoute(String clientKey) {
        if (routeCountsByKey.put(clientKey, routeCountsByKey.getInt(clientKey) - 1) == 1) {
            routeCountsByKey.removeInt(clientKey);
        }
    }

    void addLostClient(String clientKey, long nowNanos) {
        lostClients.put(clientKey, new Observation(Visibility.INTERRUPTED, nowNanos, false));
    }

    /**
     * Drops the lost clients that have timed out, or have sent their table and fail {@code mayHaveRoute}. A table takes
     * {@code tableNanos}. Returns whether there were any.
     */
    boolean resolveLostClients(
            Function<String, Visibility> monitor, Predicate<String> mayHaveRoute, long nowNanos, long tableNanos) {
        lostClients.replaceAll((clientKey, last) -> {
            Visibility visibility = monitor.apply(clientKey);
            return visibility == last.visibility() ? last : new Observation(visibility, nowNanos, last.hasReported());
        });
        return lostClients.entrySet().removeIf(client -> {
            Observation last = client.getValue();
            long ageNanos = nowNanos - last.sinceNanos();
            boolean isTimeout = last.visibility() == Visibility.DEPARTED && ageNanos >= DEPARTURE_TIMEOUT_NANOS;
            hasTimedOut |= isTimeout && routeCountsByKey.isEmpty();
            boolean hasSentTable =
                    ageNanos >= tableNanos || (last.hasReported() && !routeCountsByKey.containsKey(client.getKey()));
            return isTimeout
                    || (last.visibility() == Visibility.VISIBLE && hasSentTable && !mayHaveRoute.test(client.getKey()));
        });
    }

    boolean isEmpty() {
        return routeCountsByKey.isEmpty() && lostClients.isEmpty();
    }

    List<String> listKeys() {
        return Stream.concat(routeCountsByKey.keySet().stream(), lostClients.keySet().stream())
                .distinct()
                .toList();
    }
}
