package org.hopproof.lab.bench;

import java.util.ArrayList;
import java.util.List;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.lab.workload.PlannedWorkload;
import org.hopproof.lab.workload.Workload.Operation;

/**
 * The updates of {@code plan}, evenly spaced over an interval of a phase. Each traffic has its own line in the report.
 * Route ids count up from {@code firstRouteId}, unless that is {@link #PREFIX_ROUTE_IDS}.
 *
 * @param passingShare the share that must be decided in time; 0 where the scenario itself causes misses
 */
record Traffic(
        String name,
        UpdatePlan plan,
        Operation operation,
        double startSeconds,
        double durationSeconds,
        double passingShare,
        long firstRouteId)
        implements PlannedWorkload {

    static final double NORMAL_PASSING_SHARE = 0.999;

    /** The id of each route is its prefix, so a later update replaces the route. */
    private static final long PREFIX_ROUTE_IDS = -1;

    Traffic(
            String name,
            UpdatePlan plan,
            Operation operation,
            double startSeconds,
            double durationSeconds,
            double passingShare) {
        this(name, plan, operation, startSeconds, durationSeconds, passingShare, 0);
    }

    static Traffic of(String name, UpdatePlan plan, Operation operation, double durationSeconds) {
        return new Traffic(name, plan, operation, 0, durationSeconds, NORMAL_PASSING_SHARE);
    }

    /** Returns traffic whose route ids are the prefixes. */
    static Traffic ofPrefixes(
            String name, UpdatePlan plan, Operation operation, double startSeconds, double durationSeconds) {
        return new Traffic(
                name, plan, operation, startSeconds, durationSeconds, NORMAL_PASSING_SHARE, PREFIX_ROUTE_IDS);
    }

    /** Returns traffic with the same interval and operation. */
    Traffic derive(String newName, UpdatePlan newPlan, double newPassingShare) {
        return new Traffic(
                newName, newPlan, operation, startSeconds, durationSeconds, newPassingShare, Math.min(0, firstRouteId));
    }

    /** Returns the parts of a phase with route ids that do not overlap. */
    static List<Traffic> assignRouteIds(List<Traffic> parts) {
        List<Traffic> numbered = new ArrayList<>();
        long nextId = 0;
        for (Traffic part : parts) {
            numbered.add(new Traffic(
                    part.name,
                    part.plan,
                    part.operation,
                    part.startSeconds,
                    part.durationSeconds,
                    part.passingShare,
                    part.firstRouteId == PREFIX_ROUTE_IDS ? PREFIX_ROUTE_IDS : nextId));
            nextId += part.getSize();
        }
        return numbered;
    }

    /** Returns the updates that are scheduled before {@code endNanos}. */
    Traffic truncateAt(long endNanos) {
        UpdatePlan kept = plan.filterUpdates(index -> getTimeNanos(index) < endNanos);
        double keptSeconds = Math.min(durationSeconds, endNanos / 1e9 - startSeconds);
        return new Traffic(name, kept, operation, startSeconds, keptSeconds, passingShare, firstRouteId);
    }

    @Override
    public long getTimeNanos(int index) {
        return (long) (1e9 * (startSeconds + durationSeconds * index / plan.getSize()));
    }

    @Override
    public Operation getOperation(int index) {
        return operation;
    }

    @Override
    public long getRouteId(int index) {
        return firstRouteId == PREFIX_ROUTE_IDS ? plan.getPrefix(index) : firstRouteId + index;
    }
}
