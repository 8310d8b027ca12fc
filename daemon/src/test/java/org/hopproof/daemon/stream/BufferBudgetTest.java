package org.hopproof.daemon.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BufferBudgetTest {
    private final BufferBudget budget = new BufferBudget(1000);
    private final List<String> evicted = new ArrayList<>();
    private final BufferBudget.Account small = budget.openAccount(() -> evicted.add("small"));
    private final BufferBudget.Account large = budget.openAccount(() -> evicted.add("large"));

    @Test
    void pausesOnlyThoseOverAnEqualShareOnceHalfIsUsed() {
        large.addBytes(450);
        assertThat(large.isOverShare(450)).isFalse();
        small.addBytes(100);
        assertThat(large.isOverShare(450)).isTrue();
        assertThat(small.isOverShare(100)).isFalse();
    }

    @Test
    void evictsTheLargestHolderAndIgnoresItsLaterReleases() {
        large.addBytes(900);
        small.addBytes(101);
        large.addBytes(-900);
        assertThat(evicted).containsExactly("large");
        assertThat(large.isClosed()).isTrue();
        assertThat(budget.getTotalBytes()).isEqualTo(101);
    }
}
