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
    private static final int POSITION_HASH_BITS = 9;

    /** Such a path has a bit of a {@code long} for each of its token halves. */
    private static final int MAX_PLAIN_LENGTH = 16;

    private static final long REPEATED_HALF = -1;

    /** The distance of a token's half from the first one that its network exports, or 64 for another community. */
    private static final byte[] HALVES_BY_MARKER = listHalvesByMarker();

    private static final long STAMP_STEP = 1L << 40;
    private static final long MAX_STAMP = 1L << 62;
    private static final int FOUND_TOKEN = 1;
    private static final int FOUND_AMBIGUOUS = 2;

    /** The header is zero, but for the shape. The citations are undefined. */
    int[] record = new int
            [PathStore.getTokensOffset(NormalizedPath.MAX_LENGTH) + SharedTokens.HOP_SIZE * NormalizedPath.MAX_LENGTH];

    /** By a hash of an ASN, the last position of the path with that hash, plus 1. All zero between calls. */
    private final int[] lastPositions = new int[1 << POSITION_HASH_BITS];

    /** By position, the previous one with the same hash, plus 1. */
    private final int[] previousPositions = new int[NormalizedPath.MAX_LENGTH];

    /** By a hash of an ASN: the stamp of the last path with that hash, the ASN (32 bits), and the index of its first exported half (8). */
    private final long[] plainEntries = new long[1 << POSITION_HASH_BITS];

    private long lastStamp;
    private int size;

    /** Returns a secret hash of the role, the ASNs and the tokens, in any order, of {@code update}. It parses no token. */
    public static long hashPath(NormalizedPath path, Update update) {
        int[] communities = update.communities;
        long sum = path.getRole().ordinal();
        for (int offset = 0, end = 3 * update.communityCount; offset < end; offset += 3) {
            int network = communities[offset];
            int high = communities[offset + 1];
            int low = communities[offset + 2];
            if (LinkTokens.getMarker(high) >> 2 == LinkTokens.IMPORT_MARKER >> 2) {
                sum += SecretHash.addWord(network, (long) high << 32 | Integer.toUnsignedLong(low));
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
        if (path.length > MAX_PLAIN_LENGTH || !encodePlainPath(path, update)) {
            encodeAnyPath(path, update);
        }
    }

    /**
     * The usual case of {@link #encodeAnyPath}, with fewer instructions. Returns false if two networks share a hash, or a
     * half has several candidates.
     */
    private boolean encodePlainPath(NormalizedPath path, Update update) {
        int length = path.length;
        int[] target = record;
        long[] entries = plainEntries;
        long stamp = advanceStamp();
        for (int position = 0; position < length; position++) {
            int asn = path.asns[position];
            target[PathStore.ASNS + position] = asn;
            if (entries[hashAsn(asn)] >= stamp) {
                return false;
            }
            entries[hashAsn(asn)] =
                    stamp | Integer.toUnsignedLong(asn) << 8 | (long) PathStore.HALVES_PER_HOP * position;
        }
        int tokensOffset = PathStore.getTokensOffset(length);
        int halfCount = PathStore.HALVES_PER_HOP * (length - 1);
        long foundHalves = storeHalves(update, stamp, halfCount, tokensOffset);
        if (foundHalves == REPEATED_HALF) {
            return false;
        }
        long absentHalves = foundHalves == 0 ? 0 : ((1L << halfCount) - 1) & ~foundHalves;
        for (; absentHalves != 0; absentHalves &= absentHalves - 1) {
            PathStore.writeLong(target, tokensOffset + 2 * Long.numberOfTrailingZeros(absentHalves), 0);
        }
        int hopSize = foundHalves == 0 ? 0 : SharedTokens.HOP_SIZE;
        setShape(hopSize << 12 | path.getRole().ordinal() << 8 | length);
        return true;
    }

    /** Returns a bit for each half that it has stored, or {@link #REPEATED_HALF}. */
    private long storeHalves(Update update, long stamp, int halfCount, int tokensOffset) {
        int[] communities = update.communities;
        long[] entries = plainEntries;
        int[] target = record;
        long foundHalves = 0;
        long repeatedHalves = 0;
        for (int offset = 0, endOffset = 3 * update.communityCount; offset < endOffset; offset += 3) {
            int network = communities[offset];
            int high = communities[offset + 1];
            long half = (entries[hashAsn(network)] ^ (stamp | Integer.toUnsignedLong(network) << 8))
                    + HALVES_BY_MARKER[LinkTokens.getMarker(high)];
            if (half >= 0 && half < halfCount) {
                repeatedHalves |= foundHalves & 1L << half;
                foundHalves |= 1L << half;
                target[tokensOffset + 2 * (int) half + 1] = communities[offset + 2];
                target[tokensOffset + 2 * (int) half] = high & (int) (LinkTokens.TOKEN_MASK >> 32);
            }
        }
        return repeatedHalves == 0 ? foundHalves : REPEATED_HALF;
    }

    private static byte[] listHalvesByMarker() {
        byte[] halves = new byte[256];
        Arrays.fill(halves, (byte) Long.SIZE);
        halves[LinkTokens.IMPORT_MARKER] = -2;
        halves[LinkTokens.IMPORT_SECOND_MARKER] = -1;
        halves[LinkTokens.EXPORT_MARKER] = 0;
        halves[LinkTokens.EXPORT_SECOND_MARKER] = 1;
        return halves;
    }

    /** Returns a stamp above those of all {@link #plainEntries}. */
    private long advanceStamp() {
        lastStamp += STAMP_STEP;
        if (lastStamp >= MAX_STAMP) {
            Arrays.fill(plainEntries, 0);
            lastStamp = STAMP_STEP;
        }
        return lastStamp;
    }

    private void encodeAnyPath(NormalizedPath path, Update update) {
        int length = path.length;
        int[] asns = path.asns;
        int tokensOffset = PathStore.getTokensOffset(length);
        size = tokensOffset + SharedTokens.HOP_SIZE * (length - 1);
        Arrays.fill(record, PathStore.ASNS + length, size, 0);
        for (int position = 0; position < length; position++) {
            record[PathStore.ASNS + position] = asns[position];
            previousPositions[position] = lastPositions[hashAsn(asns[position])];
            lastPositions[hashAsn(asns[position])] = position + 1;
        }
        int found = assignTokens(path, update, tokensOffset);
        for (int position = 0; position < length; position++) {
            lastPositions[hashAsn(asns[position])] = 0;
        }
        int listedCount = (found & FOUND_AMBIGUOUS) != 0 ? appendFirstHalves(update) : 0;
        int hopSize = found == 0 ? 0 : SharedTokens.HOP_SIZE;
        setShape(listedCount << 16 | hopSize << 12 | path.getRole().ordinal() << 8 | length);
    }

    /** Returns the size that the record would have after {@link #shareTokens}. */
    public int getSharedSize() {
        return PathStore.roundSize(PathStore.getUsedSize(getSharedShape()));
    }

    /** Moves the tokens to {@code sharedTokens}, unless there are none or one is ambiguous. The record must then be stored. */
    public void shareTokens(SharedTokens sharedTokens) {
        int shape = getSharedShape();
        if (shape != record[PathStore.SHAPE]) {
            sharedTokens.acquireHops(record, PathStore.getTokensOffset(shape & 0xFF), (shape & 0xFF) - 1);
            setShape(shape);
        }
    }

    private int getSharedShape() {
        int shape = record[PathStore.SHAPE];
        return shape >>> 12 == SharedTokens.HOP_SIZE ? (shape & 0xFFF) | PathStore.SHARED_HOP_SIZE << 12 : shape;
    }

    private void setShape(int shape) {
        resizeRecord(PathStore.roundSize(PathStore.getUsedSize(shape)))[PathStore.SHAPE] = shape;
    }

    private int[] resizeRecord(int newSize) {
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

    private static int hashAsn(int asn) {
        return (asn * 0x9E3779B9) >>> (Integer.SIZE - POSITION_HASH_BITS);
    }

    /** Gives each token to each end of its network on its side, and returns the flags of what it has found. */
    private int assignTokens(NormalizedPath path, Update update, int tokensOffset) {
        int[] communities = update.communities;
        int[] target = record;
        int[] asns = path.asns;
        int endCount = 2 * path.getHopCount();
        int found = 0;
        for (int offset = 0, endOffset = 3 * update.communityCount; offset < endOffset; offset += 3) {
            int network = communities[offset];
            int kind = getKind(communities, offset);
            long token = LinkTokens.getToken(communities[offset + 1], communities[offset + 2]);
            int next = kind >>> 2 == 0 && token != 0 ? lastPositions[hashAsn(network)] : 0;
            for (; next != 0; next = previousPositions[next - 1]) {
                int endIndex = 2 * (next - 1) - (~kind & 1);
                if (asns[next - 1] == network && endIndex >= 0 && endIndex < endCount) {
                    int halfOffset = tokensOffset + PathStore.getHalfOffset(endIndex, kind >> 1);
                    long half = PathStore.addCandidate(PathStore.readLong(target, halfOffset), token);
                    PathStore.writeLong(target, halfOffset, half);
                    found |= half == PathStore.AMBIGUOUS ? FOUND_AMBIGUOUS : FOUND_TOKEN;
                }
            }
        }
        return found;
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
