package org.hopproof.router.session;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.hopproof.core.crypto.SecretHash;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;

/** The fields of a route that its verdict depends on, as a sequence of ints: the path, the communities and the session. */
final class VerifiedFields {
    /** The two lengths, the AS_SET flag above the role, and the stated neighbor precede the lists. */
    private static final int HEADER_LENGTH = 4;

    private static final Role[] ROLES = Role.values();

    private VerifiedFields() {}

    static void writeFields(Update route, IntArrayList output) {
        output.add(route.pathLength);
        output.add(route.communityCount);
        output.add(encodeFlags(route));
        output.add(route.neighborAsn);
        output.addElements(output.size(), route.path, 0, route.pathLength);
        output.addElements(output.size(), route.communities, 0, 3 * route.communityCount);
    }

    static int getLength(int[] words, int offset) {
        return HEADER_LENGTH + words[offset] + 3 * words[offset + 1];
    }

    /** Overwrites {@code route} with the fields at {@code offset}. It has no prefix afterwards. */
    static void readFields(int[] words, int offset, Update route) {
        route.clear();
        route.hasAsSet = words[offset + 2] >> Byte.SIZE != 0;
        route.role = ROLES[words[offset + 2] & 0xFF];
        route.neighborAsn = words[offset + 3];
        int position = offset + HEADER_LENGTH;
        for (int end = position + words[offset]; position < end; position++) {
            route.addAsn(words[position]);
        }
        int count = words[offset + 1];
        System.arraycopy(words, position, route.resizeCommunities(count), 0, 3 * count);
    }

    /** Returns a keyed hash, which is never 0. */
    static long hashFields(Update route) {
        long hash = SecretHash.addWord(0, (long) route.neighborAsn << 32 | encodeFlags(route));
        hash = SecretHash.addInts(hash, route.path, 0, route.pathLength);
        // A chain of its own, so that the multiplications of the two overlap.
        long communityHash = SecretHash.addInts(0, route.communities, 0, 3 * route.communityCount);
        return SecretHash.finishHash(SecretHash.addWord(hash, communityHash)) | 1;
    }

    /** Like {@link #hashFields}, without the communities and the prepends. */
    static long hashPath(Update route) {
        long hash = SecretHash.addWord(0, (long) route.neighborAsn << 32 | encodeFlags(route));
        for (int index = 0; index < route.pathLength; index++) {
            if (index == 0 || route.path[index] != route.path[index - 1]) {
                hash = SecretHash.addWord(hash, route.path[index]);
            }
        }
        return SecretHash.finishHash(hash);
    }

    private static int encodeFlags(Update route) {
        return (route.hasAsSet ? 1 << Byte.SIZE : 0) | route.role.ordinal();
    }
}
