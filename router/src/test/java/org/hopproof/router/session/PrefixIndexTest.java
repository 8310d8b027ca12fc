package org.hopproof.router.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hopproof.core.path.Update;
import org.hopproof.formats.text.PrefixText;
import org.junit.jupiter.api.Test;

class PrefixIndexTest {
    @Test
    void agreesWithAMapUnderRandomAdditionsAndRemovals() {
        Random random = new Random(1);
        PrefixIndex table = new PrefixIndex(byteCount -> {});
        Map<String, Integer> expectedIndices = new HashMap<>();
        Update route = new Update();
        Update stored = new Update();
        int peakSize = 0;
        for (int step = 0; step < 100_000; step++) {
            route.ipVersion = random.nextBoolean() ? 4 : 6;
            route.prefixLength = (route.ipVersion == 4 ? 32 : random.nextBoolean() ? 57 : 128) - random.nextInt(2);
            long lastHighBit = 1L << Math.max(0, Long.SIZE - route.prefixLength);
            route.prefixHigh = (long) random.nextInt(200) << 56 | (random.nextBoolean() ? lastHighBit : 0);
            route.prefixLow = route.prefixLength <= Long.SIZE ? 0 : 2L * random.nextInt(3);
            int pathId = random.nextInt(3) - 1;
            String key = PrefixText.format(route) + " " + pathId;
            int index = table.findRoute(route, pathId);
            assertThat(index).isEqualTo(expectedIndices.getOrDefault(key, PrefixIndex.ABSENT));
            if (index == PrefixIndex.ABSENT) {
                expectedIndices.put(key, table.addRoute(route, pathId));
            } else {
                table.readPrefix(index, stored);
                assertThat(PrefixText.format(stored) + " " + table.getPathId(index))
                        .isEqualTo(key);
                Set<Integer> siblings = new HashSet<>();
                for (int sibling = index; siblings.add(sibling); ) {
                    sibling = table.getNextIndex(sibling);
                }
                assertThat(siblings)
                        .isEqualTo(IntStream.rangeClosed(-1, 1)
                                .mapToObj(otherId -> expectedIndices.get(PrefixText.format(route) + " " + otherId))
                                .filter(Objects::nonNull)
                                .collect(Collectors.toSet()));
                table.removeRoute(index);
                table.freeIndex(index);
                expectedIndices.remove(key);
            }
            peakSize = Math.max(peakSize, expectedIndices.size());
        }
        assertThat(table.getSize()).isEqualTo(expectedIndices.size());
        assertThat(expectedIndices.values()).doesNotHaveDuplicates().allMatch(index -> index < table.getIndexLimit());
        assertThat(table.getIndexLimit()).isEqualTo(peakSize);
    }
}
