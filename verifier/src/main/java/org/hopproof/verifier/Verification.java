package org.hopproof.verifier;

import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Result;
import org.jspecify.annotations.Nullable;

/** Verifies a group of updates in a session of its own, on one of the verifier's event loops. */
public final class Verification implements VerdictListener {
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private final Result[] results;

    /** Starts at 1, so that the group cannot complete while it is being submitted. */
    private int pendingCount = 1;

    private Verification(Result[] results) {
        this.results = results;
    }

    /**
     * Stores the result of each non-null update at the same index of {@code results}. May be called from any thread;
     * both arrays belong to {@code eventLoop} until the future completes.
     */
    public static CompletableFuture<Void> verifyAll(
            EventLoop eventLoop,
            VerifierClient client,
            @Nullable Update[] updates,
            Result[] results,
            boolean withEvidence) {
        Verification verification = new Verification(results);
        return CompletableFuture.supplyAsync(
                        () -> verification.submitUpdates(
                                client.openSession(eventLoop, verification), updates, withEvidence),
                        eventLoop)
                .thenCompose(session -> verification.completion.thenRunAsync(session::close, eventLoop));
    }

    private VerifierSession submitUpdates(VerifierSession session, @Nullable Update[] updates, boolean withEvidence) {
        for (int index = 0; index < updates.length; index++) {
            Update update = updates[index];
            if (update != null) {
                pendingCount++;
                session.verify(index, update, withEvidence);
            }
        }
        decrementPendingCount();
        return session;
    }

    @Override
    public void onVerdict(long requestId, Result result) {
        results[(int) requestId] = result.copy();
        decrementPendingCount();
    }

    private void decrementPendingCount() {
        if (--pendingCount == 0) {
            completion.complete(null);
        }
    }
}
