package org.hopproof.prover;

import org.hopproof.log.directory.Directory;
import org.hopproof.net.Fingerprint;
import org.hopproof.transport.BundlePublisher;
import org.jspecify.annotations.Nullable;

/**
 * What all networks of a host see in one round of the {@link Committer}.
 *
 * @param syncNanos when the sync that showed {@code directory} was sent
 * @param publisher null until the host has a transport
 * @param wakeUp starts another round; may be called on any thread
 */
record Round(
        Directory directory,
        KeyDirectory keyDirectory,
        Fingerprint host,
        long syncNanos,
        long nowNanos,
        long wallMillis,
        @Nullable BundlePublisher publisher,
        Runnable wakeUp) {}
