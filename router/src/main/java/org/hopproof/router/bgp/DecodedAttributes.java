package org.hopproof.router.bgp;

import static org.hopproof.core.HashSlots.ABSENT;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.hopproof.core.crypto.SecretHash;
import org.hopproof.formats.bgp.ByteWriter;

/**
 * The {@link AttributeTable} entries of a batch's messages, by their position in the batch. They are looked up together,
 * in one loop for each dependent load, so that the cache misses overlap. One thread owns it at a time.
 */
final class DecodedAttributes {
    /** The caller appends each entry here, and then calls {@link #finishEntry}. */
    final ByteWriter output = new ByteWriter();

    /** The offset in {@link #output} of each entry from {@link #resolvedCount} on, and of the end. */
    private final IntArrayList offsets = IntArrayList.of(0);

    private final IntArrayList hashes = new IntArrayList();
    private final IntArrayList guessedIds = new IntArrayList();
    private final IntArrayList clusterIds = new IntArrayList();

    /** The positions of the entries that the table lacked. */
    private final IntArrayList newPositions = new IntArrayList();

    private byte[][] entries = {};
    private int resolvedCount;

    /** Keeps the compiler from dropping the loads. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchedSum;

    void clear(int expectedCount) {
        hashes.clear();
        guessedIds.clear();
        clusterIds.clear();
        newPositions.clear();
        // A new array is in the young generation, where a store needs no memory fence.
        entries = new byte[expectedCount][];
        resolvedCount = 0;
    }

    /**
     * Returns the position of the entry that was just written.
     *
     * @param contentHash stands for the bytes of {@link #output} from {@code hashedStart} to {@code hashedEnd}
     * @param clusterId the cluster id with which the router reflected the route, or 0
     */
    int finishEntry(long contentHash, int hashedStart, int hashedEnd, int clusterId) {
        long hash = output.addToHash(contentHash, offsets.topInt(), hashedStart);
        hashes.add((int) SecretHash.finishHash(output.addToHash(hash, hashedEnd, output.getLength())));
        offsets.add(output.getLength());
        clusterIds.add(clusterId);
        return hashes.size() - 1;
    }

    int getUnresolvedCount() {
        return hashes.size() - resolvedCount;
    }

    /** Finds the latest entries in {@code table}, and copies those that it lacks. Runs on any thread. */
    void resolveEntries(AttributeTable table) {
        int count = hashes.size();
        if (count > entries.length) {
            entries = Arrays.copyOf(entries, 2 * count);
        }
        int sum = 0;
        for (int position = resolvedCount; position < count; position++) {
            sum += table.prefetchSlot(hashes.getInt(position));
        }
        for (int position = resolvedCount; position < count; position++) {
            guessedIds.add(table.guessId(hashes.getInt(position)));
        }
        for (int position = resolvedCount; position < count; position++) {
            byte[] entry = table.findEntry(guessedIds.getInt(position));
            entries[position] = entry == null ? ReceivedAttributes.EMPTY_ENTRY : entry;
        }
        for (int position = resolvedCount; position < count; position++) {
            sum += new ReceivedAttributes(entries[position]).prefetchBytes();
        }
        prefetchedSum = sum;
        for (int position = resolvedCount; position < count; position++) {
            int start = offsets.getInt(position - resolvedCount);
            int end = offsets.getInt(position - resolvedCount + 1);
            if (!output.hasBytes(start, end, entries[position])) {
                entries[position] = output.copyBytes(start, end);
                guessedIds.set(position, ABSENT);
                newPositions.add(position);
            }
        }
        resolvedCount = count;
        output.clear();
        offsets.size(1);
    }

    /** Brings what {@link #addReference} needs into the CPU cache. The caller must keep the result. */
    int prefetchEntries(AttributeTable table) {
        int sum = table.prefetchIds(guessedIds.elements(), resolvedCount);
        for (int index = 0; index < newPositions.size(); index++) {
            int position = newPositions.getInt(index);
            sum += table.prefetchSlot(hashes.getInt(position)) + entries[position].length;
        }
        for (int index = 0; index < newPositions.size(); index++) {
            sum += new ReceivedAttributes(entries[newPositions.getInt(index)]).getLength();
        }
        return sum;
    }

    /** Counts a route with the resolved entry at {@code position}, and returns the entry's id. */
    int addReference(int position, AttributeTable table) {
        int id = table.addReference(entries[position], hashes.getInt(position), guessedIds.getInt(position));
        if (id != guessedIds.getInt(position)) {
            guessedIds.set(position, id);
        }
        return id;
    }

    int getClusterId(int position) {
        return clusterIds.getInt(position);
    }
}
