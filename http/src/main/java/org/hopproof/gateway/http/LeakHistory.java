package org.hopproof.gateway.http;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Result;
import org.hopproof.net.Clock;
import org.hopproof.node.verifier.Verifier;

/**
 * The latest leaks of one network, numbered from 1 since the host started. More are kept while there is a subscriber,
 * so that it can fall behind during a table transfer without a gap. Thread-safe.
 */
final class LeakHistory implements Verifier.LeakListener {
    static final int SUBSCRIBED_CAPACITY = 1 << 16;
    private static final int MAX_VERBATIM_PATH_LENGTH = 64;

    private final int asn;
    private final int idleCapacity;
    private final Clock clock;
    private final List<Runnable> subscribers = new CopyOnWriteArrayList<>();

    /** A ring indexed by sequence number, which grows on demand. */
    private LeakEvent[] events = {};

    private long firstSequence = 1;
    private long nextSequence = 1;

    LeakHistory(int asn, int idleCapacity, Clock clock) {
        this.asn = asn;
        this.idleCapacity = idleCapacity;
        this.clock = clock;
    }

    @Override
    public void onLeak(Update route, Result result) {
        addEvent(copyRoute(route), result.copy());
        subscribers.forEach(Runnable::run);
    }

    /** Leaves out the communities and the prepends of a long path, whose sizes the announcing network chooses. */
    private static Update copyRoute(Update route) {
        Update copy = Update.of(route.role);
        copy.neighborAsn = route.neighborAsn;
        copy.copyPrefix(route);
        for (int index = 0; index < route.pathLength; index++) {
            if (route.pathLength <= MAX_VERBATIM_PATH_LENGTH
                    || index == 0
                    || route.path[index] != route.path[index - 1]) {
                copy.addAsn(route.path[index]);
            }
        }
        return copy;
    }

    private synchronized void addEvent(Update route, Result result) {
        if (nextSequence - firstSequence == events.length) {
            int capacity = subscribers.isEmpty() ? idleCapacity : SUBSCRIBED_CAPACITY;
            if (events.length < capacity) {
                resizeRing(Math.min(capacity, 2 * events.length + 1));
            } else {
                firstSequence++;
            }
        }
        events[(int) (nextSequence % events.length)] =
                new LeakEvent(nextSequence, clock.getWallMillis(), asn, route, result);
        nextSequence++;
    }

    private void resizeRing(int capacity) {
        List<LeakEvent> kept = getEvents(nextSequence - capacity, capacity);
        firstSequence = nextSequence - kept.size();
        events = new LeakEvent[capacity];
        kept.forEach(event -> events[(int) (event.sequence() % capacity)] = event);
    }

    /** Returns up to {@code maxCount} events in order, from {@code fromSequence} or else from the oldest one kept. */
    synchronized List<LeakEvent> getEvents(long fromSequence, int maxCount) {
        List<LeakEvent> selected = new ArrayList<>();
        for (long sequence = Math.max(fromSequence, firstSequence);
                sequence < nextSequence && selected.size() < maxCount;
                sequence++) {
            selected.add(events[(int) (sequence % events.length)]);
        }
        return selected;
    }

    /** Returns the sequence number from which {@code recentCount} events, or all that are kept, follow. */
    synchronized long findRecentStart(int recentCount) {
        return Math.max(firstSequence, nextSequence - recentCount);
    }

    synchronized long getLeakCount() {
        return nextSequence - 1;
    }

    /** Runs {@code subscriber} on the verifier's event loop after each leak. It must not block. */
    void addSubscriber(Runnable subscriber) {
        subscribers.add(subscriber);
    }

    synchronized void removeSubscriber(Runnable subscriber) {
        subscribers.remove(subscriber);
        if (subscribers.isEmpty() && events.length > idleCapacity) {
            resizeRing(idleCapacity);
        }
    }
}
