package org.hopproof.leaks;

import com.fasterxml.jackson.core.JsonGenerator;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.hopproof.core.Labels;
import org.jspecify.annotations.Nullable;

/**
 * The latest starts and ends of leaks, and malformed routes, on a host,
 * in one ring that all its networks and readers share. Each network's
 * events are numbered from 1 since the host started. A slow reader delays nobody: it gets a gap. Thread-safe.
 */
public final class LeakEventLog {
    public static final int CAPACITY = 1 << 17;

    /** An event on a long path counts as several, so that the ring is bounded in bytes. */
    private static final int HOPS_PER_UNIT = 16;

    /** Its {@link RouteRecords record}, without its path. */
    private static final int BYTES_PER_EVENT = 72;

    enum Type {
        LEAK,
        LEAK_HELD,

        /** The route is no longer listed, but no answer has refuted its leak, or its session has ended. */
        LEAK_UNKNOWN,
        LEAK_END,
        MALFORMED
    }

    private static final Type[] TYPES = Type.values();

    private record Event(long sequence, long wallMillis, Type type, LeakedRoute route) {}

    /** The ring, one array for each field, so that it has no object for an event. */
    private final int[] verifiers = new int[CAPACITY];

    private final long[] sequences = new long[CAPACITY];
    private final long[] wallTimes = new long[CAPACITY];
    private final byte[] types = new byte[CAPACITY];
    private final int[] routeIndices = new int[CAPACITY];
    private final RouteRecords routes = new RouteRecords();
    private final Int2LongOpenHashMap lastSequences = new Int2LongOpenHashMap();
    private final List<Runnable> subscribers = new CopyOnWriteArrayList<>();
    private long firstPosition;
    private long endPosition;
    private long notifiedPosition;
    private int totalWeight;
    private final AtomicLong usedBytes = new AtomicLong();

    /** Reads one network's events in order. Used by one thread at a time. */
    public final class Reader {
        private final int verifier;
        private final long lastSequence;
        private long position;
        private long nextSequence;

        private Reader(int verifier, int recentCount, boolean isFollowing) {
            this.verifier = verifier;
            lastSequence = isFollowing ? Long.MAX_VALUE : lastSequences.get(verifier);
            nextSequence = lastSequences.get(verifier) + 1;
            position = endPosition;
            for (int count = 0; count < recentCount && nextSequence > 1 && position > firstPosition; ) {
                if (verifiers[getSlot(--position)] == verifier) {
                    nextSequence--;
                    count++;
                }
            }
        }

        /** Returns whether a reader that does not follow has written all its events. */
        public boolean isFinished() {
            return nextSequence > lastSequence;
        }

        /** Writes the next event or gap as one object. Returns false if there is none yet. */
        public boolean writeNext(JsonGenerator generator) throws IOException {
            Event event;
            long availableSequence;
            synchronized (LeakEventLog.this) {
                event = findNextEvent();
                availableSequence = event == null ? lastSequences.get(verifier) + 1 : event.sequence();
            }
            if (isFinished() || (event == null && availableSequence == nextSequence)) {
                return false;
            }
            generator.writeStartObject();
            if (event == null || availableSequence > nextSequence) {
                generator.writeStringField("type", "gap");
                generator.writeNumberField(
                        "missed_count", Math.min(availableSequence - 1, lastSequence) + 1 - nextSequence);
                nextSequence = availableSequence;
            } else {
                boolean isUnknown = event.type() == Type.LEAK_UNKNOWN;
                generator.writeStringField("type", Labels.format(isUnknown ? Type.LEAK_END : event.type()));
                generator.writeNumberField("sequence", nextSequence++);
                generator.writeStringField(
                        "time", Instant.ofEpochMilli(event.wallMillis()).toString());
                if (isUnknown) {
                    generator.writeBooleanField("may_still_leak", true);
                }
                event.route().writeFields(generator, verifier);
                position++;
            }
            generator.writeEndObject();
            return true;
        }

        private @Nullable Event findNextEvent() {
            for (position = Math.max(position, firstPosition); position < endPosition; position++) {
                if (verifiers[getSlot(position)] == verifier) {
                    return getEvent(position);
                }
            }
            return null;
        }
    }

    /** Starts at the last {@code recentCount} events that are kept, and without {@code isFollowing} ends after them. */
    public synchronized Reader openReader(int verifier, int recentCount, boolean isFollowing) {
        return new Reader(verifier, recentCount, isFollowing);
    }

    /** Runs {@code subscriber}, which must not block, after each burst of events. */
    public void addSubscriber(Runnable subscriber) {
        subscribers.add(subscriber);
    }

    public void removeSubscriber(Runnable subscriber) {
        subscribers.remove(subscriber);
    }

    synchronized void addEvent(int verifier, long wallMillis, Type type, LeakedRoute route) {
        totalWeight += getWeight(route.path());
        while (totalWeight > CAPACITY) {
            int routeIndex = routeIndices[getSlot(firstPosition++)];
            totalWeight -= getWeight(routes.getPath(routeIndex));
            LeakedPath path = routes.getPath(routeIndex);
            usedBytes.addAndGet(-BYTES_PER_EVENT - (--path.eventCount == 0 ? path.estimateBytes() : 0));
            routes.removeRoute(routeIndex);
        }
        int slot = getSlot(endPosition++);
        verifiers[slot] = verifier;
        sequences[slot] = lastSequences.addTo(verifier, 1) + 1;
        wallTimes[slot] = wallMillis;
        types[slot] = (byte) type.ordinal();
        routeIndices[slot] = routes.addRoute(route);
        usedBytes.addAndGet(
                BYTES_PER_EVENT + (route.path().eventCount++ == 0 ? route.path().estimateBytes() : 0));
    }

    long getUsedBytes() {
        return usedBytes.get();
    }

    private static int getWeight(LeakedPath path) {
        return 1 + path.getHopCount() / HOPS_PER_UNIT;
    }

    /** Called by the thread that adds the events. */
    void notifySubscribers() {
        if (notifiedPosition != endPosition) {
            notifiedPosition = endPosition;
            subscribers.forEach(Runnable::run);
        }
    }

    private Event getEvent(long position) {
        int slot = getSlot(position);
        return new Event(sequences[slot], wallTimes[slot], TYPES[types[slot]], routes.getRoute(routeIndices[slot]));
    }

    private static int getSlot(long position) {
        return (int) (position % CAPACITY);
    }
}
