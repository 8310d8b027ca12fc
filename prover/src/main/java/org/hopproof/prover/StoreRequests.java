package org.hopproof.prover;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.hopproof.log.directory.NetworkHistory;
import org.hopproof.net.Fingerprint;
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

    /** The sequence numbers that the network has appended; null until they are read. */
    private @Nullable Set<Long> loggedSequences;

    private List<Queued> queue = List.of();
    private List<Queued> finished = List.of();
    private @Nullable Long inEffectSinceNanos;
    private boolean isReplicated;

    StoreRequests(Prover prover) {
        this.prover = prover;
    }

    void setInitialQueue(List<Queued> requests) {
        initialIds = requests.stream().map(Queued::computeId).collect(Collectors.toSet());
        setQueue(requests);
    }

    void setQueue(List<Queued> requests) {
        queue = requests;
        publishCredentials();
    }

    /** Has the host accept the new credentials beside the old ones while their requests wait for the log. */
    private void publishCredentials() {
        NetworkSecrets secrets = prover.getNetwork().secrets();
        for (Queued queued : queue) {
            if (!needsHistory(queued) && !hasRun(queued)) {
                secrets = queued.request().applyCredentials(secrets);
            }
        }
        prover.setQueuedSecrets(secrets);
    }

    boolean isEmpty() {
        return queue.isEmpty();
    }

    /** Returns whether a queued request removes {@code host} from the network. */
    boolean removesHost(Fingerprint host) {
        return queue.stream()
                .map(Queued::request)
                .anyMatch(request -> request.kind() == Kind.REVOKE_ALL
                        || (request.kind() == Kind.REMOVE_HOST && host.equals(Fingerprint.fromBytes(request.value()))));
    }

    /** Has the log's history read if only that can show whether a request has run. */
    void pollHistory(HistoryReader reader, LoggedNetwork logged, Round round) {
        if (queue.stream().anyMatch(this::needsHistory)) {
            NetworkHistory history = reader.pollHistory(logged, round);
            if (history != null) {
                loggedSequences = history.sequences();
            } else if (reader.isBlockMissing()) {
                // The request ids in the secrets must then show the earlier changes.
                loggedSequences = Set.of(logged.getSequence());
            }
        }
        publishCredentials();
    }

    /** Secrets that have passed through a host of version 0.3.0 have lost their request ids. */
    private boolean needsHistory(Queued queued) {
        return loggedSequences == null
                && prover.hasPartners()
                && initialIds.contains(queued.computeId())
                && !hasRun(queued);
    }

    /** Returns whether {@code queued} has run, or a later revocation has superseded it. */
    private boolean hasRun(Queued queued) {
        return queued.isIncludedIn(prover.getNetwork().secrets())
                || isLogged(queued)
                || queue.stream()
                        .filter(later -> later.request().kind() == Kind.REVOKE_ALL && isLogged(later))
                        .anyMatch(later -> listSuperseded(later).contains(queued));
    }

    private boolean isLogged(Queued queued) {
        long id = queued.computeId();
        return loggedSequences != null
                && loggedSequences.stream().anyMatch(sequence -> NetworkSecrets.Version.isCreatedBy(sequence, id));
    }

    /** Returns the requests that lose their effect if {@code queued} overtakes them. */
    private List<Queued> listSuperseded(Queued queued) {
        return queue.subList(0, queue.indexOf(queued)).stream()
                .filter(earlier -> earlier.request().kind() != Kind.KEY_ROTATION)
                .toList();
    }

    /** Returns the oldest request that the secrets lack and accept. */
    @Nullable
    Queued findNext(LoggedNetwork logged) {
        StoredNetwork network = prover.getNetwork();
        for (Queued queued : queue) {
            if (needsHistory(queued)) {
                return null;
            }
            if (!hasRun(queued) && (!logged.isOutdated(network) || mayReplaceOutdated(queued, logged))) {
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
        listSuperseded(next).forEach(earlier -> ids.add(earlier.computeId()));
        return next.request()
                .applyTo(prover.getNetwork().secrets(), prover.getBudget().getConfiguredSettings())
                .withRequestIds(ids);
    }

    /** Returns the version of the changed {@code secrets}. If they apply a request, its sequence number identifies that. */
    NetworkSecrets.Version createVersion(NetworkSecrets secrets, LoggedNetwork logged) {
        long otherSequence =
                Math.max(logged.getSequence(), prover.getNetwork().history().missedSequence());
        Queued next = findNext(logged);
        return next != null && next.isIncludedIn(secrets)
                ? secrets.version().createSuccessor(otherSequence, next.computeId())
                : secrets.version().createSuccessor(otherSequence);
    }

    /** Finishes the requests that the secrets include, once the hosts that reply have them. The secrets must be in effect. */
    void finishIncluded(Round round) {
        List<Queued> included = queue.stream().filter(this::hasRun).toList();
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
