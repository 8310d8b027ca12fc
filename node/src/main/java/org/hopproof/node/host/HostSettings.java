package org.hopproof.node.host;

import java.nio.file.Path;
import org.hopproof.net.Identity;
import org.hopproof.node.budget.BudgetSettings;
import org.hopproof.node.transport.RelaySettings;

/**
 * What a host needs to start.
 *
 * @param threadCount the number of event loops
 */
public record HostSettings(
        Path dataDirectory, Identity identity, RelaySettings relays, int threadCount, BudgetSettings budget) {}
