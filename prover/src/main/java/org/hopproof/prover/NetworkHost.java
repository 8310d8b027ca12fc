package org.hopproof.prover;

import org.hopproof.net.Address;
import org.hopproof.net.Fingerprint;

/**
 * One host of a network, as the local host sees it.
 *
 * @param address where it accepts the network's other hosts
 * @param isCurrent whether it has confirmed all that the local host stores; for the local host, whether it can answer
 */
public record NetworkHost(
        Address address,
        Fingerprint fingerprint,
        boolean isLocal,
        boolean isCommitter,
        boolean isReachable,
        boolean isCurrent) {}
