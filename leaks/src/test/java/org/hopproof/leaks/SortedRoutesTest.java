package org.hopproof.leaks;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.junit.jupiter.api.Test;

class SortedRoutesTest {
    /** The prefixes share their first 29 bits in groups of 8, and the routes fill many blocks. */
    @Test
    void reportsTheFirstAndTheLastRouteOfEachPrefix() {
        ByteBuf encoded = Unpooled.buffer();
        LeakedPath.encode(encoded, new Update(), Result.refuse(Reason.MALFORMED_PATH, "the path is empty"));
        LeakedPath path = new LeakedPath(ByteBufUtil.getBytes(encoded));
        RouteRecords records = new RouteRecords();
        SortedRoutes routes = new SortedRoutes(records);
        SplittableRandom random = new SplittableRandom(1);
        Map<Prefix, Integer> routeCounts = new HashMap<>();
        List<RouteKey> keys = new ArrayList<>();
        for (int step = 0; step < 20_000 || !keys.isEmpty(); step++) {
            if (keys.isEmpty() || (step < 20_000 && random.nextInt(3) > 0)) {
                Prefix prefix = new Prefix((byte) 4, (long) random.nextInt(4000) << Integer.SIZE, 0, (short) 32);
                RouteKey key = new RouteKey(prefix, random.nextInt(4), step);
                keys.add(key);
                assertThat(routes.addRoute(key, records.addRoute(new LeakedRoute(key, path, 1, "", 0, false))))
                        .isEqualTo(routeCounts.merge(prefix, 1, Integer::sum) == 1);
            } else {
                RouteKey key = keys.remove(random.nextInt(keys.size()));
                assertThat(routes.removeRoute(key)).isEqualTo(routeCounts.merge(key.prefix(), -1, Integer::sum) == 0);
            }
        }
    }
}
