package org.hopproof.verifier.watch;

import static org.hopproof.verifier.watch.WatchedPaths.DECIDED;
import static org.hopproof.verifier.watch.WatchedPaths.EVALUATING;
import static org.hopproof.verifier.watch.WatchedPaths.LACKS_TOKEN;
import static org.hopproof.verifier.watch.WatchedPaths.POSTPONED;
import static org.hopproof.verifier.watch.WatchedPaths.RETRY;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.core.verdict.VerdictRules;
import org.hopproof.verifier.evaluation.Evaluation;

/**
 * Finds those of some links on which a member's missing answer may hide the leak of a route of one table. The table stores no
 * hops, so it evaluates the paths over these links again, from the cache alone.
 */
public final class UnansweredLinkScan extends PathScan {
    /** The hop from {@code sender} to {@code receiver} in the routes of one client. */
    public record ClientLink(String clientName, int sender, int receiver) {}

    private final WatchedPaths paths;
    private final String clientName;
    private final Set<ClientLink> remainingLinks = new HashSet<>();
    private final Set<ClientLink> foundLinks = new HashSet<>();

    /** Ignores those {@code links} that are of another client than the table's. */
    public UnansweredLinkScan(RouteTable table, WatchScheduler watcher, Set<ClientLink> links) {
        super(table, watcher);
        paths = table.paths;
        clientName = table.getClientName();
        links.stream().filter(link -> link.clientName().equals(clientName)).forEach(remainingLinks::add);
    }

    public CompletableFuture<Set<ClientLink>> findLinks() {
        return start().thenApply(routeCount -> foundLinks);
    }

    @Override
    boolean needsMorePaths() {
        return !remainingLinks.isEmpty();
    }

    @Override
    int getEvaluationFlags() {
        return Evaluation.CACHE_ONLY;
    }

    @Override
    boolean isSelected(int pathId) {
        return paths.getFirstRoute(pathId) != WatchedPaths.NO_ROUTE
                && lacksAnswer(pathId)
                && listHops(pathId).anyMatch(hop -> remainingLinks.contains(createLink(pathId, hop)));
    }

    /** The reason names only the first missing answer, which may be a non-member's. The flags cover the others. */
    private boolean lacksAnswer(int pathId) {
        if (paths.hasFlag(pathId, DECIDED | WatchedPaths.FREE)) {
            return false;
        }
        Reason reason = ResultCodes.getReason(paths.getResultCode(pathId));
        return reason == Reason.BUDGET_EXCEEDED
                || reason == Reason.BAD_PROOF
                || (reason != Reason.PEERING_UNCONFIRMED
                        && paths.hasFlag(pathId, EVALUATING | RETRY | POSTPONED | LACKS_TOKEN));
    }

    @Override
    void reportPath(int pathId, Result result) {
        listHops(pathId).forEach(hop -> {
            ClientLink link = createLink(pathId, hop);
            if (remainingLinks.contains(link) && mayHideLeak(pathId, hop, result)) {
                remainingLinks.remove(link);
                foundLinks.add(link);
            }
        });
    }

    private boolean mayHideLeak(int pathId, int hop, Result result) {
        if (result.leakProven || result.verdict == Verdict.REFUSED || result.reason == Reason.STALE_LOG) {
            return true;
        }
        // A leak in a poisoned path is attributed to the later hop of the AS that occurs twice.
        boolean isSenderRepeated =
                IntStream.range(0, hop).anyMatch(earlier -> paths.getAsn(pathId, earlier) == paths.getAsn(pathId, hop));
        return isSenderRepeated || VerdictRules.mayLeakFirstAt(result, paths.getRole(pathId), hop, this::isMember);
    }

    private boolean isMember(int asn) {
        int index = watcher.log.getDirectory().findIndex(asn);
        return index >= 0 && watcher.log.getDirectory().isMember(index);
    }

    /** Includes the hop to the verifier, unless the path was observed elsewhere. */
    private IntStream listHops(int pathId) {
        return IntStream.range(0, paths.getLength(pathId) - (paths.getRole(pathId) == Role.OBSERVER ? 1 : 0));
    }

    private ClientLink createLink(int pathId, int hop) {
        int receiver = hop + 1 < paths.getLength(pathId)
                ? paths.getAsn(pathId, hop + 1)
                : table.getQuerier().getAsn();
        return new ClientLink(clientName, paths.getAsn(pathId, hop), receiver);
    }
}
