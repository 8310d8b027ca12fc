package org.hopproof.daemon.stream;

import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import org.hopproof.verifier.evaluation.WaitLimit;

/*
 * A session is in up to two rings, and takes one turn whenever it reaches the head of one:
 *
 *   waiting   It has requests that have not begun. A turn refuses those that are too old, without parsing them, and then
 *             begins requests for as much credit as the session has (deficit round robin).
 *   retrying  It has refused routes. A turn hands some to the verifier. This ring runs while the other is empty and the
 *             verifier has spare capacity, and otherwise once for each ROUND_SIZE begun requests.
 *
 * A session whose requests have become too old sends more than its share. Until its queue runs empty, the queue is limited to
 * what the session begins in a round, and the excess is refused on arrival, while its bytes are still in the cache.
 *
 * A request is charged as if it needed questions. If the verifier decides it from its cache, most of that is refunded, so
 * the sessions share the time of the event loop and not a number of requests.
 */
/** Divides one verifier loop among its sessions when they send more than it can verify. No I/O. Not thread-safe. */
final class SessionScheduler {
    /** The requests that begin in one pass over the ring: a few milliseconds, which is what a small session waits. */
    private static final int ROUND_SIZE = 512;

    /** The verifier's batch. */
    private static final int MAX_TURN_SIZE = 32;

    /** The time of an update that needs questions, in updates that the cache decides. */
    private static final int COLD_COST = 8;

    /** Ends a turn after about as much time as its requests would take. */
    private static final int REFUSALS_PER_REQUEST = 32;

    /** A backlog of up to this many requests goes to the verifier however old it is, since refusing it would gain little. */
    static final int MIN_REFUSED_BACKLOG = 2_048;

    /**
     * More than a loop begins within the wait limit, even from its cache. A client learns of a flood only from a refusal, and all
     * that it has sent by then must be read and refused. So a hopeless backlog is refused before it is old.
     */
    static final int MAX_WAITING_COUNT = 1 << 17;

    private static final int UNLIMITED = Integer.MAX_VALUE;

    /** One session's work on this event loop. */
    abstract static class Client {
        private int credit;
        private int maxWaitingCount;
        private long waitingSinceMillis;
        private long begunCount;
        private boolean isWaiting;
        private boolean isRetrying;

        abstract int getWaitingCount();

        /** Returns the arrival of the first waiting request, in milliseconds of the scheduler's clock. It wraps. */
        abstract int getFirstArrivalMillis();

        /** Returns the time that the verifier expects a question to take. */
        abstract int getRoundMillis();

        abstract void beginFirstRequest();

        abstract void refuseFirstRequest();

        abstract boolean hasRefusedRoutes();

        /** Returns whether the client reads its results and, unless {@code isForced}, the verifier has spare capacity. */
        abstract boolean acceptsRetry(boolean isForced);

        abstract void retryFirstRoute();

        /** Reports that a request has been decided without a question. */
        final void refundCredit() {
            credit = Math.min(credit + COLD_COST - 1, MAX_TURN_SIZE * COLD_COST * COLD_COST);
        }
    }

    private final LongSupplier nanoClock;
    private final WaitLimit waitLimit = new WaitLimit();
    private final ArrayDeque<Client> waitingClients = new ArrayDeque<>();
    private final ArrayDeque<Client> retryingClients = new ArrayDeque<>();
    private int waitingCount;
    private int begunSinceRetryCount;

