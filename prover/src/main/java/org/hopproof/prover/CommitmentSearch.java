package org.hopproof.prover;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.hopproof.prover.replication.Partner;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the commitment that the log holds and this host lacks from the other hosts. A change may replace that commitment
 * only if no host has it, since the change would otherwise drop its sealing and its provider claim.
 */
final class CommitmentSearch {
    private static final long RESULT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Of the results of several hosts, the first in this order applies. */
    enum Result {
        /** A reply is outstanding, or a copy with the commitment is not merged yet. */
        WAITING,
        UNREACHABLE,
        LOST
    }

    private final Prover prover;
    private byte[] root = {};
    private List<CompletableFuture<Result>> results = List.of();
    private @Nullable Long endNanos;

    CommitmentSearch(Prover prover) {
        this.prover = prover;
    }

    /** Starts a search unless one for the log's root is running or recent. */
    Result pollResult(LoggedNetwork logged, Round round) {
        if (!prover.hasPartners()) {
            return Result.LOST;
        }
        if (!Arrays.equals(root, logged.getRoot())
                || (endNanos != null && round.nowNanos() - endNanos >= RESULT_LIFETIME_NANOS)) {
            root = logged.getRoot();
            endNanos = null;
            results = prover.getPartners().stream()
                    .map(partner -> fetchCommitment(partner, logged, round))
                    .toList();
            results.forEach(result -> result.thenRun(round.wakeUp()));
        }
        if (!results.stream().allMatch(CompletableFuture::isDone)) {
            return Result.WAITING;
        }
        endNanos = endNanos == null ? round.nowNanos() : endNanos;
        return results.stream()
                .map(CompletableFuture::join)
                .min(Comparator.naturalOrder())
                .orElse(Result.LOST);
    }

    /**
     * Merges the copy of {@code partner} if it has the log's root, because that host may be unable to send it. Completes
     * with the result that applies if this host still lacks the commitment then, as when the copy does not rebuild.
     */
    private CompletableFuture<Result> fetchCommitment(Partner partner, LoggedNetwork logged, Round round) {
        return partner.fetchCopy(prover.getAsn())
                .thenCompose(copy -> logged.findCurrentRow(copy) == null
                        ? CompletableFuture.completedFuture(Result.LOST)
                        : prover.mergeFetchedCopy(partner.getHost().fingerprint(), copy, round)
                                .handle((merged, failure) -> failure == null ? Result.LOST : Result.WAITING))
                .exceptionally(failure -> Result.UNREACHABLE);
    }
}
