package org.hopproof.transport;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a host's relays supplied with the bundles of its networks. It retains no bundle: it names each one to its
 * relays, and has it built only when a relay lacks it, such as after a restart with an empty disk. Thread-safe.
 */
public interface BundlePublisher {
    /** One bundle, which is offered until it is withdrawn. Thread-safe. */
    interface Offer {
        /**
         * Completes on an event loop, as soon as one relay has stored the bundle, no connected relay takes bundles, the
         * build fails or the offer is withdrawn. A relay that is silent or refuses the bundle delays it, so wait with a timeout.
         */
        CompletableFuture<Void> whenSent();

        /**
         * Completes on an event loop, once one relay has stored the bundle, or every connected relay has stated that it lacks the
         * memory. It does not complete without a relay.
         */
        default CompletableFuture<Void> whenSettled() {
            return whenSent();
        }

        /** Returns the number of this host's connected relays that hold the bundle, by their own statement. */
        int getStoredRelayCount();

        void withdraw();
    }

    /**
     * Offers the bundle of the network {@code asn} for the 32-byte {@code root}, which need not be in the log yet.
     * Withdraw the offer once its root is superseded or void. It does not block.
     *
     * @param builder returns the signed bundle, the same bytes each time, or null if it cannot. It is called any number
     *     of times, for several offers at once, on threads that may block
     */
    Offer offerBundle(int asn, byte[] root, Supplier<byte @Nullable []> builder);

    /** Returns the number of relays in this host's route: the highest possible {@link Offer#getStoredRelayCount}. */
    int getRelayCount();
}
