package org.hopproof.router.bgp;

import static org.hopproof.core.HashSlots.ABSENT;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.Objects;
import org.hopproof.core.HashSlots;
import org.hopproof.router.session.RouterConnection;
import org.jspecify.annotations.Nullable;

/**
 * The distinct {@link ReceivedAttributes} of one router's routes, by id. A real table has eight routes for each.
 *
 * <p>The connection's event loop changes it. Decoders on other threads call {@link #guessId} and {@link #findEntry} and
 * compare the bytes, so that the loop only has to confirm that the id still has that array.
 */
final class AttributeTable {
    /** An entry's array header, and its elements in the arrays below. */
    private static final int BYTES_PER_ENTRY = 64;

    private static final VarHandle ENTRY = MethodHandles.arrayElementVarHandle(byte[][].class);

    private final RouterConnection connection;
    private final HashSlots slots = new HashSlots();
    private final IntArrayList freeIds = new IntArrayList();
    private volatile byte[][] entries = {};
    private int[] hashes = {};

    /** Twice the number of routes, plus 1 if they lack the import token. */
    private int[] usages = {};

    /** Spares the event loop a cache miss on the entry. */
    private int[] attributeLengths = {};

    private int idLimit;
    private int missingTokenCount;

    AttributeTable(RouterConnection connection) {
        this.connection = connection;
    }

    /** Returns the id that probably has {@code hash}, or {@link HashSlots#ABSENT}. Thread-safe. */
    int guessId(int hash) {
        return slots.getIndex(slots.findPosition(hash, hash));
    }

    /** Returns null unless {@code id} is in use. Thread-safe. */
    byte @Nullable [] findEntry(int id) {
        byte[][] table = entries;
        return id >= 0 && id < table.length ? (byte[]) ENTRY.getAcquire(table, id) : null;
    }

    byte[] getEntry(int id) {
        return entries[id];
    }

    /** As {@link HashSlots#prefetchSlot}. Thread-safe. */
    int prefetchSlot(int hash) {
        return slots.prefetchSlot(hash);
    }

    /** Reads the state of {@code count} guessed ids. The caller must keep the result, or the compiler drops the loads. */
    int prefetchIds(int[] guessedIds, int count) {
        byte[][] table = entries;
        int sum = 0;
        for (int position = 0; position < count && idLimit > 0; position++) {
            // ABSENT becomes 0 without a branch, whose mispredictions would keep the misses from overlapping.
            int id = guessedIds[position] & ~(guessedIds[position] >> 31);
            sum += usages[id] + attributeLengths[id] + (table[id] == null ? 0 : 1);
        }
        return sum;
    }

    /** Counts a route with the bytes of {@code entry}, and returns their id. {@code entry} is kept if they are new. */
    @SuppressWarnings("ReferenceEquality")
    int addReference(byte[] entry, int hash, int guessedId) {
        int id = guessedId != ABSENT && entries[guessedId] == entry ? guessedId : internEntry(entry, hash);
        usages[id] += 2;
        if ((usages[id] & 1) != 0) {
            missingTokenCount++;
        }
        return id;
    }

    void removeReference(int id) {
        usages[id] -= 2;
        missingTokenCount -= usages[id] & 1;
        if (usages[id] < 2) {
            byte[] entry = Objects.requireNonNull(entries[id]);
            slots.clearSlot(findPosition(entry, hashes[id]));
            ENTRY.setRelease(entries, id, (byte[]) null);
            freeIds.add(id);
            connection.addMemoryUsage(-BYTES_PER_ENTRY - entry.length);
        }
    }

    /** Returns {@link ReceivedAttributes#getLength}. */
    int getAttributeLength(int id) {
        return attributeLengths[id];
    }

    /** Returns the number of routes with {@link ReceivedAttributes#lacksImportToken}. */
    int getMissingTokenCount() {
        return missingTokenCount;
    }

    private int internEntry(byte[] entry, int hash) {
        slots.ensureCapacity(idLimit + 1);
        int position = findPosition(entry, hash);
        int id = slots.getIndex(position);
        if (id != ABSENT) {
            return id;
        }
        id = freeIds.isEmpty() ? idLimit++ : freeIds.popInt();
        if (id == hashes.length) {
            int capacity = id + Math.max(16, id / 2);
            entries = Arrays.copyOf(entries, capacity);
            hashes = Arrays.copyOf(hashes, capacity);
            attributeLengths = Arrays.copyOf(attributeLengths, capacity);
            usages = Arrays.copyOf(usages, capacity);
        }
        ENTRY.setRelease(entries, id, entry);
        hashes[id] = hash;
        attributeLengths[id] = new ReceivedAttributes(entry).getLength();
        usages[id] = new ReceivedAttributes(entry).lacksImportToken() ? 1 : 0;
        slots.setSlot(position, hash, id);
        connection.addMemoryUsage(BYTES_PER_ENTRY + entry.length);
        return id;
    }

    private int findPosition(byte[] entry, int hash) {
        int position = slots.findPosition(hash, hash);
        while (slots.getIndex(position) != ABSENT && !Arrays.equals(entries[slots.getIndex(position)], entry)) {
            position = slots.findPosition(hash, position + 1);
        }
        return position;
    }
}
