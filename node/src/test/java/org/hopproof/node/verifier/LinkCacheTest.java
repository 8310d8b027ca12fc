package org.hopproof.node.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LinkCacheTest {
    @Test
    void fullTableOfLinksFitsInEightMebibytes() {
        MemoryLimit memory = new MemoryLimit(Long.MAX_VALUE);
        LinkCache cache = new LinkCache(memory);
        for (int asn = 1; asn <= 98_000; asn++) {
            cache.setAnswerToken(cache.insert(LinkCache.getKey(asn, -7), asn, 0), 1, asn);
        }

        assertThat(memory.getUsedBytes()).isLessThan(8 << 20);
        for (int asn = 1; asn <= 98_000; asn++) {
            assertThat(cache.getAnswerToken(cache.find(LinkCache.getKey(-7, asn)), 1))
                    .isEqualTo(asn);
        }
    }

    @Test
    void exhaustedMemoryEvictsLinksButNeverOneWithAnOpenQuery() {
        MemoryLimit memory = new MemoryLimit(0);
        LinkCache cache = new LinkCache(memory);
        for (int asn = 1; asn <= 50_000; asn++) {
            int entry = cache.insert(LinkCache.getKey(asn, -7), asn, 0);
            if (asn <= 100) {
                cache.setQueryId(entry, asn);
            }
        }

        assertThat(memory.getUsedBytes()).isLessThan(64 << 10);
        for (int asn = 1; asn <= 100; asn++) {
            assertThat(cache.getQueryId(cache.find(LinkCache.getKey(asn, -7)))).isEqualTo(asn);
        }
    }
}
