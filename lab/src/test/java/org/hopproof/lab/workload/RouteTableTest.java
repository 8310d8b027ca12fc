package org.hopproof.lab.workload;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.hopproof.core.path.Update;
import org.junit.jupiter.api.Test;

class RouteTableTest {
    private static final int RUN_SIZE = 200;

    /** Update {@code index} has the path {@code firstAsn + index}. */
    private record Routes(int firstAsn, LongList routeIds) implements Workload {
        @Override
        public int getSize() {
            return routeIds.size();
        }

        @Override
        public long getTimeNanos(int index) {
            return 0;
        }

        @Override
        public int getVerifier(int index) {
            return 1;
        }

        @Override
        public void readUpdate(int index, Update update) {
            update.addAsn(firstAsn + index);
        }

        @Override
        public long getRouteId(int index) {
            return routeIds.getLong(index);
        }
    }

    private static EncodedUpdates encodeRun(int run, long[] routeIds) {
        Routes routes = new Routes(1 + run * RUN_SIZE, LongList.of(routeIds));
        return new EncodedUpdates(
                routes,
                UpdateEncoder.create(routes, LinkTokenSource.NONE),
                IntStream.range(0, RUN_SIZE).toArray(),
                asn -> 0);
    }

    @Test
    void findsTheLatestAnnouncementAmongOverlappingRuns() {
        SplittableRandom random = new SplittableRandom(1);
        List<EncodedUpdates> runs = IntStream.range(0, 4)
                .mapToObj(run -> encodeRun(
                        run,
                        IntStream.range(0, RUN_SIZE)
                                .mapToLong(index -> run == 0 ? random.nextInt(4 + 3 * index) : 3L * index + run % 2)
                                .toArray()))
                .toList();
        RouteTable table = new RouteTable(true);
        Map<Long, Integer> expectedAsns = new HashMap<>();
        int[] positions = new int[runs.size()];

        for (int run = 0; positions[run] < RUN_SIZE; run = random.nextInt(runs.size())) {
            int position = positions[run]++;
            table.recordRoute(runs.get(run), position);
            expectedAsns.put(runs.get(run).routeIds[position], 1 + run * RUN_SIZE + position);
            expectedAsns.forEach((routeId, asn) -> {
                Update update = new Update();
                table.readRoute(routeId, update);
                assertThat(update.path[0]).isEqualTo(asn);
            });
        }

        assertThat(expectedAsns).hasSizeGreaterThan(RUN_SIZE);
    }
}
