package org.hopproof.verifier.path;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Objects;
import org.hopproof.core.path.LinkTokens;
import org.hopproof.core.path.NormalizedPath;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Result;
import org.hopproof.verifier.cache.HopCodes;
import org.jspecify.annotations.Nullable;

/**
 * Paths with their link tokens, as variable-length records in pages, so that growth copies nothing. A path's id is the
 * sum of the sizes of the records before it. An {@code endIndex} is as in {@link NormalizedPath}. Not thread-safe.
 *
 * <p>A record is the header, the ASNs, a citation word for each ASN, the tokens of each hop, and a list of communities. A
 * hop has its four token halves, or an id of {@link SharedTokens}, or nothing if the path has no token. The list is empty unless
 * a half is ambiguous, and then has the first halves.
 */
public class PathStore {
    /** The id of the first record. */
    public static final int FIRST_ID = 1;

    /** Stands for a half that has several distinct candidates. */
    public static final long AMBIGUOUS = -1;

    /** The halves of a hop's tokens: the sender's two, and then the receiver's. */
    public static final int HALVES_PER_HOP = 4;

    /** The ints at the start of the header that belong to a subclass. */
    protected static final int OWN_FIELD_COUNT = 4;

    static final int KEY = OWN_FIELD_COUNT;
    static final int EVALUATION = KEY + 2;

    /** Listed communities (16 bits), ints for the tokens of each hop (4), role (4), length (8). */
    static final int SHAPE = EVALUATION + 1;

    static final int ASNS = SHAPE + 1;
    static final int SHARED_HOP_SIZE = 1;

    /** Above the size of a path of 13 ASNs with its own tokens. */
    private static final int MAX_USUAL_SIZE = 132;

    /** A citation word has the network's epoch, above the code of the hop that it sends. */
    private static final int EPOCH_SHIFT = 8;

    private static final int HOP_CODE_MASK = (1 << EPOCH_SHIFT) - 1;

    private static final int INTS_PER_LINE = 16;
    private static final int PAGE_SHIFT = 11;

    /** With room for a usual record that starts at the last id of the page. */
    private static final int PAGE_LENGTH = (1 << PAGE_SHIFT) + 96;

    private static final int[] NO_RECORDS = {};
    private static final Role[] ROLES = Role.values();

    /** Each holds the whole of the records that start in its range of ids. */
    private int[][] pages = {NO_RECORDS};

    private long capacity;
    private int endId = FIRST_ID;
    private final @Nullable SharedTokens sharedTokens;

    /** Creates a store whose paths have their own tokens. */
    public PathStore() {
        this(null);
    }

    protected PathStore(@Nullable SharedTokens sharedTokens) {
        this.sharedTokens = sharedTokens;
    }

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

