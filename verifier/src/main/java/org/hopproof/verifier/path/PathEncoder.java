package org.hopproof.verifier.path;

import java.util.Arrays;
import org.hopproof.core.crypto.SecretHash;
import org.hopproof.core.path.LinkTokens;
import org.hopproof.core.path.NormalizedPath;
import org.hopproof.core.path.Update;

/**
 * Builds one record of a {@link PathStore}. Any network on a path can add a community that looks like a link token, so
 * every candidate for a first half is kept, and once only, however often the path repeats its network. Not thread-safe.
 */
public final class PathEncoder {
    /** The header is zero, but for the shape. */
    int[] record = new int[PathStore.getHalfOffset(NormalizedPath.MAX_LENGTH, 0, 2)];

    private int size;

    /** Returns a secret hash of the role, the ASNs and the tokens, in any order, of {@code update}. It parses no token. */
    public static long hashPath(NormalizedPath path, Update update) {
        int[] communities = update.communities;
        long sum = path.getRole().ordinal();
        for (int offset = 0; offset < 3 * update.communityCount; offset += 3) {
            if (getKind(communities, offset) >>> 2 == 0) {
                sum += SecretHash.addWord(communities[offset], PathStore.readLong(communities, offset + 1));
            }
        }
        return SecretHash.addWord(SecretHash.addInts(0, path.asns, 0, path.length), sum);
    }

    /** Returns the ints of the record. */
    public int getSize() {
        return size;
    }

    /** Encodes {@code path} with the tokens of {@code update}, from which it was loaded. */
    public void encodePath(NormalizedPath path, Update update) {
        int length = path.length;
        System.arraycopy(path.asns, 0, record, PathStore.ASNS, length);
        Arrays.fill(record, PathStore.ASNS + length, PathStore.getHalfOffset(length, 0, 2), 0);
        int[] communities = update.communities;
        int halfCount = 0;
        boolean isAmbiguous = false;
        for (int offset = 0; offset < 3 * update.communityCount; offset += 3) {
            int kind = getKind(communities, offset);
            long token = LinkTokens.getToken(communities[offset + 1], communities[offset + 2]);
            if (kind >>> 2 == 0 && token != 0) {
                halfCount = Math.max(halfCount, (kind >> 1) + 1);
                isAmbiguous |= assignToken(path, communities[offset], kind, token);
            }
        }
        size = PathStore.getHalfOffset(length, 0, halfCount);
        int listedCount = isAmbiguous ? appendFirstHalves(update) : 0;
        resizeRecord(PathStore.roundSize(size));
        record[PathStore.SHAPE] =
                listedCount << 16 | halfCount << 12 | path.getRole().ordinal() << 8 | length;
    }

    int[] resizeRecord(int newSize) {
        if (newSize > record.length) {
            record = Arrays.copyOf(record, 2 * newSize);
        }
        size = newSize;
        return record;
    }

    /** Returns 0 to 3 for a token: bit 0 is set if the sender of its hop attached it, and bit 1 for a second half. */
    private static int getKind(int[] communities, int offset) {
        return LinkTokens.getMarker(communities[offset + 1]) - LinkTokens.IMPORT_MARKER;
    }

    /** Gives {@code token} to each end of {@code network} on the side of {@code kind}. Returns whether one had another. */
    private boolean assignToken(NormalizedPath path, int network, int kind, long token) {
        int[] asns = path.asns;
        int side = ~kind & 1;
        boolean isAmbiguous = false;
        for (int firstHop = 0; firstHop < path.getHopCount(); firstHop += Long.SIZE) {
            // Without a branch on each ASN, which would be mispredicted for every community.
            long matches = 0;
            for (int hop = Math.min(path.getHopCount(), firstHop + Long.SIZE) - 1; hop >= firstHop; hop--) {
                matches = matches << 1 | (Integer.toUnsignedLong(asns[hop + side] ^ network) - 1) >>> 63;
            }
            for (; matches != 0; matches &= matches - 1) {
                int endIndex = 2 * (firstHop + Long.numberOfTrailingZeros(matches)) + side;
                int offset = PathStore.getHalfOffset(path.length, endIndex, kind >> 1);
                long found = PathStore.readLong(record, offset);
                isAmbiguous = found != 0 && found != token;
                PathStore.writeLong(record, offset, isAmbiguous ? PathStore.AMBIGUOUS : token);
            }
        }
        return isAmbiguous;
    }

    private int appendFirstHalves(Update update) {
        int[] communities = update.communities;
        int count = 0;
        for (int offset = 0; offset < 3 * update.communityCount; offset += 3) {
            if (getKind(communities, offset) >>> 1 == 0
                    && LinkTokens.getToken(communities[offset + 1], communities[offset + 2]) != 0) {
                System.arraycopy(communities, offset, resizeRecord(size + 3), size - 3, 3);
                count++;
            }
        }
        return count;
    }
}
