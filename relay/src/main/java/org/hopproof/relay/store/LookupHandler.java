package org.hopproof.relay.store;

import static org.hopproof.core.crypto.Sha256.INT;
import static org.hopproof.core.crypto.Sha256.LONG;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.time.InstantSource;
import java.util.Arrays;
import org.hopproof.relay.bundle.Bundle;
import org.hopproof.relay.bundle.BundleHeader;
import org.hopproof.relay.bundle.LookupFrames;
import org.hopproof.relay.bundle.MemoryPrefetcher;
import org.hopproof.relay.link.Frames;
import org.jspecify.annotations.Nullable;

/**
 * Answers lookups from a {@link BundleStore}. Nearly all of a lookup's time is cache misses, so it works on a batch in
 * stages whose loads do not depend on each other. Not thread-safe: each event loop has its own.
 */
public final class LookupHandler {
    /** More than fit one TLS record, unless they ask for very short prefixes. */
    private static final int BATCH_COUNT = 64;

    private final BundleStore store;
    private final BundleCounters counters;
    private final byte[] batch = new byte[BATCH_COUNT * LookupFrames.LOOKUP_LENGTH];
    private final @Nullable Bundle[] bundles = new Bundle[BATCH_COUNT];
    private final int[] entryIndexes = new int[BATCH_COUNT];
    private final MemoryPrefetcher prefetcher = new MemoryPrefetcher(BATCH_COUNT);

    LookupHandler(BundleStore store, BundleCounters counters) {
        this.store = store;
        this.counters = counters;
    }

    /** Reads up to {@code maxCount} lookups, and returns a frame with their results. The caller releases it. */
    public ByteBuf createResults(ByteBuf lookups, int maxCount, ByteBufAllocator allocator) {
        int readCount = Math.min(Math.min(BATCH_COUNT, maxCount), lookups.readableBytes() / LookupFrames.LOOKUP_LENGTH);
        lookups.getBytes(lookups.readerIndex(), batch, 0, readCount * LookupFrames.LOOKUP_LENGTH);
        int count = 0;
        int capacity = Frames.HEADER_LENGTH;
        while (count < readCount && capacity + getMaxResultLength(count) <= Frames.TLS_RECORD_LENGTH) {
            capacity += getMaxResultLength(count++);
        }
        findEntries(count);
        ByteBuf frame = allocator.directBuffer(capacity, capacity);
        Frames.beginFrame(frame, Frames.LOOKUP_RESULTS, 0);
        ByteBuffer results = frame.nioBuffer(frame.writerIndex(), frame.writableBytes());
        writeBatch(lookups, count, results);
        return Frames.endFrame(frame.writerIndex(frame.writerIndex() + results.position()), 0);
    }

    private int getInt(int index, int field) {
        return (int) INT.get(batch, index * LookupFrames.LOOKUP_LENGTH + field);
    }

    private long getLong(int index, int field) {
        return (long) LONG.get(batch, index * LookupFrames.LOOKUP_LENGTH + field);
    }

    private int getRequestedLength(int index) {
        return (short) getInt(index, LookupFrames.PREFIX_LENGTH - Short.BYTES);
    }

    private int getMaxResultLength(int index) {
        return LookupFrames.RESULT_HEADER_LENGTH
                + Bundle.limitPrefixLength(getRequestedLength(index), BundleHeader.MAX_SEALED_LENGTH);
    }

    private void findEntries(int count) {
        findCurrentBundles(count);
        estimateEntries(count);
        prefetcher.loadAll();
        refineEstimates(count);
        prefetcher.loadAll();
        for (int index = 0; index < count; index++) {
            findEntry(index);
        }
        prefetcher.loadAll();
    }

    /** Leaves null for a prover whose current bundle is absent, empty or of another epoch. */
    private void findCurrentBundles(int count) {
        BundleStore.Snapshot snapshot = store.getSnapshot();
        if (snapshot == null) {
            Arrays.fill(bundles, null);
            return;
        }
        for (int index = 0; index < count; index++) {
            entryIndexes[index] = snapshot.directory().findIndex(getInt(index, LookupFrames.PROVER));
        }
        for (int index = 0; index < count; index++) {
            bundles[index] =
                    entryIndexes[index] < 0 ? null : snapshot.currentBundles().get(entryIndexes[index]);
        }
        for (int index = 0; index < count; index++) {
            Bundle bundle = bundles[index];
            if (bundle != null
                    && (bundle.getEpoch() != getInt(index, LookupFrames.EPOCH) || bundle.getEntryCount() == 0)) {
                bundles[index] = null;
            }
        }
    }

