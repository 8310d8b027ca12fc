package org.hopproof.lab.simulation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.hopproof.transport.BundlePublisher;

/**
 * Collects the offers that the provers' threads make, so that the simulation's thread passes them on in an order that the
 * seed determines. A commit goes ahead of its bundle, which cannot be sent while virtual time stops. Thread-safe.
 */
final class DeferredPublisher implements BundlePublisher {
    private record Action(int asn, Runnable task) {}

    private final BundlePublisher publisher;
    private final List<Action> actions = new ArrayList<>();

    DeferredPublisher(BundlePublisher publisher) {
        this.publisher = publisher;
    }

    synchronized void runActions() {
        actions.sort(Comparator.comparingInt(Action::asn));
        actions.forEach(action -> action.task.run());
        actions.clear();
    }

    private synchronized void addAction(int asn, Runnable task) {
        actions.add(new Action(asn, task));
    }

    @Override
    public Offer offerBundle(int asn, byte[] root, Supplier<byte[]> builder) {
        CompletableFuture<Offer> offer = new CompletableFuture<>();
        addAction(asn, () -> offer.complete(publisher.offerBundle(asn, root, builder)));
        return new Offer() {
            @Override
            public CompletableFuture<Void> whenSent() {
                return CompletableFuture.completedFuture(null);
            }

            @Override
            public int getStoredRelayCount() {
                return offer.isDone() ? offer.join().getStoredRelayCount() : 0;
            }

            @Override
            public void withdraw() {
                addAction(asn, () -> offer.join().withdraw());
            }
        };
    }

    @Override
    public int getRelayCount() {
        return publisher.getRelayCount();
    }
}
