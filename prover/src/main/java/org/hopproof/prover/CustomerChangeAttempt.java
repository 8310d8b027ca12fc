package org.hopproof.prover;

import java.util.concurrent.CompletableFuture;
import org.hopproof.prover.replication.CustomerChange;
import org.hopproof.prover.replication.Partner;
import org.jspecify.annotations.Nullable;

/**
 * The progress of one request at a standby that leaves the providers and peers unchanged. A takeover would show it in the
 * log, so the standby forwards it to the committer: at most once, unless that reports a conflict. A probe comes first,
 * so that the request is refused, and not left indeterminate, if the committer is unreachable.
 */
final class CustomerChangeAttempt {
    private record Forwarding(CustomerChange change, boolean isRepeat, CompletableFuture<Boolean> isSaved) {}

    private final Prover prover;
    private @Nullable Long probeNanos;
    private @Nullable Forwarding forwarding;
    private boolean hasForwardingFailed;

    CustomerChangeAttempt(Prover prover) {
        this.prover = prover;
    }

    boolean isWaiting(Round round) {
        if (forwarding != null) {
            return !forwarding.isSaved().isDone();
        }
        Partner committer = prover.findCommitterPartner();
        return probeNanos != null
                && committer != null
                && !committer.hasCopy(prover.getAsn())
                && committer.isAwaited(round.nowNanos() - probeNanos);
    }

    /**
     * Returns the change that the committer has saved, or null if the request must be evaluated. Raises {@link
     * ProverUnavailableException} if the reply is lost, since a second evaluation could apply the request twice.
     */
    @Nullable
    CustomerChange takeForwardedChange() {
        Forwarding finished = forwarding;
        forwarding = null;
        if (finished == null) {
            return null;
        }
        if (!finished.isSaved().isCompletedExceptionally()) {
            return finished.isSaved().join() ? finished.change() : null;
        }
        if (finished.isRepeat()) {
            hasForwardingFailed = true;
            return null;
        }
        throw prover.createIndeterminate("the committer did not confirm the change of customers");
    }

    /**
     * Probes the committer, or forwards {@code change} to it. If it is unreachable, returns false for a repetition, which
     * may take over, and otherwise raises {@link ProverUnavailableException}.
     *
     * @param isRepeat whether the request neither changes nor names a customer
     */
    boolean forwardChange(CustomerChange change, boolean isRepeat, Round round) {
        Partner committer = prover.findCommitterPartner();
        if (committer == null || hasForwardingFailed || committer.isDown() || !committer.isUpgraded(true)) {
            if (isRepeat) {
                return false;
            }
            throw createRefusal(committer);
        }
        if (probeNanos == null) {
            probeNanos = round.nowNanos();
            committer.markChanged(prover.getAsn());
        } else {
            forwarding = new Forwarding(change, isRepeat, committer.forwardChange(change));
            forwarding
                    .isSaved()
                    .whenComplete((isSaved, failure) -> round.wakeUp().run());
        }
        return true;
    }

    private ProverUnavailableException createRefusal(@Nullable Partner committer) {
        String cause = committer == null
                ? "the committer is being removed"
                : "the committer at " + committer.getHost().address()
                        + (committer.isUpgraded(true) ? " is unreachable" : " runs version 0.2.0");
        return prover.createFailure(cause
                + ", and a takeover would show the change of customers in the log. Nothing has changed; try again,"
                + " send the change to the committer, or remove that host with 'hopproof standby remove'");
    }
}
