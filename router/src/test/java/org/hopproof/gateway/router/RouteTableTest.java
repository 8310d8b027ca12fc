package org.hopproof.gateway.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.hopproof.core.path.Update;
import org.hopproof.gateway.format.PrefixText;
import org.junit.jupiter.api.Test;

class RouteTableTest {
    @Test
    void agreesWithAMapUnderRandomAdditionsAndRemovals() {
        Random random = new Random(1);
        RouteTable table = new RouteTable();
        Map<String, Integer> expectedIndices = new HashMap<>();
        Update route = new Update();
        Update stored = new Update();
        int peakSize = 0;
        for (int step = 0; step < 100_000; step++) {
            route.ipVersion = random.nextBoolean() ? 4 : 6;
            route.prefixHigh = (long) random.nextInt(200) << 56;
            route.prefixLow = route.ipVersion == 4 ? 0 : random.nextInt(3);
            route.prefixLength = (route.ipVersion == 4 ? 32 : 128) - random.nextInt(2);
            int pathId = random.nextInt(3) - 1;
            String key = PrefixText.format(route) + " " + pathId;
            int index = table.find(route, pathId);
            assertThat(index).isEqualTo(expectedIndices.getOrDefault(key, RouteTable.ABSENT));
            if (index == RouteTable.ABSENT) {
                expectedIndices.put(key, table.add(route, pathId));
            } else {
                table.readPrefix(index, stored);
                assertThat(PrefixText.format(stored) + " " + table.getPathId(index))
                        .isEqualTo(key);
                table.remove(index);
                expectedIndices.remove(key);
            }
            peakSize = Math.max(peakSize, expectedIndices.size());
        }
        assertThat(table.getSize()).isEqualTo(expectedIndices.size());
        assertThat(table.getIndexLimit()).isEqualTo(peakSize);
    }
}
