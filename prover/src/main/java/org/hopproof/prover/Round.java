package org.hopproof.prover;

import org.hopproof.log.directory.Directory;
import org.hopproof.net.Fingerprint;

/**
 * What all networks of a host see in one round of the {@link Committer}.
 *
 * @param syncNanos when the sync that showed {@code directory} was sent
 */
record Round(
        Directory directory,
        KeyDirectory keyDirectory,
        Fingerprint host,
        long syncNanos,
        long nowNanos,
        long wallMillis) {}
