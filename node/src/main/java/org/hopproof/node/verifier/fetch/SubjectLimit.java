package org.hopproof.node.verifier.fetch;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Limits the subjects that one client makes the verifier ask each prover about with neither a token nor a provider
 * answer to show that the link exists. Forged routes from one router thus cannot spend this network's whole share of a
 * prover's budget. A subject counts once, however often it is asked again. Thread-safe.
 */
public final class SubjectLimit {
    /** Half of the guesses that a prover allows a querier by default. */
    public static final int MAX_SUBJECT_COUNT = 8;

    enum Decision {
        GRANTED,
        /** Questions in flight fill the limit, and their answers may free it. */
        BUSY,
        EXHAUSTED
    }

    /** Peerings on routes without tokens are never corroborated, so they must not take the whole limit. */
    private static final int RESERVED_FOR_LEAKS = 2;

    /** Bounds the memory of a client: 3 MB. */
    private static final int MAX_TOTAL_COUNT = 1 << 17;

    /** The time in which a prover refills a querier's share. */
    private static final long PERIOD_MILLIS = TimeUnit.DAYS.toMillis(30);

    private static final int IN_FLIGHT = 0;
    private static final int SETTLED = 1;
    private static final int SETTLED_SHIFT = 16;

    /** By prover and subject, whether the question has ended. */
    private final Long2IntOpenHashMap subjects = new Long2IntOpenHashMap(0);

    /** By prover, the subjects whose question has ended (upper half) and all subjects. */
    private final Int2IntOpenHashMap counts = new Int2IntOpenHashMap(0);

    private long periodEndMillis = Long.MIN_VALUE;

    /** Counts {@code subject}, unless that exceeds the limit. {@link #settleSubject} must follow a grant. */
    synchronized Decision reserveSubject(int prover, int subject, boolean isLeakSuspected, long nowMillis) {
        if (nowMillis >= periodEndMillis) {
            subjects.clear();
            counts.clear();
            periodEndMillis = nowMillis + PERIOD_MILLIS;
        }
        if (subjects.containsKey(getKey(prover, subject))) {
            return Decision.GRANTED;
        }
        int limit = MAX_SUBJECT_COUNT - (isLeakSuspected ? 0 : RESERVED_FOR_LEAKS);
        int count = counts.get(prover);
        if (count >>> SETTLED_SHIFT >= limit || subjects.size() >= MAX_TOTAL_COUNT) {
            return Decision.EXHAUSTED;
        }
        if ((count & (1 << SETTLED_SHIFT) - 1) >= limit) {
            return Decision.BUSY;
        }
        subjects.put(getKey(prover, subject), IN_FLIGHT);
        counts.put(prover, count + 1);
        return Decision.GRANTED;
    }

    /**
     * Ends a reservation. The subject stays counted if the link is not corroborated and the prover may have got this or
     * an earlier question about it.
     */
    synchronized void settleSubject(int prover, int subject, boolean isCorroborated, boolean wasSent) {
        long key = getKey(prover, subject);
        if (!subjects.containsKey(key)) {
            return;
        }
        boolean wasSettled = subjects.get(key) == SETTLED;
        if (isCorroborated || !(wasSent || wasSettled)) {
            subjects.remove(key);
            int change = 1 + (wasSettled ? 1 << SETTLED_SHIFT : 0);
            if (counts.addTo(prover, -change) == change) {
                counts.remove(prover);
            }
        } else if (!wasSettled) {
            subjects.put(key, SETTLED);
            counts.addTo(prover, 1 << SETTLED_SHIFT);
        }
    }

    private static long getKey(int prover, int subject) {
        return (long) prover << 32 | Integer.toUnsignedLong(subject);
    }
}
