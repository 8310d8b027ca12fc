package org.hopproof.node.host;

import java.nio.file.Path;
import org.hopproof.net.Address;
import org.hopproof.net.Identity;
import org.hopproof.node.budget.BudgetSettings;
import org.hopproof.node.verifier.VerifierSettings;
import org.jspecify.annotations.Nullable;

/**
 * What a host needs to start.
 *
 * @param peerListen where the host accepts hop questions
 * @param peerAddress the address that it publishes in the directory; null for the bound {@code peerListen}
 * @param threadCount the number of event loops
 */
public record HostSettings(
        Path dataDirectory,
        Identity identity,
        Address peerListen,
        @Nullable Address peerAddress,
        int threadCount,
        BudgetSettings budget,
        VerifierSettings verifier) {}
