package org.hopproof.gateway.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.Arrays;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class DeferredRoutesTest {
    @Test
    void sendsEachRouteOnceInOrderUnlessItWasRemoved() {
        Random random = new Random(1);
        UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
        DeferredRoutes routes = new DeferredRoutes(allocator);
        TreeMap<Long, byte[]> expected = new TreeMap<>();
        DeferredRoutes.Sender sender = (routeId, update) -> {
            assertThat(routeId).isEqualTo(expected.firstKey());
            assertThat(ByteBufUtil.getBytes(update)).isEqualTo(expected.remove(routeId));
        };

        for (long routeId = -3_000; routeId < 6_000; routeId += 1 + random.nextInt(2)) {
            byte[] bytes = new byte[random.nextInt(500) == 0 ? 100_000 : 2 + random.nextInt(300)];
            random.nextBytes(bytes);
            assertThat(routes.addRoute(routeId, bytes, 1, bytes.length)).isTrue();
            expected.put(routeId, Arrays.copyOfRange(bytes, 1, bytes.length));
            if (random.nextInt(4) == 0) {
                long removedId = routeId + 5 - random.nextInt(200);
                routes.removeRoute(removedId);
                expected.remove(removedId);
            }
            routes.sendRoutes(random.nextInt(100) == 0 ? random.nextInt(200) : 0, sender);
        }
        routes.sendRoutes(Integer.MAX_VALUE, sender);

        assertThat(expected).isEmpty();
        assertThat(routes.isEmpty()).isTrue();
        assertThat(allocator.metric().usedDirectMemory()).isZero();
    }
}
