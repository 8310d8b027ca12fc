package org.hopproof.verifier.path;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.hopproof.core.path.LinkTokens;
import org.hopproof.core.path.NormalizedPath;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;

/**
 * Paths with their link tokens, as variable-length records in pages, so that growth copies nothing. A path's id is the
 * sum of the sizes of the records before it. An {@code endIndex} is as in {@link NormalizedPath}. Not thread-safe.
 *
 * <p>A record is the header, the ASNs, 4 flag bits for each end, the first half of each end's token, the second halves,
 * and the communities of the first halves. The last three parts are absent when no end needs them.
 */
public class PathStore {
    /** The id of the first record. */
    public static final int FIRST_ID = 1;

    /** Stands for a half that has several distinct candidates. */
    public static final long AMBIGUOUS = -1;

    /** The ints at the start of the header that belong to a subclass. */
    protected static final int OWN_FIELD_COUNT = 7;

    static final int KEY = OWN_FIELD_COUNT;
    static final int EVALUATION = KEY + 2;

    /** Listed communities (16 bits), halves of each token (4), role (4), length (8). */
    static final int SHAPE = EVALUATION + 1;

    static final int ASNS = SHAPE + 1;

    /** Above the size of a path of 13 ASNs with all of its tokens. */
    private static final int MAX_USUAL_SIZE = 128;

    private static final int PAGE_SHIFT = 11;

    /** With room for a usual record that starts at the last id of the page. */
    private static final int PAGE_LENGTH = (1 << PAGE_SHIFT) + 96;

    private static final int[] NO_RECORDS = {};
    private static final Role[] ROLES = Role.values();

    /** Each holds the whole of the records that start in its range of ids. */
    private int[][] pages = {NO_RECORDS};

    private long capacity;
    private int endId = FIRST_ID;

    /** Appends the record that {@code encoder} holds, and returns its id. */
    public final int appendPath(PathEncoder encoder, long key) {
        int id = allocateRecord(encoder.getSize());
        writePath(id, encoder, key);
        return id;
    }

    private int allocateRecord(int size) {
        if (!hasCapacity(size)) {
            growPage(size);
        }
        endId += size;
        return endId - size;
    }

    /** Removes the records whose {@code field} has one of {@code flags}, which changes the ids of the others. */
    protected final void removePaths(int field, int flags) {
        int[][] oldPages = pages;
        int oldEndId = endId;
        pages = new int[][] {NO_RECORDS};
        capacity = 0;
        endId = FIRST_ID;
        for (int oldId = FIRST_ID; oldId < oldEndId; ) {
            int pageIndex = oldId >> PAGE_SHIFT;
            int[] page = oldPages[pageIndex];
            int size = roundSize(getUsedSize(page[getOffset(oldId) + SHAPE]));
            if ((page[getOffset(oldId) + field] & flags) == 0) {
                int id = allocateRecord(size);
                System.arraycopy(page, getOffset(oldId), getPage(id), getOffset(id), size);
            }
            oldId += size;
            // Each old page is released as it is left, so the copy needs no further memory.
            oldPages[pageIndex] = oldId >> PAGE_SHIFT == pageIndex ? page : NO_RECORDS;
        }
    }

    /** Replaces a record of the same size. */
    protected final void writePath(int id, PathEncoder encoder, long key) {
        System.arraycopy(encoder.record, 0, getPage(id), getOffset(id), encoder.getSize());
        writeLong(getPage(id), getOffset(id) + KEY, key);
    }

    /** Returns whether {@link #appendPath} would allocate nothing. */
    public final boolean hasCapacity(PathEncoder encoder) {
        return hasCapacity(encoder.getSize());
    }

    private boolean hasCapacity(int size) {
        return endId >> PAGE_SHIFT < pages.length && getOffset(endId) + size <= getPage(endId).length;
    }

    /** Removes every record, and frees all but a small page. */
    public final void clear() {
        endId = FIRST_ID;
        if (capacity > PAGE_LENGTH) {
            pages = new int[][] {NO_RECORDS};
            capacity = 0;
        }
    }

    public final long getKey(int id) {
        return readLong(getPage(id), getOffset(id) + KEY);
    }

    /** Returns the slot of the path's evaluation, or 0. */
    public final int getEvaluationSlot(int id) {
        return readField(id, EVALUATION);
    }

    public final void setEvaluationSlot(int id, int slot) {
        writeField(id, EVALUATION, slot);
    }

    public final void loadPath(int id, NormalizedPath path) {
        path.resize(getLength(id));
        path.setRole(getRole(id));
        System.arraycopy(getPage(id), getOffset(id) + ASNS, path.asns, 0, path.length);
    }

    /** Makes {@code encoder} hold the path with its tokens, and with none of its state. */
    public final void copyPath(int id, PathEncoder encoder) {
        int[] record = encoder.resizeRecord(getNextId(id) - id);
        System.arraycopy(getPage(id), getOffset(id) + SHAPE, record, SHAPE, encoder.getSize() - SHAPE);
        Arrays.fill(record, ASNS + getLength(id), getTokensOffset(getLength(id)), 0);
    }

    /** Returns whether the record has the role and the ASNs of {@code path}. */
    public final boolean matchesPath(int id, NormalizedPath path) {
        int start = getOffset(id) + ASNS;
        return getRole(id) == path.getRole()
                && Arrays.equals(getPage(id), start, start + getLength(id), path.asns, 0, path.length);
    }

    public final Role getRole(int id) {
        return ROLES[readField(id, SHAPE) >> 8 & 15];
    }

    public final int getLength(int id) {
        return readField(id, SHAPE) & 0xFF;
    }

