package org.hopproof.node;

import org.hopproof.net.Identity;
import org.hopproof.prover.HostFiles;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.transport.RelaySettings;

/**
 * What a host needs to start.
 *
 * @param threadCount the number of event loops
 */
public record HostSettings(
        HostFiles files, Identity identity, RelaySettings relays, int threadCount, BudgetSettings budget) {}
