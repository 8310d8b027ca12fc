package org.hopproof.lab.workload;

import java.util.List;
import org.hopproof.core.BadInputException;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.lab.cluster.Lab;
import org.jspecify.annotations.Nullable;

/** Where a replay runs: a lab, or the single node of a profile. */
public record ReplayTarget(@Nullable Lab lab, @Nullable ClientProfile profile) {
    /** Returns a profile for each host of {@code asn}, the primary first, or none if it has no node here. */
    List<ClientProfile> findProfiles(int asn) {
        if (lab != null) {
            return lab.isLocal(asn) ? lab.getHost(asn).createOperatorProfiles(asn) : List.of();
        }
        return profile != null && profile.asn() == asn ? List.of(profile) : List.of();
    }

    Lab requireLab(String feature) {
        if (lab == null) {
            throw new BadInputException(feature + " needs --lab");
        }
        return lab;
    }
}
