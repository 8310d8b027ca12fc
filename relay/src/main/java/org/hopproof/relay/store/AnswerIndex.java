package org.hopproof.relay.store;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.concurrent.locks.StampedLock;
import org.hopproof.relay.bundle.Bundle;
import org.jspecify.annotations.Nullable;

/*
 * One open-addressed array of longs leads from (prover, epoch, id) to an answer's buffer and offset, in one cache miss:
 *
 *   slot    = fingerprint (64) | locator (64), or two zeros
 *   locator = network index (20) | sealed length (12) | offset in the body (32)
 *
 * Members choose their ids, so the fingerprint is keyed with a secret of this process, and an entry lies within
 * MAX_PROBE_COUNT slots of its home. One that finds no free slot there is left out. A reader therefore treats "not found" as
 * "search the bundles", and a removal needs no tombstone. Two keys have one fingerprint with a chance of 2^-63; the
 * host's check would then reject the answer.
 *
 * Readers take no lock. They validate a stamp after each batch, and find nothing if a write overlapped it.
 */
/** The flat index of the current bundles' answers. One thread writes; each reader has its own {@link Batch}. */
final class AnswerIndex {
    private static final int CACHE_LINE_LENGTH = 64;
    private static final int SLOT_LENGTH = 2;
    private static final int MAX_PROBE_COUNT = 16;
    private static final int MIN_SLOT_COUNT = 1 << 10;
    private static final int NETWORK_SHIFT = 44;
    private static final int SEALED_LENGTH_MASK = (1 << 12) - 1;

    private final long[] secrets = new SecureRandom().longs(4).toArray();
    private final StampedLock lock = new StampedLock();
    private final int maxSlotCount;

    private long[] slots = allocateSlots(MIN_SLOT_COUNT);

    // By network index.
    private @Nullable ByteBuffer[] bodies = new ByteBuffer[0];
    private @Nullable Bundle[] bundles = new Bundle[0];

    private long entryCount;

    /** The table grows to at most {@code maxBytes}, and then leaves more entries out. */
    AnswerIndex(long maxBytes) {
        maxSlotCount = (int) Math.min(1 << 28, maxBytes / (SLOT_LENGTH * Long.BYTES));
    }

    /** The probes from the last home do not wrap around. */
    private static long[] allocateSlots(int slotCount) {
        return new long[(slotCount + MAX_PROBE_COUNT) * SLOT_LENGTH];
    }

    private static int getSlotCount(long[] table) {
        return table.length / SLOT_LENGTH - MAX_PROBE_COUNT;
    }

    private static int getHomeOffset(long[] table, long fingerprint) {
        return ((int) (fingerprint >>> Integer.SIZE) & (getSlotCount(table) - 1)) * SLOT_LENGTH;
    }

    /** Returns the offset of the first slot near {@code homeOffset} that has {@code fingerprint}, or -1. */
    private static int findSlot(long[] table, int homeOffset, long fingerprint) {
        for (int offset = homeOffset; offset < homeOffset + MAX_PROBE_COUNT * SLOT_LENGTH; offset += SLOT_LENGTH) {
            if (table[offset] == fingerprint) {
                return offset;
            }
        }
        return -1;
    }

    private static void addSlot(long[] table, long fingerprint, long locator) {
        int offset = findSlot(table, getHomeOffset(table, fingerprint), 0);
        if (offset >= 0) {
            table[offset] = fingerprint;
            table[offset + 1] = locator;
        }
    }

    private static long foldProduct(long left, long right) {
        return left * right ^ Math.multiplyHigh(left, right);
    }

    /** Never returns 0. {@code proverAndEpoch} has the prover in its high half. */
    long computeFingerprint(long proverAndEpoch, long idHigh, long idLow) {
        long idHash = foldProduct(idHigh ^ secrets[0], idLow ^ secrets[1]);
        return foldProduct(idHash ^ secrets[2], proverAndEpoch ^ secrets[3]) | 1;
    }

    private long[] computeFingerprints(@Nullable Bundle bundle) {
        if (bundle == null) {
            return new long[0];
        }
        long proverAndEpoch = (long) bundle.getHeader().getProver() << Integer.SIZE | bundle.getEpoch();
        long[] fingerprints = new long[bundle.getEntryCount()];
        for (int entry = 0; entry < fingerprints.length; entry++) {
            fingerprints[entry] = computeFingerprint(proverAndEpoch, bundle.getIdHigh(entry), bundle.getIdLow(entry));
        }
        return fingerprints;
    }

    /** Replaces a network's entries with those of {@code bundle}, or removes them. The former body must still be allocated. */
    void setBundle(int networkIndex, @Nullable Bundle bundle) {
        if (networkIndex >= bundles.length) {
            bundles = Arrays.copyOf(bundles, 2 * networkIndex + 1);
        }
        long[] removed = computeFingerprints(bundles[networkIndex]);
        long[] added = computeFingerprints(bundle);
        bundles[networkIndex] = bundle;
        entryCount += added.length - removed.length;
        long[] table = growTableIfNeeded();
        long stamp = lock.writeLock();
        try {
            slots = table;
            if (networkIndex >= bodies.length) {
                bodies = Arrays.copyOf(bodies, bundles.length);
            }
            bodies[networkIndex] = bundle == null ? null : bundle.getBodyView();
            for (long fingerprint : removed) {
                int offset = findSlot(table, getHomeOffset(table, fingerprint), fingerprint);
                if (offset >= 0) {
                    Arrays.fill(table, offset, offset + SLOT_LENGTH, 0);
                }
            }
            for (int entry = 0; bundle != null && entry < added.length; entry++) {
                long locator = (long) networkIndex << NETWORK_SHIFT | (long) bundle.getSealedLength() << Integer.SIZE;
                addSlot(table, added[entry], locator | bundle.getAnswerOffset(entry));
            }
        } finally {
            lock.unlockWrite(stamp);
        }
    }

