package org.hopproof.core.path;

import org.jspecify.annotations.Nullable;

/**
 * An AS path without prepends, origin first. Hop {@code i} joins {@code asns[i]}
 * to {@code asns[i + 1]}. The index of a hop's end is {@code 2 * hop} for the sender and {@code 2 * hop + 1} for the
 * receiver. Mutable and reused; not thread-safe.
 */
public final class NormalizedPath {
    /** Limit on the path without prepends. A longer path is refused as malformed. */
    public static final int MAX_LENGTH = 255;

    /** A network has one neighbor on each side of it. */
    private static final int MAX_SUBJECTS_PER_NETWORK = 2;

    private static final Role[] ROLES = Role.values();

    public int length;
    public int[] asns = new int[8];

    /** Not a reference, whose store costs a barrier of the garbage collector. */
    private int roleOrdinal = Role.UNSPECIFIED.ordinal();

    public Role getRole() {
        return ROLES[roleOrdinal];
    }

    public void setRole(Role role) {
        roleOrdinal = role.ordinal();
    }

    /** Sets the length and grows the array. Its contents are then undefined. */
    public void resize(int newLength) {
        if (newLength > asns.length) {
            asns = new int[newLength];
        }
        length = newLength;
    }

    /** Uses no {@code System.arraycopy}, whose masked stores block the loads that follow until they have retired. */
    public void copyAsns(int[] source, int offset, int newLength) {
        resize(newLength);
        int[] target = asns;
        for (int index = 0; index < newLength; index++) {
            target[index] = source[offset + index];
        }
    }

    public int getHopCount() {
        return length - 1;
    }

    public int getNeighbor() {
        return asns[length - 1];
    }

    /** Returns the network at the end with {@code endIndex}. Its subject is the one at {@code endIndex ^ 1}. */
    public int getEndAsn(int endIndex) {
        return asns[(endIndex + 1) >> 1];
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

    /** Loads the role and the path of {@code update}. Returns why it is malformed, or null. */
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
        resize(Math.min(update.pathLength, MAX_LENGTH));
        int count = 0;
        int previous = 0;
        // The index ascends, because a path of one ASN would deoptimize a loop that counts down.
        for (int index = 0; index < update.pathLength; index++) {
            int position = update.pathLength - index;
            int asn = update.path[position - 1];
            if (asn == 0) {
                return "the AS path holds AS0, which is reserved, at position " + position;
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

    /** Writes the role and the path, neighbor first, to {@code update}. */
    public void storeUpdate(Update update) {
        update.role = getRole();
        update.pathLength = 0;
        for (int i = length - 1; i >= 0; i--) {
            update.addAsn(asns[i]);
        }
    }
}
