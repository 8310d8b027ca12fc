package org.hopproof.relay.bundle;

import java.nio.ByteBuffer;

/**
 * Collects addresses, and then loads them into the processor's cache together. Java has no prefetch instruction, and cache
 * misses overlap only within a few hundred instructions, so each loop here has one miss and nothing else. Not thread-safe.
 */
public final class MemoryPrefetcher {
    private final ByteBuffer[] buffers;
    private final int[] offsets;
    private int size;

    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private int loadedSum;

    public MemoryPrefetcher(int capacity) {
        buffers = new ByteBuffer[capacity];
        offsets = new int[capacity];
    }

    void addLoad(ByteBuffer buffer, int offset) {
        buffers[size] = buffer;
        offsets[size++] = offset;
    }

    /** Loads and removes the collected addresses. */
    public void loadAll() {
        int count = size;
        size = 0;
        int sum = 0;
        for (int index = 0; index < count; index++) {
            sum += buffers[index].limit();
        }
        for (int index = 0; index < count; index++) {
            sum += buffers[index].get(offsets[index]);
        }
        loadedSum = sum;
    }
}
