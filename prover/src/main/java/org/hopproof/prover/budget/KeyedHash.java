package org.hopproof.prover.budget;

import org.hopproof.core.crypto.Sha256;
import org.hopproof.core.path.LinkTokens;

/**
 * A 56-bit MAC: SHA-256 of a key and fixed-width fields that fit one block. The fixed length and the truncation rule
 * out length extension. Allocation-free. Not thread-safe.
 */
final class KeyedHash {
    static final int KEY_LENGTH = 32;

    /** Separates the uses of a key. Ordinals are part of every issued token. */
    enum Purpose {
        LINK_TOKEN,
        ANSWER_TOKEN,
        SUBJECT,
        LINK_TOKEN_SECOND_HALF,
        BUNDLE_OFFSET
    }

    private final Sha256 sha256 = new Sha256();
    private final byte[] input = new byte[KEY_LENGTH + 21];
    private final byte[] output = new byte[Sha256.LENGTH];

    /** Returns a value that is never 0, which on the wire means no token. */
    long compute(byte[] key, Purpose purpose, int network, int subject, int querier, long time) {
        System.arraycopy(key, 0, input, 0, KEY_LENGTH);
        Sha256.INT.set(input, KEY_LENGTH, network);
        Sha256.INT.set(input, KEY_LENGTH + 4, subject);
        Sha256.INT.set(input, KEY_LENGTH + 8, querier);
        Sha256.LONG.set(input, KEY_LENGTH + 12, time);
        input[KEY_LENGTH + 20] = (byte) purpose.ordinal();
        sha256.hash(input, 0, input.length, output, 0);
        return Math.max(1, (long) Sha256.LONG.get(output, 0) & LinkTokens.TOKEN_MASK);
    }
}
