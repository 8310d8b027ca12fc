package org.hopproof.prover.budget;

import org.hopproof.prover.budget.LedgerEntry.EntryType;

/**
 * One host's part of a network's limits.
 *
 * @param forfeitedParts how much of its disclosures removed hosts may have made since the last reset, out of {@link
 *     #PART_COUNT}
 */
record Share(int hostSlot, int hostCount, int forfeitedParts) {
    static final Share WHOLE = new Share(0, 1, 0);

    /** 6 to the 11th, so that halves and thirds are exact. */
    private static final int PART_COUNT = 362_797_056;

    static Share fromEntry(LedgerEntry entry) {
        return new Share(entry.subject() & 0xFF, entry.subject() >>> Byte.SIZE, entry.querier());
    }

    LedgerEntry toEntry(EntryType type, int network, long timeMillis) {
        return new LedgerEntry(type, network, hostCount << Byte.SIZE | hostSlot, forfeitedParts, timeMillis);
    }

    /** Divides {@code total} among the network's hosts; the first slots get the remainder. */
    int divideLimit(int total) {
        return (total + hostCount - 1 - hostSlot) / hostCount;
    }

    int computeDisclosureLimit(int total) {
        return (int) ((long) divideLimit(total) * (PART_COUNT - forfeitedParts) / PART_COUNT);
    }

    /**
     * Returns the part of {@code amount}, which is in proportion to this share, that stays usable among {@code
     * newHostCount} hosts. What removed hosts had is forfeited.
     *
     * @param waitingHostCount the remaining hosts that have yet to start from this host's fraction. They have taken
     *     nothing from the removed ones, which may therefore have paid a larger share
     */
    long scaleUsableAmount(long amount, int newHostCount, int waitingHostCount) {
        return newHostCount >= hostCount
                ? amount
                : amount * (newHostCount - waitingHostCount) / (hostCount - waitingHostCount);
    }

    /** Returns this host's share among other hosts; see {@link #scaleUsableAmount}. */
    Share reassign(int newHostSlot, int newHostCount, int waitingHostCount) {
        long usableParts = scaleUsableAmount(PART_COUNT - forfeitedParts, newHostCount, waitingHostCount);
        return new Share(newHostSlot, newHostCount, (int) (PART_COUNT - usableParts));
    }

    Share withForfeitedParts(int parts) {
        return new Share(hostSlot, hostCount, parts);
    }
}
