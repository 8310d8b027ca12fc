package org.hopproof.prover.state;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.hopproof.core.BadInputException;
import org.hopproof.log.client.LogView;
import org.hopproof.log.register.CiphertextHash;
import org.hopproof.log.register.RegisterQuery;
import org.hopproof.log.register.RegisterRead;
import org.hopproof.log.register.Transaction;
import org.hopproof.log.register.TransactionOutcome;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.ChangeQueue.Request;
import org.hopproof.prover.state.proto.Commitment;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.state.proto.Writer;
import org.jspecify.annotations.Nullable;

/**
 * One writer's side of one network's register, as a state machine without threads or I/O. One thread may use it at a time.
 *
 * <p>Its owner runs two sequences, which may interleave in any way:
 *
 * <pre>
 * beginSync, send the query, handleSync, save the ciphertext, publishView, deliverResults
 * pollDraft, planWrite, finishDraft, publish the bundle, send the transaction, handleOutcome or handleFailure
 * </pre>
 *
 * A write replaces the ciphertext of the last sync with this host's record plus all queued changes. Only a later sync
 * decides it, by this writer's id in the log's record: the outcome of a request says nothing of its earlier copies. If the
 * log holds another record, the changes are evaluated on that one. A change that alters nothing is written too, because
 * that voids every delayed write.
 */
public final class StateSynchronizer {
    private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final LocalWriter writer;
    private final Fingerprint fingerprint;
    private final WriteDraft.Author author;
    private final Consumer<StateView> listener;
    private final RecordTracker tracker;
    private final ChangeQueue queue;
    private final EpochTimer epochTimer;

    private long begunSyncCount;

    /** The number of the last sync that had a response. */
    private long handledSyncNumber;

    /** No write is made before a sync with at least this number has had a response. */
    private long awaitedSyncNumber = 1;

    /** The hash that writes replace. */
    private @Nullable CiphertextHash baseHash;

    /** Whether the log or the directory differs from this host's record. */
    private boolean hasDifference;

    /** From a draft until the response to its write. */
    private boolean isWriting;

    /** The last write, while the log still holds what it replaces and has not rejected it. */
    private @Nullable StateWrite repeatableWrite;

    /** A write that the log has accepted. The next sync asks for its hash, and so need not fetch it. */
    private RegisterRead.@Nullable Present acceptedWrite;

    private RegisterRead.@Nullable Present queriedWrite;

    /** The last write with a new commitment, until that epoch is committed or has failed. */
    private @Nullable StateWrite plannedWrite;

    /** An unsent write whose bundle is still awaited, while the changes that need none are written. */
    private @Nullable StateWrite suspendedWrite;

    /** The requests that wait for the end of that suspension. */
    private final Set<Request> deferredRequests = new HashSet<>(0);

    /** The requests of a suspended write whose bundle has been stored. A later one would need another, so they go first. */
    private List<Request> resumedRequests = List.of();

    private long retryNanos;
    private long retryDelayNanos;
    private String writeFailure = "";

    /**
     * @param cached the network's entry in the host's cache
     * @param listener gets a view after each sync, before the changes that it shows are acknowledged
     */
    public StateSynchronizer(
            LocalWriter writer, NetworkOrigin origin, StateCache.@Nullable Entry cached, Consumer<StateView> listener) {
        this.writer = writer;
        this.listener = listener;
        fingerprint = writer.key().getFingerprint();
        EpochPlanner epochs = new EpochPlanner(writer.scheme());
        StateCipher cipher = new StateCipher(writer.federation().publicKey(), origin.asn(), origin.getPresharedKey());
        BudgetSettings limits = writer.hostLimits();
        Writer ownEntry = limits == null
                ? null
                : writer.key().toWriter(Writer.Role.HOST).toBuilder()
                        .setConfiguredLimits(States.toLimits(limits))
                        .build();
        author = new WriteDraft.Author(
                writer,
                origin,
                cipher,
                new CommandPlanner(epochs, limits == null ? null : fingerprint),
                ownEntry,
                writer.random().nextInt());
        tracker = new RecordTracker(writer, origin, cipher, epochs, cached);
        queue = new ChangeQueue(origin.asn());
        epochTimer = new EpochTimer(writer.clock(), writer.random());
    }

