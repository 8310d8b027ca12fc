package org.hopproof.node.verifier;

import java.util.concurrent.ThreadLocalRandom;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Reason;
import org.hopproof.log.directory.Directory;
import org.jspecify.annotations.Nullable;

/**
 * One verifier's verified answers. Confined to the verifier's event loop.
 *
 * <p>An entry holds both ends of one link, so a hop costs one lookup. End 0 has the smaller ASN. The table is one
 * {@code long[]} with linear probing, and an entry is addressed by its offset, which stays valid until the next
 * {@link #insert}. An answer counts only while its epoch is the current one, so an epoch change needs no sweep.
 */
final class LinkCache {
    static final int ABSENT = -1;

    /** 393,216 links in 24 MiB: several full tables. */
    static final int MAX_CAPACITY = 1 << 19;

    /** A table this small may grow even when the host's memory limit is reached. */
    private static final int GUARANTEED_CAPACITY = 1 << 9;

    /** A smaller table stays half empty, because each further probe is a cache miss. */
    private static final int DENSE_CAPACITY = 1 << 17;

    private static final int INITIAL_CAPACITY = 16;
    private static final int STRIDE = 6;

    /** Two words, one for each end: epoch (32 bits), directory index (26), failure (4), answer (2). */
    private static final int ENDS = 1;

    /** The id of the open query plus one (upper half) and the time of the last failure (lower half). */
    private static final int QUERY = 3;

    /** Two words: the token that each end returned with its last answer. */
    private static final int TOKENS = 4;

    private static final int FAILURE_SHIFT = 2;
    private static final int INDEX_SHIFT = 6;
    private static final long INDEX_MASK = 0xFFFF_FFC0L;
    private static final Answer[] ANSWERS = Answer.values();
    private static final Reason[] REASONS = Reason.values();

    /** Secret, so that routes cannot be chosen to collide. */
    private static final long HASH_MULTIPLIER = ThreadLocalRandom.current().nextLong() | 1;

    private static final long[] EMPTY_TABLE = new long[2 * STRIDE];

    private final @Nullable MemoryLimit memoryLimit;
    private long[] table = EMPTY_TABLE;
    private int hashShift = Long.SIZE - 1;
    private int size;
    private int maxSize;

    @SuppressWarnings("unused") // Written so that the compiler keeps the loads.
    private long prefetchSink;

    /** Without {@code memoryLimit} the cache is a temporary one, and its memory is not counted. */
    LinkCache(@Nullable MemoryLimit memoryLimit) {
        this.memoryLimit = memoryLimit;
    }

    static long getKey(int asn, int otherAsn) {
        return (long) Math.min(asn, otherAsn) << 32 | Integer.toUnsignedLong(Math.max(asn, otherAsn));
    }

    /** Returns which end of the link {@code asn} is. */
    static int getEnd(int asn, int otherAsn) {
        return asn < otherAsn ? 0 : 1;
    }

    static int getAsn(long key, int end) {
        return (int) (end == 0 ? key >> 32 : key);
    }

    /** Starts loading the home entry of {@code key}. With no branch on the data, several such loads overlap. */
    void prefetch(long key) {
        int entry = getHomeEntry(key);
        prefetchSink += table[entry] + table[entry + STRIDE - 1];
    }

    int find(long key) {
        int entry = probe(key);
        return table[entry] == key ? entry : ABSENT;
    }

    /** Adds a link that is absent, given the directory indices of its ends, and returns its entry. */
    int insert(long key, int index0, int index1) {
        if (size >= maxSize) {
            makeRoom();
        }
        int entry = probe(key);
        table[entry] = key;
        table[entry + ENDS] = (long) index0 << INDEX_SHIFT;
        table[entry + ENDS + 1] = (long) index1 << INDEX_SHIFT;
        size++;
        return entry;
    }

    int getIndex(int entry, int end) {
        return (int) table[entry + ENDS + end] >>> INDEX_SHIFT;
    }

    int getEpoch(int entry, int end) {
        return (int) (table[entry + ENDS + end] >>> 32);
    }

