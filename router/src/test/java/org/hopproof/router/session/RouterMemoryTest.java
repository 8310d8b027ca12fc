package org.hopproof.router.session;

import static org.assertj.core.api.Assertions.assertThat;

import org.hopproof.verifier.cache.HeapBudget;
import org.junit.jupiter.api.Test;

class RouterMemoryTest {
    @Test
    void routersKeepATenthOfTheHeapBesideFullTablesAndGetNoMore() {
        HeapBudget heap = new HeapBudget(1_000);
        heap.addUsage(() -> 750);
        RouterMemory memory = RouterMemory.createForHeap(heap);

        assertThat(memory.addUsage(99)).isTrue();
        assertThat(memory.addUsage(2)).isFalse();
        assertThat(heap.getFreeBytes()).isEqualTo(-101);
    }
}
