package org.hopproof.core.commitment;

import java.util.Arrays;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.simd.LaneHasher;
import org.jspecify.annotations.Nullable;

/**
 * Checks up to {@link #CAPACITY} openings together: in the lanes of a vector where that is faster, and otherwise with
 * {@link OpeningVerifier}, which is the reference. Not thread-safe: each thread has its own instance.
 */
public final class OpeningBatch {
    public static final int CAPACITY = Long.SIZE;

    /** A {@code minVectorCount} that no batch reaches. */
    public static final int SCALAR_ONLY = CAPACITY + 1;

    private static volatile int defaultMinVectorCount = SCALAR_ONLY;

    private static final class Entry {
        int batchIndex;
        int network;
        int epoch;
        int subject;
        int position;
        byte[] root = new byte[0];
        byte[] opening = root;
        int offset;
        int length;
    }

    private final OpeningVerifier verifier = new OpeningVerifier();
    private final TreeHasher leafEncoder = new TreeHasher();

    /** The well-formed openings. */
    private final Entry[] entries = new Entry[CAPACITY];

    private @Nullable LaneHasher lanes;
    private int entryCount;
    private int size;

    public OpeningBatch() {
        Arrays.setAll(entries, index -> new Entry());
    }

    /** Returns the number of openings that one pass over the vectors checks, or 0 if this JVM lacks the Vector API. */
    public static int getLaneCount() {
        return ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent() ? LaneHasher.LANE_COUNT : 0;
    }

    /** Sets the {@code minVectorCount} of {@link #verifyOpenings()} for the whole process. */
    public static void setMinVectorCount(int count) {
        defaultMinVectorCount = count;
    }

    public int getSize() {
        return size;
    }

    /**
     * Adds an opening with the arguments of {@link OpeningVerifier#verifyOpening}, and returns its index in the batch.
     * The batch must not be full. {@code root} and the bytes of the opening must stay unchanged until {@link
     * #verifyOpenings}.
     */
    public int addOpening(
            int network,
            int epoch,
            int subject,
            int subjectIndex,
            int leafCount,
            byte[] root,
            byte[] opening,
            int offset,
            int length) {
        if (root.length == Sha256.LENGTH
                && OpeningVerifier.isWellFormed(subjectIndex, leafCount, opening, offset, length)) {
            Entry entry = entries[entryCount++];
            entry.batchIndex = size;
            entry.network = network;
            entry.epoch = epoch;
            entry.subject = subject;
            entry.position = subjectIndex;
            entry.root = root;
            entry.opening = opening;
            entry.offset = offset;
            entry.length = length;
        }
        return size++;
    }

    /** Takes an index for an opening that the caller has already rejected. */
    public void addRejectedOpening() {
        size++;
    }

    /** Empties the batch. Bit {@code i} of the result is set if the opening with index {@code i} matches its root. */
    public long verifyOpenings() {
        return verifyOpenings(defaultMinVectorCount);
    }

    /** Like {@link #verifyOpenings()}, and uses the vectors while {@code minVectorCount} or more openings remain. */
    public long verifyOpenings(int minVectorCount) {
        long validMask = 0;
        int next = 0;
        for (; entryCount - next >= minVectorCount; next += LaneHasher.LANE_COUNT) {
            validMask |= verifyLanes(next, Math.min(LaneHasher.LANE_COUNT, entryCount - next));
        }
        for (; next < entryCount; next++) {
            Entry entry = entries[next];
            if (verifier.verifyPath(
                    entry.network,
                    entry.epoch,
                    entry.subject,
                    entry.position,
                    entry.root,
                    entry.opening,
                    entry.offset,
                    entry.length)) {
                validMask |= 1L << entry.batchIndex;
            }
        }
        entryCount = 0;
        size = 0;
        return validMask;
    }

    /** Trees may differ in height, so each lane is compared with its root when its siblings end. */
    private long verifyLanes(int first, int count) {
        if (lanes == null) {
            lanes = new LaneHasher(TreeHasher.NODE_TAG);
        }
        LaneHasher hasher = lanes;
        for (int lane = 0; lane < count; lane++) {
            Entry entry = entries[first + lane];
            leafEncoder.selectTree(entry.network, entry.epoch);
            hasher.setLeaf(
                    lane,
                    leafEncoder.encodeLeaf(
                            entry.subject,
                            entry.opening[entry.offset],
                            entry.opening,
                            entry.offset + TreeHasher.SALT_OFFSET));
        }
        hasher.hashLeaves();
        long validMask = 0;
        for (int readLength = TreeHasher.SIBLINGS_OFFSET; ; readLength += TreeLevels.SIBLINGS_LENGTH) {
            boolean hasParent = false;
            for (int lane = 0; lane < count; lane++) {
                Entry entry = entries[first + lane];
                if (readLength < entry.length) {
                    hasher.setSiblings(
                            lane, entry.position % TreeLevels.ARITY, entry.opening, entry.offset + readLength);
                    entry.position /= TreeLevels.ARITY;
                    hasParent = true;
                } else if (readLength == entry.length && hasher.hasHash(lane, entry.root)) {
                    validMask |= 1L << entry.batchIndex;
                }
            }
            if (!hasParent) {
                return validMask;
            }
            hasher.hashParents();
        }
    }
}
