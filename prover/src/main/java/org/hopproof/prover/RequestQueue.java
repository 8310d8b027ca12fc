package org.hopproof.prover;

import java.util.ArrayDeque;
import org.hopproof.prover.store.CustomerEdits;
import org.hopproof.prover.store.NetworkSecrets;
import org.hopproof.prover.store.StoredNetwork;
import org.jspecify.annotations.Nullable;

/** The operator's changes of one network: those that wait, and the one that is saved but not acknowledged. */
final class RequestQueue {
    /** A request that is not saved yet. Its progress ends with it, so that no later request inherits a takeover. */
    static final class Waiting {
        final ChangeRequest request;
        final CustomerChangeAttempt attempt;
        boolean needsTakeover;

        /** Whether the request would replace a commitment that this host lacks. */
        boolean needsSearch;

        private final long arrivalNanos;

        private Waiting(ChangeRequest request, CustomerChangeAttempt attempt, long arrivalNanos) {
            this.request = request;
            this.attempt = attempt;
            this.arrivalNanos = arrivalNanos;
        }
    }

    /**
     * Both {@code tree} and {@code secrets} are null for a change of customers and for a budget reset.
     *
     * @param epoch the epoch that holds the change, whatever follows it before the acknowledgement
     * @param edits null unless the change is one of customers alone, which needs every host of the in-sync set
     */
    private record Active(
            ChangeRequest request,
            @Nullable CommittedPolicy tree,
            @Nullable NetworkSecrets secrets,
            int epoch,
            long startNanos,
            @Nullable CustomerEdits edits) {}

    private static final String TAKEOVER_CAUSE = "another host of the network took over during the change";

    private final Prover prover;
    private final InSyncTracker inSyncTracker;
    private final ArrayDeque<Waiting> waiting = new ArrayDeque<>(0);
    private @Nullable Active active;
    private boolean isInEffect;

    RequestQueue(Prover prover, InSyncTracker inSyncTracker) {
        this.inSyncTracker = inSyncTracker;
        this.prover = prover;
    }

    void add(ChangeRequest request, long nowNanos) {
        waiting.add(new Waiting(request, new CustomerChangeAttempt(prover), nowNanos));
    }

    @Nullable
    Waiting peek() {
        while (!waiting.isEmpty() && waiting.getFirst().request.result().isDone()) {
            waiting.removeFirst();
        }
        return waiting.peekFirst();
    }

    /** Returns when the wait for the other hosts began. The epoch that follows a change of secrets does not repeat it. */
    long getWaitStartNanos(Round round) {
        return active == null ? round.nowNanos() : active.startNanos();
    }

    boolean isEmpty() {
        return peek() == null;
    }

    /** Returns whether another host may have changed the network between the round's sync and the oldest request. */
    boolean needsNewerSync(Round round) {
        return prover.hasPartners() && round.syncNanos() - waiting.getFirst().arrivalNanos < 0;
    }

    /** Starts to track {@code request}, whose change is on disk. */
    void activate(
            ChangeRequest request,
            int epoch,
            @Nullable CommittedPolicy tree,
            @Nullable NetworkSecrets secrets,
            @Nullable CustomerEdits edits,
            Round round) {
        if (!waiting.isEmpty() && waiting.getFirst().request.equals(request)) {
            waiting.removeFirst();
        }
        active = new Active(request, tree, secrets, epoch, round.nowNanos(), edits);
        isInEffect = tree == null && secrets == null && edits == null;
    }

    boolean hasActiveEdits() {
        return active != null && active.edits() != null;
    }

    /**
     * Acknowledges the active request once it is in effect here and on the hosts that reply, or fails it if the log took
     * another host's change. Returns whether it still waits for a host or a sync.
     *
     * @param needsNewEpoch whether the current commitment contradicts the secrets, whose change then waits for the next
     */
    boolean resolveActive(LoggedNetwork logged, Round round, boolean needsNewEpoch, boolean isUnsaved) {
        StoredNetwork network = prover.getNetwork();
        if (active == null) {
            return false;
        }
        boolean isCommitter = round.host().equals(logged.findCommitter());
        if (!isInEffect) {
            CustomerEdits edits = active.edits();
            isInEffect = (active.tree() != null && active.tree().hasRoot(logged.getRoot()))
                    || (active.secrets() != null && logged.isLogged(active.secrets()))
                    || (edits != null && network.customerEdits().includes(edits));
            if (!isInEffect) {
                boolean isPending = edits == null
                        ? logged.hasPendingChange(network)
                        : network.inSyncSet().pendingEdits().includes(edits);
                if (!isPending || !isCommitter) {
                    failActive(TAKEOVER_CAUSE);
                }
                return false;
            }
            // The copy carries the log's height, which makes the other hosts apply the change at once.
            prover.copyToPartners();
        }
        if (active.secrets() != null) {
            if (needsNewEpoch) {
                return false;
            }
            if (active.epoch() != prover.getStatus().epoch()) {
                active = new Active(
                        active.request(),
                        null,
                        active.secrets(),
                        prover.getStatus().epoch(),
                        active.startNanos(),
                        null);
                prover.copyToPartners();
            }
        }
        if (prover.isWaitingForCopies(round.nowNanos() - active.startNanos())) {
            return true;
        }
        if (active.edits() != null && !prover.hasAllCopies()) {
            if (!isCommitter) {
                failActive(TAKEOVER_CAUSE);
                return false;
            }
            if (!inSyncTracker.pollCopies(logged, round)) {
                return true;
            }
        }
        if (active.tree() != null && isUnsaved) {
            // After a forced recovery, a host repeats only a root that its store records as logged.
            round.wakeUp().run();
            return true;
        }
        prover.recordReplication();
        active.request().result().complete(active.epoch());
        active = null;
        return false;
    }

    private void failActive(String cause) {
        if (active != null) {
            active.request().result().completeExceptionally(prover.createIndeterminate(cause));
            active = null;
        }
    }

    void failAll(String cause) {
        failActive(cause);
        waiting.forEach(entry -> entry.request.result().completeExceptionally(prover.createFailure(cause)));
        waiting.clear();
    }
}
