package org.hopproof.prover;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.hopproof.log.client.LogView;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.store.StoredNetwork;
import org.hopproof.transport.BundlePublisher;
import org.jspecify.annotations.Nullable;

/**
 * What all networks of a host see in one round of the {@link Committer}.
 *
 * @param publisher null until the host has a transport
 * @param wakeUp starts another round; may be called on any thread
 * @param mergeCopies merges another host's copies between two rounds; may be called on any thread
 */
record Round(
        LogView view,
        KeyDirectory keyDirectory,
        Fingerprint host,
        long nowNanos,
        long wallMillis,
        @Nullable BundlePublisher publisher,
        Runnable wakeUp,
        BiFunction<Fingerprint, List<StoredNetwork>, CompletableFuture<Void>> mergeCopies) {
    Directory directory() {
        return view.directory();
    }

    /** Returns when the sync that showed the directory was sent. */
    long syncNanos() {
        return view.syncSendMonotonicNanos();
    }
}