    public int getAsn() {
        return author.origin().asn();
    }

    /**
     * Queues {@code change}. The future completes once a majority of the replicas and this host's cache have it. It fails
     * with the exception of the change's update, or with a {@link ChangeFailedException}.
     */
    public CompletableFuture<Change.Receipt> submitChange(Change change) {
        return queue.addChange(change, writer.clock().getMonotonicNanos(), begunSyncCount);
    }

    /** Returns whether something waits for a sync that has not begun. */
    public boolean needsSync() {
        return awaitedSyncNumber > begunSyncCount;
    }

    private void awaitSync() {
        awaitedSyncNumber = begunSyncCount + 1;
    }

    /** Returns this network's part of a sync. The response to any earlier sync must be dropped from now on. */
    public RegisterQuery beginSync() {
        begunSyncCount++;
        queriedWrite = acceptedWrite;
        acceptedWrite = null;
        return queriedWrite == null ? tracker.createQuery() : new RegisterQuery(getAsn(), queriedWrite.hash());
    }

    /**
     * Takes the response to the last {@link #beginSync}, and returns the ciphertext that the cache must save, if any.
     *
     * @param read null if the register has the query's hash
     */
    public byte @Nullable [] handleSync(LogView logView, @Nullable RegisterRead read) {
        handledSyncNumber = begunSyncCount;
        RegisterRead.Present expected = queriedWrite;
        queriedWrite = null;
        if (!tracker.applySync(logView, read == null ? expected : read)) {
            return null;
        }
        if (tracker.isRegisterKnown()) {
            CheckedRecord logged = tracker.getLogged();
            queue.decideAttempts(
                    tracker.getLoggedHash(), logged == null ? NetworkState.getDefaultInstance() : logged.state);
        }
        if (!Objects.equals(baseHash, tracker.getLoggedHash())) {
            baseHash = tracker.getLoggedHash();
            repeatableWrite = null;
            retryDelayNanos = 0;
            writeFailure = "";
        }
        CheckedRecord content = tracker.getContent();
        StateStatus status = tracker.getStatus();
        epochTimer.observeRecord(
                writer.isHost() && content != null && status == StateStatus.READY ? content.state : null);
        hasDifference = writer.isHost()
                && content != null
                && acceptsChanges(status)
                && (!tracker.isCacheLogged()
                        || tracker.isCiphertextLost()
                        || !content.state.getWritersList().contains(author.ownEntry())
                        || author.planner().hasDifference(content, logView.directory()));
        if (plannedWrite != null
                && (content == null
                        || content.state.getCommitment().getEpoch()
                                >= plannedWrite.getState().getCommitment().getEpoch())) {
            plannedWrite = null;
            endSuspension();
        }
        return tracker.takeUnsavedCiphertext();
    }

    /** Takes the log's refusal of the whole last sync. Call {@link #publishView} next. */
    public void handleAccessDenial() {
        handledSyncNumber = begunSyncCount;
        tracker.applyAccessDenial();
        epochTimer.observeRecord(null);
        hasDifference = false;
    }

    /** Puts the last sync into effect. */
    public void publishView() {
        listener.accept(tracker.createView(writeFailure));
    }

    /** Acknowledges the changes that the last sync showed. */
    public void deliverResults() {
        queue.deliverResults();
    }

    private static boolean acceptsChanges(StateStatus status) {
        return status == StateStatus.READY || status == StateStatus.NO_POLICY || status == StateStatus.STARTING;
    }

    /** Returns whether a write is due, or a change or a write awaits its result. */
    public boolean hasWork() {
        return !queue.isEmpty()
                || isWriting
                || handledSyncNumber < awaitedSyncNumber
                || hasDifference
                || epochTimer.isEpochDue();
    }

    /** Fails the changes that cannot succeed or have timed out, and begins the next write if one is due. */
    public @Nullable WriteDraft pollDraft() {
        long nowNanos = writer.clock().getMonotonicNanos();
        queue.failExpiredRequests(nowNanos, writeFailure);
        boolean isWaiting = isWriting
                || handledSyncNumber < awaitedSyncNumber
                || (retryDelayNanos > 0 && nowNanos - retryNanos < 0);
        WriteDraft draft = isWaiting ? null : createDraft();
        isWriting |= draft != null;
        queue.deliverResults();
        return draft;
    }

