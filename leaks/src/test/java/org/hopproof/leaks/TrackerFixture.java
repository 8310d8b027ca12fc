package org.hopproof.leaks;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.HopType;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.formats.text.PrefixText;
import org.hopproof.net.Clock;
import org.hopproof.verifier.WatchedTable;
import org.hopproof.verifier.WatchedTable.RouteReport;
import org.hopproof.verifier.cache.HeapBudget;

/** A tracker of one network, whose clients are always visible. Its clock is {@code nowSeconds}. */
final class TrackerFixture implements AutoCloseable {
    static final int VERIFIER = 9;
    static final int HOLD_DOWN_SECONDS = 60;
    static final LeakQuery ALL = new LeakQuery(0, 0, 0, null, null, null, 1000);

    private static final int NEIGHBOR = 30;

    final LeakTracker tracker;
    final WatchedTable.Listener listener;
    private final HeapBudget heap;
    private final long emptyFreeBytes;

    TrackerFixture(Path directory, AtomicLong nowSeconds, long heapBytes) {
        Clock clock = new Clock() {
            @Override
            public long getMonotonicNanos() {
                return TimeUnit.SECONDS.toNanos(nowSeconds.get());
            }

            @Override
            public long getWallMillis() {
                return TimeUnit.SECONDS.toMillis(nowSeconds.get());
            }
        };
        heap = new HeapBudget(heapBytes);
        emptyFreeBytes = heap.getFreeBytes();
        tracker = new LeakTracker(
                new LeakSettings(null, HOLD_DOWN_SECONDS, null, null),
                List.of(VERIFIER),
                directory,
                clock,
                new LeakTracker.Limits(heapBytes / 5, heap, Duration.ofMillis(2)),
                (asn, sessionId, routeIds) -> {},
                () -> new ClientMonitor() {
                    @Override
                    public Visibility getVisibility(int asn, String clientKey) {
                        return Visibility.VISIBLE;
                    }

                    @Override
                    public boolean mayHaveUnansweredRoute(Incident.Link link, String clientKey) {
                        return false;
                    }
                });
        listener = tracker.createListener(VERIFIER);
    }

    /** {@code leaker} passes a route of its provider to another. The {@code pathLength} - 3 first ASNs are random. */
    static RouteReport createLeak(long sessionId, int routeId, int leaker, int pathLength) {
        SplittableRandom random = new SplittableRandom(routeId);
        int[] asns = random.ints(pathLength + 1, 1_000_000, Integer.MAX_VALUE).toArray();
        asns[pathLength - 2] = leaker;
        asns[pathLength - 1] = NEIGHBOR;
        asns[pathLength] = VERIFIER;
        Update route = Update.of(Role.PROVIDER);
        for (int position = pathLength - 1; position >= 0; position--) {
            route.addAsn(asns[position]);
        }
        PrefixText.parse("%d.%d.%d.0/24".formatted(10 + (routeId >> 16), routeId >> 8 & 255, routeId & 255), route);
        Result result = new Result();
        result.reset(pathLength);
        result.asns = asns;
        for (int hop = 0; hop < pathLength - 3; hop++) {
            result.setHop(hop, HopType.UP, Answer.PROVIDER, 1, Answer.NOT_PROVIDER, 1);
        }
        result.setHop(pathLength - 3, HopType.DOWN, Answer.NOT_PROVIDER, 1, Answer.PROVIDER, 1);
        result.setHop(pathLength - 2, HopType.UP, Answer.PROVIDER, 1, Answer.NOT_PROVIDER, 1);
        result.setHop(pathLength - 1, HopType.DOWN, Answer.NONE, 0, Answer.PROVIDER, 1);
        result.verdict = Verdict.INVALID;
        result.rampCheck = Verdict.INVALID;
        result.reason = Reason.ROUTE_LEAK;
        result.leakProven = true;
        return new RouteReport(sessionId, "router", routeId, route, result);
    }

    long getCountedBytes() {
        return emptyFreeBytes - heap.getFreeBytes();
    }

    /** Returns the id and the hash of the example of every incident. */
    List<String> summarizeIncidents() {
        List<String> summaries = new ArrayList<>();
        String cursor = null;
        do {
            IncidentPage page = tracker.listIncidents(VERIFIER, new LeakQuery(0, 0, 0, null, null, cursor, 500), false)
                    .join();
            page.incidents()
                    .forEach(incident -> summaries.add(
                            incident.id() + " " + incident.example().toString().hashCode()));
            cursor = page.nextCursor();
        } while (cursor != null);
        return summaries;
    }

    @Override
    public void close() {
        tracker.close();
    }
}
