package org.hopproof.lab.bench;

/**
 * The updates of the routers whose first host is one process, in one phase.
 *
 * @param missCount those that were not decided in time
 * @param finishMillis the time of their last result, from the start of the phase
 * @param hasFailed whether the phase's faults include that host
 */
public record HostLoad(long updateCount, long missCount, long finishMillis, boolean hasFailed) {
    HostLoad merge(HostLoad other) {
        return new HostLoad(
                updateCount + other.updateCount,
                missCount + other.missCount,
                Math.max(finishMillis, other.finishMillis),
                hasFailed || other.hasFailed);
    }
}
