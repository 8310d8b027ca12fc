package org.hopproof.gateway.leak;

import com.fasterxml.jackson.core.JsonGenerator;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The latest starts and ends of leaks on a host, in one ring that all its networks and readers share. Each network's
 * events are numbered from 1 since the host started. A slow reader delays nobody: it gets a gap. Thread-safe.
 */
public final class LeakEventLog {
    public static final int CAPACITY = 1 << 17;

    /** An event on a long path counts as several, so that the ring is bounded in bytes. */
    private static final int HOPS_PER_UNIT = 16;

    private record Event(int verifier, long sequence, long wallMillis, boolean isStart, LeakedRoute route) {
        int getWeight() {
            return 1 + route.path().getHopCount() / HOPS_PER_UNIT;
        }
    }

    private final Event[] events = new Event[CAPACITY];
    private final Int2LongOpenHashMap lastSequences = new Int2LongOpenHashMap();
    private final List<Runnable> subscribers = new CopyOnWriteArrayList<>();
    private long firstPosition;
    private long endPosition;
    private long notifiedPosition;
    private int totalWeight;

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
                if (getEvent(--position).verifier() == verifier) {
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
                generator.writeStringField("type", event.isStart() ? "leak" : "leak_end");
                generator.writeNumberField("sequence", nextSequence++);
                generator.writeStringField(
                        "time", Instant.ofEpochMilli(event.wallMillis()).toString());
                event.route().writeFields(generator, verifier);
                position++;
            }
            generator.writeEndObject();
            return true;
        }

        private @Nullable Event findNextEvent() {
            for (position = Math.max(position, firstPosition); position < endPosition; position++) {
                if (getEvent(position).verifier() == verifier) {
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

    synchronized void addEvent(int verifier, long wallMillis, boolean isStart, LeakedRoute route) {
        Event event = new Event(verifier, lastSequences.addTo(verifier, 1) + 1, wallMillis, isStart, route);
        totalWeight += event.getWeight();
        while (totalWeight > CAPACITY) {
            totalWeight -= getEvent(firstPosition).getWeight();
            events[(int) (firstPosition++ % CAPACITY)] = null;
        }
        events[(int) (endPosition++ % CAPACITY)] = event;
    }

    /** Called by the thread that adds the events. */
    void notifySubscribers() {
        if (notifiedPosition != endPosition) {
            notifiedPosition = endPosition;
            subscribers.forEach(Runnable::run);
        }
    }

    private Event getEvent(long position) {
        return events[(int) (position % CAPACITY)];
    }
}
