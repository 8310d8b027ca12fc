package org.hopproof.relay.bundle;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.core.path.Asn;
import org.hopproof.core.sealed.LookupIdBatch;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.SigningKey;

/**
 * The signed start of a {@link Bundle}, which also stands for it in frames. Immutable.
 *
 * <pre>
 * version (2) | sealed length (2) | entry count (4) | body hash (32) | name | signature (64)
 * name = prover (4) | epoch (4) | root hash (32) | signing key (32)
 * </pre>
 *
 * The name has the root's hash and not the root, from which the ids and keys derive: a bundle travels ahead of its
 * commitment, and stays closed if that is voided.
 *
 * <p>The highest bit of the epoch marks an expiring bundle.
 */
public final class BundleHeader {
    public static final int LENGTH = 176;
    public static final int MAX_ENTRY_COUNT = 1 << 15;

    /** Above the length for {@link Directory#MAX_SIZE} leaves. */
    public static final int MAX_SEALED_LENGTH = 1008;

    /** Shorter lengths stand for misses in {@link LookupFrames}. */
    static final int MIN_SEALED_LENGTH = 16;

    static final int EXPIRING_FLAG = Integer.MIN_VALUE;

    private static final int VERSION = 1;
    private static final int ENTRY_COUNT_OFFSET = 4;
    private static final int BODY_HASH_OFFSET = 8;
    private static final int PROVER_OFFSET = 40;
    private static final int EPOCH_OFFSET = 44;
    private static final int ROOT_HASH_OFFSET = 48;
    private static final int SIGNER_OFFSET = 80;
    private static final int SIGNATURE_OFFSET = 112;
    private static final byte[] ROOT_LABEL = "hopproof bundle name".getBytes(US_ASCII);

    private final byte[] bytes;

    private BundleHeader(byte[] bytes) {
        this.bytes = bytes;
    }

    static BundleHeader createSigned(
            int prover,
            int epoch,
            byte[] root,
            int sealedLength,
            ByteBuffer body,
            SigningKey signer,
            byte[] federationKey) {
        ByteBuffer output = ByteBuffer.allocate(LENGTH)
                .putShort((short) VERSION)
                .putShort((short) sealedLength)
                .putInt(body.remaining() / (LookupIdBatch.ID_LENGTH + sealedLength))
                .put(hashBody(body))
                .putInt(prover)
                .putInt(epoch)
                .put(hashRoot(root))
                .put(signer.getPublicKey());
        byte[] signedBytes = Arrays.copyOf(output.array(), SIGNATURE_OFFSET);
        return new BundleHeader(output.put(signer.sign(SigningKey.Purpose.BUNDLE, federationKey, signedBytes))
                .array());
    }

    /** Reads a header and checks its version and limits, but not its signature. */
    public static BundleHeader readFrom(ByteBuf input) throws IOException {
        if (input.readableBytes() < LENGTH) {
            throw new IOException("a bundle header needs " + LENGTH + " bytes, found " + input.readableBytes());
        }
        int version = input.getUnsignedShort(input.readerIndex());
        if (version != VERSION) {
            throw new IOException("expected a bundle of version " + VERSION + ", found version " + version);
        }
        BundleHeader header = new BundleHeader(new byte[LENGTH]);
        input.readBytes(header.bytes);
        if (!isWithinLimits(header.getEntryCount(), header.getSealedLength())) {
            throw new IOException(describeLimits(header.getEntryCount(), header.getSealedLength()));
        }
        return header;
    }

    static boolean isWithinLimits(int entryCount, int sealedLength) {
        return entryCount >= 0
                && entryCount <= MAX_ENTRY_COUNT
                && sealedLength >= MIN_SEALED_LENGTH
                && sealedLength <= MAX_SEALED_LENGTH;
    }

    static String describeLimits(int entryCount, int sealedLength) {
        return "a bundle has 0 to " + MAX_ENTRY_COUNT + " entries of " + MIN_SEALED_LENGTH + " to " + MAX_SEALED_LENGTH
                + " bytes, found entryCount " + entryCount + " and sealedLength " + sealedLength;
    }

    public ByteBuf writeTo(ByteBuf output) {
        return output.writeBytes(bytes);
    }

    public int getProver() {
        return (int) Sha256.INT.get(bytes, PROVER_OFFSET);
    }

    public int getEpoch() {
        return (int) Sha256.INT.get(bytes, EPOCH_OFFSET) & ~EXPIRING_FLAG;
    }

    /** Returns whether the bundle holds the answers under a network's previous tokens, beside the root's main bundle. */
    public boolean isExpiring() {
        return ((int) Sha256.INT.get(bytes, EPOCH_OFFSET) & EXPIRING_FLAG) != 0;
    }

    /** Returns the number of entries, padding included. 0 says that the network does not seal this epoch. */
    public int getEntryCount() {
        return (int) Sha256.INT.get(bytes, ENTRY_COUNT_OFFSET);
    }

    public int getSealedLength() {
        return (int) Sha256.INT.get(bytes, 0) & 0xffff;
    }

    public int getBodyLength() {
        return getEntryCount() * (LookupIdBatch.ID_LENGTH + getSealedLength());
    }

    /** Returns whether both headers have the same prover, epoch, {@link #isExpiring}, root and signing key. */
    public boolean hasSameName(BundleHeader other) {
        return Arrays.equals(bytes, PROVER_OFFSET, SIGNATURE_OFFSET, other.bytes, PROVER_OFFSET, SIGNATURE_OFFSET);
    }

    public boolean hasRoot(byte[] root) {
        return hasField(ROOT_HASH_OFFSET, hashRoot(root));
    }

    /** Returns whether this names the network's present signing key. It does not check the signature. */
    public boolean hasCurrentKey(Directory directory) {
        return directory.isCurrentKey(getProver(), Arrays.copyOfRange(bytes, SIGNER_OFFSET, SIGNATURE_OFFSET));
    }

    /** Returns whether this names the network's present epoch, root and signing key. */
    public boolean isCurrent(Directory directory) {
        int index = directory.findIndex(getProver());
        return hasCurrentKey(directory) && directory.getEpoch(index) == getEpoch() && hasRoot(directory.getRoot(index));
    }

    /** Checks the signature against the key in the name; {@link #hasCurrentKey} binds that key to the network. */
    public boolean verifySignature(byte[] federationKey) {
        return SigningKey.verify(
                SigningKey.Purpose.BUNDLE,
                federationKey,
                Arrays.copyOf(bytes, SIGNATURE_OFFSET),
                Arrays.copyOfRange(bytes, SIGNER_OFFSET, SIGNATURE_OFFSET),
                Arrays.copyOfRange(bytes, SIGNATURE_OFFSET, LENGTH));
    }

    /** Returns whether the remaining bytes of {@code body} are those that were signed. */
    public boolean verifyBody(ByteBuffer body) {
        return hasField(BODY_HASH_OFFSET, hashBody(body));
    }

    private boolean hasField(int offset, byte[] expected) {
        return Arrays.equals(bytes, offset, offset + expected.length, expected, 0, expected.length);
    }

    private static byte[] hashRoot(byte[] root) {
        return Sha256.hash(Unpooled.copiedBuffer(ROOT_LABEL, root).array());
    }

    private static byte[] hashBody(ByteBuffer body) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            digest.update(body.duplicate());
            return digest.digest();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof BundleHeader header && Arrays.equals(bytes, header.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    @Override
    public String toString() {
        return "the bundle of " + Asn.format(getProver()) + " for epoch " + getEpoch();
    }
}
