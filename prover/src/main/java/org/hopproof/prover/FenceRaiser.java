package org.hopproof.prover;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.NetworkState.Step;
import org.hopproof.prover.replication.Partner;
import org.hopproof.prover.store.InSyncSet;
import org.hopproof.prover.store.StoredNetwork;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one network's committer raises the fence. The log must not show a change of customers, so it does that for
 * other events: whenever it loses contact with a host of the {@link InSyncSet}, and at its start, which voids the appends
 * of its earlier process. It voids a pending change that only a standby has in the same way. One thread uses it at a time.
 *
 * <p>An exclusion invalidates the set of every standby, so the one that stays first gets the {@link InSyncSet.Plan}. That
 * binds the committer and its later processes: a raise that excludes this standby must not end at the planned fence.
 */
final class FenceRaiser {
    /** A raise is a series of round trips through a standby, which versions before 0.4.0 replay as takeovers. */
    private static final int START_INCREMENT = InSyncSet.MAX_FENCE_LAG;

    /** Also invalidates the set of a standby whose concurrent takeover was the first of the series. */
    static final int EXCLUSION_INCREMENT = InSyncSet.MAX_FENCE_LAG + 2;

    static final int MAX_INCREMENT = START_INCREMENT + EXCLUSION_INCREMENT;

    private record FenceRaise(int fromFence, int increment, Set<Fingerprint> excludedHosts) {}

    private final Prover prover;

    /** The hosts that this process has excluded by raising the fence to {@link #exclusionFence}. */
    private final Set<Fingerprint> excludedHosts = new HashSet<>(0);

    private int exclusionFence = -1;
    private @Nullable FenceRaise plannedRaise;
    private @Nullable Long contactLossNanos;
    private long planNanos;
    private boolean hasSeenLog;

    /** The fence that a change of an earlier process may cite; -1 if there is none, or no standby to raise it with. */
    private int startFence = -1;

    FenceRaiser(Prover prover) {
        this.prover = prover;
    }

    private static Fingerprint getFingerprint(Partner partner) {
        return partner.getHost().fingerprint();
    }

    void observeLog(LoggedNetwork logged, boolean isCommitter) {
        if (logged.getFence() != exclusionFence) {
            excludedHosts.clear();
        }
        if (!hasSeenLog) {
            hasSeenLog = true;
            startFence = isCommitter && !logged.listStandbys().isEmpty() ? logged.getFence() : -1;
        }
    }

    /** Has this committer raise the log's present fence, as at its start. */
    void requestRaise(LoggedNetwork logged) {
        startFence = logged.getFence();
    }

    boolean needsPolling() {
        return contactLossNanos != null
                || prover.getPartners().stream()
                        .anyMatch(partner -> partner.isUp() && excludedHosts.contains(getFingerprint(partner)));
    }

    /** Returns the hosts that this process has excluded under the log's fence, and has not reached since. */
    Set<Fingerprint> pollExcludedHosts() {
        prover.getPartners().stream()
                .filter(partner -> partner.isUp() && partner.hasCopy(prover.getAsn()))
                .forEach(partner -> excludedHosts.remove(getFingerprint(partner)));
        return Set.copyOf(excludedHosts);
    }

    /** Returns the other hosts of the set that lack the committer's copy or have failed their last call. */
    List<Partner> listLaggingHosts(LoggedNetwork logged) {
        return listOtherHosts(logged).stream()
                .filter(partner -> partner.isDown() || !partner.hasCopy(prover.getAsn()))
                .toList();
    }

    private List<Partner> listOtherHosts(LoggedNetwork logged) {
        Set<Fingerprint> hosts = prover.getNetwork().inSyncSet().hosts();
        return prover.getPartners().stream()
                .filter(partner ->
                        hosts.contains(getFingerprint(partner)) && logged.isHostedBy(getFingerprint(partner)))
                .toList();
    }

    /** Call it instead of {@link #selectStep} unless this host is a committer that has no change that a raise would void. */
    void cancelRaise() {
        contactLossNanos = null;
    }

