package org.hopproof.relay.bundle;

import static org.hopproof.core.sealed.LookupIdBatch.ID_LENGTH;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.InstantSource;

/**
 * One network's sealed answers for one root: a {@link BundleHeader} and a body. The body has all ids in ascending
 * unsigned order, and then their sealed answers in the same order. Immutable; nobody may modify the body or its indexes.
 *
 * <p>The first entry of an {@link BundleHeader#isExpiring expiring} bundle has the id 0, and the expiry in wall
 * milliseconds (8) in place of an answer.
 */
public final class Bundle {
    private final BundleHeader header;
    private final ByteBuf body;

    /** The same memory as {@link #body}, whose reads take fewer instructions. */
    private final ByteBuffer view;

    private final int epoch;
    private final int entryCount;
    private final int sealedLength;

    /** Wraps {@code body}, which starts at index 0, without checking it. */
    public Bundle(BundleHeader header, ByteBuf body) {
        this.header = header;
        this.body = body;
        view = body.nioBuffer(0, header.getBodyLength());
        epoch = header.getEpoch();
        entryCount = header.getEntryCount();
        sealedLength = header.getSealedLength();
    }

    /** Wraps the result of {@link #toBytes}. It checks the body's hash, but not the signature. */
    public static Bundle fromBytes(byte[] bytes) throws IOException {
        ByteBuf input = Unpooled.wrappedBuffer(bytes);
        BundleHeader header = BundleHeader.readFrom(input);
        if (input.readableBytes() != header.getBodyLength() || !header.verifyBody(input.nioBuffer())) {
            throw new IOException("the body of " + header + " does not match its hash");
        }
        return new Bundle(header, input.slice());
    }

    public byte[] toBytes() {
        ByteBuf output = Unpooled.buffer(BundleHeader.LENGTH + header.getBodyLength());
        return header.writeTo(output)
                .writeBytes(body, 0, header.getBodyLength())
                .array();
    }

    public BundleHeader getHeader() {
        return header;
    }

    public ByteBuf getBody() {
        return body;
    }

    /** Returns the memory of {@link #getBody}. It is shared, so use only its absolute reads. */
    public ByteBuffer getBodyView() {
        return view;
    }

    public int getEpoch() {
        return epoch;
    }

    public int getEntryCount() {
        return entryCount;
    }

    public int getSealedLength() {
        return sealedLength;
    }

    public long getIdHigh(int entryIndex) {
        return view.getLong(entryIndex * ID_LENGTH);
    }

    public long getIdLow(int entryIndex) {
        return view.getLong(entryIndex * ID_LENGTH + Long.BYTES);
    }

    /** Returns the index in the body at which the entry's sealed answer starts. */
    public int getAnswerOffset(int entryIndex) {
        return entryCount * ID_LENGTH + entryIndex * sealedLength;
    }

    /** Returns how many of the {@code sealedLength} bytes of an answer a lookup for {@code requestedLength} gets. */
    public static int limitPrefixLength(int requestedLength, int sealedLength) {
        return Math.max(BundleHeader.MIN_SEALED_LENGTH, Math.min(requestedLength, sealedLength));
    }

    public byte[] copySealedAnswer(int entryIndex) {
        byte[] answer = new byte[sealedLength];
        body.getBytes(getAnswerOffset(entryIndex), answer);
        return answer;
    }

    /** Only for an expiring bundle. */
    public boolean isExpired(InstantSource clock) {
        return entryCount == 0 || clock.millis() >= view.getLong(getAnswerOffset(0));
    }

    /** As {@link #findEntry} for an expiring bundle, but returns -1 for the expiry's own entry, and once it has expired. */
    public int findExpiringEntry(long idHigh, long idLow, InstantSource clock) {
        int entryIndex = findEntry(idHigh, idLow);
        return entryIndex > 0 && !isExpired(clock) ? entryIndex : -1;
    }

    /**
     * Returns the index of the entry with this id, or -1. The search gallops from where evenly spaced ids would have it, so it
     * takes a few steps for hashes and logarithmic time for any ids that a member may choose.
     */
    public int findEntry(long idHigh, long idLow) {
        int low = 0;
        int high = entryCount - 1;
        int index = (int) (((idHigh >>> Integer.SIZE) * entryCount) >>> Integer.SIZE);
        for (int step = 1; low <= high; step = Math.min(2 * step, entryCount)) {
            int order = Long.compareUnsigned(getIdHigh(index), idHigh);
            if (order == 0) {
                order = Long.compareUnsigned(getIdLow(index), idLow);
            }
            if (order == 0) {
                return index;
            } else if (order < 0) {
                low = index + 1;
                index = Math.min(index + step, (low + high) >> 1);
            } else {
                high = index - 1;
                index = Math.max(index - step, (low + high) >> 1);
            }
        }
        return -1;
    }
}
