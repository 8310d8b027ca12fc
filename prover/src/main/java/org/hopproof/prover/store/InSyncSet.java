package org.hopproof.prover.store;

import static java.util.stream.Collectors.toUnmodifiableSet;

import io.netty.buffer.ByteBuf;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.hopproof.net.Binary;
import org.hopproof.net.Fingerprint;
import org.jspecify.annotations.Nullable;

/**
 * The hosts that must confirm a change of customers before it is acknowledged: all that the log binds, except the excluded
 * ones. A host that holds a valid set which names it therefore has every acknowledged change. The committer issues a set
 * for each fence. Under one fence it can only grow; to shrink it, the committer first invalidates it by raising the fence
 * by more than {@link #MAX_FENCE_LAG}. Immutable.
 *
 * @param fence the log's fence when the set was issued. If {@code hosts} is empty, the latest under which none was
 * @param hosts empty if the network has no standby, or if its committer runs version 0.3.0 or earlier
 * @param excludedHosts the hosts that only the committer may add
 * @param pendingEdits a change that takes effect once all {@code hosts} have it. A set of a later fence voids it
 * @param minFence the oldest {@code fence} that was valid when this host last found itself out of sync. It keeps a
 *     takeover from hiding that. Hosts do not merge it
 * @param plan the exclusion that the committer is about to append. Only the hosts that it retains keep it
 * @param isRestored whether the operator has restored this copy from a backup, and no host has shown it to be outdated.
 *     Hosts do not merge it
 * @param wasCommitter whether the host was the committer when it saved this copy, or took its backup. Hosts do not merge it
 */
