package org.hopproof.prover;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.hopproof.log.client.LogMirror;
import org.hopproof.net.Address;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.replication.Partner;
import org.hopproof.prover.replication.Replicator;
import org.hopproof.prover.store.StoredNetwork;

/**
 * Brings a prover up to date before its operator reads from it. A {@link Prover} trails the mirror, which trails the
 * log, and only the other hosts know of a change of customers. Thread-safe; never blocks.
 */
public final class ReadBarrier {
    private static final long CATCH_UP_TIMEOUT_MILLIS = 5000;

    /** A network's only host has made every change itself unless the network has moved, so it can do without the log. */
    private static final long SINGLE_HOST_TIMEOUT_MILLIS = 500;

    private final LogMirror mirror;
    private final Fingerprint host;
    private final AnswerCheck answerCheck;
    private final PartnerCatchUp catchUp;
    private final Replicator.Local local;

    ReadBarrier(
            LogMirror mirror,
            Fingerprint host,
            AnswerCheck answerCheck,
            PartnerCatchUp catchUp,
            Replicator.Local local) {
        this.mirror = mirror;
        this.host = host;
        this.answerCheck = answerCheck;
        this.catchUp = catchUp;
        this.local = local;
    }

    /**
     * Completes once {@code prover} has every change that the log or a reachable host had before this call, with the
     * addresses of the unreachable hosts that may hold another. Otherwise it fails with a {@link ProverUnavailableException}.
     */
    public CompletableFuture<List<Address>> awaitCurrent(Prover prover) {
        CompletableFuture<List<Address>> unreachableHosts = prover.hasPartners()
                ? mergePartnerCopies(prover)
                : mirror.syncNow()
                        .orTimeout(SINGLE_HOST_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                        .handle((view, failure) -> {
                            checkInSync(prover, Map.of());
                            return List.of();
                        });
        return unreachableHosts.thenApply(addresses -> {
            ProverStatus status = answerCheck.getCommitmentStatus(prover);
            if (!AnswerCheck.CURRENT_STATES.contains(status.state())) {
                throw prover.createFailure(status.describeCause());
            }
            return addresses;
        });
    }

    /** The sync follows the copies, because a merge needs a directory that is at least as new as they are. */
    private CompletableFuture<List<Address>> mergePartnerCopies(Prover prover) {
        Map<Partner, CompletableFuture<List<StoredNetwork>>> copies = new LinkedHashMap<>();
        for (Partner partner : prover.getPartners()) {
            copies.put(
                    partner,
                    partner.fetchCopy(prover.getAsn())
                            .handle((copy, failure) -> failure == null ? List.of(copy) : List.of()));
        }
        return CompletableFuture.allOf(copies.values().toArray(CompletableFuture<?>[]::new))
                .thenCompose(fetched -> mirror.syncNow()
                        .thenCompose(view -> CompletableFuture.allOf(mergeCopies(copies), catchUp.whenIdle()))
                        .orTimeout(CATCH_UP_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS))
                .handle((merged, failure) -> {
                    if (failure != null) {
                        ProverStatus status = answerCheck.getStatus(prover);
                        throw status.operatorAction() != null
                                ? prover.createFailure(status.describeCause())
                                : prover.createFailure("this host cannot catch up with the log, so it may lack a change"
                                        + " made at another host; try again, or use another host");
                    }
                    checkInSync(prover, copies);
                    return copies.entrySet().stream()
                            .filter(entry -> entry.getValue().join().isEmpty() && !hasOrderedAllChanges(prover))
                            .map(entry -> entry.getKey().getHost().address())
                            .toList();
                });
    }

    /** Raises {@link ProverUnavailableException} unless this host is in sync, or one that has sent a copy with a set. */
    private void checkInSync(Prover prover, Map<Partner, CompletableFuture<List<StoredNetwork>>> copies) {
        LoggedNetwork logged = LoggedNetwork.find(mirror.getView().directory(), prover.getAsn());
        if (logged != null
                && answerCheck.getCommitmentStatus(prover).state() == ProverStatus.State.READY
                && !logged.isInSync(prover.getNetwork(), host)
                && copies.entrySet().stream()
                        .noneMatch(entry -> entry.getValue().join().stream()
                                .anyMatch(copy -> !copy.inSyncSet().hosts().isEmpty()
                                        && logged.isInSync(
                                                copy, entry.getKey().getHost().fingerprint())))) {
            throw prover.createFailure(InSyncStatus.OUT_OF_SYNC.describeCause());
        }
    }

    /**
     * Returns whether this host is the committer, and has had every other host's copy since it started on what may be an
     * old disk. A committer of version 0.3.0 acknowledges changes alone, and a host of 0.2.0 without being the committer.
     */
    private boolean hasOrderedAllChanges(Prover prover) {
        LoggedNetwork logged = LoggedNetwork.find(mirror.getView().directory(), prover.getAsn());
        return logged != null
                && (logged.getFence() == 0 || prover.getPartners().stream().allMatch(Partner::hasCurrentFormat))
                && host.equals(logged.findCommitter())
                && prover.areHostsUpgraded()
                && prover.hasMergedAllPartners();
    }

    /** A merge applies the mirror's directory to the provers, even if the list of copies is empty. */
    private CompletableFuture<Void> mergeCopies(Map<Partner, CompletableFuture<List<StoredNetwork>>> copies) {
        return CompletableFuture.allOf(copies.entrySet().stream()
                .map(entry -> local.mergeCopies(
                        entry.getKey().getHost().fingerprint(), entry.getValue().join()))
                .toArray(CompletableFuture<?>[]::new));
    }
}
