package org.hopproof.core.path;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An AS path without prepends, origin first, with the link tokens of its hops. Hop {@code i} joins {@code asns[i]}
 * to {@code asns[i + 1]}. The index of a hop's end is {@code 2 * hop} for the sender and {@code 2 * hop + 1} for the
 * receiver. Mutable and reused; not thread-safe.
 */
public final class NormalizedPath {
    /** Limit on the path without prepends. A longer path is refused as malformed. */
    public static final int MAX_LENGTH = 255;

    /** A network has one neighbor on each side of it. */
    private static final int MAX_SUBJECTS_PER_NETWORK = 2;

    private static final Role[] ROLES = Role.values();

    private static final int MARKER_SHIFT = 56;
    private static final int INITIAL_CAPACITY = 8;
    private static final int INITIAL_TOKEN_CAPACITY = 24;

    private static final int NO_HOP = -1;
    private static final long AMBIGUOUS = -1;

    public int length;
    public int[] asns = new int[INITIAL_CAPACITY];
    public int tokenCount;

    /** The candidates for the link tokens, of both halves, each with its marker in the upper 8 bits. */
    public long[] tokens = new long[INITIAL_TOKEN_CAPACITY];

    /** The network that each candidate names. */
    public int[] tokenNetworks = new int[INITIAL_TOKEN_CAPACITY];

    /** Not a reference, whose store costs a barrier of the garbage collector. */
    private int roleOrdinal = Role.UNSPECIFIED.ordinal();

    /** The hop whose candidates were collected last. Several steps need them, and one pass serves them all. */
    private int scannedHop = NO_HOP;

    /** By marker, the only candidate of {@link #scannedHop}, 0 for none, or {@link #AMBIGUOUS}. */
    private final long[] hopCandidates = new long[LinkTokens.EXPORT_SECOND_MARKER - LinkTokens.IMPORT_MARKER + 1];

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
            tokenNetworks = new int[newTokenCount];
        }
        length = newLength;
        tokenCount = newTokenCount;
        scannedHop = NO_HOP;
    }

    /** Frees the arrays of an unusually long path. The contents are then undefined. */
    public void trimArrays() {
        if (asns.length > 4 * INITIAL_CAPACITY || tokens.length > 4 * INITIAL_TOKEN_CAPACITY) {
            asns = new int[INITIAL_CAPACITY];
            tokens = new long[INITIAL_TOKEN_CAPACITY];
            tokenNetworks = new int[INITIAL_TOKEN_CAPACITY];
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

    /** Returns the network at the end with {@code endIndex}. Its subject is the one at {@code endIndex ^ 1}. */
    public int getEndAsn(int endIndex) {
        return asns[(endIndex + 1) >> 1];
    }

    /** Returns whether the candidate at {@code index} claims to be that half of the token of the end at {@code endIndex}. */
    public boolean isCandidate(int index, int endIndex, boolean isSecondHalf) {
        int exportMarker = isSecondHalf ? LinkTokens.EXPORT_SECOND_MARKER : LinkTokens.EXPORT_MARKER;
        return tokenNetworks[index] == getEndAsn(endIndex)
                && tokens[index] >>> MARKER_SHIFT == exportMarker - (endIndex & 1);
    }

    /** Returns the only distinct candidate for that half of the token of the end at {@code endIndex}, or else 0. */
    public long findOnlyCandidate(int endIndex, boolean isSecondHalf) {
        return Math.max(0, getCandidate(endIndex, isSecondHalf));
    }

    /** Returns whether the first half of the token of the end at {@code endIndex} has any candidate. */
    public boolean hasCandidate(int endIndex) {
        return getCandidate(endIndex, false) != 0;
    }

    /** Returns whether the first half of the token of the end at {@code endIndex} has several distinct candidates. */
    public boolean hasAmbiguousToken(int endIndex) {
        return getCandidate(endIndex, false) == AMBIGUOUS;
    }

    private long getCandidate(int endIndex, boolean isSecondHalf) {
        if (scannedHop != endIndex >> 1) {
            scanHop(endIndex >> 1);
        }
        return hopCandidates[(isSecondHalf ? 2 : 0) + (~endIndex & 1)];
    }

    private void scanHop(int hop) {
        scannedHop = hop;
        Arrays.fill(hopCandidates, 0);
        for (int index = 0; index < tokenCount; index++) {
            int kind = (int) (tokens[index] >>> MARKER_SHIFT) - LinkTokens.IMPORT_MARKER;
            // The sender attaches the two kinds with an odd marker.
            if (tokenNetworks[index] == asns[hop + 1 - (kind & 1)]) {
                long found = hopCandidates[kind];
                hopCandidates[kind] = found == 0 || found == getToken(index) ? getToken(index) : AMBIGUOUS;
            }
        }
    }

    /**
     * Returns whether the path may cause the question of the end at {@code endIndex}. A network that a loop repeats is
     * asked only about the two subjects nearest to the verifier, which no earlier network can displace.
     */
    public boolean isSubjectAllowed(int endIndex) {
        int network = getEndAsn(endIndex);
        int subject = getEndAsn(endIndex ^ 1);
        int subjectCount = 0;
        int previousSubject = 0;
        for (int index = 2 * getHopCount() - 1; subjectCount < MAX_SUBJECTS_PER_NETWORK; index--) {
            int otherSubject = getEndAsn(index ^ 1);
            if (getEndAsn(index) == network && otherSubject != previousSubject) {
                if (otherSubject == subject) {
                    return true;
                }
                previousSubject = otherSubject;
                subjectCount++;
            }
        }
        return false;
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
        if (update.communityCount > Update.MAX_COMMUNITY_COUNT) {
            return "large_communities has " + update.communityCount + " values; the limit is "
                    + Update.MAX_COMMUNITY_COUNT;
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
     * one, so every candidate is kept, and once only, however often the path repeats its network.
     */
    public void loadTokens(Update update) {
        tokenCount = 0;
        scannedHop = NO_HOP;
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
        long token = LinkTokens.getToken(localData1, localData2);
        if (marker < LinkTokens.IMPORT_MARKER || marker > LinkTokens.EXPORT_SECOND_MARKER || token == 0) {
            return;
        }
        // The origin imports nothing, and the verifier asks nobody about the hop to itself.
        int exportBit = (marker - LinkTokens.IMPORT_MARKER) & 1;
        // Without a branch on each ASN, which would be mispredicted for every community.
        long matchBits = 0;
        for (int i = 1 - exportBit; i < length - exportBit; i++) {
            matchBits |= Integer.toUnsignedLong(asns[i] ^ network) - 1;
        }
        if (matchBits < 0) {
            if (tokenCount == tokens.length) {
                tokens = Arrays.copyOf(tokens, 2 * tokenCount);
                tokenNetworks = Arrays.copyOf(tokenNetworks, 2 * tokenCount);
            }
            tokenNetworks[tokenCount] = network;
            tokens[tokenCount++] = (long) marker << MARKER_SHIFT | token;
        }
    }
}
