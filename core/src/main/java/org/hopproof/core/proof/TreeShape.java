package org.hopproof.core.proof;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;

/**
 * The public assignment of subjects to leaves. Tiers 0 to 2 hold the 128, 1,024 and 8,192 ASNs of a ranked list. Tier 3
 * has a leaf for each directory index, which is never opened for a ranked ASN. The tree is {@code node(T0, node(T1,
 * node(T2, T3)))}, and each tier is the lowest binary tree that holds its leaves. Immutable.
 */
public final class TreeShape {
    public static final int TIER_COUNT = 4;
    public static final int MAX_RANKED_COUNT = 128 + 1024 + 8192;
    public static final int MAX_LEAF_COUNT = 1 << 20;

    /** The result of {@link #findPosition} for a subject without a leaf. */
    public static final int NO_POSITION = 0;

    /** A lookup's length shows its subject's tier, so the log accepts no shape with a smaller tier that is not empty. */
    public static final int MIN_TIER_SIZE = 128;

    static final int LAST_TIER = TIER_COUNT - 1;

    private static final int[] FIRST_RANKS = {0, 128, 128 + 1024, MAX_RANKED_COUNT};
    private static final int[] ROOT_POSITIONS = {0b10, 0b110, 0b1110, 0b1111};

    /** Shape 0, which applies until the log has another: every ASN is in tier 3. */
    public static final TreeShape UNRANKED = new TreeShape(0, new int[0], new char[0]);

    private final int number;
    private final int[] rankedAsns;

    /** By directory index, 1 plus the rank, or 0. It ends with the last ranked index. */
    private final char[] ranks;

    /** By tier, the difference between a leaf's position and its value in {@link #ranks}. */
    private final int[] positionOffsets = new int[LAST_TIER];

    private TreeShape(int number, int[] rankedAsns, char[] ranks) {
        this.number = number;
        this.rankedAsns = rankedAsns;
        this.ranks = ranks;
        Arrays.setAll(positionOffsets, tier -> getFirstPosition(tier, 0) - FIRST_RANKS[tier] - 1);
    }

    /**
     * Returns the shape with the positive {@code number} that the log gave it.
     *
     * @param rankedAsns the likeliest provider first
     * @param indexByAsn returns an ASN's directory index, or a negative value if it is not listed
     * @throws BadInputException if there are too many ASNs, or one is unlisted or repeated
     */
    public static TreeShape create(int number, int[] rankedAsns, IntUnaryOperator indexByAsn) {
        if (number < 1) {
            throw new BadInputException("shape number " + number + " is not positive");
        }
        checkRankedCount(rankedAsns.length);
        int[] asns = rankedAsns.clone();
        int[] indices = Arrays.stream(asns).map(indexByAsn).toArray();
        char[] ranks = new char[Math.max(0, Arrays.stream(indices).max().orElse(-1) + 1)];
        for (int rank = 0; rank < asns.length; rank++) {
            if (indices[rank] < 0) {
                throw new BadInputException("the shape has " + Asn.format(asns[rank]) + ", which is not listed");
            }
            if (ranks[indices[rank]] != 0) {
                throw new BadInputException("the shape has " + Asn.format(asns[rank]) + " twice");
            }
            ranks[indices[rank]] = (char) (rank + 1);
        }
        return new TreeShape(number, asns, ranks);
    }

    /** Like {@link #create}, from the result of {@link #encodeAsns}. */
    public static TreeShape decode(int number, byte[] encodedAsns, IntUnaryOperator indexByAsn) {
        if (encodedAsns.length % Integer.BYTES != 0) {
            throw new BadInputException("the shape has " + encodedAsns.length + " bytes, which is no multiple of 4");
        }
        checkRankedCount(encodedAsns.length / Integer.BYTES);
        int[] asns = new int[encodedAsns.length / Integer.BYTES];
        ByteBuffer.wrap(encodedAsns).asIntBuffer().get(asns);
        return create(number, asns, indexByAsn);
    }

