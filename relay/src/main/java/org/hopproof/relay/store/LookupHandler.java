package org.hopproof.relay.store;

import io.netty.buffer.ByteBuf;
import org.hopproof.relay.bundle.Bundle;
import org.hopproof.relay.bundle.LookupFrames;
import org.hopproof.relay.link.Frames;
import org.jspecify.annotations.Nullable;

/**
 * Answers lookups from a {@link BundleStore}. Nearly all of a lookup's time is cache misses, so it works on a batch in
 * stages whose loads do not depend on each other. Not thread-safe: each event loop has its own.
 */
public final class LookupHandler {
    private static final int BATCH_COUNT = 32;

    private final BundleStore store;
    private final BundleCounters counters;
    private final @Nullable Bundle[] bundles = new Bundle[BATCH_COUNT];
    private final int[] entryIndexes = new int[BATCH_COUNT];

    /** Keeps the compiler from removing the loads that only fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private long loadedSum;

    LookupHandler(BundleStore store, BundleCounters counters) {
        this.store = store;
        this.counters = counters;
    }

    /** Reads lookups, and appends one frame with as many of their results as it and {@code output} can hold. */
    public void writeResults(ByteBuf lookups, ByteBuf output) {
        int frameStart = Frames.beginFrame(output, Frames.LOOKUP_RESULTS, 0);
        int frameEnd = Math.min(frameStart + Frames.MAX_LENGTH, output.capacity());
        boolean hasCapacity = true;
        while (hasCapacity && lookups.isReadable(LookupFrames.LOOKUP_LENGTH)) {
            int count = Math.min(BATCH_COUNT, lookups.readableBytes() / LookupFrames.LOOKUP_LENGTH);
            findEntries(lookups, count);
            hasCapacity = writeBatch(lookups, count, output, frameEnd);
        }
        Frames.endFrame(output, frameStart);
    }

    private void findEntries(ByteBuf lookups, int count) {
        BundleStore.Snapshot snapshot = store.getSnapshot();
        int start = lookups.readerIndex();
        for (int index = 0; index < count; index++) {
            int prover = lookups.getInt(start + index * LookupFrames.LOOKUP_LENGTH + LookupFrames.PROVER);
            bundles[index] = snapshot == null ? null : snapshot.findCurrent(prover);
        }
        long sum = 0;
        for (int index = 0; index < count; index++) {
            Bundle bundle = bundles[index];
            if (bundle != null && bundle.getEntryCount() > 0) {
                long idHigh = lookups.getLong(start + index * LookupFrames.LOOKUP_LENGTH + LookupFrames.ID_HIGH);
                sum += bundle.getIdHigh(bundle.estimateEntry(idHigh));
            }
        }
        loadedSum = sum;
        for (int index = 0; index < count; index++) {
            findEntry(lookups, start + index * LookupFrames.LOOKUP_LENGTH, index);
        }
    }

    /** Leaves the bundle with the entry, or null and the kind of miss, at {@code index} of the two arrays. */
    private void findEntry(ByteBuf lookups, int offset, int index) {
        int epoch = lookups.getInt(offset + LookupFrames.EPOCH);
        long idHigh = lookups.getLong(offset + LookupFrames.ID_HIGH);
        long idLow = lookups.getLong(offset + LookupFrames.ID_LOW);
        Bundle current = bundles[index];
        if (current != null && current.getEpoch() == epoch) {
            entryIndexes[index] = current.findEntry(idHigh, idLow);
            if (entryIndexes[index] < 0) {
                bundles[index] = null;
                entryIndexes[index] = LookupFrames.MISS;
            }
            return;
        }
        int prover = lookups.getInt(offset + LookupFrames.PROVER);
        boolean hasEpoch = false;
        for (Bundle bundle : store.findBundles(prover)) {
            hasEpoch |= bundle.getEpoch() == epoch;
            entryIndexes[index] = bundle.getEpoch() == epoch ? bundle.findEntry(idHigh, idLow) : -1;
            if (entryIndexes[index] >= 0) {
                bundles[index] = bundle;
                return;
            }
        }
        bundles[index] = null;
        entryIndexes[index] = !hasEpoch && store.isAwaited(prover, epoch) ? LookupFrames.AWAITED : LookupFrames.MISS;
    }

    /** Returns false if a result did not fit. */
    private boolean writeBatch(ByteBuf lookups, int count, ByteBuf output, int frameEnd) {
        int hitCount = 0;
        int index = 0;
        for (; index < count; index++) {
            Bundle bundle = bundles[index];
            int length = bundle == null ? 0 : bundle.getSealedLength();
            if (output.writerIndex() + LookupFrames.RESULT_HEADER_LENGTH + length > frameEnd) {
                break;
            }
            output.writeInt(lookups.getInt(lookups.readerIndex()));
            lookups.skipBytes(LookupFrames.LOOKUP_LENGTH);
            if (bundle != null) {
                output.writeShort(length)
                        .writeBytes(bundle.getBody(), bundle.getAnswerOffset(entryIndexes[index]), length);
                hitCount++;
            } else {
                output.writeShort(entryIndexes[index]);
                (entryIndexes[index] == LookupFrames.AWAITED ? counters.awaitedLookups : counters.misses).increment();
            }
        }
        counters.hits.add(hitCount);
        return index == count;
    }
}
