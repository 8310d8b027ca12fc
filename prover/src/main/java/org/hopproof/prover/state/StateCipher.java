package org.hopproof.prover.state;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.List;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.hpke.HPKE;
import org.hopproof.core.BadInputException;
import org.hopproof.core.crypto.Secrets;
import org.hopproof.log.register.Transaction;
import org.hopproof.log.register.Writers;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.state.proto.Writer;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts the records of one network. Each gets a new AES-256-GCM key, which HPKE (RFC 9180) wraps for each writer. The
 * pre-shared key authenticates the record, so a replica can replay one but cannot forge one. Thread-safe.
 *
 * <pre>
 * version (1) | writer count (1) | for each writer: fingerprint (32) | wrapped key (48) | encapsulation (32)
 * encrypted: is compressed (1) | length (4) | NetworkState | zeros up to a power of two | tag (16)
 * </pre>
 *
 * The federation key and the ASN are HPKE's {@code info}, and the first line is GCM's associated data.
 */
public final class StateCipher {
    public static final int MIN_LENGTH = 2048;
    public static final int MAX_LENGTH = Transaction.MAX_CIPHERTEXT_LENGTH;

    private static final byte VERSION = 1;
    private static final byte[] LABEL = "hopproof record 1".getBytes(US_ASCII);
    private static final int KEY_LENGTH = 32;
    private static final int TAG_LENGTH = 16;
    private static final int NONCE_LENGTH = 12;
    private static final int PREFIX_LENGTH = 2;
    private static final int WRAPPED_KEY_LENGTH = KEY_LENGTH + TAG_LENGTH;
    private static final int WRITER_LENGTH = KEY_LENGTH + WRAPPED_KEY_LENGTH + KEY_LENGTH;
    private static final int FRAME_HEADER_LENGTH = 1 + Integer.BYTES;

    /** Covers the growth of a record by its own {@code padded_length} field, with or without compression. */
    private static final int PADDING_MARGIN = 64;

    /** Smaller records are not compressed, so that their size class does not depend on their values. */
    private static final int COMPRESSION_THRESHOLD = MAX_LENGTH / 2;

    private final byte[] info;
    private final byte[] presharedKey;

    public StateCipher(byte[] federationKey, int asn, byte[] presharedKey) {
        this.presharedKey = presharedKey;
        info = ByteBuffer.allocate(LABEL.length + federationKey.length + Integer.BYTES)
                .put(LABEL)
                .put(federationKey)
                .putInt(asn)
                .array();
    }

    /** Returns the network's permanent pre-shared key, which each writer keeps beside its own key. */
    public static byte[] derivePresharedKey(NetworkState state) {
        return States.deriveSecret(
                "hopproof record psk 1", state.getBudget().getSubjectKey().toByteArray());
    }

    /** An instance keeps state between calls, so each operation has its own. */
    static HPKE createSuite() {
        return new HPKE(HPKE.mode_psk, HPKE.kem_X25519_SHA256, HPKE.kdf_HKDF_SHA256, HPKE.aead_AES_GCM256);
    }

    /** Returns the length that the ciphertext of {@code state} needs without padding. */
    public static int computeLength(NetworkState state) {
        int size = state.getSerializedSize();
        return computeHeaderLength(state.getWritersCount())
                + FRAME_HEADER_LENGTH
                + (size > COMPRESSION_THRESHOLD ? compress(state).size() : size)
                + TAG_LENGTH
                + PADDING_MARGIN;
    }

    private static int computeHeaderLength(int writerCount) {
        return PREFIX_LENGTH + writerCount * WRITER_LENGTH;
    }

    /**
     * Returns {@code state} with the size class that it needs, and at least its own and {@code replacedLength}. Raises {@link
     * BadInputException} if none holds it.
     */
    static NetworkState assignPaddedLength(NetworkState state, int replacedLength) {
        int length = computeLength(state);
        if (length > MAX_LENGTH) {
            throw new BadInputException(
                    "the network's record needs " + length + " bytes, and the limit is " + MAX_LENGTH);
        }
        int paddedLength = Math.max(Math.max(MIN_LENGTH, replacedLength), Integer.highestOneBit(2 * length - 1));
        return paddedLength <= state.getPaddedLength()
                ? state
                : state.toBuilder().setPaddedLength(paddedLength).build();
    }