    /**
     * Returns {@link Step#RAISE_FENCE}, before which the prover's network must be saved; {@link Step#WAIT} if no change may
     * start until a raise; or else {@link Step#NONE}.
     *
     * @param isAwaitingCopies whether a change waits for copies, which a busy host may delay only for a time
     */
    Step selectStep(LoggedNetwork logged, Round round, boolean isAwaitingCopies, long copyStartNanos) {
        boolean needsStartRaise =
                logged.getFence() == startFence && !logged.listStandbys().isEmpty();
        Set<Fingerprint> lostHosts = listLaggingHosts(logged).stream()
                .filter(partner -> isLost(partner, round, needsStartRaise || isAwaitingCopies, copyStartNanos))
                .map(FenceRaiser::getFingerprint)
                .collect(Collectors.toSet());
        if (lostHosts.isEmpty()) {
            contactLossNanos = null;
            return needsStartRaise ? selectRaise(logged, START_INCREMENT, Set.of(), lostHosts) : Step.NONE;
        }
        if (contactLossNanos == null) {
            contactLossNanos = round.nowNanos();
            prover.syncLog();
        }
        // A committer that has lost the log too must not block its thread in an append.
        if (round.syncNanos() - contactLossNanos < 0) {
            return needsStartRaise ? Step.WAIT : Step.NONE;
        }
        return selectExclusion(logged, round, lostHosts, needsStartRaise);
    }

    private boolean isLost(Partner partner, Round round, boolean isAwaitingCopies, long copyStartNanos) {
        InSyncSet.Plan plan = prover.getNetwork().inSyncSet().plan();
        if (contactLossNanos != null && plan != null && !plan.excludedHosts().contains(getFingerprint(partner))) {
            return partner.isDown() || !partner.isAwaited(round.nowNanos() - planNanos);
        }
        return partner.isDown() || (isAwaitingCopies && !partner.isAwaited(round.nowNanos() - copyStartNanos));
    }

    private Step selectExclusion(
            LoggedNetwork logged, Round round, Set<Fingerprint> lostHosts, boolean needsStartRaise) {
        StoredNetwork network = prover.getNetwork();
        InSyncSet.Plan saved = network.inSyncSet().plan();
        boolean mayContradictPlan = needsStartRaise
                || (saved != null
                        && (saved.fence() != logged.getFence() + EXCLUSION_INCREMENT
                                || !saved.excludedHosts().containsAll(lostHosts)));
        boolean retainsStandby = listOtherHosts(logged).size() > lostHosts.size();
        if (mayContradictPlan && retainsStandby) {
            // The next fence has no earlier plan.
            return selectRaise(logged, START_INCREMENT, Set.of(), lostHosts);
        }
        int increment = mayContradictPlan ? MAX_INCREMENT : EXCLUSION_INCREMENT;
        Set<Fingerprint> hosts = new HashSet<>(excludedHosts);
        hosts.addAll(lostHosts);
        InSyncSet.Plan plan = new InSyncSet.Plan(logged.getFence() + increment, Set.copyOf(hosts));
        InSyncSet planned = network.inSyncSet().merge(network.inSyncSet().withPlan(plan));
        if (!planned.equals(network.inSyncSet())) {
            planNanos = round.nowNanos();
            prover.setNetwork(network.withInSyncSet(planned));
            prover.copyToPartners();
        }
        return selectRaise(logged, increment, hosts, lostHosts);
    }

    /** A standby that lacks the set of the present fence, or its plan, would take the raise for its own exclusion. */
    private Step selectRaise(
            LoggedNetwork logged, int increment, Set<Fingerprint> newExcludedHosts, Set<Fingerprint> lostHosts) {
        plannedRaise = new FenceRaise(logged.getFence(), increment, newExcludedHosts);
        return listLaggingHosts(logged).stream().allMatch(partner -> lostHosts.contains(getFingerprint(partner)))
                ? Step.RAISE_FENCE
                : Step.WAIT;
    }

    /** Signs the planned raise, whose commands must be appended in one request. */
    List<Command> signRaise(LoggedNetwork logged) {
        return Commands.raiseFence(
                logged.directory(),
                prover.getAsn(),
                Objects.requireNonNull(logged.findKeys(prover.getNetwork())),
                logged.listStandbys().get(0),
                Objects.requireNonNull(plannedRaise).increment() / 2);
    }

    /** Call it once the log has accepted every command of the planned raise, and the mirror shows them. */
    void confirmRaise() {
        FenceRaise raise = Objects.requireNonNull(plannedRaise);
        exclusionFence = raise.fromFence() + raise.increment();
        excludedHosts.clear();
        excludedHosts.addAll(raise.excludedHosts());
    }
}
