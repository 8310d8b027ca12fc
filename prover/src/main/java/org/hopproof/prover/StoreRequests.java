package org.hopproof.prover;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.hopproof.prover.store.NetworkSecrets;
import org.hopproof.prover.store.SecretsRequest.Kind;
import org.hopproof.prover.store.SecretsRequest.Queued;
import org.hopproof.prover.store.StoredNetwork;
import org.jspecify.annotations.Nullable;

/** The requests that commands have left in the store for one network. A command returns when its request is deleted. */
final class StoreRequests {
    private final Prover prover;

    /** The ids of the requests that the store held at the start. On a copy of a disk, they may have run already. */
    private Set<Long> initialIds = Set.of();

    private List<Queued> queue = List.of();
    private List<Queued> finished = List.of();
    private @Nullable Long inEffectSinceNanos;
    private boolean isReplicated;

    StoreRequests(Prover prover) {
        this.prover = prover;
    }

    void setInitialQueue(List<Queued> requests) {
        initialIds = requests.stream().map(Queued::computeId).collect(Collectors.toSet());
    }

    void setQueue(List<Queued> requests) {
        queue = requests;
    }

    boolean isEmpty() {
        return queue.isEmpty();
    }

    /** Returns the oldest request that the secrets lack and accept. */
    @Nullable
    Queued findNext(LoggedNetwork logged) {
        StoredNetwork network = prover.getNetwork();
        for (Queued queued : queue) {
            if (!queued.isIncludedIn(network.secrets())
                    && (!logged.isOutdated(network) || mayReplaceOutdated(queued, logged))) {
                return queued;
            }
        }
        return null;
    }

    /** Outdated secrets cannot show that a revocation has not run yet. Its arrival after the start can, or else the log. */
    private boolean mayReplaceOutdated(Queued queued, LoggedNetwork logged) {
        return queued.request().kind() == Kind.REVOKE_ALL
                && (!initialIds.contains(queued.computeId()) || queued.request().citesSequence(logged.getSequence()));
    }

    /** Returns the secrets with the next request. It supersedes the credentials and hosts of those that it overtakes. */
    NetworkSecrets applyNext(LoggedNetwork logged) {
        Queued next = Objects.requireNonNull(findNext(logged));
        List<Long> ids = new ArrayList<>(List.of(next.computeId()));
        queue.subList(0, queue.indexOf(next)).stream()
                .filter(earlier -> earlier.request().kind() != Kind.KEY_ROTATION)
                .forEach(earlier -> ids.add(earlier.computeId()));
        return next.request()
                .applyTo(prover.getNetwork().secrets(), prover.getBudget().getConfiguredSettings())
                .withRequestIds(ids);
    }

    /** Finishes the requests that the secrets include, once the hosts that reply have them. The secrets must be in effect. */
    void finishIncluded(Round round) {
        List<Queued> included = queue.stream()
                .filter(queued -> queued.isIncludedIn(prover.getNetwork().secrets()))
                .toList();
        if (included.isEmpty()) {
            return;
        }
        if (inEffectSinceNanos == null) {
            inEffectSinceNanos = round.nowNanos();
            // The copy carries the log's height, which makes the other hosts apply the change at once.
            prover.copyToPartners();
        }
        if (!prover.isWaitingForCopies(round.nowNanos() - inEffectSinceNanos)) {
            finished = included;
            isReplicated = prover.hasAllCopies();
        }
    }

    List<Queued> getFinished() {
        return finished;
    }

    /** Returns whether every other host had confirmed the finished requests. */
    boolean isReplicated() {
        return isReplicated;
    }

    void removeFinished() {
        List<Long> ids = finished.stream().map(Queued::computeId).toList();
        queue = queue.stream()
                .filter(queued -> !ids.contains(queued.computeId()))
                .toList();
        finished = List.of();
        inEffectSinceNanos = null;
    }
}