    public final int getAsn(int id, int position) {
        return readField(id, ASNS + position);
    }

    /** Returns the only candidate for {@code half} (0 or 1) of an end's token, 0 for none, or {@link #AMBIGUOUS}. */
    public final long getTokenHalf(int id, int endIndex, int half) {
        int[] page = getPage(id);
        int shape = page[getOffset(id) + SHAPE];
        return half < (shape >> 12 & 15)
                ? readLong(page, getOffset(id) + getHalfOffset(shape & 0xFF, endIndex, half))
                : 0;
    }

    /** Adds every candidate for the first half of an end's token to {@code candidates}. */
    public final void listCandidates(int id, int endIndex, LongArrayList candidates) {
        long token = getTokenHalf(id, endIndex, 0);
        if (token > 0) {
            candidates.add(token);
        } else if (token == AMBIGUOUS) {
            int[] page = getPage(id);
            int network = getAsn(id, (endIndex + 1) >> 1);
            int shape = readField(id, SHAPE);
            int endOffset = getOffset(id) + getUsedSize(shape);
            for (int offset = endOffset - 3 * (shape >>> 16); offset < endOffset; offset += 3) {
                if (page[offset] == network
                        && LinkTokens.getMarker(page[offset + 1]) == LinkTokens.EXPORT_MARKER - (endIndex & 1)) {
                    candidates.add(LinkTokens.getToken(page[offset + 1], page[offset + 2]));
                }
            }
        }
    }

    /** Adds the communities of the path's tokens to {@code update}, except for ambiguous second halves. */
    public final void attachTokens(int id, Update update) {
        LongArrayList candidates = new LongArrayList();
        for (int endIndex = 0; endIndex < 2 * (getLength(id) - 1); endIndex++) {
            int network = getAsn(id, (endIndex + 1) >> 1);
            candidates.clear();
            listCandidates(id, endIndex, candidates);
            for (int index = 0; index < candidates.size(); index++) {
                LinkTokens.attachToken(
                        update, network, LinkTokens.EXPORT_MARKER - (endIndex & 1), candidates.getLong(index));
            }
            long secondHalf = getTokenHalf(id, endIndex, 1);
            if (secondHalf != AMBIGUOUS) {
                LinkTokens.attachToken(update, network, LinkTokens.EXPORT_SECOND_MARKER - (endIndex & 1), secondHalf);
            }
        }
    }

    public final int getEndFlags(int id, int endIndex) {
        return readField(id, ASNS + getLength(id) + (endIndex >> 3)) >> (4 * endIndex) & 15;
    }

    public final void setEndFlags(int id, int endIndex, int flags) {
        int field = ASNS + getLength(id) + (endIndex >> 3);
        writeField(id, field, (readField(id, field) & ~(15 << (4 * endIndex))) | flags << (4 * endIndex));
    }

    /** Clears the flags of every end, except {@code flags}. */
    public final void retainEndFlags(int id, int flags) {
        int length = getLength(id);
        for (int field = ASNS + length; field < getTokensOffset(length); field++) {
            writeField(id, field, readField(id, field) & flags * 0x1111_1111);
        }
    }

    /** Returns the id after the last record. Ids from {@link #FIRST_ID} to here are reached by {@link #getNextId}. */
    public final int getEndId() {
        return endId;
    }

    public final int getNextId(int id) {
        return id + roundSize(getUsedSize(readField(id, SHAPE)));
    }

    public long getByteCount() {
        return Integer.BYTES * capacity;
    }

    protected final int readField(int id, int field) {
        return getPage(id)[getOffset(id) + field];
    }

    protected final void writeField(int id, int field, int value) {
        getPage(id)[getOffset(id) + field] = value;
    }

    /**
     * Returns the size of a record that uses {@code usedSize} ints. A freed record serves only its own size, and outside
     * networks choose the sizes, so an unusual one is rounded up to a power of two.
     */
    static int roundSize(int usedSize) {
        return usedSize <= MAX_USUAL_SIZE ? usedSize : Integer.highestOneBit(usedSize - 1) << 1;
    }

    private static int getUsedSize(int shape) {
        return getHalfOffset(shape & 0xFF, 0, shape >> 12 & 15) + 3 * (shape >>> 16);
    }

    static int getTokensOffset(int length) {
        return ASNS + length + ((length + 2) >> 2);
    }

    static int getHalfOffset(int length, int endIndex, int half) {
        return getTokensOffset(length) + 4 * (length - 1) * half + 2 * endIndex;
    }

    static long readLong(int[] values, int offset) {
        return (long) values[offset] << 32 | Integer.toUnsignedLong(values[offset + 1]);
    }

    static void writeLong(int[] values, int offset, long value) {
        values[offset] = (int) (value >> 32);
        values[offset + 1] = (int) value;
    }

    private int[] getPage(int id) {
        return pages[id >> PAGE_SHIFT];
    }

    private static int getOffset(int id) {
        return id & (1 << PAGE_SHIFT) - 1;
    }

    /** Makes the page of {@link #endId} long enough for a record of {@code size}. The first page starts small. */
    private void growPage(int size) {
        int index = endId >> PAGE_SHIFT;
        if (index >= pages.length) {
            int oldPageCount = pages.length;
            pages = Arrays.copyOf(pages, 2 * index);
            Arrays.fill(pages, oldPageCount, pages.length, NO_RECORDS);
        }
        int oldLength = pages[index].length;
        int length = Math.max(getOffset(endId) + size, index == 0 ? Math.min(2 * oldLength, PAGE_LENGTH) : PAGE_LENGTH);
        pages[index] = Arrays.copyOf(pages[index], length);
        capacity += length - oldLength;
    }
}