    /** Returns {@link #slots} or a larger copy, which {@link #entryCount} fills to at most a half. */
    private long[] growTableIfNeeded() {
        int slotCount = getSlotCount(slots);
        while (2 * entryCount > slotCount && 2 * slotCount <= maxSlotCount) {
            slotCount *= 2;
        }
        if (slotCount == getSlotCount(slots)) {
            return slots;
        }
        long[] table = allocateSlots(slotCount);
        for (int offset = 0; offset < slots.length; offset += SLOT_LENGTH) {
            if (slots[offset] != 0) {
                addSlot(table, slots[offset], slots[offset + 1]);
            }
        }
        return table;
    }

    /** Follows the end of the store, whose bodies are freed next. */
    void removeAllBundles() {
        long stamp = lock.writeLock();
        slots = allocateSlots(MIN_SLOT_COUNT);
        lock.unlockWrite(stamp);
        Arrays.fill(bundles, null);
        entryCount = 0;
    }

    /** Finds the answers of the batch's first {@code count} fingerprints. The bodies may be used until the current task ends. */
    void findAnswers(Batch batch, int count) {
        long stamp = lock.tryOptimisticRead();
        batch.findLocators(slots, count);
        batch.findBodies(bodies, count);
        if (!lock.validate(stamp)) {
            Arrays.fill(batch.bodies, null);
        }
        batch.prefetchFirstLines(count);
        batch.prefetchFurtherLines(count);
    }

    /**
     * The keys and the results of {@link #findAnswers}. Java has no prefetch instruction, and cache misses overlap only
     * within a few hundred instructions, so each loop that misses does nothing else. Not thread-safe.
     */
    static final class Batch {
        final long[] fingerprints;

        /** How many bytes of each answer to prefetch. */
        final int[] prefixLengths;

        /** Null for an answer that is not in the index. */
        final @Nullable ByteBuffer[] bodies;

        private final long[] locators;

        /** Keeps the compiler from removing the prefetching loads. */
        @SuppressWarnings("UnusedVariable")
        private long loadedSum;

        Batch(int capacity) {
            fingerprints = new long[capacity];
            prefixLengths = new int[capacity];
            bodies = new ByteBuffer[capacity];
            locators = new long[capacity];
        }

        int getAnswerOffset(int index) {
            return (int) locators[index];
        }

        int getSealedLength(int index) {
            return (int) (locators[index] >>> Integer.SIZE) & SEALED_LENGTH_MASK;
        }

        /** Sets a result that was found outside the index. */
        void setAnswer(int index, Bundle bundle, int entryIndex) {
            bodies[index] = bundle.getBodyView();
            locators[index] = (long) bundle.getSealedLength() << Integer.SIZE | bundle.getAnswerOffset(entryIndex);
        }

        private void findLocators(long[] table, int count) {
            long sum = 0;
            for (int index = 0; index < count; index++) {
                sum += table[getHomeOffset(table, fingerprints[index])];
            }
            loadedSum = sum;
            for (int index = 0; index < count; index++) {
                int offset = findSlot(table, getHomeOffset(table, fingerprints[index]), fingerprints[index]);
                locators[index] = offset < 0 ? 0 : table[offset + 1];
            }
        }

        private void findBodies(@Nullable ByteBuffer[] networkBodies, int count) {
            for (int index = 0; index < count; index++) {
                int networkIndex = (int) (locators[index] >>> NETWORK_SHIFT);
                // During a write, the locator may be newer than networkBodies.
                boolean isFound = locators[index] != 0 && networkIndex < networkBodies.length;
                bodies[index] = isFound ? networkBodies[networkIndex] : null;
            }
        }

        /** The first line has its own loop, because its miss includes that of the TLB. */
        private void prefetchFirstLines(int count) {
            long sum = 0;
            for (int index = 0; index < count; index++) {
                ByteBuffer body = bodies[index];
                sum += body == null ? 0 : body.limit();
            }
            for (int index = 0; index < count; index++) {
                ByteBuffer body = bodies[index];
                sum += body == null ? 0 : body.get(getAnswerOffset(index));
            }
            loadedSum = sum;
        }

        private void prefetchFurtherLines(int count) {
            long sum = 0;
            for (int index = 0; index < count; index++) {
                ByteBuffer body = bodies[index];
                if (body != null) {
                    int start = getAnswerOffset(index);
                    int last = start + Math.min(prefixLengths[index], getSealedLength(index)) - 1;
                    for (int offset = last; offset > start; offset -= CACHE_LINE_LENGTH) {
                        sum += body.get(offset);
                    }
                }
            }
            loadedSum = sum;
        }
    }
}
