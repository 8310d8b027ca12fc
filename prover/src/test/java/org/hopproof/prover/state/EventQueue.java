package org.hopproof.prover.state;

import java.util.Comparator;
import java.util.PriorityQueue;

/** Simulated time. Events of one millisecond run in the order of their scheduling. */
final class EventQueue {
    private record Event(long timeMillis, long sequence, Runnable action) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::timeMillis).thenComparingLong(Event::sequence));
    private long nowMillis;
    private long eventCount;

    long getNowMillis() {
        return nowMillis;
    }

    void schedule(long delayMillis, Runnable action) {
        events.add(new Event(nowMillis + delayMillis, eventCount++, action));
    }

    /** Runs the events of the next {@code durationMillis}, and {@code check} after each. */
    void runEvents(long durationMillis, Runnable check) {
        long endMillis = nowMillis + durationMillis;
        while (!events.isEmpty() && events.peek().timeMillis <= endMillis) {
            Event event = events.remove();
            nowMillis = event.timeMillis;
            event.action.run();
            check.run();
        }
        nowMillis = endMillis;
    }
}
