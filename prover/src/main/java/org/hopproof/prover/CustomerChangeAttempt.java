package org.hopproof.prover;

import java.util.concurrent.CompletableFuture;
import org.hopproof.log.client.LogView;
import org.hopproof.prover.replication.CustomerChange;
import org.hopproof.prover.replication.Partner;
import org.jspecify.annotations.Nullable;

/**
 * The progress of one request that leaves the providers and peers unchanged. The log neither orders nor voids a change
 * that keeps the epoch, and a host that misses one would go on deciding routes from the old list. So every host is
 * probed before the write, and if one does not confirm, the change gets an epoch, which shows that host that it is
 * behind. The committer is sent the change at most once unless it reports a conflict.
 */
final class CustomerChangeAttempt {
    enum Decision {
        WAIT,
        SAVE,
        TAKE_OVER
    }

    enum FenceCheck {
        PENDING,
        UNCHANGED,
        CHANGED
    }

    private record Forwarding(CustomerChange change, boolean isRepeat, CompletableFuture<Boolean> isSaved) {}

    private final Prover prover;
    private @Nullable Long probeNanos;
    private @Nullable Forwarding forwarding;
    private boolean hasForwardingFailed;
    private boolean needsAllHosts;
    private boolean needsEpoch;
    private int fence;
    private @Nullable CompletableFuture<LogView> fenceSync;

    CustomerChangeAttempt(Prover prover) {
        this.prover = prover;
    }

    /** Returns when the wait for the other hosts began, or {@code nowNanos} if it has not. */
    long getStartNanos(long nowNanos) {
        return probeNanos == null ? nowNanos : probeNanos;
    }

    boolean isWaiting(Round round) {
        if (forwarding != null) {
            return !forwarding.isSaved().isDone();
        }
        if (probeNanos == null || needsEpoch) {
            return false;
        }
        long elapsedNanos = round.nowNanos() - probeNanos;
        // After a start, a reachable host's copy may hold a later change than this disk.
        boolean isAwaitingMerge = needsAllHosts
                && !prover.hasMergedAllPartners()
                && prover.getPartners().stream().allMatch(partner -> partner.isAwaited(elapsedNanos));
        return isAwaitingMerge || prover.isWaitingForCopies(elapsedNanos);
    }

    /** Returns whether the change may be acknowledged only once every host has it. */
    boolean needsAllHosts() {
        return needsAllHosts && prover.hasPartners();
    }

    /** Returns whether a host has failed the probe, so that the change must be committed in a new epoch. */
    boolean needsEpoch() {
        return needsEpoch;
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
     * Takes the next step for {@code change}. Raises {@link ProverUnavailableException} if it concerns customers
     * and the committer is unreachable.
     *
     * @param isRepeat whether the request neither changes nor names a customer
     */
    Decision advance(CustomerChange change, boolean isRepeat, boolean isCommitter, Round round) {
        needsAllHosts = !isRepeat;
        fence = change.fence();
        Partner committer = isCommitter ? null : prover.findCommitterPartner();
        if (!isCommitter
                && (committer == null || hasForwardingFailed || committer.isDown() || !committer.isUpgraded(true))) {
            if (isRepeat) {
                return Decision.TAKE_OVER;
            }
            throw createRefusal(committer);
        }
        if (probeNanos == null && prover.hasPartners()) {
            probeNanos = round.nowNanos();
            prover.copyToPartners();
            return Decision.WAIT;
        }
        if (needsAllHosts && !(prover.hasAllCopies() && prover.hasMergedAllPartners())) {
            // After a conflict, the merge of the other change is still being copied to hosts that are up.
            needsEpoch = !isWaiting(round);
            return Decision.WAIT;
        }
        if (committer == null) {
            return Decision.SAVE;
        }
        forwarding = new Forwarding(change, isRepeat, committer.forwardChange(change));
        forwarding.isSaved().whenComplete((isSaved, failure) -> round.wakeUp().run());
        return Decision.WAIT;
    }

    /** Returns whether {@link #pollFence} has been called. */
    boolean isCheckingFence() {
        return fenceSync != null;
    }

    /**
     * Compares the fence of the saved change with that of a sync that is sent after the first call. Call it once every
     * host has the change: a later takeover then includes it, but an earlier one may have planned a list without it.
     */
    FenceCheck pollFence(Round round) {
        if (fenceSync == null || fenceSync.isCompletedExceptionally()) {
            fenceSync = prover.syncLog();
            fenceSync.thenRun(round.wakeUp());
        }
        if (!fenceSync.isDone() || fenceSync.isCompletedExceptionally()) {
            return FenceCheck.PENDING;
        }
        LoggedNetwork logged = LoggedNetwork.find(fenceSync.join().directory(), prover.getAsn());
        return logged != null && logged.getFence() == fence ? FenceCheck.UNCHANGED : FenceCheck.CHANGED;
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
