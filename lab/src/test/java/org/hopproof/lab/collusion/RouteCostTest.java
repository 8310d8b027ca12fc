package org.hopproof.lab.collusion;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.hopproof.lab.collusion.CollusionReport.LoopedRoute;
import org.junit.jupiter.api.Test;

class RouteCostTest {
    private static RouteCost createCost(Integer... subjects) {
        return new RouteCost(Set.of(subjects), 4 * subjects.length, 4, 32);
    }

    @Test
    void countsAFirstChargeAfterTheResetAsAFirstCost() {
        assertThat(RouteCost.compareRounds(createCost(), createCost(7))).isEqualTo(new LoopedRoute(12, 0));
        assertThat(RouteCost.compareRounds(createCost(7, 8), createCost(9))).isEqualTo(new LoopedRoute(37, 0));
    }

    @Test
    void reportsASubjectThatIsChargedTwice() {
        assertThat(RouteCost.compareRounds(createCost(7), createCost(7))).isEqualTo(new LoopedRoute(12, 12));
        assertThat(RouteCost.compareRounds(createCost(7), createCost(7, 8))).isEqualTo(new LoopedRoute(25, 12));
    }

    @Test
    void reportsASubjectThatIsChargedTwiceAfterTheReset() {
        assertThat(RouteCost.compareRounds(createCost(), new RouteCost(Set.of(7), 8, 4, 32)))
                .isEqualTo(new LoopedRoute(12, 12));
    }

    @Test
    void reportsSpendingWithoutAChargedSubject() {
        assertThat(RouteCost.compareRounds(createCost(), new RouteCost(Set.of(), 4, 4, 32)))
                .isEqualTo(new LoopedRoute(0, 12));
    }
}
