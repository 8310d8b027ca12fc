package org.hopproof.verifier.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.stream.IntStream;
import org.hopproof.log.client.InMemoryLog;
import org.junit.jupiter.api.Test;

class LinkCodecTest {
    private static final int HUB = 1;
    private static final int LINK_COUNT = 5_000;

    /** The writer takes the cache's lock, so this also shows that the encoder does not hold it during a write. */
    @Test
    void cacheThatGrowsDuringASaveLosesNoLink() throws IOException {
        InMemoryLog log = new InMemoryLog();
        log.listAsns(IntStream.rangeClosed(1, 1 + 4 * LINK_COUNT).toArray());
        AnswerCache source = new AnswerCache(null);
        AnswerCache target = new AnswerCache(null);
        addLinks(source, LINK_COUNT);

        LinkCodec.encodeLinks(source, log::getDirectory, (bytes, length) -> {
            addLinks(source, 4 * LINK_COUNT);
            LinkCodec.decodeLinks(bytes, length, log.getDirectory(), target);
        });

        assertThat(IntStream.range(2, 2 + LINK_COUNT))
                .allMatch(asn -> target.getAnswerToken(target.findEnd(asn, HUB)) == -asn);
    }

    private static void addLinks(AnswerCache cache, int linkCount) {
        try (CacheLock lock = new CacheLock()) {
            lock.lockCache(cache);
            for (int asn = 2 + cache.getLinkCount(); asn < 2 + linkCount; asn++) {
                cache.setAnswerToken(cache.addLink(asn, asn - 1, HUB, 0), -asn);
            }
        }
    }
}