    SessionScheduler(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    static int toMillis(long nanos) {
        return (int) Math.floorDiv(nanos, 1_000_000);
    }

    boolean hasWaitingRequests() {
        return !waitingClients.isEmpty();
    }

    boolean hasRefusedRoutes() {
        return !retryingClients.isEmpty();
    }

    /**
     * Returns whether a new request of {@code client} should be refused and not queued. With {@code isShortOfMemory} that holds
     * for every long queue, because requests that waited in the socket would escape their deadline.
     */
    boolean isQueueFull(Client client, boolean isShortOfMemory) {
        if (!client.isWaiting) {
            return false;
        }
        boolean isLoopFull = isShortOfMemory || waitingCount >= MAX_WAITING_COUNT;
        return client.getWaitingCount() >= client.maxWaitingCount
                || (isLoopFull && client.getWaitingCount() >= waitingCount / waitingClients.size());
    }

    /** Follows the refusal of one or more requests of {@code client}. */
    void recordRefusal(Client client) {
        if (!client.isRetrying && client.hasRefusedRoutes()) {
            client.isRetrying = true;
            retryingClients.add(client);
        }
    }

    /** Follows each request that {@code client} has queued. */
    void addRequest(Client client) {
        waitingCount++;
        if (!client.isWaiting) {
            client.isWaiting = true;
            client.credit = 0;
            client.maxWaitingCount = UNLIMITED;
            client.waitingSinceMillis = Math.floorDiv(nanoClock.getAsLong(), 1_000_000);
            client.begunCount = 0;
            waitingClients.add(client);
        }
    }

    /** Reports that a client has dropped {@code count} waiting requests. */
    void removeRequests(int count) {
        waitingCount -= count;
    }

    /** Reports a request that began without waiting. */
    void countBegunRequest() {
        begunSinceRetryCount = Math.min(ROUND_SIZE, begunSinceRetryCount + 1);
    }

    /** Gives turns until {@code endNanos}, at least one. Returns whether more could follow at once. */
    boolean runTurns(long endNanos) {
        long nowNanos = nanoClock.getAsLong();
        do {
            if (begunSinceRetryCount >= ROUND_SIZE) {
                begunSinceRetryCount = 0;
                runRetryTurn(true);
            }
            if (!waitingClients.isEmpty()) {
                runTurn(waitingClients.remove(), Math.floorDiv(nowNanos, 1_000_000));
            } else if (!runRetryTurn(false)) {
                return false;
            }
            nowNanos = nanoClock.getAsLong();
        } while (nowNanos - endNanos < 0);
        return true;
    }

    private void runTurn(Client client, long nowMillis) {
        int turnSize = Math.max(1, Math.min(MAX_TURN_SIZE, ROUND_SIZE / (waitingClients.size() + 1)));
        int maxRefusedCount = REFUSALS_PER_REQUEST * turnSize;
        int refusedCount = refuseOldRequests(client, maxRefusedCount, nowMillis);
        if (refusedCount < maxRefusedCount) {
            for (client.credit += turnSize * COLD_COST;
                    client.credit >= COLD_COST && client.getWaitingCount() > 0;
                    client.credit -= COLD_COST) {
                waitingCount--;
                countBegunRequest();
                client.begunCount++;
                client.beginFirstRequest();
            }
        }
        if (client.maxWaitingCount != UNLIMITED) {
            long elapsedMillis = Math.max(1, nowMillis - client.waitingSinceMillis);
            client.maxWaitingCount =
                    (int) Math.max(2L * turnSize, client.begunCount * WaitLimit.MIN_ROUND_MILLIS / elapsedMillis);
        }
        // A queue that refusals have emptied keeps its limit for another turn.
        client.isWaiting = client.getWaitingCount() > 0 || refusedCount > 0;
        if (client.isWaiting) {
            waitingClients.add(client);
        } else if (waitingClients.isEmpty()) {
            waitLimit.recordEmptyQueue();
        }
    }

    /** Returns their number. If that is {@code maxCount}, the next request may be too old as well. */
    private int refuseOldRequests(Client client, int maxCount, long nowMillis) {
        if (waitingCount <= MIN_REFUSED_BACKLOG || client.getWaitingCount() == 0) {
            return 0;
        }
        int minArrivalMillis = (int) nowMillis - waitLimit.getMillis(client.getRoundMillis(), nowMillis);
        int count = 0;
        for (;
                count < maxCount
                        && client.getWaitingCount() > 0
                        && client.getFirstArrivalMillis() - minArrivalMillis < 0;
                count++) {
            waitingCount--;
            client.refuseFirstRequest();
        }
        if (count > 0) {
            client.maxWaitingCount = client.getWaitingCount();
            waitLimit.recordRefusal(nowMillis);
            recordRefusal(client);
        }
        return count;
    }

    /** Returns false if no client can take a turn. One with waiting requests cannot, as it has new work for its share. */
    private boolean runRetryTurn(boolean isForced) {
        for (int remainingCount = retryingClients.size(); remainingCount > 0; remainingCount--) {
            Client client = retryingClients.remove();
            boolean isDue = client.hasRefusedRoutes() && !client.isWaiting && client.acceptsRetry(isForced);
            int turnSize = !isDue ? 0 : isForced ? MAX_TURN_SIZE / COLD_COST : MAX_TURN_SIZE;
            for (int count = 0; count < turnSize && client.hasRefusedRoutes(); count++) {
                client.retryFirstRoute();
            }
            client.isRetrying = client.hasRefusedRoutes();
            if (client.isRetrying) {
                retryingClients.add(client);
            }
            if (isDue) {
                return true;
            }
        }
        return false;
    }
}
