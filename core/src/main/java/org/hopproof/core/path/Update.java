package org.hopproof.core.path;

import java.util.Arrays;

/**
 * One announced route. Mutable, so that a decoder can reuse one instance; a callee copies what it keeps.
 *
 * <p>Not thread-safe.
 */
public final class Update {
    /** Limit on the AS path with prepends. A longer path is refused as malformed. */
    public static final int MAX_PATH_LENGTH = 4096;

    /** Limit on the large communities, above the 5,461 that a BGP attribute can hold. More are refused as malformed. */
    public static final int MAX_COMMUNITY_COUNT = 8192;

    public Role role = Role.UNSPECIFIED;

    /** The ASN of the BGP session's neighbor, or 0 when it is not stated. */
    public int neighborAsn;

    /** Whether the path held an AS_SET segment, which makes it malformed. */
    public boolean hasAsSet;

    /** 0 (no prefix), 4 or 6. */
    public int ipVersion;

    /** The address bits, left-aligned: an IPv4 address is the upper half of {@code prefixHigh}. */
    public long prefixHigh;

    public long prefixLow;
    public int prefixLength;

    /** The AS path as received: neighbor first, with prepends. */
    public int[] path = new int[16];

    public int pathLength;

    /** RFC 8092 large communities, three ints each. */
    public int[] communities = new int[48];

    public int communityCount;

    public static Update of(Role role, int... path) {
        Update update = new Update();
        update.role = role;
        for (int asn : path) {
            update.addAsn(asn);
        }
        return update;
    }

    public void clear() {
        role = Role.UNSPECIFIED;
        neighborAsn = 0;
        hasAsSet = false;
        ipVersion = 0;
        prefixHigh = 0;
        prefixLow = 0;
        prefixLength = 0;
        pathLength = 0;
        communityCount = 0;
    }

    public void addAsn(int asn) {
        if (pathLength == path.length) {
            path = Arrays.copyOf(path, 2 * pathLength);
        }
        path[pathLength++] = asn;
    }

    public void addCommunity(int globalAdministrator, int localData1, int localData2) {
        int offset = 3 * communityCount++;
        if (offset == communities.length) {
            communities = Arrays.copyOf(communities, 2 * offset);
        }
        communities[offset] = globalAdministrator;
        communities[offset + 1] = localData1;
        communities[offset + 2] = localData2;
    }

    /** Sets {@link #communityCount} and returns {@link #communities}, which the caller must fill. */
    public int[] resizeCommunities(int count) {
        if (3 * count > communities.length) {
            communities = new int[3 * count];
        }
        communityCount = count;
        return communities;
    }

    public void copyPrefix(Update source) {
        ipVersion = source.ipVersion;
        prefixHigh = source.prefixHigh;
        prefixLow = source.prefixLow;
        prefixLength = source.prefixLength;
    }

    public Update copy() {
        Update copy = new Update();
        copy.role = role;
        copy.neighborAsn = neighborAsn;
        copy.hasAsSet = hasAsSet;
        copy.copyPrefix(this);
        copy.path = Arrays.copyOf(path, Math.max(1, pathLength));
        copy.pathLength = pathLength;
        copy.communities = Arrays.copyOf(communities, 3 * Math.max(1, communityCount));
        copy.communityCount = communityCount;
        return copy;
    }
}
