package org.hopproof.relay.bundle;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.hopproof.core.sealed.LookupIdBatch.ID_LENGTH;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.hopproof.core.crypto.KeyStream;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.log.directory.SigningKey;

/** Builds one {@link Bundle}. The same inputs give the same bytes, in any order of the entries. Not thread-safe. */
public final class BundleWriter {
    private static final byte[] PADDING_LABEL = "hopproof bundle padding".getBytes(US_ASCII);

    private final int prover;
    private final int epoch;
    private final byte[] root;
    private final int sealedLength;
    private final int entryLength;
    private final int entryCount;

    /** Each id with its sealed answer, in the order of adding. */
    private final byte[] entries;

    private int addedCount;

    /** {@code entryCount} includes the padding. */
    public BundleWriter(int prover, int epoch, byte[] root, int sealedLength, int entryCount) {
        if (!BundleHeader.isWithinLimits(entryCount, sealedLength)) {
            throw new IllegalArgumentException(BundleHeader.describeLimits(entryCount, sealedLength));
        }
        this.prover = prover;
        this.epoch = epoch;
        this.root = root;
        this.sealedLength = sealedLength;
        this.entryCount = entryCount;
        entryLength = ID_LENGTH + sealedLength;
        entries = new byte[entryCount * entryLength];
    }

    /** Returns the bundle without entries, which tells the relays not to await one for this root. */
    public static Bundle createEmpty(int prover, int epoch, byte[] root, SigningKey signer, byte[] federationKey) {
        return new BundleWriter(prover, epoch, root, BundleHeader.MIN_SEALED_LENGTH, 0)
                .buildBundle(new byte[0], signer, federationKey);
    }

    /** Returns a writer whose bundle expires at the wall time {@code expiryMillis}. That takes one of the entries. */
    public static BundleWriter createExpiring(
            int prover, int epoch, byte[] root, int sealedLength, int entryCount, long expiryMillis) {
        BundleWriter writer =
                new BundleWriter(prover, epoch | BundleHeader.EXPIRING_FLAG, root, sealedLength, entryCount);
        writer.addEntry(
                new byte[ID_LENGTH],
                0,
                ByteBuffer.allocate(sealedLength).putLong(expiryMillis).array(),
                0);
        return writer;
    }

    /** Copies a 16-byte id and its sealed answer. */
    public void addEntry(byte[] id, int idOffset, byte[] sealedAnswer, int answerOffset) {
        if (addedCount == entryCount) {
            throw new IllegalStateException("the bundle already has entryCount " + entryCount + " entries");
        }
        System.arraycopy(id, idOffset, entries, addedCount * entryLength, ID_LENGTH);
        System.arraycopy(sealedAnswer, answerOffset, entries, addedCount * entryLength + ID_LENGTH, sealedLength);
        addedCount++;
    }

    /**
     * Fills the remaining entries with a key stream, sorts and signs.
     *
     * @param paddingSeed any secret of the network; the stream's key is its hash with a label and the root
     */
    public Bundle buildBundle(byte[] paddingSeed, SigningKey signer, byte[] federationKey) {
        int paddingLength = (entryCount - addedCount) * entryLength;
        if (paddingLength > 0) {
            byte[] key = Sha256.hash(
                    Unpooled.copiedBuffer(PADDING_LABEL, root, paddingSeed).array());
            new KeyStream(paddingLength).readBytes(key, 0, 0, entries, addedCount * entryLength, paddingLength);
        }
        int[] offsets =
                IntStream.range(0, entryCount).map(index -> index * entryLength).toArray();
        IntArrays.quickSort(
                offsets,
                (left, right) ->
                        Arrays.compareUnsigned(entries, left, left + ID_LENGTH, entries, right, right + ID_LENGTH));
        ByteBuf body = Unpooled.wrappedBuffer(new byte[entries.length]).clear();
        for (int offset : offsets) {
            body.writeBytes(entries, offset, ID_LENGTH);
        }
        for (int offset : offsets) {
            body.writeBytes(entries, offset + ID_LENGTH, sealedLength);
        }
        return new Bundle(
                BundleHeader.createSigned(prover, epoch, root, sealedLength, body.nioBuffer(), signer, federationKey),
                body);
    }
}
