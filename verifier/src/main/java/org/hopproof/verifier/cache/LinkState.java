package org.hopproof.verifier.cache;

import org.hopproof.core.verdict.Answer;

/** A copy of one entry of an {@link AnswerCache}. End 0 has the smaller ASN. Mutable and reused; not thread-safe. */
public final class LinkState {
    public static final int NO_OWNER = 0;

    public long key;

    /** Identifies the query that may write the entry. */
    public int owner;

    /** The monotonic time of the last failure at either end. It wraps. */
    public int failureMillis;

    // Scalars and not arrays, so that the whole state is in two cache lines.
    long word0;
    long word1;
    long token0;
    long token1;
    long tokenHashes;

    /** A bit for each end whose token is a link token that it has not been sent yet. */
    int linkTokenBits;

    public static long getKey(int asn, int otherAsn) {
        return (long) Math.min(asn, otherAsn) << 32 | Integer.toUnsignedLong(Math.max(asn, otherAsn));
    }

    /** Returns which end of the link {@code asn} is. */
    public static int getEnd(int asn, int otherAsn) {
        return asn < otherAsn ? 0 : 1;
    }

    /** Returns whether this is the entry of a network's own leaf, which speaks for the subjects without one. */
    public boolean isOwnLeaf() {
        return getAsn(0) == getAsn(1);
    }

    public int getAsn(int end) {
        return (int) (end == 0 ? key >> 32 : key);
    }

    /** Sets the state of a link that is not cached, given the directory indices of its ends. */
    public void reset(long newKey, int index0, int index1) {
        key = newKey;
        owner = NO_OWNER;
        failureMillis = 0;
        word0 = LinkEnd.create(index0, 0, Answer.NONE);
        word1 = LinkEnd.create(index1, 0, Answer.NONE);
        token0 = 0;
        token1 = 0;
        tokenHashes = 0;
        linkTokenBits = 0;
    }

    public void copyFrom(LinkState source) {
        key = source.key;
        owner = source.owner;
        failureMillis = source.failureMillis;
        word0 = source.word0;
        word1 = source.word1;
        token0 = source.token0;
        token1 = source.token1;
        tokenHashes = source.tokenHashes;
        linkTokenBits = source.linkTokenBits;
    }

    /** Returns the {@link LinkEnd} word of {@code end}. */
    public long getWord(int end) {
        return end == 0 ? word0 : word1;
    }

    public void setWord(int end, long word) {
        if (end == 0) {
            word0 = word;
        } else {
            word1 = word;
        }
    }

    public int getIndex(int end) {
        return LinkEnd.getIndex(getWord(end));
    }

    /** Returns the token that {@code end} returned with its last answer, or 0. */
    public long getAnswerToken(int end) {
        return (linkTokenBits >> end & 1) == 0 ? getToken(end) : 0;
    }

    /** Returns a link token that a route carried for an end that has never answered, or 0. */
    public long getLinkToken(int end) {
        return (linkTokenBits >> end & 1) != 0 ? getToken(end) : 0;
    }

    /** Stores {@code token}, which replaces a link token: an answer token carries the same rights. */
    public void setAnswerToken(int end, long token) {
        setToken(end, token);
        linkTokenBits &= ~(1 << end);
    }

    /** Keeps {@code token} for paths that carry none, unless {@code end} already has a token. */
    public void offerLinkToken(int end, long token) {
        if (getToken(end) == 0) {
            setLinkToken(end, token);
        }
    }

    /** Keeps {@code token}, which has opened a sealed answer, in place of any other token of {@code end}. */
    public void setLinkToken(int end, long token) {
        setToken(end, token);
        linkTokenBits |= 1 << end;
    }

    /** Returns the hash of the link tokens in the last question that {@code end} answered or refused, or 0. */
    public int getTokenHash(int end) {
        return (int) (tokenHashes >>> (32 * end));
    }

    public void setTokenHash(int end, int hash) {
        tokenHashes = (tokenHashes & 0xFFFF_FFFFL << (32 * (1 - end))) | Integer.toUnsignedLong(hash) << (32 * end);
    }

    private long getToken(int end) {
        return end == 0 ? token0 : token1;
    }

    private void setToken(int end, long token) {
        if (end == 0) {
            token0 = token;
        } else {
            token1 = token;
        }
    }
}
