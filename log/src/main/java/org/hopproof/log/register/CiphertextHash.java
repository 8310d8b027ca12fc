package org.hopproof.log.register;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.hopproof.core.BadInputException;
import org.hopproof.core.crypto.Sha256;

/** The SHA-256 of a network's ASN and its ciphertext, or the XOR of several such hashes. */
public record CiphertextHash(long word0, long word1, long word2, long word3) {
    /** The XOR of no hashes. */
    public static final CiphertextHash ZERO = new CiphertextHash(0, 0, 0, 0);

    public static CiphertextHash of(int asn, byte[] ciphertext) {
        return fromBytes(Sha256.hash(ByteBuffer.allocate(Integer.BYTES + ciphertext.length)
                .putInt(asn)
                .put(ciphertext)
                .array()));
    }

    public static CiphertextHash fromBytes(byte[] bytes) {
        if (bytes.length != Sha256.LENGTH) {
            throw new BadInputException("a ciphertext hash has " + bytes.length + " bytes; expected " + Sha256.LENGTH);
        }
        ByteBuffer words = ByteBuffer.wrap(bytes);
        return new CiphertextHash(words.getLong(), words.getLong(), words.getLong(), words.getLong());
    }

    public byte[] toBytes() {
        return ByteBuffer.allocate(Sha256.LENGTH)
                .putLong(word0)
                .putLong(word1)
                .putLong(word2)
                .putLong(word3)
                .array();
    }

    public CiphertextHash xor(CiphertextHash other) {
        return new CiphertextHash(word0 ^ other.word0, word1 ^ other.word1, word2 ^ other.word2, word3 ^ other.word3);
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(toBytes());
    }
}