    /** Returns whether {@link #appendPath} would allocate nothing for a record of {@code size}. */
    protected final boolean hasCapacity(int size) {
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

    /** Loads the header and the first ASNs of a record into the core's cache. The caller must keep the result. */
    public final int prefetchPath(int id) {
        int[] page = getPage(id);
        return page[getOffset(id)] + page[Math.min(getOffset(id) + INTS_PER_LINE, page.length - 1)];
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
        int[] page = getPage(id);
        int shape = page[getOffset(id) + SHAPE];
        path.setRole(ROLES[shape >> 8 & 15]);
        path.copyAsns(page, getOffset(id) + ASNS, shape & 0xFF);
    }

    /** Returns the array that has the record. */
    public final int[] getPage(int id) {
        return pages[id >> PAGE_SHIFT];
    }

    /** Returns the position of a record's first ASN in its {@link #getPage}. */
    public static int getAsnsOffset(int id) {
        return getOffset(id) + ASNS;
    }

    /** Returns whether the record has the role and the ASNs of {@code path}. */
    public final boolean matchesPath(int id, NormalizedPath path) {
        int[] page = getPage(id);
        if ((page[getOffset(id) + SHAPE] & 0xFFF) != (path.getRole().ordinal() << 8 | path.length)) {
            return false;
        }
        int difference = 0;
        for (int position = 0; position < path.length; position++) {
            difference |= page[getOffset(id) + ASNS + position] ^ path.asns[position];
        }
        return difference == 0;
    }

    /** Gives up the references of a record to shared tokens. It must not be read afterwards. */
    protected final void releaseTokens(int id) {
        int shape = readField(id, SHAPE);
        for (int hop = 0; getHopSize(shape) == SHARED_HOP_SIZE && hop < (shape & 0xFF) - 1; hop++) {
            Objects.requireNonNull(sharedTokens).releaseHop(readField(id, getTokensOffset(shape & 0xFF) + hop));
        }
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
        int offset = getOffset(id) + getTokensOffset(shape & 0xFF);
        if (getHopSize(shape) == SharedTokens.HOP_SIZE) {
            return readLong(page, offset + getHalfOffset(endIndex, half));
        }
        return getHopSize(shape) == 0
                ? 0
                : Objects.requireNonNull(sharedTokens)
                        .getHalf(page[offset + (endIndex >> 1)], getHalfOffset(endIndex & 1, half));
    }

    /** Returns what {@code half} becomes with a further candidate, which may be 0 for none. */
    static long addCandidate(long half, long candidate) {
        return half == 0 || half == candidate || candidate == 0 ? half | candidate : AMBIGUOUS;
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
                        && LinkTokens.getMarker(page[offset + 1]) == LinkTokens.EXPORT_MARKER - (endIndex & 1)
                        && LinkTokens.getToken(page[offset + 1], page[offset + 2]) != 0) {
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

    /**
     * Adds the {@code answer} of the end at {@code endIndex} to the hops of {@link #storeCitations}, if it proves a hop that
     * was unproven. Otherwise, or if {@code epoch} is too large, it returns false and changes nothing.
     */
    public final boolean citeAnswer(int id, int endIndex, int answer, int epoch) {
        int[] page = getPage(id);
        int offset = getOffset(id) + ASNS + (page[getOffset(id) + SHAPE] & 0xFF) + (endIndex >> 1);
        int side = endIndex & 1;
        int word = page[offset];
        int code = HopCodes.getCode(word | answer << (2 * side));
        if (!HopCodes.isUnproven(word & HOP_CODE_MASK)
                || HopCodes.getAnswer(word, side) != 0
                || HopCodes.isUnproven(code)
                || epoch >>> (Integer.SIZE - EPOCH_SHIFT) != 0) {
            return false;
        }
        page[offset] = (word & ~HOP_CODE_MASK) | code;
        page[offset + side] = epoch << EPOCH_SHIFT | (page[offset + side] & HOP_CODE_MASK);
        return true;
    }

    /**
     * Stores the hops of the path's {@code result}, without the verifier's own epoch. Returns false if an epoch is too
     * large, and {@link #loadCitations} must then not be called.
     */
    public final boolean storeCitations(int id, Result result) {
        int[] page = getPage(id);
        int length = page[getOffset(id) + SHAPE] & 0xFF;
        int offset = getOffset(id) + ASNS + length;
        byte[] codes = result.hopCodes;
        int[] epochs = result.epochs;
        int epochBits = 0;
        int receiverEpoch = 0;
        for (int hop = 0; hop < result.hopCount; hop++) {
            int code = codes[hop];
            // Both answers of a network are of its current epoch.
            int epoch = receiverEpoch | (epochs[2 * hop] & -(code & 3) >> 31);
            receiverEpoch = epochs[2 * hop + 1] & -(code & 12) >> 31;
            epochBits |= epoch;
            page[offset + hop] = epoch << EPOCH_SHIFT | code;
        }
        if (result.hopCount < length) {
            epochBits |= receiverEpoch;
            page[offset + length - 1] = receiverEpoch << EPOCH_SHIFT;
        }
        return epochBits >>> (Integer.SIZE - EPOCH_SHIFT) == 0;
    }

    /** Resets {@code result} to the hops of {@link #storeCitations}. It sets no verdict. */
    public final void loadCitations(int id, int ownAsn, int ownEpoch, Result result) {
        int[] page = getPage(id);
        int shape = page[getOffset(id) + SHAPE];
        int length = shape & 0xFF;
        int offset = getOffset(id) + ASNS;
        // The hop to the verifier is written for an observer too, and then not counted.
        result.reset(length);
        byte[] codes = result.hopCodes;
        int[] epochs = result.epochs;
        int[] asns = result.asns;
        int word = page[offset + length];
        for (int hop = 0; hop < length - 1; hop++) {
            asns[hop] = page[offset + hop];
            codes[hop] = (byte) word;
            epochs[2 * hop] = word >>> EPOCH_SHIFT;
            word = page[offset + length + hop + 1];
            epochs[2 * hop + 1] = word >>> EPOCH_SHIFT;
        }
        asns[length - 1] = page[offset + length - 1];
        asns[length] = ownAsn;
        codes[length - 1] = (byte) word;
        epochs[2 * length - 2] = word >>> EPOCH_SHIFT;
        epochs[2 * length - 1] = ownEpoch;
        result.hopCount = (shape >> 8 & 15) == Role.OBSERVER.ordinal() ? length - 1 : length;
    }

    /** Returns the id after the last record. Ids from {@link #FIRST_ID} to here are reached by {@link #getNextId}. */
    public final int getEndId() {
        return endId;
    }

    public final int getNextId(int id) {
        return id + getSize(id);
    }

    /** Returns the ints of a record. */
    public final int getSize(int id) {
        return roundSize(getUsedSize(readField(id, SHAPE)));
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

    static int getUsedSize(int shape) {
        return getTokensOffset(shape & 0xFF) + getHopSize(shape) * ((shape & 0xFF) - 1) + 3 * (shape >>> 16);
    }

    static int getHopSize(int shape) {
        return shape >> 12 & 15;
    }

    static int getTokensOffset(int length) {
        return ASNS + 2 * length;
    }

    /** Returns the position of a half among a path's own tokens. */
    static int getHalfOffset(int endIndex, int half) {
        return 4 * endIndex + 2 * half;
    }

    static long readLong(int[] values, int offset) {
        return (long) values[offset] << 32 | Integer.toUnsignedLong(values[offset + 1]);
    }

    static void writeLong(int[] values, int offset, long value) {
        values[offset] = (int) (value >> 32);
        values[offset + 1] = (int) value;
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