    /** Returns the answer of {@code end}, or {@link Answer#NONE} when it is not from the current epoch. */
    Answer getCurrentAnswer(int entry, int end, Directory directory) {
        int answer = (int) table[entry + ENDS + end] & 3;
        return answer != 0 && isCurrent(entry, end, directory) ? ANSWERS[answer] : Answer.NONE;
    }

    /** Returns why the last question to {@code end} failed, if it was for the current epoch. */
    Reason getCurrentFailure(int entry, int end, Directory directory) {
        int failure = (int) table[entry + ENDS + end] >> FAILURE_SHIFT & 15;
        return failure != 0 && isCurrent(entry, end, directory) ? REASONS[failure] : Reason.NONE;
    }

    int getFailureMillis(int entry) {
        return (int) table[entry + QUERY];
    }

    void setAnswer(int entry, int end, int epoch, Answer answer) {
        setEnd(entry, end, epoch, answer.ordinal());
    }

    void setFailure(int entry, int end, int epoch, Reason reason, int nowMillis) {
        setEnd(entry, end, epoch, reason.ordinal() << FAILURE_SHIFT);
        table[entry + QUERY] = table[entry + QUERY] >>> 32 << 32 | Integer.toUnsignedLong(nowMillis);
    }

    /** Returns the id of the link's open query, or {@link #ABSENT}. */
    int getQueryId(int entry) {
        return (int) (table[entry + QUERY] >>> 32) - 1;
    }

    void setQueryId(int entry, int queryId) {
        table[entry + QUERY] = (long) (queryId + 1) << 32 | (table[entry + QUERY] & 0xFFFF_FFFFL);
    }

    long getAnswerToken(int entry, int end) {
        return table[entry + TOKENS + end];
    }

    void setAnswerToken(int entry, int end, long token) {
        table[entry + TOKENS + end] = token;
    }

    private boolean isCurrent(int entry, int end, Directory directory) {
        return getEpoch(entry, end) == directory.getEpoch(getIndex(entry, end));
    }

    private void setEnd(int entry, int end, int epoch, int state) {
        table[entry + ENDS + end] = (long) epoch << 32 | (table[entry + ENDS + end] & INDEX_MASK) | state;
    }

    private int getHomeEntry(long key) {
        long mixed = key * HASH_MULTIPLIER;
        return (int) (((mixed ^ (mixed >>> 32)) * HASH_MULTIPLIER) >>> hashShift) * STRIDE;
    }

    /** Returns the entry of {@code key}, or the empty entry at which it belongs. */
    private int probe(long key) {
        long[] entries = table;
        int entry = getHomeEntry(key);
        while (entries[entry] != key && entries[entry] != 0) {
            entry = entry + STRIDE == entries.length ? 0 : entry + STRIDE;
        }
        return entry;
    }

    /** Doubles the table or, at a limit, evicts every second link that has no open query. */
    private void makeRoom() {
        int capacity = table.length / STRIDE;
        if (capacity >= MAX_CAPACITY
                || (capacity >= GUARANTEED_CAPACITY && memoryLimit != null && memoryLimit.isExhausted())) {
            rebuildTable(capacity, true);
            if (size < maxSize - maxSize / 8) {
                return;
            }
        }
        rebuildTable(Math.max(INITIAL_CAPACITY, 2 * capacity), false);
    }

    private void rebuildTable(int capacity, boolean evicts) {
        long[] old = table;
        table = new long[capacity * STRIDE];
        hashShift = Long.SIZE - Integer.numberOfTrailingZeros(capacity);
        maxSize = capacity < DENSE_CAPACITY ? capacity / 2 : capacity - capacity / 4;
        size = 0;
        int parity = ThreadLocalRandom.current().nextInt(2);
        for (int entry = 0; entry < old.length; entry += STRIDE) {
            if (old[entry] != 0 && !(evicts && old[entry + QUERY] >>> 32 == 0 && (parity++ & 1) == 0)) {
                System.arraycopy(old, entry, table, probe(old[entry]), STRIDE);
                size++;
            }
        }
        if (memoryLimit != null) {
            memoryLimit.addUsage((long) Long.BYTES * (table.length - old.length));
        }
    }
}
