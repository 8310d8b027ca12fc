package org.hopproof.router.bgp;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class AttributeTableTest {
    private record Entry(long handle, byte[] bytes) {}

    @Test
    void anEntryOutlastsItsRemovalAndTheTableUntilEarlierReadsHaveEnded() {
        UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
        AttributeTable table = new AttributeTable(allocator, byteCount -> {}, byteCount -> {});
        long handle = table.addEntry(new byte[] {1}, 1);
        table.beginRead();
        table.beginRead();
        table.removeEntry(handle);
        table.endRead();
        table.beginRead();
        table.addEntry(new byte[] {2}, 1);
        assertThat(table.loadEntry(handle, new byte[1])).containsExactly(1);

        table.endRead();
        assertThat(table.addEntry(new byte[] {3}, 1)).isEqualTo(handle);
        table.close();
        assertThat(table.loadEntry(handle, new byte[1])).containsExactly(3);
        table.endRead();
        assertThat(allocator.metric().usedDirectMemory()).isZero();
    }

    @Test
    void returnsEveryEntryAndReusesFreedMemoryForAnyLength() {
        UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
        AtomicLong usedBytes = new AtomicLong();
        AttributeTable table = new AttributeTable(allocator, usedBytes::addAndGet, byteCount -> {});
        Random random = new Random(1);
        List<Entry> entries = new ArrayList<>();
        long liveBytes = 0;
        long peakBytes = 0;
        for (int step = 0; step < 20_000; step++) {
            if (entries.size() > random.nextInt(400)) {
                Entry entry = entries.remove(random.nextInt(entries.size()));
                assertThat(table.getAttributes(entry.handle).entry).isEqualTo(entry.bytes);
                assertThat(Arrays.copyOf(table.loadEntry(entry.handle, new byte[0]), entry.bytes.length))
                        .isEqualTo(entry.bytes);
                table.prefetchEntry(entry.handle);
                table.removeEntry(entry.handle);
                liveBytes -= entry.bytes.length;
            } else {
                byte[] bytes = new byte[1 + random.nextInt(step % 100 == 0 ? 65_000 : 200)];
                random.nextBytes(bytes);
                entries.add(new Entry(table.addEntry(bytes, bytes.length), bytes));
                liveBytes += bytes.length;
            }
            peakBytes = Math.max(peakBytes, liveBytes + 64L * entries.size());
        }
        assertThat(usedBytes.get()).isLessThan(peakBytes + (1 << 14));
        table.close();
        assertThat(allocator.metric().usedDirectMemory()).isZero();
    }
}
