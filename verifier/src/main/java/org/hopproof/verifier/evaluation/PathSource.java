package org.hopproof.verifier.evaluation;

import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Result;
import org.hopproof.verifier.fetch.LogReader;
import org.hopproof.verifier.fetch.Querier;
import org.hopproof.verifier.fetch.SlotOwner;
import org.hopproof.verifier.path.PathStore;
import org.jspecify.annotations.Nullable;

/** Stores paths, has them evaluated on behalf of one network, and receives their results. Confined to one event loop. */
public abstract class PathSource extends SlotOwner {
    /** Identifies a session's queue for the window of questions. The sources of one session share it. */
    public static final class Backlog {}

    protected final OwnPolicy ownPolicy;
    protected final Querier querier;
    protected final PathStore store;
    final Backlog backlog;

    private OwnPolicy.@Nullable Snapshot ownSnapshot;
    private long refreshCount = -1;
    private int logVersion;
    private int viewVersion;

    protected PathSource(OwnPolicy ownPolicy, Querier querier, PathStore store, Backlog backlog) {
        this.ownPolicy = ownPolicy;
        this.querier = querier;
        this.store = store;
        this.backlog = backlog;
    }

    /** Returns {@link OwnPolicy#findSnapshot}, which it calls once for each refresh of {@code log}. */
    @SuppressWarnings("ReferenceEquality")
    protected final OwnPolicy.@Nullable Snapshot readView(LogReader log) {
        if (log.getRefreshCount() != refreshCount) {
            refreshCount = log.getRefreshCount();
            OwnPolicy.Snapshot snapshot = ownPolicy.findSnapshot(log.getDirectory());
            if (snapshot != ownSnapshot || log.getVersion() != logVersion) {
                ownSnapshot = snapshot;
                logVersion = log.getVersion();
                viewVersion++;
            }
        }
        return ownSnapshot;
    }

    /** Returns a number that changes when {@link #readView} finds a change of the log or of the own policy. */
    protected final int getViewVersion() {
        return viewVersion;
    }

    /** Receives the result of a submitted path. Both arguments are reused after the call. */
    protected abstract void completePath(Evaluation evaluation, Result result);

    /** Reports that the pipeline no longer needs the record of {@code pathId}. It must call no listener. */
    protected abstract void releasePath(int pathId);

    /** Loads what {@link #completePath} will write into the core's cache. The caller must keep the result. */
    protected int prefetchResultTarget(int pathId) {
        return 0;
    }

    /** Returns whether a path that has had its result gets another when a missing answer arrives. */
    protected boolean acceptsLateResult(int pathId) {
        return false;
    }

    /** Returns the policy that replaces the verifier's own in a dry run. */
    protected @Nullable Policy getProposedPolicy() {
        return null;
    }

    /** Reports that {@code prover} refuses the answer about {@code subject} that could prove a leak. */
    protected void reportBlockedHop(int prover, int subject) {}
}
