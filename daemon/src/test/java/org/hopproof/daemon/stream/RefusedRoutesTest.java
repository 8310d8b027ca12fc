package org.hopproof.daemon.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.UnpooledByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.hopproof.gateway.client.Frames;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RefusedRoutesTest {
    private final ByteBuffer frame = ByteBuffer.allocate(64 * 1024);
    private long allocatedBytes;
    private long indexBytes;
    private final RefusedRoutes routes = new RefusedRoutes(
            new FrameQueue(UnpooledByteBufAllocator.DEFAULT, change -> allocatedBytes += change),
            change -> indexBytes += change);

    private void addRoute(long routeId, int version, int bodyLength) {
        frame.putInt(0, Frames.ANNOUNCE << 24 | bodyLength).putLong(12, routeId).putInt(bodyLength, version);
        routes.addRoute(frame.array(), 0, Frames.HEADER_LENGTH + bodyLength, frame.array());
    }

    private void pollRoute(Map<Long, Integer> expectedVersions) {
        int length = routes.pollRoute(frame.array());
        if (length > 0) {
            assertThat(frame.getInt(length - Integer.BYTES)).isEqualTo(expectedVersions.remove(frame.getLong(12)));
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 64, -1, 0x0123_4567_89AB_CDEFL})
    void returnsExactlyTheNewestFrameOfEachRouteThatWasNotRemoved(long idStride) {
        SplittableRandom random = new SplittableRandom(idStride);
        Map<Long, Integer> expectedVersions = new HashMap<>();
        for (int version = 0; version < 20_000; version++) {
            long routeId = idStride * (version / 4 + random.nextInt(version % 2_000 < 1_000 ? 200 : 3));
            int operation = random.nextInt(8);
            if (operation < (version % 5_000 < 2_500 ? 5 : 2)) {
                addRoute(routeId, version, 20 + random.nextInt(version % 100 == 0 ? 60_000 : 200));
                expectedVersions.put(routeId, version);
            } else if (operation == 5) {
                routes.removeRoute(routeId);
                expectedVersions.remove(routeId);
            } else if (!routes.isEmpty()) {
                pollRoute(expectedVersions);
            }
        }
        while (!routes.isEmpty()) {
            pollRoute(expectedVersions);
        }

        assertThat(expectedVersions).isEmpty();
        assertThat(allocatedBytes).isZero();
        assertThat(indexBytes).isZero();
    }

    @Test
    void countsTheIndexOfUnorderedIds() {
        SplittableRandom random = new SplittableRandom(6);
        for (int version = 0; version < 10_000; version++) {
            addRoute(random.nextLong(), version, 32);
        }

        assertThat(indexBytes).isGreaterThan(32 * 10_000);
        routes.close();
        assertThat(indexBytes).isZero();
    }

    @Test
    void memoryFollowsTheRoutesAndNotTheirRefusals() {
        for (int version = 0; version < 200_000; version++) {
            addRoute(version % 1_000, version, 96);
        }

        assertThat(allocatedBytes).isLessThan(3 * 1_000 * 100);
        routes.close();
        assertThat(allocatedBytes).isZero();
    }
}
