package org.hopproof.prover;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.hopproof.prover.replication.Partner;
import org.jspecify.annotations.Nullable;

/**
 * Orders one network's takeovers between its changes, since a takeover voids the change in progress. A standby first puts a
 * request into the committer's queue. The committer replies in its turn, and starts no change until the takeover. The log's
 * fence alone keeps changes safe, so either side may time out. One thread uses it at a time.
 */
final class Handover {
    /** How long the committer waits for the takeover, and a standby for the reply or for another change to finish. */
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** Differs after each change that the committer has finished. */
    private record Progress(int epoch, long sequence, long editTime) {}

    private final Prover prover;
    private int grantedFence = -1;
    private long grantNanos;
    private int requestedFence = -1;
    private long requestNanos;
    private @Nullable CompletableFuture<?> reply;
    private @Nullable Long replyNanos;
    private @Nullable Progress progress;
    private long progressNanos;

    Handover(Prover prover) {
        this.prover = prover;
    }

    /** Replies to {@code request}. Call it only while no change is in progress. */
    void grantRequest(ChangeRequest.OfHandover request, Round round) {
        grantedFence = request.fence();
        grantNanos = round.nowNanos();
        request.result().complete(0);
    }

    /** Returns whether a standby is about to take over from this committer. */
    boolean isAwaitingTakeover(LoggedNetwork logged, Round round) {
        return logged.getFence() == grantedFence && round.nowNanos() - grantNanos < TIMEOUT_NANOS;
    }

    /** Returns whether this standby may take over. If not, it has asked the committer. */
    boolean pollGrant(LoggedNetwork logged, Round round) {
        Partner committer = prover.findCommitterPartner();
        if (committer == null || committer.isDown() || !committer.hasCurrentFormat()) {
            return true;
        }
        long nowNanos = round.nowNanos();
        if (reply == null
                || requestedFence != logged.getFence()
                || (replyNanos != null && nowNanos - replyNanos >= TIMEOUT_NANOS)) {
            requestedFence = logged.getFence();
            requestNanos = nowNanos;
            replyNanos = null;
            progress = null;
            reply = committer.requestHandover(prover.getAsn(), requestedFence);
            reply.whenComplete((unused, failure) -> round.wakeUp().run());
        }
        if (reply.isDone()) {
            replyNanos = Objects.requireNonNullElse(replyNanos, nowNanos);
            return true;
        }
        Progress latest = new Progress(
                logged.getLastEpoch(),
                logged.getSequence(),
                prover.getNetwork().customerEdits().getLatestTime());
        if (!latest.equals(progress)) {
            progress = latest;
            progressNanos = nowNanos;
        }
        return nowNanos - progressNanos >= TIMEOUT_NANOS || !committer.isAwaited(nowNanos - requestNanos);
    }
}
