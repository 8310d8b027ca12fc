package org.hopproof.core.sealed;

import org.hopproof.core.crypto.Blake3Lanes;
import org.hopproof.core.path.LinkTokens;

/**
 * The token that a live {@code provider} answer carries. It opens the subject's {@link TokenKind#LOOKUP} entry in later
 * epochs, and nothing else: no live question accepts it. Like a link token, it has two halves of 56 bits, and a first
 * half of 0 means none.
 */
public record LookupToken(long firstHalf, long secondHalf) {
    /** Each half takes 8 bytes, little-endian. */
    public static final int ENCODED_LENGTH = 2 * Long.BYTES;

    private static final String CONTEXT = "hopproof commitment format 2 lookup token";
    private static final int KEY_LENGTH = 32;
    private static final int INPUT_LENGTH = KEY_LENGTH + 3 * Integer.BYTES;

    /**
     * Returns the token of a provider.
     *
     * @param tokenKey the network's 32-byte token key, whose rotation ends the token
     * @param firstEpoch the epoch since which {@code subject} has had such an entry, so that a provider that returns after
     *     its entry has expired gets a new token
     */
    public static LookupToken derive(byte[] tokenKey, int network, int subject, int firstEpoch) {
        if (tokenKey.length != KEY_LENGTH) {
            throw new IllegalArgumentException("tokenKey has " + tokenKey.length + " bytes, expected " + KEY_LENGTH);
        }
        Blake3Lanes hasher = Blake3Lanes.createKeyDerivation(1, CONTEXT, INPUT_LENGTH);
        hasher.setMessageBytes(0, 0, tokenKey, 0);
        hasher.setMessageWord(0, 8, network);
        hasher.setMessageWord(0, 9, subject);
        hasher.setMessageWord(0, 10, firstEpoch);
        hasher.compress();
        return new LookupToken(
                hasher.getOutputLong(0, 0) & LinkTokens.TOKEN_MASK, hasher.getOutputLong(0, 2) & LinkTokens.TOKEN_MASK);
    }

    public static LookupToken readFrom(byte[] bytes, int offset) {
        return new LookupToken(readFirstHalf(bytes, offset), readSecondHalf(bytes, offset));
    }

    public static long readFirstHalf(byte[] bytes, int offset) {
        return (long) Blake3Lanes.LONG.get(bytes, offset) & LinkTokens.TOKEN_MASK;
    }

    public static long readSecondHalf(byte[] bytes, int offset) {
        return readFirstHalf(bytes, offset + Long.BYTES);
    }

    public void writeTo(byte[] bytes, int offset) {
        Blake3Lanes.LONG.set(bytes, offset, firstHalf);
        Blake3Lanes.LONG.set(bytes, offset + Long.BYTES, secondHalf);
    }

    /** Returns the request for this token's bundle entry. */
    public AnswerSealer.Request createRequest(int subjectIndex) {
        return new AnswerSealer.Request(subjectIndex, TokenKind.LOOKUP, firstHalf, secondHalf);
    }

    /** Omits the secret fields. */
    @Override
    public String toString() {
        return "LookupToken";
    }
}
