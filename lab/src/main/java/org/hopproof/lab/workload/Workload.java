package org.hopproof.lab.workload;

import org.hopproof.core.path.Update;

/** A schedule of updates with random access. Implementations are thread-safe and do not allocate. */
public interface Workload {
    enum Operation {
        VERIFY,
        /** Verifies the route and keeps it watched. */
        ANNOUNCE,
        /** Ends the watch on a route, and has no result. */
        WITHDRAW
    }

    int getSize();

    /** Returns the scheduled time from the start of the run. It does not decrease with {@code index}. */
    long getTimeNanos(int index);

    /** Returns the ASN of the network whose node gets the update. */
    int getVerifier(int index);

    /** Fills {@code update}, which the caller has cleared. */
    void readUpdate(int index, Update update);

    default Operation getOperation(int index) {
        return Operation.VERIFY;
    }

    default long getRouteId(int index) {
        return index;
    }
}
