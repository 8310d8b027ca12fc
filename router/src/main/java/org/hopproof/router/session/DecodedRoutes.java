package org.hopproof.router.session;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.hopproof.core.crypto.SecretHash;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;

/**
 * The announcements and withdrawals of a {@link MessageBatch}, one row for each prefix. The connection's event loop reads
 * the rows, and only the verifier's loops read their contents: the paths and the communities. Not thread-safe.
 */
public final class DecodedRoutes {
    private static final int PREFIX_HIGH = 0;
    private static final int PREFIX_LOW = 1;

    /** The path identifier above one byte each for the kind, the role, the IP version and the prefix length. */
    private static final int QUALIFIERS = 2;

    private static final int CONTENT_HASH = 3;

    /** The neighbor's ASN above the offset in {@link #contents}. */
    private static final int CONTENT_OFFSET = 4;

    private static final int DETAIL = 5;

    private static final int ROW_LENGTH = 6;

    /** A content has the two lengths, the AS_SET flag above the role, and the stated neighbor before its lists. */
    private static final int CONTENT_HEADER_LENGTH = 4;

    private static final Role[] ROLES = Role.values();

    private long[] rows = new long[ROW_LENGTH];

    /** Apart from the rows, so that a loop over them reads few cache lines. */
    private int[] prefixHashes = new int[1];

    private int rowCount;
    private int[] contents = new int[CONTENT_HEADER_LENGTH];
    private int contentLength;
    private long lastContentHash;
    private long lastContentWord;

    public int getRowCount() {
        return rowCount;
    }

    /** Drops the rows from {@code newRowCount} on, and keeps their contents. */
    void truncateRows(int newRowCount) {
        rowCount = newRowCount;
    }

    void clear() {
        rowCount = 0;
        contentLength = 0;
    }

    long getByteCount() {
        return (long) rows.length * Long.BYTES + ((long) prefixHashes.length + contents.length) * Integer.BYTES;
    }

    /**
     * Stores everything that a verdict on {@code route} depends on for the following rows, and returns its keyed hash,
     * which is never 0.
     */
    public long addContent(Update route) {
        int offset = contentLength;
        int communityOffset = offset + CONTENT_HEADER_LENGTH + route.pathLength;
        contentLength = communityOffset + 3 * route.communityCount;
        if (contentLength > contents.length) {
            contents = IntArrays.grow(contents, contentLength);
        }
        int flags = (route.hasAsSet ? 1 << 8 : 0) | route.role.ordinal();
        contents[offset] = route.pathLength;
        contents[offset + 1] = route.communityCount;
        contents[offset + 2] = flags;
        contents[offset + 3] = route.neighborAsn;
        System.arraycopy(route.path, 0, contents, offset + CONTENT_HEADER_LENGTH, route.pathLength);
        System.arraycopy(route.communities, 0, contents, communityOffset, 3 * route.communityCount);

        long hash = SecretHash.addWord(0, (long) route.neighborAsn << 32 | flags);
        hash = SecretHash.addInts(hash, route.path, 0, route.pathLength);
        // A chain of its own, so that the multiplications of the two overlap.
        long communityHash = SecretHash.addInts(0, route.communities, 0, 3 * route.communityCount);
        lastContentHash = SecretHash.finishHash(SecretHash.addWord(hash, communityHash)) | 1;
        boolean isFirstAsNeighbor = route.neighborAsn == 0 && route.role != Role.ROUTE_SERVER && route.pathLength > 0;
        lastContentWord = (long) (isFirstAsNeighbor ? route.path[0] : route.neighborAsn) << 32 | offset;
        return lastContentHash;
    }

    /** Adds the prefix of {@code route}. The protocol defines {@code kind}, from 0 to 127, and {@code detail}. */
    public void addRow(Update route, int pathId, int kind, int detail) {
        int offset = ROW_LENGTH * rowCount++;
        if (offset + ROW_LENGTH > rows.length) {
            rows = LongArrays.grow(rows, offset + ROW_LENGTH);
            prefixHashes = Arrays.copyOf(prefixHashes, rows.length / ROW_LENGTH);
        }
        rows[offset + PREFIX_HIGH] = route.prefixHigh;
        rows[offset + PREFIX_LOW] = route.prefixLow;
        rows[offset + QUALIFIERS] = (long) pathId << 32
                | (kind << 24 | route.role.ordinal() << 16 | route.ipVersion << 8 | route.prefixLength);
        rows[offset + CONTENT_HASH] = lastContentHash;
        rows[offset + CONTENT_OFFSET] = lastContentWord;
        rows[offset + DETAIL] = detail;
        prefixHashes[rowCount - 1] = PrefixIndex.hashPrefix(route);
    }

    /** Reads each cache line of the rows, which another core wrote. The caller must keep the result. */
    long prefetchRows() {
        long sum = 0;
        for (int offset = 0; offset < ROW_LENGTH * rowCount; offset += 8) {
            sum += rows[offset];
        }
        return sum;
    }

    /** Sets the prefix of {@code target} and returns it. */
    Update readPrefix(int row, Update target) {
        target.prefixHigh = rows[ROW_LENGTH * row + PREFIX_HIGH];
        target.prefixLow = rows[ROW_LENGTH * row + PREFIX_LOW];
        target.ipVersion = getIpVersion(row);
        target.prefixLength = (int) rows[ROW_LENGTH * row + QUALIFIERS] & 0xFF;
        return target;
    }

    public int getIpVersion(int row) {
        return (byte) (rows[ROW_LENGTH * row + QUALIFIERS] >> 8);
    }

    Role getRole(int row) {
        return ROLES[(byte) (rows[ROW_LENGTH * row + QUALIFIERS] >> 16)];
    }

    public int getKind(int row) {
        return (byte) (rows[ROW_LENGTH * row + QUALIFIERS] >> 24);
    }

    int getPathId(int row) {
        return (int) (rows[ROW_LENGTH * row + QUALIFIERS] >> 32);
    }

    long getContentHash(int row) {
        return rows[ROW_LENGTH * row + CONTENT_HASH];
    }

    int getContentOffset(int row) {
        return (int) rows[ROW_LENGTH * row + CONTENT_OFFSET];
    }

    /** Returns the stated neighbor, or else the first AS of the path; 0 for a route server that is not stated. */
    public int getNeighborAsn(int row) {
        return (int) (rows[ROW_LENGTH * row + CONTENT_OFFSET] >> 32);
    }

    public int getDetail(int row) {
        return (int) rows[ROW_LENGTH * row + DETAIL];
    }

    public int getPrefixHash(int row) {
        return prefixHashes[row];
    }

    /** Overwrites {@code route} with the content at {@code offset}, which has no prefix. */
    void readContent(int offset, Update route) {
        readContent(contents, offset, route);
    }

    int[] copyContent(int offset) {
        return Arrays.copyOfRange(
                contents, offset, offset + CONTENT_HEADER_LENGTH + contents[offset] + 3 * contents[offset + 1]);
    }

    static void readContent(int[] contents, int offset, Update route) {
        route.clear();
        route.hasAsSet = contents[offset + 2] >> 8 != 0;
        route.role = ROLES[contents[offset + 2] & 0xFF];
        route.neighborAsn = contents[offset + 3];
        int position = offset + CONTENT_HEADER_LENGTH;
        for (int end = position + contents[offset]; position < end; position++) {
            route.addAsn(contents[position]);
        }
        int count = contents[offset + 1];
        System.arraycopy(contents, position, route.resizeCommunities(count), 0, 3 * count);
    }
}
