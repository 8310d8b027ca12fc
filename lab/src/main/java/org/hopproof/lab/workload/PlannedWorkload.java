package org.hopproof.lab.workload;

import org.hopproof.core.path.Update;
import org.hopproof.lab.topology.UpdatePlan;

/** A workload that takes its updates from a plan. An implementation adds their times. */
public interface PlannedWorkload extends Workload {
    UpdatePlan plan();

    @Override
    default int getSize() {
        return plan().getSize();
    }

    @Override
    default int getVerifier(int index) {
        return plan().getVerifier(index);
    }

    @Override
    default void readUpdate(int index, Update update) {
        plan().readUpdate(index, update);
    }
}
