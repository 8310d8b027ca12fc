package org.hopproof.lab.workload;

import org.hopproof.core.BadInputException;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.lab.cluster.Lab;
import org.jspecify.annotations.Nullable;

/** Where a replay runs: a lab, or the single node of a profile. */
public record ReplayTarget(@Nullable Lab lab, @Nullable ClientProfile profile) {
    /** Returns null if {@code asn} has no node here. */
    @Nullable
    ClientProfile findProfile(int asn) {
        if (lab != null) {
            return lab.isLocal(asn) ? lab.getProfile(asn) : null;
        }
        return profile != null && profile.asn() == asn ? profile : null;
    }

    Lab requireLab(String feature) {
        if (lab == null) {
            throw new BadInputException(feature + " needs --lab");
        }
        return lab;
    }
}
