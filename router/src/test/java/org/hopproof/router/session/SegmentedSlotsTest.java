package org.hopproof.router.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SegmentedSlotsTest {
    private final Random random = new Random(1);

    /** Half of them start with four zero bits, so that the segments have different depths. */
    private final long[] hashes =
            random.longs(100_000).map(hash -> hash % 2 == 0 ? hash >>> 4 : hash).toArray();

    private final SegmentedSlots slots = new SegmentedSlots(index -> hashes[index], byteCount -> {});

    private boolean moveCursorTo(int index) {
        int candidate = slots.findFirst(hashes[index]);
        while (candidate != index && candidate != SegmentedSlots.ABSENT) {
            candidate = slots.findNext();
        }
        return candidate == index;
    }

    @Test
    void findsExactlyItsEntriesAcrossSplitsAndRemovals() {
        BitSet expectedIndices = new BitSet();
        for (int step = 0; step < 300_000; step++) {
            int index = random.nextInt(hashes.length);
            if (moveCursorTo(index)) {
                slots.removeSlot();
            } else {
                slots.addSlot(hashes[index], index);
            }
            expectedIndices.flip(index);
        }
        assertThat(IntStream.range(0, hashes.length).filter(this::moveCursorTo).toArray())
                .isEqualTo(expectedIndices.stream().toArray());
    }
}
