package org.hopproof.verifier.watch;

import java.util.function.Supplier;
import org.hopproof.core.path.Role;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.verifier.evaluation.Evaluation;
import org.hopproof.verifier.evaluation.OwnPolicy;

/** A dry run on one table: evaluates, under a proposed policy, the paths whose neighbor would change its relation. */
public final class PolicyPreview extends PathScan {
    private final Policy proposed;
    private final PreviewFindings findings;

    /** Whether the path that is being reported lacks an answer that may still arrive. */
    private boolean lacksAnswer;

    public PolicyPreview(RouteTable table, WatchScheduler watcher, Policy proposed, PreviewFindings findings) {
        super(table, watcher);
        this.proposed = proposed;
        this.findings = findings;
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
    protected void completePath(Evaluation evaluation, Result result) {
        lacksAnswer =
                result.verdict == Verdict.REFUSED || (evaluation.isRetryable && result.rampCheck != Verdict.VALID);
        super.completePath(evaluation, result);
    }

    @Override
    void reportPath(int pathId, Result result) {
        int neighbor = table.paths.getNeighbor(pathId);
        int firstRoute = table.paths.getFirstRoute(pathId);
        // A stated role selects the procedure whatever the policy says.
        boolean isRestricted = firstRoute != WatchedPaths.NO_ROUTE
                && loadRoute(firstRoute).role == Role.UNSPECIFIED
                && isRestricted(neighbor);
        for (int route = firstRoute; route != WatchedPaths.NO_ROUTE; route = table.routes.getNext(route)) {
            reportRoute(route, neighbor, isRestricted, result);
        }
    }

    private boolean isRestricted(int neighbor) {
        OwnPolicy.Snapshot current = readView(watcher.log);
        return proposed.isPeerOrCustomer(neighbor)
                && (current == null || !current.getPolicy().isPeerOrCustomer(neighbor));
    }

    private void reportRoute(int route, int neighbor, boolean isRestricted, Result result) {
        int code = table.routes.getResultCode(route);
        boolean isAwaiting = ResultCodes.isAwaiting(code);
        boolean isLeak = ResultCodes.isLeak(code);
        Verdict verdict = isAwaiting ? Verdict.UNKNOWN : ResultCodes.getVerdict(code);
        boolean isLeakAfter = result.leakProven || (isLeak && lacksAnswer);
        Supplier<RouteChange> change =
                () -> new RouteChange(loadRoute(route).copy(), verdict, result.verdict, isLeak, isLeakAfter);
        if (isRestricted && !isLeak && result.leakProven) {
            findings.addRejection(neighbor, change);
            return;
        }
        if (isRestricted && !isLeak && lacksAnswer) {
            findings.addUndecidedNeighbor(neighbor);
        }
        if (!isAwaiting && (verdict != result.verdict || isLeak != isLeakAfter)) {
            findings.addChange(change);
        }
    }
}
