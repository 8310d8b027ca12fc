package org.hopproof.verifier.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AnswerCacheTest {
    private static final int HUB = -7;

    private final LinkState link = new LinkState();

    @Test
    void fullTableOfLinksFitsInTwelveMebibytes() {
        MemoryLimit memory = new MemoryLimit(Long.MAX_VALUE);
        AnswerCache cache = new AnswerCache(memory);
        for (int asn = 1; asn <= 98_000; asn++) {
            addLink(cache, asn, LinkState.NO_OWNER);
        }

        assertThat(memory.getUsedBytes()).isLessThanOrEqualTo(12 << 20);
        for (int asn = 1; asn <= 98_000; asn++) {
            assertThat(cache.loadLink(LinkState.getKey(HUB, asn), link)).isTrue();
            assertThat(link.getAnswerToken(1)).isEqualTo(asn);
        }
    }

    @Test
    void exhaustedMemoryEvictsLinksButNeverOneWithAnOwner() {
        MemoryLimit memory = new MemoryLimit(0);
        AnswerCache cache = new AnswerCache(memory);
        for (int asn = 1; asn <= 50_000; asn++) {
            addLink(cache, asn, asn <= 100 ? asn : LinkState.NO_OWNER);
        }

        assertThat(memory.getUsedBytes()).isLessThan(64 << 10);
        for (int asn = 1; asn <= 100; asn++) {
            assertThat(cache.loadLink(LinkState.getKey(asn, HUB), link)).isTrue();
            assertThat(link.owner).isEqualTo(asn);
            assertThat(link.getAnswerToken(1)).isEqualTo(asn);
        }
    }

    @Test
    void eachLinkIsClaimedByOneThreadAndReadWithoutALockWhileTheTablesGrow() {
        int linkCount = 100_000;
        AnswerCache cache = new AnswerCache(null);
        AtomicIntegerArray claimCounts = new AtomicIntegerArray(linkCount + 1);

        IntStream.rangeClosed(1, 4).parallel().forEach(owner -> {
            LinkState claimed = new LinkState();
            long[] words = new long[2];
            for (int asn = 1; asn <= linkCount; asn++) {
                claimed.reset(LinkState.getKey(asn, HUB), 0, asn);
                claimed.owner = owner;
                claimCounts.addAndGet(asn, cache.claimLink(claimed) ? 1 : 0);
                cache.loadWords(new int[] {asn, HUB}, 1, words);
                assertThat(LinkEnd.getIndex(words[0])).isEqualTo(asn);
            }
        });

        assertThat(IntStream.rangeClosed(1, linkCount).map(claimCounts::get)).containsOnly(1);
    }

    private void addLink(AnswerCache cache, int asn, int owner) {
        link.reset(LinkState.getKey(asn, HUB), 0, asn);
        link.owner = owner;
        link.setAnswerToken(1, asn);
        assertThat(cache.claimLink(link)).isTrue();
    }
}
