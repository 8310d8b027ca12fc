package org.hopproof.prover.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.hopproof.log.register.CiphertextHash;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.state.proto.WriteId;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one network that await their result, and the writes that may still commit them. Of the writes that
 * replace one ciphertext, at most one commits. A change stays queued until the log shows which. Not thread-safe.
 */
final class ChangeQueue {
    static final int TIMEOUT_SECONDS = 20;
    static final int MAX_CHANGE_COUNT = 256;

    /** Compared by identity. */
    static final class Request {
        final Change change;
        final CompletableFuture<Change.Receipt> result = new CompletableFuture<>();

        /** Set once a draft has shown that the change is forced and needs a bundle by itself. */
        volatile boolean forcesEpoch;

        private final long deadlineNanos;

        /** The number of syncs that had begun at its submission. */
        private final long syncCount;

        private Request(Change change, long deadlineNanos, long syncCount) {
            this.change = change;
            this.deadlineNanos = deadlineNanos;
            this.syncCount = syncCount;
        }

        boolean isCharge() {
            return change.kind() == Change.Kind.CHARGE;
        }

        /** Returns whether the sync with this number, counted from 1, shows all that preceded the request. */
        boolean precedesSync(long syncNumber) {
            return syncNumber > syncCount;
        }
    }

    /**
     * One record that was handed out for sending.
     *
     * @param refusals the requests that the record has refused, which holds only if it commits
     */
    record Attempt(
            @Nullable CiphertextHash baseHash,
            WriteId id,
            Map<Request, Change.Receipt> receipts,
            Map<Request, RuntimeException> refusals) {}

    private final int asn;
    private final List<Request> requests = new ArrayList<>(0);
    private final List<Attempt> attempts = new ArrayList<>(0);

    /** The results that are decided, and wait for the cache to be saved. */
    private final List<Runnable> results = new ArrayList<>(0);

    ChangeQueue(int asn) {
        this.asn = asn;
    }

    CompletableFuture<Change.Receipt> addChange(Change change, long nowNanos, long syncCount) {
        Request request = new Request(change, nowNanos + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS), syncCount);
        if (!request.isCharge()
                && requests.stream().filter(other -> !other.isCharge()).count() >= MAX_CHANGE_COUNT) {
            return CompletableFuture.failedFuture(new ChangeFailedException(
                    asn, "the limit of " + MAX_CHANGE_COUNT + " unacknowledged changes is reached; try again", false));
        }
        requests.add(request);
        return request.result;
    }

    boolean isEmpty() {
        return requests.isEmpty();
    }

    List<Request> listRequests() {
        return List.copyOf(requests);
    }

    void addAttempt(Attempt attempt) {
        attempts.removeIf(earlier -> requests.stream().noneMatch(earlier.receipts::containsKey));
        attempts.add(attempt);
    }

    /** Forgets an attempt that never left this host. */
    void removeAttempt(Attempt attempt) {
        attempts.remove(attempt);
    }

    /** Decides the attempts that replace another ciphertext than the log's. An absent record has no write ids. */
    void decideAttempts(@Nullable CiphertextHash loggedHash, NetworkState logged) {
        for (Attempt attempt : List.copyOf(attempts)) {
            if (attempt.id.equals(WriteIds.getId(logged, attempt.id.getWriter()))) {
                commitAttempt(attempt);
            }
        }
        for (Attempt attempt : List.copyOf(attempts)) {
            if (!Objects.equals(attempt.baseHash, loggedHash)) {
                if (WriteIds.getId(logged, attempt.id.getWriter()).getCounter() > attempt.id.getCounter()) {
                    failRequests(attempt.receipts::containsKey, "another process has written with this host's key");
                }
                attempts.remove(attempt);
            }
        }
    }

    void commitAttempt(Attempt attempt) {
        attempts.removeIf(other -> Objects.equals(other.baseHash, attempt.baseHash));
        attempt.receipts.forEach((request, receipt) -> {
            if (requests.remove(request)) {
                results.add(() -> request.result.complete(receipt));
            }
        });
        attempt.refusals.forEach(this::refuseRequest);
    }

    private boolean isSent(Request request) {
        return attempts.stream().anyMatch(attempt -> attempt.receipts.containsKey(request));
    }

    /** Fails {@code request} with {@code cause}, or as indeterminate if an earlier attempt may still commit it. */
    void refuseRequest(Request request, RuntimeException cause) {
        if (!request.isCharge() && requests.remove(request)) {
            RuntimeException failure = isSent(request) ? ChangeFailedException.createIndeterminate(asn, cause) : cause;
            results.add(() -> request.result.completeExceptionally(failure));
        }
    }

    /** Fails the selected requests. A charge never fails: it stays until a record has it. */
    void failRequests(Predicate<Request> isSelected, String cause) {
        for (Request request : listRequests()) {
            if (!request.isCharge() && isSelected.test(request)) {
                RuntimeException failure = new ChangeFailedException(asn, cause, isSent(request));
                requests.remove(request);
                results.add(() -> request.result.completeExceptionally(failure));
            }
        }
    }

    void failExpiredRequests(long nowNanos, String detail) {
        failRequests(
                request -> nowNanos - request.deadlineNanos >= 0,
                "the log did not acknowledge the change in " + TIMEOUT_SECONDS + " s"
                        + (detail.isEmpty() ? "" : " (" + detail + ")"));
    }

    /** Completes the futures of the decided requests. Their callbacks may add changes. */
    void deliverResults() {
        if (!results.isEmpty()) {
            List<Runnable> decided = List.copyOf(results);
            results.clear();
            decided.forEach(Runnable::run);
        }
    }
}
