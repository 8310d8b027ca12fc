package org.hopproof.prover.state;

import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.hopproof.log.directory.Federation;
import org.hopproof.net.Clock;
import org.hopproof.prover.budget.BudgetSettings;
import org.jspecify.annotations.Nullable;

/**
 * What the networks of one process have in common.
 *
 * @param hostLimits the limits in the host's configuration. Null for a command that runs with a recovery key or an
 *     invitation: it does not bind itself, and writes only the changes that it is given
 * @param random the source of seeds, keys and nonces, which must be secure and thread-safe outside a simulation
 * @param hasRestoredLimits by ASN, whether {@code hostLimits} come from a restore that could not read the record. If they
 *     would loosen its limits, the stricter ones become an override
 */
public record LocalWriter(
        Federation federation,
        WriterKey key,
        @Nullable BudgetSettings hostLimits,
        CommitmentScheme scheme,
        Clock clock,
        RandomGenerator random,
        IntPredicate hasRestoredLimits) {
    public LocalWriter(
            Federation federation,
            WriterKey key,
            @Nullable BudgetSettings hostLimits,
            CommitmentScheme scheme,
            Clock clock,
            RandomGenerator random) {
        this(federation, key, hostLimits, scheme, clock, random, asn -> false);
    }

    boolean isHost() {
        return hostLimits != null;
    }
}
