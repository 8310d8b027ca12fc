package org.hopproof.promises.client;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;
import org.bouncycastle.crypto.digests.Blake3Digest;
import org.bouncycastle.crypto.params.Blake3Parameters;
import org.hopproof.promises.history.Topology;

/** The format of an opening, as the manual gives it. The check's federation has no shape, so every leaf is in tier 3. */
final class Openings {
    private static final int LEAF = 0x20;
    private static final int NODE = 0x21;
    private static final int SECRET_SIZE = 16;
    private static final int HASH_SIZE = 32;
    private static final int FIRST_POSITION = 15 * Integer.highestOneBit(2 * Topology.LISTED_COUNT - 1);

    private Openings() {}

    /** Returns the root in hexadecimal. */
    static String computeRoot(int asn, int epoch, int subject, byte[] opening) {
        int position = FIRST_POSITION + Topology.getDirectoryIndex(subject);
        byte[] leaf = new byte[2 * HASH_SIZE];
        wrapBytes(leaf).put(opening, 1, SECRET_SIZE).putInt(subject).putInt(opening[0]);
        byte[] hash = computeHash(LEAF, asn, epoch, position, leaf);
        for (int offset = 1 + SECRET_SIZE; offset < opening.length; offset += HASH_SIZE, position /= 2) {
            int hashOffset = position % 2 * HASH_SIZE;
            byte[] children = new byte[2 * HASH_SIZE];
            wrapBytes(children).put(hashOffset, hash).put(HASH_SIZE - hashOffset, opening, offset, HASH_SIZE);
            hash = computeHash(NODE, asn, epoch, position / 2, children);
        }
        return HexFormat.of().formatHex(hash);
    }

    private static byte[] computeHash(int kind, int asn, int epoch, int position, byte[] message) {
        byte[] key = new byte[HASH_SIZE];
        wrapBytes(key)
                .put("hopp".getBytes(US_ASCII))
                .putInt(kind)
                .putInt(asn)
                .putInt(epoch)
                .putInt(0)
                .putInt(position)
                .putInt(Topology.LISTED_COUNT);
        Blake3Digest digest = new Blake3Digest();
        digest.init(Blake3Parameters.key(key));
        digest.update(message, 0, message.length);
        byte[] hash = new byte[HASH_SIZE];
        digest.doFinal(hash, 0);
        return hash;
    }

    private static ByteBuffer wrapBytes(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
