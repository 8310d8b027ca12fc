package org.hopproof.relay.store;

import static org.hopproof.core.crypto.Sha256.INT;
import static org.hopproof.core.crypto.Sha256.LONG;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.time.InstantSource;
import org.hopproof.relay.bundle.Bundle;
import org.hopproof.relay.bundle.BundleHeader;
import org.hopproof.relay.bundle.LookupFrames;
import org.hopproof.relay.link.Frames;

/**
 * Answers lookups from a {@link BundleStore}. Nearly all of a lookup's time is cache misses, so it probes the {@link
 * AnswerIndex} for a batch at once. Only for the rest does it search the bundles. Not thread-safe: each event loop has its own.
 */
public final class LookupHandler {
    /** More than fit one TLS record, unless they ask for very short prefixes. */
    private static final int BATCH_COUNT = 64;

    private static final int FOUND = -1;

    private final BundleStore store;
    private final BundleCounters counters;
    private final byte[] batch = new byte[BATCH_COUNT * LookupFrames.LOOKUP_LENGTH];
    private final AnswerIndex.Batch answers = new AnswerIndex.Batch(BATCH_COUNT);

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
        for (int index = 0; index < count; index++) {
            answers.fingerprints[index] = store.answerIndex.computeFingerprint(
                    getLong(index, LookupFrames.PROVER),
                    getLong(index, LookupFrames.ID_HIGH),
                    getLong(index, LookupFrames.ID_LOW));
            answers.prefixLengths[index] = getRequestedLength(index);
        }
        store.answerIndex.findAnswers(answers, count);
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

    /** Returns the kind of miss, or {@link #FOUND} after setting the answer in {@link #answers}. */
    private int searchBundles(int index) {
        int prover = getInt(index, LookupFrames.PROVER);
        int epoch = getInt(index, LookupFrames.EPOCH);
        long idHigh = getLong(index, LookupFrames.ID_HIGH);
        long idLow = getLong(index, LookupFrames.ID_LOW);
        boolean hasEpoch = false;
        for (Bundle bundle : store.findBundles(prover)) {
            int entryIndex = bundle.getEpoch() == epoch ? bundle.findEntry(idHigh, idLow) : -1;
            if (entryIndex >= 0) {
                answers.setAnswer(index, bundle, entryIndex);
                return FOUND;
            }
            hasEpoch |= bundle.getEpoch() == epoch;
        }
        for (Bundle bundle : store.expiringBundles.findBundles(prover)) {
            int entryIndex =
                    bundle.getEpoch() == epoch ? bundle.findExpiringEntry(idHigh, idLow, InstantSource.system()) : -1;
            if (entryIndex >= 0) {
                answers.setAnswer(index, bundle, entryIndex);
                return FOUND;
            }
        }
        return !hasEpoch && store.isAwaited(prover, epoch) ? LookupFrames.AWAITED : LookupFrames.MISS;
    }

    private void writeBatch(ByteBuf lookups, int count, ByteBuffer results) {
        int hitCount = 0;
        for (int index = 0; index < count; index++) {
            int outcome = answers.bodies[index] == null ? searchBundles(index) : FOUND;
            ByteBuffer body = answers.bodies[index];
            results.putInt(getInt(index, 0));
            if (body != null) {
                int length = Bundle.limitPrefixLength(getRequestedLength(index), answers.getSealedLength(index));
                int position = results.putShort((short) length).position();
                results.put(position, body, answers.getAnswerOffset(index), length)
                        .position(position + length);
                hitCount++;
            } else {
                results.putShort((short) outcome);
                if (outcome == LookupFrames.AWAITED) {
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
