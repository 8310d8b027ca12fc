package org.hopproof.leaks.filter;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.hopproof.leaks.LeakTracker;
import org.hopproof.net.TaskGuard;
import org.hopproof.node.Host;
import org.hopproof.node.Node;
import org.hopproof.router.enforcement.Enforcement;
import org.hopproof.router.facts.FilteringRouter;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the import filters of a host's networks current, on one thread. A network costs nothing until its filter is first
 * asked for, and then only in proportion to its leaks. Thread-safe.
 */
public final class FilterPublisher implements AutoCloseable {
    private static final int POLL_MILLIS = 20;

    private final ScheduledExecutorService executor =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("route-filters", true));
    private final Map<Integer, NetworkFilter> filtersByAsn = new ConcurrentHashMap<>();
    private final Host host;
    private final LeakTracker leaks;
    private final Enforcement enforcement;
    private final IntFunction<List<FilteringRouter>> routers;
    private volatile @Nullable WatcherMarkers markers;

    /** @param routers returns the connected ones of a network */
    public FilterPublisher(
            Host host, LeakTracker leaks, Enforcement enforcement, IntFunction<List<FilteringRouter>> routers) {
        this.routers = routers;
        this.host = host;
        this.leaks = leaks;
        this.enforcement = enforcement;
    }

    /** Starts to follow the leaks of {@code asn}, a network of this host, unless it already does. */
    public NetworkFilter openFilter(int asn) {
        return filtersByAsn.computeIfAbsent(asn, key -> {
            NetworkFilter filter = new NetworkFilter(asn, host, leaks, () -> routers.apply(asn));
            enforcement.addRouter(asn, new FilterReport(filter));
            executor.scheduleWithFixedDelay(
                    TaskGuard.guardTask(filter::updateFilter), 0, POLL_MILLIS, TimeUnit.MILLISECONDS);
            return filter;
        });
    }

    /** Inspects the routers of each network that has had a watcher, and from now on records those in {@code dataDirectory}. */
    public void restoreWatchers(Path dataDirectory) {
        WatcherMarkers saved = new WatcherMarkers(dataDirectory);
        markers = saved;
        for (Node node : host.getNodes()) {
            if (saved.hasMarker(node.getAsn())) {
                openFilter(node.getAsn()).markFollowed();
            }
        }
    }

    /** Follows a request that only a watcher sends. */
    public void recordWatcher(int asn) {
        openFilter(asn).markFollowed();
        WatcherMarkers saved = markers;
        if (saved != null) {
            saved.addMarker(asn);
        }
    }

    @Override
    public void close() {
        WatcherMarkers saved = markers;
        if (saved != null) {
            saved.close();
        }
        executor.shutdownNow();
    }
}
