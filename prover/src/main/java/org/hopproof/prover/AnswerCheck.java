package org.hopproof.prover;

import java.util.Set;
import java.util.function.Supplier;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.client.LogView;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Clock;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.ProverStatus.State;
import org.jspecify.annotations.Nullable;

/**
 * Decides for each request whether this host may answer for a network: the mirror binds the host to it, and the prover
 * has the logged secrets and root, and has asked the other hosts what it missed while it was away. Routes also need the
 * customers, and so a host that is or has just been in sync. What a {@link Prover} publishes is not enough, because the committer's thread
 * publishes it, and that thread may be late or blocked on the disk. Thread-safe; never blocks.
 */
public final class AnswerCheck {
    /** The states in which no other host has a newer policy. */
    static final Set<State> CURRENT_STATES = Set.of(State.READY, State.NO_POLICY, State.COMMITMENT_LOST);

    private static final ProverStatus STALLED = new ProverStatus(
            State.CATCHING_UP,
            0,
            "this host has not applied the log for " + LogView.USABLE_MILLIS / 1000
                    + " s; check its log output and the disk of the data directory, or use another host");

    /** How long routers still use a host that has left the in-sync set, so that a short partition stops no host. */
    private static final long SERVING_GRACE_MILLIS = 15_000;

    /** How long that host still decides routes: until its routers have failed over, and before a change is 30 s old. */
    private static final long DECIDING_GRACE_MILLIS = 20_000;

    private final LogMirror mirror;
    private final Fingerprint host;
    private final Clock clock;
    private final Supplier<LogView> appliedView;
    private final PartnerCatchUp catchUp;
    private volatile boolean isReplaced;

    /** @param appliedView the view that the committer has applied to all provers */
    AnswerCheck(
            LogMirror mirror, Fingerprint host, Clock clock, Supplier<LogView> appliedView, PartnerCatchUp catchUp) {
        this.catchUp = catchUp;
        this.mirror = mirror;
        this.host = host;
        this.clock = clock;
        this.appliedView = appliedView;
    }

    void markReplaced() {
        isReplaced = true;
    }

    /** Like {@link Prover#getStatus}, with what the mirror shows and the committer has not applied. */
    public ProverStatus getStatus(Prover prover) {
        ProverStatus status = getCommitmentStatus(prover);
        return status.state() == State.READY && isOutOfSync(prover, SERVING_GRACE_MILLIS)
                ? InSyncStatus.OUT_OF_SYNC
                : status;
    }

    /** Like {@link #getStatus}, whatever changes of customers the host may lack. */
    ProverStatus getCommitmentStatus(Prover prover) {
        ProverStatus status = prover.getStatus();
        if (!CURRENT_STATES.contains(status.state())) {
            return status;
        }
        if (isCommitterStalled()) {
            return STALLED;
        }
        State denial = findDenial(prover);
        return denial == null ? status : ProverStatus.of(denial, 0);
    }

    /** Returns whether routers should use this host for the network. No host can do better for one without a policy. */
    public boolean isServing(Prover prover) {
        State state = getStatus(prover).state();
        return state == State.READY || state == State.NO_POLICY;
    }

    /** Like {@link Prover#findCommitted}, but null if the host may not answer. */
    public @Nullable CommittedPolicy findCommitted(Prover prover, int epoch) {
        return findDenial(prover) == null && !isOutOfSync(prover, DECIDING_GRACE_MILLIS)
                ? prover.findCommitted(epoch)
                : null;
    }

    /** Returns whether the host may lack a change of customers that was acknowledged {@code graceMillis} ago. */
    private boolean isOutOfSync(Prover prover, long graceMillis) {
        return getOutOfSyncMillis(prover) >= graceMillis;
    }

    /** Returns the greatest age of a change of customers that the host may lack, or 0 if the mirror shows it in sync. */
    public long getOutOfSyncMillis(Prover prover) {
        // Read first, so that the mirror's view is not the older one.
        LogView applied = appliedView.get();
        Directory directory = mirror.getView().directory();
        InSyncStatus status = prover.getInSyncStatus();
        LoggedNetwork logged =
                directory.sharesNetworks(applied.directory()) ? null : LoggedNetwork.find(directory, prover.getAsn());
        if (logged == null ? status.isInSync() : logged.isInSync(prover.getNetwork(), host)) {
            return 0;
        }
        return status.lastView() == null ? Long.MAX_VALUE : status.lastView().getAgeMillis(clock);
    }

    /**
     * Returns whether the host as a whole may answer questions. Without the log it cannot know of a revocation, and
     * without the committer it keeps superseded epochs and other networks' old keys.
     */
    boolean isFollowingLog() {
        return mirror.getView().isUsable(clock) && !isCommitterStalled();
    }

    private boolean isCommitterStalled() {
        LogView applied = appliedView.get();
        LogView view = mirror.getView();
        return !view.directory().sharesNetworks(applied.directory())
                && !applied.isUsable(clock)
                && view.isUsable(clock);
    }

    /** Returns the state that forbids an answer, or null if what {@code prover} has published is valid. */
    @Nullable
    State findDenial(Prover prover) {
        if (isReplaced || mirror.isDenied()) {
            return isReplaced ? State.MOVED : State.ACCESS_DENIED;
        }
        // Read first, so that the mirror's view is not the older one.
        LogView applied = appliedView.get();
        LogView view = mirror.getView();
        State denial = view.directory().sharesNetworks(applied.directory()) ? null : compareWithLog(prover, view);
        return denial == null && !catchUp.isCaughtUp(view) && prover.hasPartners() ? State.CATCHING_UP : denial;
    }

    private @Nullable State compareWithLog(Prover prover, LogView view) {
        LoggedNetwork logged = LoggedNetwork.find(view.directory(), prover.getAsn());
        if (logged == null || !logged.isHostedBy(host)) {
            return logged == null ? State.NOT_ADMITTED : State.MOVED;
        }
        if (!prover.applySecrets()) {
            return prover.hasPartners() ? State.CATCHING_UP : State.SECRETS_OUTDATED;
        }
        CommittedPolicy committed = prover.findCommitted(logged.getLastEpoch());
        if (logged.getRoot().length > 0 && (committed == null || !committed.hasRoot(logged.getRoot()))) {
            return prover.hasPartners() ? State.CATCHING_UP : State.COMMITMENT_LOST;
        }
        return null;
    }
}
