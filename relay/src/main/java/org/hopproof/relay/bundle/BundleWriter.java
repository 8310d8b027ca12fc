package org.hopproof.relay.bundle;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.hopproof.core.sealed.SealedAnswerCipher.ID_LENGTH;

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
    private static final byte[] MASK_LABEL = "hopproof bundle id mask".getBytes(US_ASCII);

    private final int prover;
    private final int epoch;
    private final byte[] root;
    private final int sealedLength;
    private final int entryLength;
    private final int entryCount;

    /** Each id with its sealed answer, in the order of adding. */
    private final byte[] entries;

    private int addedCount;

    /** 0 until {@link #beginExpiringEntries}. */
    private long idMask;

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

    /** Copies a 16-byte id and its sealed answer. */
    public void addEntry(byte[] id, int idOffset, byte[] sealedAnswer, int answerOffset) {
        if (addedCount == entryCount) {
            throw new IllegalStateException("the bundle already has entryCount " + entryCount + " entries");
        }
        System.arraycopy(id, idOffset, entries, addedCount * entryLength, ID_LENGTH);
        int idLowOffset = addedCount * entryLength + Long.BYTES;
        Sha256.LONG.set(entries, idLowOffset, (long) Sha256.LONG.get(entries, idLowOffset) ^ idMask);
        System.arraycopy(sealedAnswer, answerOffset, entries, addedCount * entryLength + ID_LENGTH, sealedLength);
        addedCount++;
    }

    /**
     * Makes all further entries expire at the wall time {@code expiryMillis}. That takes one entry. Call it at most once.
     *
     * @param maskSeed any secret of the network
     */
    public void beginExpiringEntries(long expiryMillis, byte[] maskSeed) {
        long mask = ByteBuffer.wrap(deriveKey(MASK_LABEL, maskSeed)).getLong();
        byte[] entry = ByteBuffer.allocate(entryLength)
                .putLong(Bundle.EXPIRY_ID_HIGH)
                .putLong(mask)
                .putLong(expiryMillis)
                .array();
        addEntry(entry, 0, entry, ID_LENGTH);
        idMask = mask;
    }

    private byte[] deriveKey(byte[] label, byte[] seed) {
        return Sha256.hash(Unpooled.copiedBuffer(label, root, seed).array());
    }

    /**
     * Adds entries from a key stream until there are {@code paddedCount}.
     *
     * @param paddingSeed any secret of the network; the stream's key is its hash with a label and the root
     */
    public void addPadding(byte[] paddingSeed, int paddedCount) {
        int paddingLength = (paddedCount - addedCount) * entryLength;
        if (paddingLength > 0) {
            byte[] key = deriveKey(PADDING_LABEL, paddingSeed);
            new KeyStream(paddingLength).readBytes(key, 0, 0, entries, addedCount * entryLength, paddingLength);
            addedCount = paddedCount;
        }
    }

    /** Fills the remaining entries as {@link #addPadding} does, sorts and signs. */
    public Bundle buildBundle(byte[] paddingSeed, SigningKey signer, byte[] federationKey) {
        addPadding(paddingSeed, entryCount);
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
