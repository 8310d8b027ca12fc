package org.hopproof.verifier;

import io.netty.channel.EventLoop;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.hopproof.core.policy.Policy;
import org.hopproof.verifier.watch.RouteChange;

/** One network's verifier. It has a partition on each event loop with a session, and they share its answers. Thread-safe. */
public interface Verifier {
    /**
     * The outcome of a dry run. Both sets cover all accepted routes without a role whose neighbor would newly select the
     * upstream procedure, which is the only way for a policy to reject more.
     *
     * @param changes a sample of the routes that would change, those of {@code rejectedNeighbors} first
     * @param rejectedNeighbors the neighbors of the routes that would be proven leaks
     * @param undecidedNeighbors the neighbors of the routes for which an answer that may prove a leak is still missing
     */
    record Preview(
            long watchedRouteCount,
            long changedRouteCount,
            List<RouteChange> changes,
            Set<Integer> rejectedNeighbors,
            Set<Integer> undecidedNeighbors) {}

    /** Returns the home event loop, which a caller with a single session should use. */
    EventLoop getEventLoop();

    /** Returns the event loops on which sessions may be opened, the home loop first. */
    default List<EventLoop> getEventLoops() {
        return List.of(getEventLoop());
    }

    /** Returns whether this verifier has asked no question since the host started. */
    default boolean isCold() {
        return true;
    }

    /** Opens the only session of an unnamed client, on the home event loop. */
    VerifierSession openSession(VerdictListener listener);

    /** Returns a source of routes that is reported as {@code name}. It holds no resources besides its sessions. */
    default VerifierClient createClient(String name) {
        return (eventLoop, listener) -> openSession(listener);
    }

    /** Reports that the client {@code name} could announce routes, although it may have no session. A call with false must follow. */
    default void setClientConnected(String name, boolean isConnected) {}

    /** Evaluates the watched routes as if {@code proposed} were this network's committed policy. */
    CompletableFuture<Preview> previewPolicy(Policy proposed, int maxChangeCount);
}
