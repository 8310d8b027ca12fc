package org.hopproof.relay.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.time.InstantSource;
import java.util.Arrays;
import org.hopproof.relay.bundle.Bundle;
import org.hopproof.relay.bundle.BundleHeader;
import org.hopproof.relay.bundle.LookupFrames;
import org.hopproof.relay.link.Frames;
import org.jspecify.annotations.Nullable;

/**
 * Answers lookups from a {@link BundleStore}. Nearly all of a lookup's time is cache misses, so it works on a batch in
 * stages whose loads do not depend on each other. Not thread-safe: each event loop has its own.
 */
public final class LookupHandler {
    /** The results that fit one TLS record at the mean length of a proof. */
    private static final int BATCH_COUNT = 40;

    private static final int MAX_RESULT_LENGTH = LookupFrames.RESULT_HEADER_LENGTH + BundleHeader.MAX_SEALED_LENGTH;

    private final BundleStore store;
    private final BundleCounters counters;
    private final ByteBuffer batch = ByteBuffer.allocate(BATCH_COUNT * LookupFrames.LOOKUP_LENGTH);
    private final @Nullable Bundle[] bundles = new Bundle[BATCH_COUNT];
    private final int[] entryIndexes = new int[BATCH_COUNT];

    /** Keeps the compiler from removing the loads that only fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private long loadedSum;

    LookupHandler(BundleStore store, BundleCounters counters) {
        this.store = store;
        this.counters = counters;
    }

    /** Reads up to {@code maxCount} lookups, and returns a frame with their results. The caller releases it. */
    public ByteBuf createResults(ByteBuf lookups, int maxCount, ByteBufAllocator allocator) {
        int count = Math.min(Math.min(BATCH_COUNT, maxCount), lookups.readableBytes() / LookupFrames.LOOKUP_LENGTH);
        findEntries(lookups, count);
        int capacity = Math.min(Frames.TLS_RECORD_LENGTH, Frames.HEADER_LENGTH + count * MAX_RESULT_LENGTH);
        ByteBuf frame = allocator.directBuffer(capacity, capacity);
        Frames.beginFrame(frame, Frames.LOOKUP_RESULTS, 0);
        ByteBuffer results = frame.nioBuffer(frame.writerIndex(), frame.writableBytes());
        writeBatch(lookups, count, results);
        return Frames.endFrame(frame.writerIndex(frame.writerIndex() + results.position()), 0);
    }

    /** Each loop is short and misses the cache once in an iteration, so that the processor overlaps many iterations. */
    private void findEntries(ByteBuf lookups, int count) {
        lookups.getBytes(lookups.readerIndex(), batch.array(), 0, count * LookupFrames.LOOKUP_LENGTH);
        findCurrentBundles(count);
        long sum = 0;
        for (int index = 0; index < count; index++) {
            Bundle bundle = bundles[index];
            entryIndexes[index] = bundle == null || bundle.getEntryCount() == 0
                    ? -1
                    : bundle.estimateEntry(batch.getLong(index * LookupFrames.LOOKUP_LENGTH + LookupFrames.ID_HIGH));
        }
        for (int index = 0; index < count; index++) {
            Bundle bundle = bundles[index];
            sum += bundle == null || entryIndexes[index] < 0 ? 0 : bundle.getIdHigh(entryIndexes[index]);
        }
        for (int index = 0; index < count; index++) {
            findEntry(index);
        }
        for (int index = 0; index < count; index++) {
            Bundle bundle = bundles[index];
            sum += bundle == null ? 0 : bundle.prefetchAnswer(entryIndexes[index]);
        }
        loadedSum = sum;
    }

    private void findCurrentBundles(int count) {
        BundleStore.Snapshot snapshot = store.getSnapshot();
        if (snapshot == null) {
            Arrays.fill(bundles, null);
            return;
        }
        for (int index = 0; index < count; index++) {
            int prover = batch.getInt(index * LookupFrames.LOOKUP_LENGTH + LookupFrames.PROVER);
            entryIndexes[index] = snapshot.directory().findIndex(prover);
        }
        for (int index = 0; index < count; index++) {
            bundles[index] =
                    entryIndexes[index] < 0 ? null : snapshot.currentBundles().get(entryIndexes[index]);
        }
    }

    /** Leaves the bundle with the entry, or null and the kind of miss, at {@code index} of the two arrays. */
    private void findEntry(int index) {
        int offset = index * LookupFrames.LOOKUP_LENGTH;
        int epoch = batch.getInt(offset + LookupFrames.EPOCH);
        long idHigh = batch.getLong(offset + LookupFrames.ID_HIGH);
        long idLow = batch.getLong(offset + LookupFrames.ID_LOW);
        Bundle current = bundles[index];
        if (current != null && current.getEpoch() == epoch) {
            entryIndexes[index] = current.findEntry(idHigh, idLow);
            if (entryIndexes[index] < 0) {
                findExpiringEntry(index, LookupFrames.MISS);
            }
            return;
        }
        int prover = batch.getInt(offset + LookupFrames.PROVER);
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
        int offset = index * LookupFrames.LOOKUP_LENGTH;
        for (Bundle bundle : store.expiringBundles.findBundles(batch.getInt(offset + LookupFrames.PROVER))) {
            entryIndexes[index] = bundle.findExpiringEntry(
                    batch.getLong(offset + LookupFrames.ID_HIGH),
                    batch.getLong(offset + LookupFrames.ID_LOW),
                    InstantSource.system());
            if (entryIndexes[index] >= 0 && bundle.getEpoch() == batch.getInt(offset + LookupFrames.EPOCH)) {
                bundles[index] = bundle;
                return;
            }
        }
        bundles[index] = null;
        entryIndexes[index] = missKind;
    }

    /** A lookup whose result does not fit stays in {@code lookups}. */
    private void writeBatch(ByteBuf lookups, int count, ByteBuffer results) {
        int hitCount = 0;
        int index = 0;
        for (; index < count; index++) {
            Bundle bundle = bundles[index];
            int length = bundle == null
                    ? 0
                    : bundle.getPrefixLength(
                            batch.getShort(index * LookupFrames.LOOKUP_LENGTH + LookupFrames.PREFIX_LENGTH));
            if (LookupFrames.RESULT_HEADER_LENGTH + length > results.remaining()) {
                break;
            }
            results.putInt(batch.getInt(index * LookupFrames.LOOKUP_LENGTH));
            if (bundle != null) {
                bundle.writeSealedAnswer(entryIndexes[index], length, results.putShort((short) length));
                hitCount++;
            } else {
                results.putShort((short) entryIndexes[index]);
                if (entryIndexes[index] == LookupFrames.AWAITED) {
                    counters.awaitedLookups.increment();
                } else if (batch.getInt(index * LookupFrames.LOOKUP_LENGTH + LookupFrames.PROVER)
                        != LookupFrames.PROBE_PROVER) {
                    counters.misses.increment();
                }
            }
        }
        lookups.skipBytes(index * LookupFrames.LOOKUP_LENGTH);
        counters.hits.addAndGet(hitCount);
    }
}
