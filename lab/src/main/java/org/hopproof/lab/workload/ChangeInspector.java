package org.hopproof.lab.workload;

import org.hopproof.core.verdict.Result;

/** Sees the pushed changes of watched routes on one driver thread. It must not block. The result is reused. */
@FunctionalInterface
public interface ChangeInspector {
    ChangeInspector NONE = (verifierAsn, routeId, result) -> {};

    void onVerdictChange(int verifierAsn, long routeId, Result result);

    /** Reports that the connection of a verifier without a standby ended. Its routes are not watched until they are announced again. */
    default void onRoutesLost(int verifierAsn) {}
}