public record InSyncSet(
        int fence,
        Set<Fingerprint> hosts,
        Set<Fingerprint> excludedHosts,
        CustomerEdits pendingEdits,
        int minFence,
        @Nullable Plan plan,
        boolean isRestored,
        boolean wasCommitter) {
    /** A takeover raises the fence by 1 and a committer's start by 2, and neither invalidates the set. */
    public static final int MAX_FENCE_LAG = 2;

    public static final InSyncSet NONE = createEmpty(0);

    /** The guarantee that the set of {@code fence} excludes no other hosts than {@code excludedHosts}. */
    public record Plan(int fence, Set<Fingerprint> excludedHosts) {
        private static @Nullable Plan merge(@Nullable Plan first, @Nullable Plan second) {
            if (first == null || second == null) {
                return first == null ? second : first;
            }
            if (first.fence != second.fence) {
                return first.fence > second.fence ? first : second;
            }
            return new Plan(
                    first.fence,
                    first.excludedHosts.stream()
                            .filter(second.excludedHosts::contains)
                            .collect(toUnmodifiableSet()));
        }
    }

    /** Returns the record that no committer has issued a set up to {@code fence}. */
    public static InSyncSet createEmpty(int fence) {
        return create(fence, Set.of(), Set.of(), CustomerEdits.NONE);
    }

    public static InSyncSet create(
            int fence, Set<Fingerprint> hosts, Set<Fingerprint> excludedHosts, CustomerEdits pendingEdits) {
        return new InSyncSet(fence, Set.copyOf(hosts), Set.copyOf(excludedHosts), pendingEdits, 0, null, false, false);
    }

    /** Returns whether {@code host}, which stores this set, has every change that was acknowledged up to {@code loggedFence}. */
    public boolean includesHost(Fingerprint host, int loggedFence, boolean isCommitter) {
        return (hosts.isEmpty() || hosts.contains(host))
                && fence >= minFence
                && (isCommitter ? !isRestored : fence >= loggedFence - MAX_FENCE_LAG);
    }

    public boolean hasPendingEdits() {
        return !pendingEdits.versions().isEmpty();
    }

    public InSyncSet withPendingEdits(CustomerEdits edits) {
        return new InSyncSet(fence, hosts, excludedHosts, edits, minFence, plan, isRestored, wasCommitter);
    }

    public InSyncSet withPlan(@Nullable Plan newPlan) {
        return new InSyncSet(fence, hosts, excludedHosts, pendingEdits, minFence, newPlan, isRestored, wasCommitter);
    }

    public InSyncSet withRestored(boolean isFromBackup) {
        return new InSyncSet(fence, hosts, excludedHosts, pendingEdits, minFence, plan, isFromBackup, wasCommitter);
    }

    /** Returns this set with the present role of its host, unless it is empty or still describes a backup. */
    public InSyncSet recordRole(boolean isCommitter) {
        return hosts.isEmpty() || isRestored
                ? this
                : new InSyncSet(fence, hosts, excludedHosts, pendingEdits, minFence, plan, false, isCommitter);
    }

    /**
     * Returns this set as {@code restore} saves it. A host that was out of sync at its backup stays so.
     *
     * @param secrets those of the backup. If they list a standby, an empty set is of version 0.3.0 or earlier
     */
    public InSyncSet markRestored(NetworkSecrets secrets) {
        return withRestored((!hosts.isEmpty() || secrets.hosts().size() > 1) && fence >= minFence);
    }

    /** Returns this set with those of {@code addedHosts} that it does not exclude. */
    public InSyncSet addHosts(Collection<Fingerprint> addedHosts) {
        Set<Fingerprint> newHosts = computeUnion(hosts, computeDifference(addedHosts, excludedHosts));
        return new InSyncSet(fence, newHosts, excludedHosts, pendingEdits, minFence, plan, isRestored, wasCommitter);
    }

    /**
     * Returns the set that {@code host} may assume at {@code loggedFence}: the planned one if the log has reached exactly
     * its fence, and this one otherwise.
     */
    public InSyncSet applyPlan(Fingerprint host, int loggedFence) {
        if (plan == null) {
            return this;
        }
        if (plan.excludedHosts().contains(host) || fence < minFence || !hosts.contains(host)) {
            return withPlan(null);
        }
        return plan.fence() != loggedFence
                ? this
                : new InSyncSet(
                        loggedFence,
                        computeDifference(hosts, plan.excludedHosts()),
                        plan.excludedHosts(),
                        pendingEdits,
                        minFence,
                        null,
                        isRestored,
                        wasCommitter);
    }

    /** Returns this set without its pending edits if {@code confirmedEdits} include them. */
    public InSyncSet dropConfirmed(CustomerEdits confirmedEdits) {
        return hasPendingEdits() && confirmedEdits.includes(pendingEdits) ? withPendingEdits(CustomerEdits.NONE) : this;
    }

    public InSyncSet raiseMinFence(int newMinFence) {
        return hosts.isEmpty()
                ? this
                : new InSyncSet(
                        fence,
                        hosts,
                        excludedHosts,
                        pendingEdits,
                        Math.max(minFence, newMinFence),
                        plan,
                        isRestored,
                        wasCommitter);
    }

    /** Follows a forced recovery that has lowered the log's fence, so that later sets outrank this one. */
    public InSyncSet limitFence(int loggedFence) {
        if (fence <= loggedFence && minFence <= loggedFence) {
            return this;
        }
        int newMinFence = Math.min(minFence, loggedFence);
        int newFence = Math.min(fence, fence < minFence ? newMinFence - 1 : loggedFence);
        return new InSyncSet(newFence, hosts, excludedHosts, pendingEdits, newMinFence, null, isRestored, wasCommitter);
    }

    /** Returns the set of the later fence, or the union if the fences are equal. */
    public InSyncSet merge(InSyncSet other) {
        if (other.hosts.isEmpty() || other.fence < fence) {
            return this;
        }
        if (other.fence > fence || hosts.isEmpty()) {
            return new InSyncSet(
                    other.fence,
                    other.hosts,
                    other.excludedHosts,
                    other.pendingEdits,
                    minFence,
                    other.plan,
                    isRestored,
                    wasCommitter);
        }
        Set<Fingerprint> newHosts = computeUnion(hosts, other.hosts);
        return new InSyncSet(
                fence,
                newHosts,
                computeDifference(computeUnion(excludedHosts, other.excludedHosts), newHosts),
                pendingEdits.merge(other.pendingEdits),
                minFence,
                Plan.merge(plan, other.plan),
                isRestored,
                wasCommitter);
    }

    private static Set<Fingerprint> computeUnion(Set<Fingerprint> first, Set<Fingerprint> second) {
        return Stream.concat(first.stream(), second.stream()).collect(toUnmodifiableSet());
    }

    private static Set<Fingerprint> computeDifference(Collection<Fingerprint> first, Set<Fingerprint> second) {
        return first.stream().filter(host -> !second.contains(host)).collect(toUnmodifiableSet());
    }

    void writeTo(ByteBuf output) {
        writeHosts(hosts, output.writeInt(fence));
        writeHosts(excludedHosts, output);
        pendingEdits.writeTo(output);
        Binary.writeOptional(
                output.writeInt(minFence),
                plan,
                (value, target) -> writeHosts(value.excludedHosts(), target.writeInt(value.fence())));
        output.writeBoolean(isRestored).writeBoolean(wasCommitter);
    }

    private static void writeHosts(Set<Fingerprint> fingerprints, ByteBuf output) {
        Binary.writeList(output, List.copyOf(fingerprints), (host, target) -> target.writeBytes(host.toBytes()));
    }

    static InSyncSet readFrom(ByteBuf input) {
        return new InSyncSet(
                input.readInt(),
                readHosts(input),
                readHosts(input),
                CustomerEdits.readFrom(input),
                input.readInt(),
                Binary.readOptional(input, source -> new Plan(source.readInt(), readHosts(source))),
                input.readBoolean(),
                input.readBoolean());
    }

    private static Set<Fingerprint> readHosts(ByteBuf input) {
        return Set.copyOf(Binary.readList(input, Binary::readFingerprint));
    }
}