    private static ByteString compress(NetworkState state) {
        ByteString.Output compressed = ByteString.newOutput();
        try (OutputStream output = new DeflaterOutputStream(compressed)) {
            state.writeTo(output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return compressed.toByteString();
    }

    /** {@code state} must be a result of {@link #assignPaddedLength}. */
    byte[] encrypt(NetworkState state) {
        int headerLength = computeHeaderLength(state.getWritersCount());
        boolean isCompressed = state.getSerializedSize() > COMPRESSION_THRESHOLD;
        ByteString content = isCompressed ? compress(state) : state.toByteString();
        ByteBuffer frame = ByteBuffer.allocate(state.getPaddedLength() - headerLength - TAG_LENGTH);
        content.copyTo(frame.put((byte) (isCompressed ? 1 : 0)).putInt(content.size()));
        byte[] key = Secrets.generateBytes(KEY_LENGTH);
        ByteBuffer output = ByteBuffer.allocate(state.getPaddedLength());
        output.put(VERSION).put((byte) state.getWritersCount());
        try {
            for (Writer writer : state.getWritersList()) {
                HPKE suite = createSuite();
                byte[][] wrappedKeyAndEncapsulation = suite.seal(
                        suite.deserializePublicKey(writer.getEncryptionKey().toByteArray()),
                        info,
                        new byte[0],
                        key,
                        presharedKey,
                        LABEL,
                        null);
                writer.getFingerprint().copyTo(output);
                output.put(wrappedKeyAndEncapsulation[0]).put(wrappedKeyAndEncapsulation[1]);
            }
            createCipher(Cipher.ENCRYPT_MODE, key, output.array(), headerLength).doFinal(frame.clear(), output);
        } catch (GeneralSecurityException | InvalidCipherTextException e) {
            throw new IllegalStateException("cannot encrypt the record", e);
        }
        return output.array();
    }

    /** Raises {@link IOException} unless {@code ciphertext} is an intact record of this network for one of {@code keys}. */
    public NetworkState decrypt(byte[] ciphertext, List<WriterKey> keys) throws IOException {
        if (ciphertext.length < MIN_LENGTH || ciphertext[0] != VERSION) {
            throw new IOException("the record is truncated, or a later version of hopproof has encrypted it");
        }
        int headerLength = computeHeaderLength(Math.min(Byte.toUnsignedInt(ciphertext[1]), Writers.MAX_COUNT));
        for (WriterKey writerKey : keys) {
            byte[] key = unwrapKey(ciphertext, headerLength, writerKey);
            if (key == null) {
                continue;
            }
            try {
                byte[] frame = createCipher(Cipher.DECRYPT_MODE, key, ciphertext, headerLength)
                        .doFinal(ciphertext, headerLength, ciphertext.length - headerLength);
                InputStream content = new ByteArrayInputStream(
                        frame, FRAME_HEADER_LENGTH, ByteBuffer.wrap(frame).getInt(1));
                try (InputStream input = frame[0] == 0 ? content : new InflaterInputStream(content)) {
                    return NetworkState.parseFrom(input);
                }
            } catch (GeneralSecurityException e) {
                throw new IOException("the record is damaged: its authentication tag does not match", e);
            }
        }
        throw new IOException("the record is not encrypted for this host's key and pre-shared key");
    }

    private byte @Nullable [] unwrapKey(byte[] ciphertext, int headerLength, WriterKey writerKey) {
        byte[] fingerprint = writerKey.getFingerprint().toBytes();
        for (int offset = PREFIX_LENGTH; offset < headerLength; offset += WRITER_LENGTH) {
            int keyOffset = offset + KEY_LENGTH;
            if (Arrays.equals(ciphertext, offset, keyOffset, fingerprint, 0, KEY_LENGTH)) {
                try {
                    return createSuite()
                            .open(
                                    Arrays.copyOfRange(
                                            ciphertext, keyOffset + WRAPPED_KEY_LENGTH, offset + WRITER_LENGTH),
                                    writerKey.getKeyPair(),
                                    info,
                                    new byte[0],
                                    Arrays.copyOfRange(ciphertext, keyOffset, keyOffset + WRAPPED_KEY_LENGTH),
                                    presharedKey,
                                    LABEL,
                                    null);
                } catch (InvalidCipherTextException | IllegalStateException wrongKeyOrSmallOrder) {
                    return null;
                }
            }
        }
        return null;
    }

    /** A key encrypts one record, so the nonce is constant. */
    private static Cipher createCipher(int mode, byte[] key, byte[] header, int headerLength)
            throws GeneralSecurityException {
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(
                mode,
                new SecretKeySpec(key, "AES"),
                new GCMParameterSpec(Byte.SIZE * TAG_LENGTH, new byte[NONCE_LENGTH]));
        cipher.updateAAD(header, 0, headerLength);
        return cipher;
    }
}
