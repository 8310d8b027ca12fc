package org.hopproof.verifier.watch;

import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.verifier.evaluation.OwnPolicy;

/** A dry run on one table: evaluates, under a proposed policy, the paths whose neighbor would change its relation. */
public final class PolicyPreview extends PathScan {
    @FunctionalInterface
    public interface ChangeListener {
        /** {@code route} is reused after the call. */
        void onChange(Update route, Verdict before, Verdict after);
    }

    private final Policy proposed;
    private final ChangeListener listener;

    public PolicyPreview(RouteTable table, WatchScheduler watcher, Policy proposed, ChangeListener listener) {
        super(table, watcher);
        this.proposed = proposed;
        this.listener = listener;
    }

    @Override
    boolean isSelected(int pathId) {
        OwnPolicy.Snapshot current = readView(watcher.log);
        int neighbor = table.paths.getNeighbor(pathId);
        return current == null || current.getPolicy().getRelation(neighbor) != proposed.getRelation(neighbor);
    }

    @Override
    protected Policy getProposedPolicy() {
        return proposed;
    }

    @Override
    void reportPath(int pathId, Result result) {
        for (int route = table.paths.getFirstRoute(pathId);
                route != WatchedPaths.NO_ROUTE;
                route = table.routes.getNext(route)) {
            int code = table.routes.getResultCode(route);
            if (!ResultCodes.isAwaiting(code) && ResultCodes.getVerdict(code) != result.verdict) {
                listener.onChange(loadRoute(route), ResultCodes.getVerdict(code), result.verdict);
            }
        }
    }
}
