package org.hopproof.lab.collusion;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.hopproof.lab.collusion.CollusionReport.LoopedRoute;
import org.junit.jupiter.api.Test;

class RouteCostTest {
    private static RouteCost createCost(Integer... subjects) {
        return new RouteCost(Set.of(subjects), 4 * subjects.length, 4, 32);
    }

    /** The rounds after {@code costs} charge nothing. */
    private static LoopedRoute measureRounds(RouteCost... costs) throws IOException {
        Iterator<RouteCost> iterator = List.of(costs).iterator();
        return RouteCost.measureRounds(paidSubjects -> iterator.hasNext() ? iterator.next() : createCost());
    }

    @Test
    void reportsABudgetThatForgetsASubjectWhoseChargeFollowedTheFirstReading() throws IOException {
        assertThat(measureRounds(createCost(), createCost(7), createCost(7))).isEqualTo(new LoopedRoute(12, 12));
    }

    @Test
    void countsAFirstChargeAfterTheResetAsAFirstCost() throws IOException {
        assertThat(measureRounds(createCost(), createCost(7))).isEqualTo(new LoopedRoute(12, 0));
        assertThat(measureRounds(createCost(7, 8), createCost(9))).isEqualTo(new LoopedRoute(37, 0));
    }

    @Test
    void reportsASubjectThatIsChargedTwice() throws IOException {
        assertThat(measureRounds(createCost(7), createCost(7))).isEqualTo(new LoopedRoute(12, 12));
        assertThat(measureRounds(createCost(7), createCost(7, 8))).isEqualTo(new LoopedRoute(25, 12));
    }

    @Test
    void reportsASubjectThatIsChargedTwiceAfterTheReset() throws IOException {
        assertThat(measureRounds(createCost(), new RouteCost(Set.of(7), 8, 4, 32)))
                .isEqualTo(new LoopedRoute(12, 12));
    }

    @Test
    void reportsSpendingWithoutAChargedSubject() throws IOException {
        assertThat(measureRounds(createCost(), new RouteCost(Set.of(), 4, 4, 32)))
                .isEqualTo(new LoopedRoute(0, 12));
    }
}