    private @Nullable WriteDraft createDraft() {
        List<Request> batch = selectRequests(tracker.getStatus());
        if (batch.stream().anyMatch(request -> request.forcesEpoch)) {
            endSuspension();
        }
        boolean isSuspended = suspendedWrite != null;
        resumedRequests = resumedRequests.stream().filter(batch::contains).toList();
        batch = isSuspended || resumedRequests.isEmpty() ? batch : resumedRequests;
        batch = batch.stream()
                .filter(request -> !deferredRequests.contains(request))
                .toList();
        boolean isEpochDue = !isSuspended && epochTimer.isEpochDue();
        boolean isDifferenceDue = !isSuspended && hasDifference;
        CheckedRecord content = tracker.getContent();
        if (content == null || (batch.isEmpty() && !isDifferenceDue && !isEpochDue)) {
            return null;
        }
        return new WriteDraft(
                author,
                new WriteDraft.Base(
                        handledSyncNumber,
                        tracker.getDirectory(),
                        tracker.getStatus(),
                        content,
                        tracker.getLogged(),
                        baseHash,
                        tracker.getElapsedMillis()),
                batch,
                new WriteDraft.Duties(isDifferenceDue, isEpochDue, epochTimer.hasRotationPropagated()),
                new WriteDraft.Precedents(
                        repeatableWrite != null
                                        && repeatableWrite.requests.equals(batch)
                                        && !repeatableWrite.hasDeferredRequest()
                                ? repeatableWrite
                                : null,
                        plannedWrite != null && plannedWrite.servesAny(batch) ? plannedWrite : null,
                        isSuspended));
    }

    /** Returns the requests of the next write, and refuses those that {@code status} rules out. */
    private List<Request> selectRequests(StateStatus status) {
        List<Request> batch = new ArrayList<>();
        for (Request request : queue.listRequests()) {
            Change.Kind kind = request.change.kind();
            boolean isRemedy = (status == StateStatus.CONFLICT && request.change.isResolution())
                    || ((status == StateStatus.UNREADABLE || status == StateStatus.NO_RECORD)
                            && kind == Change.Kind.KEEP_CACHED)
                    || (status == StateStatus.COMMITMENT_LOST
                            && (kind == Change.Kind.WHOLE_POLICY || kind == Change.Kind.TAKEOVER));
            if (isRemedy && tracker.getContent() != null) {
                return List.of(request);
            }
            if (acceptsChanges(status) && request.change.isResolution()) {
                refuseRequest(
                        request,
                        new BadInputException("this host's record does not conflict with the log's"),
                        handledSyncNumber);
            } else if (acceptsChanges(status)) {
                batch.add(request);
            } else if (status == StateStatus.UNREADABLE) {
                // The next sync may reach a replica that has the record.
                writeFailure = tracker.createView("").describeStatus();
            } else {
                refuseRequest(
                        request,
                        new ChangeFailedException(
                                getAsn(), tracker.createView("").describeStatus(), false),
                        handledSyncNumber);
            }
        }
        return batch;
    }

    /** A refusal is a read, so it must rest on a sync that began after the request. */
    private void refuseRequest(Request request, RuntimeException cause, long syncNumber) {
        if (request.precedesSync(syncNumber)) {
            queue.refuseRequest(request, cause);
        } else if (!request.isCharge()) {
            awaitSync();
        }
    }

    /** Takes a planned draft, and returns its write unless the draft has none or has become obsolete. */
    public @Nullable StateWrite finishDraft(WriteDraft draft) {
        Commitment commitment =
                draft.write == null ? null : draft.write.getState().getCommitment();
        if (commitment != null && !commitment.equals(draft.base.content().state.getCommitment())) {
            plannedWrite = draft.write;
        }
        if (suspendedWrite != null) {
            deferredRequests.addAll(draft.deferredRequests);
            draft.deferredRequests.forEach(request -> request.forcesEpoch = request.change.isForced());
        }
        StateWrite write = acceptDraft(draft);
        isWriting = write != null;
        queue.deliverResults();
        return write;
    }

