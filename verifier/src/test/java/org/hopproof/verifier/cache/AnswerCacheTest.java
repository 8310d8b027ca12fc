package org.hopproof.verifier.cache;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AnswerCacheTest {
    private static final int HUB = -7;

    @Test
    void fullTableOfLinksFitsInSixteenMebibytes() {
        MemoryLimit memory = new MemoryLimit(Long.MAX_VALUE);
        AnswerCache cache = new AnswerCache(new CacheMemory(memory));
        for (int asn = 1; asn <= 160_000; asn++) {
            addLink(cache, asn);
        }

        assertThat(memory.getUsedBytes()).isLessThanOrEqualTo(16 << 20);
        for (int asn = 1; asn <= 160_000; asn++) {
            assertThat(cache.getAnswerToken(cache.findEnd(asn, HUB))).isEqualTo(asn);
        }
    }

    /** The table doubles, so its cost for each link lies between that of a full table and twice as much. */
    @Test
    void noNumberOfLinksTakesOver202BytesForEach() {
        MemoryLimit memory = new MemoryLimit(Long.MAX_VALUE);
        AnswerCache cache = new AnswerCache(new CacheMemory(memory));
        for (int asn = 1; asn <= 400_000; asn++) {
            addLink(cache, asn);
            assertThat(memory.getUsedBytes()).isLessThanOrEqualTo(202L * Math.max(asn, 32));
        }
    }

    @Test
    void exhaustedMemoryEvictsLinksButNeverOneWithAQuestionInFlight() {
        MemoryLimit memory = new MemoryLimit(0);
        AnswerCache cache = new AnswerCache(new CacheMemory(memory));
        for (int asn = 1; asn <= 50_000; asn++) {
            int end = addLink(cache, asn);
            if (asn <= 100) {
                cache.setFlags(end, asn % 2 == 0 ? AnswerCache.ASKING : AnswerCache.LOOKING_UP, true);
                cache.addWaiter(end, asn);
                cache.addWaiter(end, (1L << 39) - asn);
            }
        }

        assertThat(memory.getUsedBytes()).isLessThan(64 << 10);
        for (int asn = 1; asn <= 100; asn++) {
            int end = cache.findEnd(asn, HUB);
            LongArrayList waiters = new LongArrayList();
            cache.removeWaiters(end, waiters);
            assertThat(waiters.toLongArray()).containsExactly((1L << 39) - asn, asn);
            assertThat(cache.getAnswerToken(end)).isEqualTo(asn);
        }
    }

    @Test
    void cacheAndItsCopyDuringAnEvictionStayWithinTheLimit() {
        long limitBytes = 3 << 20;
        MemoryLimit memory = new MemoryLimit(limitBytes);
        AnswerCache cache = new AnswerCache(new CacheMemory(memory));
        for (int asn = 1; asn <= 100_000; asn++) {
            addLink(cache, asn);
        }

        assertThat(memory.getUsedBytes()).isBetween(limitBytes / 4, limitBytes / 2);
    }

    @Test
    void idleCachesGiveWayToABusyOneButKeepTheirQuestionsInFlight() {
        CacheMemory memory = new CacheMemory(new MemoryLimit(8 << 20));
        List<AnswerCache> idleCaches = IntStream.range(0, 40)
                .mapToObj(index -> fillCache(memory, 2_000, 0))
                .toList();
        AnswerCache oldest = idleCaches.get(0);
        oldest.setFlags(oldest.findEnd(5, HUB), AnswerCache.LOOKING_UP, true);
        oldest.addWaiter(oldest.findEnd(5, HUB), 77);
        idleCaches.get(1).recordUse(9_900);

        AnswerCache busy = fillCache(memory, 20_000, 10_000);

        assertThat(busy.getLinkCount()).isEqualTo(20_000);
        assertThat(idleCaches.get(1).getLinkCount()).isEqualTo(2_000);
        assertThat(memory.getUsedBytes()).isLessThan(8 << 20);
        LongArrayList waiters = new LongArrayList();
        oldest.removeWaiters(oldest.findEnd(5, HUB), waiters);
        assertThat(waiters.toLongArray()).containsExactly(77);
        assertThat(oldest.getLinkCount()).isOne();
    }

    @Test
    void eachLinkIsAddedByOneThreadAndReadWithoutALockWhileTheTableGrows() throws Exception {
        int linkCount = 100_000;
        AnswerCache cache = new AnswerCache(null);
        AtomicIntegerArray addCounts = new AtomicIntegerArray(linkCount + 1);

        Runnable addLinks = () -> {
            for (int asn = 1; asn <= linkCount; asn++) {
                try (CacheLock lock = new CacheLock()) {
                    lock.lockCache(cache);
                    if (cache.findEnd(asn, HUB) == AnswerCache.NO_END) {
                        addLink(cache, asn);
                        addCounts.incrementAndGet(asn);
                    }
                }
                assertThat(LinkEnd.getIndex(cache.findWord(asn, HUB))).isEqualTo(asn);
            }
        };
        ExecutorService executor = Executors.newFixedThreadPool(4);
        for (Future<?> result : executor.invokeAll(Collections.nCopies(4, Executors.callable(addLinks)))) {
            result.get();
        }
        executor.shutdown();

        assertThat(IntStream.rangeClosed(1, linkCount).map(addCounts::get)).containsOnly(1);
    }

    private static AnswerCache fillCache(CacheMemory memory, int linkCount, long nowMillis) {
        AnswerCache cache = new AnswerCache(memory);
        cache.recordUse(nowMillis);
        for (int asn = 1; asn <= linkCount; asn++) {
            addLink(cache, asn);
        }
        return cache;
    }

    private static int addLink(AnswerCache cache, int asn) {
        int end = cache.addLink(asn, asn, HUB, 0);
        cache.setAnswerToken(end, asn);
        return end;
    }
}