    /**
     * Returns how many of {@code candidateCount} ASNs a shape can rank among {@code listedCount}, so that each tier is
     * empty or has at least {@link #MIN_TIER_SIZE} subjects. The unranked ASNs are the subjects of tier 3.
     */
    public static int limitRankedCount(int candidateCount, int listedCount) {
        int count = Math.max(0, Math.min(MAX_RANKED_COUNT, Math.min(candidateCount, listedCount - MIN_TIER_SIZE)));
        for (int firstRank : FIRST_RANKS) {
            if (count >= firstRank && count < firstRank + MIN_TIER_SIZE) {
                return firstRank;
            }
        }
        return count;
    }

    private static void checkRankedCount(int count) {
        if (count > MAX_RANKED_COUNT) {
            throw new BadInputException("the shape has " + count + " ASNs; the limit is " + MAX_RANKED_COUNT);
        }
    }

    /** Returns the ranked ASNs, 4 bytes each, big-endian. */
    public byte[] encodeAsns() {
        ByteBuffer buffer = ByteBuffer.allocate(rankedAsns.length * Integer.BYTES);
        buffer.asIntBuffer().put(rankedAsns);
        return buffer.array();
    }

    public int getRankedCount() {
        return rankedAsns.length;
    }

    public int getNumber() {
        return number;
    }

    /** Returns whether a commitment may have this shape and {@code leafCount}, which must cover every ranked ASN. */
    public boolean allowsLeafCount(int leafCount) {
        return leafCount >= Math.max(1, ranks.length) && leafCount <= MAX_LEAF_COUNT;
    }

    /**
     * Returns the position of the subject's only valid leaf. It is {@link #NO_POSITION} if the subject was listed after
     * the commitment, or if this shape does not allow {@code leafCount}.
     */
    public int findPosition(int subjectIndex, int leafCount) {
        if (subjectIndex < 0 || subjectIndex >= leafCount || !allowsLeafCount(leafCount)) {
            return NO_POSITION;
        }
        int rank = subjectIndex < ranks.length ? ranks[subjectIndex] : 0;
        int tier = ((FIRST_RANKS[1] - rank) >>> 31) + ((FIRST_RANKS[2] - rank) >>> 31);
        return rank == 0 ? getFirstPosition(LAST_TIER, leafCount) + subjectIndex : positionOffsets[tier] + rank;
    }

    /** Loads what {@link #findPosition} reads into the core's cache. The caller must keep the result. */
    public int prefetchRank(int subjectIndex) {
        return subjectIndex < ranks.length ? ranks[subjectIndex] : 0;
    }

    /** Returns the number of edges between the root and {@code position}. */
    public static int getDepth(int position) {
        return Integer.SIZE - 1 - Integer.numberOfLeadingZeros(position);
    }

    /** Returns the tier of the leaf at {@code position}, which is the number of its leading right turns. */
    public static int getTier(int position) {
        int path = position << Integer.numberOfLeadingZeros(position) << 1;
        return Math.min(LAST_TIER, Integer.numberOfLeadingZeros(~path));
    }

    /** Returns the depth of tier 3, which no other tier exceeds. */
    static int getMaxDepth(int leafCount) {
        return getDepth(ROOT_POSITIONS[LAST_TIER]) + getHeight(leafCount);
    }

    static int getRootPosition(int tier) {
        return ROOT_POSITIONS[tier];
    }

    private static int getHeight(int leafCount) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(1, leafCount) - 1);
    }

    int getTierSize(int tier, int leafCount) {
        return tier == LAST_TIER
                ? leafCount
                : Math.max(0, Math.min(rankedAsns.length, FIRST_RANKS[tier + 1]) - FIRST_RANKS[tier]);
    }

    int getTierHeight(int tier, int leafCount) {
        return getHeight(getTierSize(tier, leafCount));
    }

    int getFirstPosition(int tier, int leafCount) {
        return ROOT_POSITIONS[tier] << getTierHeight(tier, leafCount);
    }

    /** Returns the subject of the leaf at {@code index} in {@code tier}. It calls {@code asnByIndex} in every tier, for equal time. */
    int getSubject(int tier, int index, IntUnaryOperator asnByIndex) {
        int listedAsn = asnByIndex.applyAsInt(index);
        return tier == LAST_TIER ? listedAsn : rankedAsns[FIRST_RANKS[tier] + index];
    }
}
