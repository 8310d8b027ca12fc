package org.hopproof.router.session;

import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.hopproof.core.crypto.SecretHash;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.UpdateScanner;
import org.jspecify.annotations.Nullable;

/**
 * The distinct sets of path attributes of one {@link RouteStore}, by id. A real table has eight routes for each. A set is
 * found by its {@link UpdateScanner} digest, and has what was derived from it when it was decoded, so a further route needs
 * no decoding. It exists while it has a reference. Not thread-safe.
 */
public final class AttributeSets {
    public static final int ABSENT = SegmentedSlots.ABSENT;

    /** The words of an entry. The first word of a free one is the next free id. */
    private static final int DIGEST_HIGH = 0;

    private static final int DIGEST_LOW = 1;

    /** {@link VerifiedFields#hashFields}, or 0 if the routes are not verified. */
    private static final int FIELD_HASH = 2;

    /** {@link #getTemplate} above the number of references. */
    private static final int USAGE = 3;

    /** The neighbor's ASN above three bytes for the kind and one for the role. */
    private static final int ORIGIN = 4;

    private static final int DETAIL = 5;

    /** {@link VerifiedFields#hashPath}, if the routes are verified. */
    private static final int PATH_HASH = 6;

    private static final int ENTRY_LENGTH = 7;

    private static final Role[] ROLES = Role.values();

    private final PagedLongArray entries;
    private final SegmentedSlots slots;
    private final IntConsumer removalListener;
    private int idLimit;
    private int firstFreeId = ABSENT;

    AttributeSets(IntConsumer removalListener, LongConsumer memoryCounter) {
        this.removalListener = removalListener;
        entries = new PagedLongArray(memoryCounter);
        slots = new SegmentedSlots(id -> SecretHash.finishHash(getWord(id, DIGEST_HIGH)), memoryCounter);
    }

    /**
     * Returns the id of the attributes that {@code update} has scanned, or {@link #ABSENT}.
     *
     * @param context stands for everything else that their decoding depends on
     */
    public int findSet(UpdateScanner update, long context) {
        int id = guessSet(update);
        while (id != ABSENT
                && (getWord(id, DIGEST_HIGH) != update.getDigestHigh()
                        || getWord(id, DIGEST_LOW) != (update.getDigestLow() ^ context))) {
            id = slots.findNext();
        }
        return id;
    }

    private int guessSet(UpdateScanner update) {
        return slots.findFirst(SecretHash.finishHash(update.getDigestHigh()));
    }

    /** As {@link SegmentedSlots#prefetchSlot}. */
    int prefetchSlot(UpdateScanner update) {
        return slots.prefetchSlot(SecretHash.finishHash(update.getDigestHigh()));
    }

    /** Reads the entry that {@link #findSet} will probably return. The caller must keep the result. */
    int prefetchEntry(UpdateScanner update) {
        int id = Math.max(0, guessSet(update));
        return (int) (getWord(id, DIGEST_HIGH) + getWord(id, DETAIL));
    }

    /**
     * Adds a set that {@link #findSet} lacks, without a reference, and returns its id.
     *
     * @param route as it is verified, or null if it is not
     * @param kind 23 bits that the protocol defines, like {@code detail}
     */
    public int addSet(UpdateScanner update, long context, @Nullable Update route, int kind, long detail) {
        int id = firstFreeId;
        if (id == ABSENT) {
            id = idLimit++;
        } else {
            firstFreeId = (int) getWord(id, DIGEST_HIGH);
        }
        setWord(id, DIGEST_HIGH, update.getDigestHigh());
        setWord(id, DIGEST_LOW, update.getDigestLow() ^ context);
        setWord(id, FIELD_HASH, route == null ? 0 : VerifiedFields.hashFields(route));
        setWord(id, PATH_HASH, route == null ? 0 : VerifiedFields.hashPath(route));
        setWord(id, USAGE, (long) ABSENT << Integer.SIZE);
        long session = route == null ? 0 : (long) findNeighborAsn(route) << Integer.SIZE | route.role.ordinal();
        setWord(id, ORIGIN, session | (long) kind << Byte.SIZE);
        setWord(id, DETAIL, detail);
        slots.addSlot(SecretHash.finishHash(update.getDigestHigh()), id);
        return id;
    }

    private static int findNeighborAsn(Update route) {
        boolean isFirstAsNeighbor = route.neighborAsn == 0 && route.role != Role.ROUTE_SERVER && route.pathLength > 0;
        return isFirstAsNeighbor ? route.path[0] : route.neighborAsn;
    }

    public void addReference(int id) {
        setWord(id, USAGE, getWord(id, USAGE) + 1);
    }

    public void removeReference(int id) {
        long usage = getWord(id, USAGE) - 1;
        setWord(id, USAGE, usage);
        if ((int) usage == 0) {
            removeSet(id);
        }
    }

    private void removeSet(int id) {
        removalListener.accept(id);
        int slotId = slots.findFirst(SecretHash.finishHash(getWord(id, DIGEST_HIGH)));
        while (slotId != id && slotId != ABSENT) {
            slotId = slots.findNext();
        }
        slots.removeSlot();
        setWord(id, DIGEST_HIGH, firstFreeId);
        firstFreeId = id;
    }

    public int getKind(int id) {
        return (int) getWord(id, ORIGIN) >> Byte.SIZE;
    }

    public long getDetail(int id) {
        return getWord(id, DETAIL);
    }

    /** Returns the stated neighbor, or else the first AS of the path; 0 for a route server that is not stated. */
    public int getNeighborAsn(int id) {
        return (int) (getWord(id, ORIGIN) >> Integer.SIZE);
    }

    Role getRole(int id) {
        return ROLES[(int) getWord(id, ORIGIN) & 0xFF];
    }

    long getFieldHash(int id) {
        return getWord(id, FIELD_HASH);
    }

    long getPathHash(int id) {
        return getWord(id, PATH_HASH);
    }

    /** Returns the store's handle of a route that the verifier is known to watch with these attributes, or {@link #ABSENT}. */
    int getTemplate(int id) {
        return (int) (getWord(id, USAGE) >> Integer.SIZE);
    }

    void setTemplate(int id, int handle) {
        setWord(id, USAGE, (long) handle << Integer.SIZE | (getWord(id, USAGE) & 0xFFFF_FFFFL));
    }

    private long getWord(int id, int word) {
        return entries.get(ENTRY_LENGTH * id + word);
    }

    private void setWord(int id, int word, long value) {
        entries.set(ENTRY_LENGTH * id + word, value);
    }
}
