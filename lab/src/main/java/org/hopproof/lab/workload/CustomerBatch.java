package org.hopproof.lab.workload;

import java.util.LinkedHashMap;
import java.util.Map;
import org.hopproof.formats.text.PolicyChange;
import org.hopproof.formats.text.PolicyList;

/** The changes of one provider's customers that wait for its previous change, and are sent as one. Thread-safe. */
final class CustomerBatch {
    private final Map<Integer, Boolean> isAddedByCustomer = new LinkedHashMap<>();
    private boolean isTaken;

    /** Returns false if the batch has been taken. A later change of the same customer replaces the earlier one. */
    synchronized boolean offerChange(int customer, boolean isAdded) {
        if (!isTaken) {
            isAddedByCustomer.put(customer, isAdded);
        }
        return !isTaken;
    }

    synchronized PolicyChange takeChange() {
        isTaken = true;
        PolicyChange change = new PolicyChange();
        isAddedByCustomer.forEach((customer, isAdded) -> {
            if (isAdded) {
                change.add(PolicyList.CUSTOMERS, customer);
            } else {
                change.remove(PolicyList.CUSTOMERS, customer);
            }
        });
        return change;
    }
}
