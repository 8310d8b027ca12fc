package org.hopproof.lab.bench;

import org.hopproof.core.path.Update;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.lab.workload.Workload;

/**
 * The updates of {@code plan}, evenly spaced over an interval of a phase. Each traffic has its own line in the report.
 * A route's id is its index in the plan.
 *
 * @param isScored whether it counts towards passing; false where the scenario itself causes misses
 */
record Traffic(
        String name,
        UpdatePlan plan,
        Operation operation,
        double startSeconds,
        double durationSeconds,
        boolean isScored)
        implements Workload {

    static Traffic of(String name, UpdatePlan plan, Operation operation, double durationSeconds) {
        return new Traffic(name, plan, operation, 0, durationSeconds, true);
    }

    /** Returns traffic with the same interval and operation. */
    Traffic derive(String newName, UpdatePlan newPlan, boolean isNewScored) {
        return new Traffic(newName, newPlan, operation, startSeconds, durationSeconds, isNewScored);
    }

    @Override
    public int getSize() {
        return plan.getSize();
    }

    @Override
    public long getTimeNanos(int index) {
        return (long) (1e9 * (startSeconds + durationSeconds * index / plan.getSize()));
    }

    @Override
    public int getVerifier(int index) {
        return plan.getVerifier(index);
    }

    @Override
    public void readUpdate(int index, Update update) {
        plan.readUpdate(index, update);
    }

    @Override
    public Operation getOperation(int index) {
        return operation;
    }
}