    private void estimateEntries(int count) {
        for (int index = 0; index < count; index++) {
            Bundle bundle = bundles[index];
            if (bundle != null) {
                entryIndexes[index] = bundle.estimateEntry(getLong(index, LookupFrames.ID_HIGH));
                bundle.prefetchId(entryIndexes[index], prefetcher);
            }
        }
    }

    private void refineEstimates(int count) {
        for (int index = 0; index < count; index++) {
            Bundle bundle = bundles[index];
            if (bundle != null) {
                entryIndexes[index] = bundle.refineEstimate(entryIndexes[index], getLong(index, LookupFrames.ID_HIGH));
                bundle.prefetchId(entryIndexes[index], prefetcher);
            }
        }
    }

    /** Leaves the bundle with the entry, or null and the kind of miss, at {@code index} of the two arrays. */
    private void findEntry(int index) {
        long idHigh = getLong(index, LookupFrames.ID_HIGH);
        long idLow = getLong(index, LookupFrames.ID_LOW);
        Bundle current = bundles[index];
        if (current == null) {
            findOtherEntry(index, idHigh, idLow);
            return;
        }
        entryIndexes[index] = current.findEntryFrom(entryIndexes[index], idHigh, idLow);
        if (entryIndexes[index] < 0) {
            findExpiringEntry(index, LookupFrames.MISS);
        } else {
            current.prefetchAnswer(entryIndexes[index], prefetcher);
        }
    }

    private void findOtherEntry(int index, long idHigh, long idLow) {
        int epoch = getInt(index, LookupFrames.EPOCH);
        int prover = getInt(index, LookupFrames.PROVER);
        boolean hasEpoch = false;
        for (Bundle bundle : store.findBundles(prover)) {
            hasEpoch |= bundle.getEpoch() == epoch;
            entryIndexes[index] = bundle.getEpoch() == epoch ? bundle.findEntry(idHigh, idLow) : -1;
            if (entryIndexes[index] >= 0) {
                bundles[index] = bundle;
                return;
            }
        }
        findExpiringEntry(
                index, !hasEpoch && store.isAwaited(prover, epoch) ? LookupFrames.AWAITED : LookupFrames.MISS);
    }

    /** Completes {@link #findEntry} for an id that is in no main bundle. */
    private void findExpiringEntry(int index, int missKind) {
        for (Bundle bundle : store.expiringBundles.findBundles(getInt(index, LookupFrames.PROVER))) {
            entryIndexes[index] = bundle.findExpiringEntry(
                    getLong(index, LookupFrames.ID_HIGH), getLong(index, LookupFrames.ID_LOW), InstantSource.system());
            if (entryIndexes[index] >= 0 && bundle.getEpoch() == getInt(index, LookupFrames.EPOCH)) {
                bundles[index] = bundle;
                return;
            }
        }
        bundles[index] = null;
        entryIndexes[index] = missKind;
    }

    private void writeBatch(ByteBuf lookups, int count, ByteBuffer results) {
        int hitCount = 0;
        for (int index = 0; index < count; index++) {
            Bundle bundle = bundles[index];
            results.putInt(getInt(index, 0));
            if (bundle != null) {
                int length = Bundle.limitPrefixLength(getRequestedLength(index), bundle.getSealedLength());
                bundle.writeSealedAnswer(entryIndexes[index], length, results.putShort((short) length));
                hitCount++;
            } else {
                results.putShort((short) entryIndexes[index]);
                if (entryIndexes[index] == LookupFrames.AWAITED) {
                    counters.awaitedLookups.increment();
                } else if (getInt(index, LookupFrames.PROVER) != LookupFrames.PROBE_PROVER) {
                    counters.misses.increment();
                }
            }
        }
        lookups.skipBytes(count * LookupFrames.LOOKUP_LENGTH);
        counters.hits.addAndGet(hitCount);
    }
}
