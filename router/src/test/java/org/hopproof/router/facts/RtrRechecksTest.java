package org.hopproof.router.facts;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RtrRechecksTest {
    @Test
    void onlyTheRecordsOfARouterWithALastingMismatchChange() {
        RouteFilter filter = new RouteFilter(true, List.of(new LeakPattern(new Fact(3, 2), null)), List.of());
        RtrRechecks rechecks = new RtrRechecks();
        RouteFilter sentFilter = filter;
        List<Integer> changeSeconds = new ArrayList<>();
        for (int second = 0; second < 200; second++) {
            boolean hasChanged = rechecks.updateRouters(
                    Map.of("192.0.2.1", second < 60 ? 5 : 0, "192.0.2.2", 0), TimeUnit.SECONDS.toNanos(second));
            RouteFilter newFilter = rechecks.applyToFilter("192.0.2.1", filter);
            assertThat(!newFilter.equals(sentFilter)).isEqualTo(hasChanged);
            assertThat(newFilter.patterns()).containsAll(filter.patterns());
            assertThat(rechecks.applyToFilter("192.0.2.2", filter)).isEqualTo(filter);
            sentFilter = newFilter;
            if (hasChanged) {
                changeSeconds.add(second);
            }
        }
        assertThat(changeSeconds).containsExactly(10, 31);
    }
}
