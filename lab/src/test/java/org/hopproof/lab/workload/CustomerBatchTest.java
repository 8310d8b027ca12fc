package org.hopproof.lab.workload;

import static org.assertj.core.api.Assertions.assertThat;

import org.hopproof.formats.text.PolicyChange;
import org.hopproof.formats.text.PolicyList;
import org.junit.jupiter.api.Test;

class CustomerBatchTest {
    @Test
    void lastChangeOfEachCustomerCountsAndATakenBatchAcceptsNoMore() {
        CustomerBatch batch = new CustomerBatch();
        batch.offerChange(1, true);
        batch.offerChange(2, false);
        batch.offerChange(1, false);
        batch.offerChange(3, true);

        PolicyChange change = batch.takeChange();

        assertThat(change.getAdded(PolicyList.CUSTOMERS)).containsExactly(3);
        assertThat(change.getRemoved(PolicyList.CUSTOMERS)).containsExactly(1, 2);
        assertThat(batch.offerChange(4, true)).isFalse();
    }
}
