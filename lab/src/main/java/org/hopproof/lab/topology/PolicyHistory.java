package org.hopproof.lab.topology;

import org.hopproof.core.policy.Policy;
import org.jspecify.annotations.Nullable;

/** The policies that networks have committed, by epoch. */
@FunctionalInterface
public interface PolicyHistory {
    /** Returns the policy that {@code asn} committed as {@code epoch}, or null if it committed no such epoch. */
    @Nullable
    Policy findPolicy(int asn, int epoch);
}
