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
 * route, proven or not. It is lost once its session has ended with one, until it reports one again, or has been visible for
 * long enough to have sent its table and no route over the link lacks an answer. Confined to the tracker's thread.
 */
final class IncidentClients {
    /** How long the node waits for a client that may never return. */
    static final long DEPARTURE_TIMEOUT_NANOS = TimeUnit.HOURS.toNanos(1);

    /** A lost client has had {@code visibility} since {@code sinceNanos}. */
    private record Observation(Visibility visibility, long sinceNanos) {}

    private final Object2IntArrayMap<String> routeCountsByKey = new Object2IntArrayMap<>(1);
    private final Map<String, Observation> lostClients = new HashMap<>(0);

    /** Whether a lost client has not returned within the timeout, and no route was reported since. */
    boolean hasTimedOut;

    void addRoute(String clientKey) {
        if (routeCountsByKey.put(clientKey, routeCountsByKey.getInt(clientKey) + 1) == 0) {
            lostClients.remove(clientKey);
            lostClients.remove(ClientMonitor.ALL_ROUTERS);
            hasTimedOut = false;
        }
    }

    void removeRoute(String clientKey) {
        if (routeCountsByKey.put(clientKey, routeCountsByKey.getInt(clientKey) - 1) == 1) {
            routeCountsByKey.removeInt(clientKey);
        }
    }

    void addLostClient(String clientKey, long nowNanos) {
        lostClients.put(clientKey, new Observation(Visibility.INTERRUPTED, nowNanos));
    }

    /**
     * Drops the lost clients that have timed out, or have been visible for {@code tableNanos} and fail {@code mayHaveRoute}.
     * Returns whether there were any.
     */
    boolean resolveLostClients(
            Function<String, Visibility> monitor, Predicate<String> mayHaveRoute, long nowNanos, long tableNanos) {
        lostClients.replaceAll((clientKey, last) -> {
            Visibility visibility = monitor.apply(clientKey);
            return visibility == last.visibility() ? last : new Observation(visibility, nowNanos);
        });
        return lostClients.entrySet().removeIf(client -> {
            Observation last = client.getValue();
            long ageNanos = nowNanos - last.sinceNanos();
            boolean isTimeout = last.visibility() == Visibility.DEPARTED && ageNanos >= DEPARTURE_TIMEOUT_NANOS;
            hasTimedOut |= isTimeout && routeCountsByKey.isEmpty();
            return isTimeout
                    || (last.visibility() == Visibility.VISIBLE
                            && ageNanos >= tableNanos
                            && !mayHaveRoute.test(client.getKey()));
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