    private @Nullable StateWrite acceptDraft(WriteDraft draft) {
        if (!Objects.equals(draft.base.hash(), baseHash)
                || !queue.listRequests().containsAll(draft.requests)) {
            return null;
        }
        long syncNumber = draft.base.syncNumber();
        RuntimeException failure = draft.failure;
        StateWrite write = draft.write;
        if (failure != null) {
            draft.requests.forEach(request -> refuseRequest(request, failure, syncNumber));
            epochTimer.postponeEpoch();
            delayRetry(String.valueOf(failure.getMessage()));
        } else if (write == null) {
            draft.refusals.forEach((request, cause) -> refuseRequest(request, cause, syncNumber));
        } else if (write.hasUnlistedNeighbor
                && !draft.requests.stream()
                        .allMatch(request -> request.isCharge() || request.precedesSync(syncNumber))) {
            // A missing leaf and a suspended claim last, so they must not rest on a directory that lacks a listing from
            // before the request.
            awaitSync();
            return null;
        } else if (write != repeatableWrite) {
            queue.addAttempt(write.attempt);
            repeatableWrite = write;
        }
        return write;
    }

    /** Takes the log's response to {@code write}. */
    public void handleOutcome(StateWrite write, TransactionOutcome outcome) {
        finishWrite(write);
        if (outcome.isAccepted() && States.findWriter(write.getState(), fingerprint) == null) {
            // This writer has removed itself, so no sync will show it the record.
            queue.commitAttempt(write.attempt);
            queue.deliverResults();
        } else if (write == repeatableWrite && outcome.isAccepted()) {
            Transaction sent = write.getTransaction();
            acceptedWrite = new RegisterRead.Present(sent.computeHash(), sent.writers(), sent.ciphertext());
        } else if (write == repeatableWrite) {
            repeatableWrite = outcome.status() == TransactionOutcome.Status.LIMITED ? write : null;
            delayRetry(outcome.message());
        }
    }

    /** Takes the failure of the request for {@code write}, which the log may still apply. */
    public void handleFailure(StateWrite write, String cause) {
        finishWrite(write);
        if (write == repeatableWrite) {
            delayRetry(cause);
        }
    }

    /**
     * Gives up sending a write that still {@linkplain StateWrite#awaitsBundle awaits its bundle}, so that the changes that
     * need none can be written. {@link #finishSuspension} must follow.
     */
    public void suspendWrite(StateWrite write) {
        withdrawWrite(write);
        suspendedWrite = write;
    }

    /** Takes the end of a suspended write's wait. Without a {@code failure}, its changes are planned again, with the same bundle. */
    public void finishSuspension(StateWrite write, @Nullable String failure) {
        if (write == suspendedWrite) {
            if (failure != null) {
                failEpoch(write, deferredRequests::contains, failure);
            }
            endSuspension();
            resumedRequests = failure == null ? write.requests : List.of();
        }
    }

    private void endSuspension() {
        suspendedWrite = null;
        deferredRequests.clear();
        resumedRequests = List.of();
    }

    /** Abandons a write that {@linkplain StateWrite#awaitsBundle awaited its bundle} in vain, and was not sent. */
    public void cancelWrite(StateWrite write, String cause) {
        withdrawWrite(write);
        failEpoch(write, request -> write.isEpochRequested, cause);
    }

    private void withdrawWrite(StateWrite write) {
        isWriting = false;
        repeatableWrite = null;
        queue.removeAttempt(write.attempt);
    }

    private void failEpoch(StateWrite write, Predicate<Request> needsEpoch, String cause) {
        plannedWrite = null;
        queue.failRequests(needsEpoch.and(write.attempt.receipts()::containsKey), cause);
        epochTimer.postponeEpoch();
        delayRetry(cause);
        queue.deliverResults();
    }

    /** Fails every queued change, for a host that stops. */
    public void abandonChanges(String cause) {
        queue.failRequests(request -> true, cause);
        queue.deliverResults();
    }

    private void finishWrite(StateWrite write) {
        write.markSent();
        isWriting = false;
        awaitSync();
    }

    private void delayRetry(String cause) {
        writeFailure = cause;
        retryDelayNanos = Math.min(MAX_RETRY_NANOS, Math.max(MIN_RETRY_NANOS, 2 * retryDelayNanos));
        retryNanos =
                writer.clock().getMonotonicNanos() + writer.random().nextLong(retryDelayNanos / 2, retryDelayNanos);
    }
}
