package org.hopproof.prover;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.hopproof.prover.store.StoredNetwork;
import org.jspecify.annotations.Nullable;

/**
 * Asks the other hosts for the commitment that the log holds and this host lacks. A change may replace that commitment
 * only if no host has it, since the change would otherwise drop its sealing and its provider claim.
 */
final class CommitmentSearch {
    private static final long RESULT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);

    enum Result {
        /** A reply is outstanding, or a host has the commitment and will send it. */
        WAITING,
        UNREACHABLE,
        LOST
    }

    private final Prover prover;
    private byte[] root = {};
    private List<CompletableFuture<StoredNetwork>> copies = List.of();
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
            copies = prover.getPartners().stream()
                    .map(partner -> partner.fetchCopy(prover.getAsn()))
                    .toList();
            copies.forEach(copy ->
                    copy.whenComplete((unused, failure) -> round.wakeUp().run()));
        }
        if (!copies.stream().allMatch(CompletableFuture::isDone)) {
            return Result.WAITING;
        }
        endNanos = endNanos == null ? round.nowNanos() : endNanos;
        if (copies.stream()
                .anyMatch(copy -> !copy.isCompletedExceptionally() && logged.findCurrentRow(copy.join()) != null)) {
            return Result.WAITING;
        }
        return copies.stream().anyMatch(CompletableFuture::isCompletedExceptionally) ? Result.UNREACHABLE : Result.LOST;
    }
}
