package org.hopproof.router.bgp;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import org.jspecify.annotations.Nullable;

/** The distinct attributes of one router's routes. A real table has eight routes for each. Not thread-safe. */
@SuppressWarnings("serial")
final class AttributeSet extends ObjectOpenHashSet<ReceivedAttributes> {
    /** Keeps the compiler from dropping the loads. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchedSum;

    AttributeSet() {
        super(DEFAULT_INITIAL_SIZE, VERY_FAST_LOAD_FACTOR);
    }

    /** Loads the entries that probably equal {@code batch}. Each loop follows one reference, so that its misses overlap. */
    void prefetchEntries(@Nullable ReceivedAttributes[] batch) {
        @Nullable Object[] slots = key;
        @Nullable Object[] entries = new Object[batch.length];
        for (int index = 0; index < batch.length; index++) {
            entries[index] = batch[index] == null ? null : slots[HashCommon.mix(batch[index].hashCode()) & mask];
        }
        int sum = 0;
        for (Object entry : entries) {
            sum += entry instanceof ReceivedAttributes attributes ? attributes.routeCount : 0;
        }
        for (Object entry : entries) {
            sum += entry instanceof ReceivedAttributes attributes ? attributes.prefetchBytes() : 0;
        }
        prefetchedSum = sum;
    }
}
