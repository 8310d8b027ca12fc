package org.hopproof.verifier.watch;

import static org.hopproof.verifier.watch.WatchedPaths.DECIDED;
import static org.hopproof.verifier.watch.WatchedPaths.EVALUATING;
import static org.hopproof.verifier.watch.WatchedPaths.LACKS_TOKEN;
import static org.hopproof.verifier.watch.WatchedPaths.POSTPONED;
import static org.hopproof.verifier.watch.WatchedPaths.RETRY;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.path.Role;
import org.hopproof.core.verdict.Reason;

/**
 * Finds those of some links that carry a route of one table whose result lacks a member's answer, and so may hide a leak. It asks
 * nothing, and works in small slices beside the router's traffic. Confined to the table's event loop.
 */
public final class UnansweredLinkScan {
    /** The hop from {@code sender} to {@code receiver} in the routes of one client. */
    public record ClientLink(String clientName, int sender, int receiver) {}

    private static final int PATHS_PER_SLICE = 4096;

    private final RouteTable table;
    private final WatchedPaths paths;
    private final WatchScheduler watcher;
    private final String clientName;
    private final Set<ClientLink> remainingLinks = new HashSet<>();
    private final Set<ClientLink> foundLinks = new HashSet<>();
    private final CompletableFuture<Set<ClientLink>> future = new CompletableFuture<>();
    private int cursor = WatchedPaths.FIRST_ID;

    /** Ignores those {@code links} that are of another client than the table's. */
    public UnansweredLinkScan(RouteTable table, WatchScheduler watcher, Set<ClientLink> links) {
        this.table = table;
        paths = table.paths;
        this.watcher = watcher;
        clientName = table.getClientName();
        links.stream().filter(link -> link.clientName().equals(clientName)).forEach(remainingLinks::add);
    }

    public CompletableFuture<Set<ClientLink>> start() {
        runSlice();
        return table.pinPaths(future);
    }

    private void runSlice() {
        for (int count = 0; count < PATHS_PER_SLICE && hasWork(); count++) {
            if (paths.getFirstRoute(cursor) != WatchedPaths.NO_ROUTE && lacksAnswer(cursor)) {
                findLinks(cursor);
            }
            cursor = paths.getNextId(cursor);
        }
        if (hasWork()) {
            watcher.eventLoop.schedule(this::runSlice, 1, TimeUnit.MILLISECONDS);
        } else {
            future.complete(foundLinks);
        }
    }

    private boolean hasWork() {
        return cursor < paths.getEndId() && !remainingLinks.isEmpty();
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

    private void findLinks(int pathId) {
        int length = paths.getLength(pathId);
        for (int position = 1; position < length; position++) {
            checkLink(paths.getAsn(pathId, position - 1), paths.getAsn(pathId, position));
        }
        if (paths.getRole(pathId) != Role.OBSERVER) {
            checkLink(paths.getNeighbor(pathId), table.getQuerier().getAsn());
        }
    }

    private void checkLink(int sender, int receiver) {
        ClientLink link = new ClientLink(clientName, sender, receiver);
        if (remainingLinks.remove(link)) {
            foundLinks.add(link);
        }
    }
}
