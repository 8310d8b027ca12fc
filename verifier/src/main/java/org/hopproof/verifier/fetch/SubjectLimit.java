package org.hopproof.verifier.fetch;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.concurrent.TimeUnit;
import org.hopproof.verifier.cache.MemoryLimit;

/**
 * Limits the subjects that one client makes the verifier ask each prover about with neither a token nor a provider
 * answer to show that the link exists. Forged routes from one router thus usually do not spend this network's whole share of a
 * prover's budget. A subject counts once, however often it is asked again. Thread-safe.
 */
public final class SubjectLimit {
    /** A prover allows a querier 16 guesses by default. */
    public static final int MAX_SUBJECT_COUNT = 10;

    /** Peerings on routes without tokens are never corroborated, so only the witnesses of leaks may go past this. */
    public static final int MAX_ORDINARY_COUNT = 4;

    enum Decision {
        GRANTED,
        /** Questions in flight fill the limit, and their answers may free it. */
        BUSY,
        EXHAUSTED
    }

    /** Memory is charged for each full block of subjects, so a client may hold one block whatever the others hold. */
    static final int BLOCK_SIZE = 16;

    /** A slot of each map, at their lowest load of 3/16. */
    static final int BYTES_PER_SUBJECT = 112;

    private static final int MAX_TOTAL_COUNT = 1 << 17;

    /** The time in which a prover refills a querier's share. */
    static final long PERIOD_MILLIS = TimeUnit.DAYS.toMillis(30);

    private static final int IN_FLIGHT = 0;
    private static final int SETTLED = 1;
    private static final int SETTLED_SHIFT = 16;

    private final MemoryLimit memoryLimit;

    /** By prover and subject, whether the question has ended. */
    private final Long2IntOpenHashMap subjects = new Long2IntOpenHashMap(0);

    /** By prover, the subjects whose question has ended (upper half) and all subjects. */
    private final Int2IntOpenHashMap counts = new Int2IntOpenHashMap(0);

    private int holderCount;
    private long periodEndMillis = Long.MIN_VALUE;
    private int chargedBlockCount;

    public SubjectLimit(MemoryLimit memoryLimit) {
        this.memoryLimit = memoryLimit;
    }

    /** Counts the sessions and routers that keep this limit. Its memory is charged while there is one. */
    public synchronized void addHolderCount(int difference) {
        holderCount += difference;
        chargeMemory();
    }

    /** Counts {@code subject}, unless that exceeds the limit. {@link #settleSubject} must follow a grant. */
    synchronized Decision reserveSubject(int prover, int subject, boolean isLeakWitness, long nowMillis) {
        if (nowMillis >= periodEndMillis) {
            subjects.clear();
            subjects.trim();
            counts.clear();
            counts.trim();
            chargeMemory();
            periodEndMillis = nowMillis + PERIOD_MILLIS;
        }
        if (subjects.containsKey(joinKeys(prover, subject))) {
            return Decision.GRANTED;
        }
        int limit = isLeakWitness ? MAX_SUBJECT_COUNT : MAX_ORDINARY_COUNT;
        int count = counts.get(prover);
        if (count >>> SETTLED_SHIFT >= limit
                || subjects.size() >= MAX_TOTAL_COUNT
                || (chargedBlockCount > 0 && memoryLimit.isExhausted())) {
            return Decision.EXHAUSTED;
        }
        if ((count & (1 << SETTLED_SHIFT) - 1) >= limit) {
            return Decision.BUSY;
        }
        subjects.put(joinKeys(prover, subject), IN_FLIGHT);
        counts.put(prover, count + 1);
        chargeMemory();
        return Decision.GRANTED;
    }

    /**
     * Ends a reservation. The subject stays counted if the link is not corroborated and the prover may have got this or
     * an earlier question about it.
     */
    synchronized void settleSubject(int prover, int subject, boolean isCorroborated, boolean wasSent) {
        long key = joinKeys(prover, subject);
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
            chargeMemory();
        } else if (!wasSettled) {
            subjects.put(key, SETTLED);
            counts.addTo(prover, 1 << SETTLED_SHIFT);
        }
    }

    private void chargeMemory() {
        int blockCount = holderCount == 0 ? 0 : subjects.size() / BLOCK_SIZE;
        if (blockCount != chargedBlockCount) {
            memoryLimit.addUsage((long) (blockCount - chargedBlockCount) * BLOCK_SIZE * BYTES_PER_SUBJECT);
            chargedBlockCount = blockCount;
        }
    }

    private static long joinKeys(int upper, int lower) {
        return (long) upper << 32 | Integer.toUnsignedLong(lower);
    }
}
