package org.hopproof.verifier.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.verifier.cache.MemoryLimit;
import org.hopproof.verifier.path.PathEncoder;
import org.hopproof.verifier.path.SharedTokens;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WatchedRoutesTest {
    private record Route(int pathId, int resultCode, int ipVersion, int length, long high, long low) {}

    private final WatchedPaths paths = new WatchedPaths(new SharedTokens(new MemoryLimit(Long.MAX_VALUE)));
    private final long[] verdictCounts = new long[4];
    private final WatchedRoutes routes = new WatchedRoutes(paths, null, verdictCounts);
    private final int[] pathIds = IntStream.rangeClosed(1, 7).map(this::addPath).toArray();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void agreesWithAMapForConsecutiveAndScatteredIdsAcrossCompactions(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Map<Long, Route> expected = new HashMap<>();
        for (int step = 0; step < 12_000; step++) {
            long routeId = random.nextInt(50) == 0 ? random.nextLong() >> random.nextInt(64) : random.nextInt(2_000);
            boolean isRemoval = random.nextInt(20) < (step / 3_000 % 2 == 0 ? 2 : 20);
            Route old = expected.remove(routeId);
            int oldCode = isRemoval ? routes.removeRoute(routeId) : putRoute(routeId, random, expected);
            assertThat(oldCode).isEqualTo(old == null ? ResultCodes.AWAITING : old.resultCode());
            if (step % 500 == 499) {
                assertThat(listRoutes()).isEqualTo(expected);
                routes.compactRoutes();
                assertThat(routes.getFreeBytes()).isZero();
                long[] expectedCounts = new long[verdictCounts.length];
                expected.values().stream()
                        .filter(route -> !ResultCodes.isAwaiting(route.resultCode()))
                        .forEach(route -> expectedCounts[ResultCodes.getVerdictOrdinal(route.resultCode())]++);
                assertThat(verdictCounts).isEqualTo(expectedCounts);
                assertThat(routes.getSize()).isEqualTo(expected.size());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100, 40_000})
    void routesWithAscendingIdsAreFoundAfterRunsOfAnyLength(int runLength) {
        SplittableRandom random = new SplittableRandom(runLength);
        Map<Long, Route> expected = new HashMap<>();
        Update prefix = new Update();
        for (long number = 1; number <= 80_000; number++) {
            assertThat(routes.putRoute(1_000 * number, pathIds[0], prefix)).isEqualTo(ResultCodes.AWAITING);
            expected.put(1_000 * number, createRoute(pathIds[0], ResultCodes.AWAITING, prefix));
            if (number % runLength == 0) {
                long routeId = 1_000 * random.nextLong(1, number + 1);
                assertThat(routes.findPath(routeId))
                        .isEqualTo(expected.remove(routeId) == null ? WatchedPaths.NO_PATH : pathIds[0]);
                routes.removeRoute(routeId);
                assertThat(routes.getSize()).isEqualTo(expected.size());
            }
        }
        routes.putRoute(Long.MAX_VALUE, pathIds[0], prefix);
        routes.removeRoute(Long.MAX_VALUE);
        routes.compactRoutes();
        assertThat(listRoutes()).isEqualTo(expected);
    }

    @Test
    void noStrideOfIdsAllocatesMostlyEmptyPages() {
        for (int stride : new int[] {1, 2, 3, 4, 5, 127, 1_000}) {
            WatchedRoutes strided = new WatchedRoutes(paths, null, new long[4]);
            for (long index = 0; index < 10_000; index++) {
                paths.setFirstRoute(pathIds[0], WatchedPaths.NO_ROUTE);
                strided.putRoute(index * stride, pathIds[0], new Update());
            }
            assertThat(strided.getByteCount() / 10_000).isLessThanOrEqualTo(stride == 1 ? 21 : 54);
        }
    }

    private int putRoute(long routeId, SplittableRandom random, Map<Long, Route> expected) {
        Update prefix = new Update();
        prefix.ipVersion = new int[] {0, 4, 6}[random.nextInt(3)];
        prefix.prefixLength = prefix.ipVersion == 0 ? 0 : random.nextInt(prefix.ipVersion == 4 ? 33 : 129);
        prefix.prefixHigh = prefix.prefixLength == 0 ? 0 : random.nextLong() << Math.max(0, 64 - prefix.prefixLength);
        prefix.prefixLow = prefix.prefixLength <= 64 ? 0 : random.nextLong() << (128 - prefix.prefixLength);
        int pathId = pathIds[random.nextInt(pathIds.length)];
        int oldCode = routes.putRoute(routeId, pathId, prefix);
        int resultCode = random.nextInt(512);
        routes.setResultCode(routes.findRoute(routeId), resultCode);
        expected.put(routeId, createRoute(pathId, resultCode, prefix));
        return oldCode;
    }

    private Map<Long, Route> listRoutes() {
        Map<Long, Route> listed = new HashMap<>();
        Update prefix = new Update();
        for (int pathId : pathIds) {
            for (int route = paths.getFirstRoute(pathId);
                    route != WatchedPaths.NO_ROUTE;
                    route = routes.getNext(route)) {
                routes.loadPrefix(route, prefix);
                listed.put(routes.getRouteId(route), createRoute(pathId, routes.getResultCode(route), prefix));
            }
        }
        return listed;
    }

    private static Route createRoute(int pathId, int resultCode, Update prefix) {
        return new Route(
                pathId, resultCode, prefix.ipVersion, prefix.prefixLength, prefix.prefixHigh, prefix.prefixLow);
    }

    /** The path has an evaluation, so that it outlasts its routes. */
    private int addPath(int asn) {
        QueuedUpdate entry = new QueuedUpdate();
        assertThat(entry.path.loadUpdate(Update.of(Role.PEER, asn))).isNull();
        entry.key = asn;
        int pathId = paths.addPath(entry, new PathEncoder(), false);
        paths.setEvaluationSlot(pathId, asn);
        return pathId;
    }
}
