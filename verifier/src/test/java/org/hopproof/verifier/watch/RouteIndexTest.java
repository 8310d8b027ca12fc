package org.hopproof.verifier.watch;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RouteIndexTest {
    @Test
    void agreesWithAHashMapForConsecutiveAndScatteredIds() {
        Random random = new Random(1);
        for (int round = 0; round < 100; round++) {
            long[] routeIds = new long[500];
            RouteIndex index = new RouteIndex(route -> routeIds[route]);
            Long2IntOpenHashMap expected = new Long2IntOpenHashMap();
            expected.defaultReturnValue(WatchedPaths.NO_ROUTE);
            for (int route = 0; route < 500; route++) {
                long routeId = random.nextInt(50) == 0 ? random.nextInt(1000) - 10 : route;
                routeIds[route] = routeId;
                assertThat(index.containsKey(routeId)).isEqualTo(expected.containsKey(routeId));
                assertThat(index.put(routeId, route)).isEqualTo(expected.put(routeId, route));
                long removedId = random.nextInt(4) == 0 ? routeId : random.nextInt(1000);
                assertThat(index.remove(removedId)).isEqualTo(expected.remove(removedId));
                assertThat(index.size()).isEqualTo(expected.size());
            }
        }
    }
}
