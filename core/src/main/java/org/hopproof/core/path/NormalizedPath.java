package org.hopproof.core.path;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An AS path without prepends, origin first, with the link tokens of its hops. Hop {@code i} joins {@code asns[i]}
 * to {@code asns[i + 1]}. Mutable and reused; not thread-safe.
 */
public final class NormalizedPath {
    /** Limit on the path without prepends. A longer path is refused as malformed. */
    public static final int MAX_LENGTH = 255;

    /** More than a BGP message of 4,096 bytes holds. Further communities are ignored. */
    public static final int MAX_TOKEN_COUNT = 512;

    private static final Role[] ROLES = Role.values();

    private static final int TOKEN_END_SHIFT = 56;
    private static final int MAX_TOKEN_END = 255;
    private static final int INITIAL_CAPACITY = 8;
    private static final int INITIAL_TOKEN_CAPACITY = 12;

    public int length;
    public int[] asns = new int[INITIAL_CAPACITY];
    public int tokenCount;

    /** The candidates for the link tokens, each with the index of its end in the upper 8 bits. */
    public long[] tokens = new long[INITIAL_TOKEN_CAPACITY];

    /** Not a reference, whose store costs a barrier of the garbage collector. */
    private int roleOrdinal = Role.UNSPECIFIED.ordinal();

    public Role getRole() {
        return ROLES[roleOrdinal];
    }

    public void setRole(Role role) {
        roleOrdinal = role.ordinal();
    }

    /** Sets the length and the token count, and grows the arrays. Their contents are then undefined. */
    public void resize(int newLength, int newTokenCount) {
        if (newLength > asns.length) {
            asns = new int[newLength];
        }
        if (newTokenCount > tokens.length) {
            tokens = new long[newTokenCount];
        }
        length = newLength;
        tokenCount = newTokenCount;
    }

    /** Frees the arrays of an unusually long path. The contents are then undefined. */
    public void trimArrays() {
        if (asns.length > 4 * INITIAL_CAPACITY || tokens.length > 2 * INITIAL_TOKEN_CAPACITY) {
            asns = new int[INITIAL_CAPACITY];
            tokens = new long[INITIAL_TOKEN_CAPACITY];
        }
    }

    public int getHopCount() {
        return length - 1;
    }

    public int getNeighbor() {
        return asns[length - 1];
    }

    public long getToken(int index) {
        return tokens[index] & LinkTokens.TOKEN_MASK;
    }

    /** Returns whose token the one at {@code index} claims to be: {@code 2 * hop} for a sender, plus 1 for a receiver. */
    public int getTokenEnd(int index) {
        return (int) (tokens[index] >>> TOKEN_END_SHIFT);
    }

    /** Loads the role and the path of {@code update}, with no tokens. Returns why it is malformed, or null. */
    public @Nullable String loadUpdate(Update update) {
        if (update.hasAsSet) {
            return "as_path holds an AS_SET";
        }
        if (update.pathLength == 0) {
            return "as_path is empty";
        }
        if (update.pathLength > Update.MAX_PATH_LENGTH) {
            return "as_path has " + update.pathLength + " ASNs; the limit is " + Update.MAX_PATH_LENGTH;
        }
        if (update.neighborAsn != 0 && update.neighborAsn != update.path[0] && update.role != Role.ROUTE_SERVER) {
            return "as_path starts with " + Asn.format(update.path[0]) + ", but the neighbor is "
                    + Asn.format(update.neighborAsn);
        }
        resize(Math.min(update.pathLength, MAX_LENGTH), 0);
        int count = 0;
        int previous = 0;
        for (int i = update.pathLength - 1; i >= 0; i--) {
            int asn = update.path[i];
            if (asn == 0) {
                return "the AS path holds AS0, which is reserved, at position " + (i + 1);
            }
            if (asn != previous) {
                if (count == MAX_LENGTH) {
                    return "as_path has more than " + MAX_LENGTH + " ASNs without its prepends";
                }
                asns[count++] = asn;
                previous = asn;
            }
        }
        length = count;
        setRole(update.role);
        return null;
    }

    /** Like {@link #loadUpdate(Update)}, for a route that {@code verifierAsn} has received. */
    public @Nullable String loadUpdate(Update update, int verifierAsn) {
        String error = loadUpdate(update);
        if (error == null && getNeighbor() == verifierAsn && getRole() != Role.OBSERVER) {
            return "as_path starts with " + Asn.format(verifierAsn)
                    + ", the verifier's own ASN; start it with the neighbor, or state the role observer";
        }
        return error;
    }

    /**
     * Loads the link tokens of the loaded {@code update}. Any network on the path can add a community that looks like
     * one, so every candidate is kept. Only the 128 hops nearest to the origin can have tokens.
     */
    public void loadTokens(Update update) {
        tokenCount = 0;
        for (int i = 0; i < 3 * update.communityCount; i += 3) {
            loadToken(update.communities[i], update.communities[i + 1], update.communities[i + 2]);
        }
    }

    /** Writes the role and the path, neighbor first, to {@code update}. Tokens are left out. */
    public void storeUpdate(Update update) {
        update.role = getRole();
        update.pathLength = 0;
        for (int i = length - 1; i >= 0; i--) {
            update.addAsn(asns[i]);
        }
    }

    private void loadToken(int network, int localData1, int localData2) {
        int marker = LinkTokens.getMarker(localData1);
        if (marker != LinkTokens.IMPORT_MARKER && marker != LinkTokens.EXPORT_MARKER) {
            return;
        }
        long token = LinkTokens.getToken(localData1, localData2);
        int endCount = Math.min(2 * getHopCount(), MAX_TOKEN_END + 1);
        // The matches are collected as bits, since a branch on each ASN would be mispredicted for every community.
        for (int start = 0; start < length && token != 0; start += Long.SIZE) {
            long matches = 0;
            for (int i = Math.min(length, start + Long.SIZE) - 1; i >= start; i--) {
                matches = matches << 1 | (Integer.toUnsignedLong(asns[i] ^ network) - 1) >>> 63;
            }
            for (; matches != 0; matches &= matches - 1) {
                // Network i is the sender of hop i and the receiver of hop i - 1.
                int index = 2 * (start + Long.numberOfTrailingZeros(matches)) - (LinkTokens.EXPORT_MARKER - marker);
                if (index >= 0 && index < endCount && tokenCount < MAX_TOKEN_COUNT) {
                    if (tokenCount == tokens.length) {
                        tokens = Arrays.copyOf(tokens, 2 * tokenCount);
                    }
                    tokens[tokenCount++] = (long) index << TOKEN_END_SHIFT | token;
                }
            }
        }
    }
}
