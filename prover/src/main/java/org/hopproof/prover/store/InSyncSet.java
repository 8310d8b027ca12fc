package org.hopproof.prover.store;

import io.netty.buffer.ByteBuf;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.hopproof.log.directory.Binary;
import org.hopproof.net.Fingerprint;

/**
 * The hosts that must confirm a change of customers before it is acknowledged. A host that holds a valid set which names
 * it therefore has every acknowledged change. Only the committer issues a set. Under one fence it can only grow; to
 * shrink it, the committer first invalidates it by raising the fence by more than {@link #MAX_FENCE_LAG}. Immutable.
 *
 * @param fence the log's fence when the set was issued
 * @param hosts empty if the network has no standby, or if its committer runs version 0.3.0 or earlier
 * @param pendingEdits a change that takes effect once all {@code hosts} have it. A set of a later fence voids it
 * @param minFence the oldest {@code fence} that was valid when this host last found itself out of sync. It keeps a
 *     takeover from hiding that. Hosts do not merge it
 * @param plannedFence the fence after the exclusion that this host is about to append, or 0. A committer that crashes
 *     before it saves the next set has it, and an old disk does not. Hosts do not merge it
 */
public record InSyncSet(int fence, Set<Fingerprint> hosts, CustomerEdits pendingEdits, int minFence, int plannedFence) {
    /** A takeover raises the fence by 1 and a committer's start by 2, and neither invalidates the set. */
    public static final int MAX_FENCE_LAG = 2;

    public static final InSyncSet NONE = new InSyncSet(0, Set.of(), CustomerEdits.NONE, 0, 0);

    /** Returns whether {@code host}, which stores this set, has every change that was acknowledged up to {@code loggedFence}. */
    public boolean includesHost(Fingerprint host, int loggedFence, boolean isCommitter) {
        return hosts.isEmpty()
                || (hosts.contains(host) && fence >= minFence && (isCommitter || fence >= loggedFence - MAX_FENCE_LAG));
    }

    public boolean hasPendingEdits() {
        return !pendingEdits.versions().isEmpty();
    }

    public InSyncSet withPendingEdits(CustomerEdits edits) {
        return new InSyncSet(fence, hosts, edits, minFence, plannedFence);
    }

    public InSyncSet withPlannedFence(int newPlannedFence) {
        return new InSyncSet(fence, hosts, pendingEdits, minFence, newPlannedFence);
    }

    /** Returns this set without its pending edits if {@code confirmedEdits} include them. */
    public InSyncSet dropConfirmed(CustomerEdits confirmedEdits) {
        return hasPendingEdits() && confirmedEdits.includes(pendingEdits) ? withPendingEdits(CustomerEdits.NONE) : this;
    }

    public InSyncSet raiseMinFence(int newMinFence) {
        return hosts.isEmpty()
                ? this
                : new InSyncSet(fence, hosts, pendingEdits, Math.max(minFence, newMinFence), plannedFence);
    }

    /** Follows a forced recovery that has lowered the log's fence, so that later sets outrank this one. */
    public InSyncSet limitFence(int loggedFence) {
        if (fence <= loggedFence && minFence <= loggedFence) {
            return this;
        }
        int newMinFence = Math.min(minFence, loggedFence);
        return new InSyncSet(
                Math.min(fence, fence < minFence ? newMinFence - 1 : loggedFence), hosts, pendingEdits, newMinFence, 0);
    }

    /** Returns the set of the later fence, or the union if the fences are equal. */
    public InSyncSet merge(InSyncSet other) {
        if (other.hosts.isEmpty() || (other.fence < fence && !hosts.isEmpty())) {
            return this;
        }
        if (other.fence > fence || hosts.isEmpty()) {
            return new InSyncSet(other.fence, other.hosts, other.pendingEdits, minFence, plannedFence);
        }
        Set<Fingerprint> union = new HashSet<>(hosts);
        union.addAll(other.hosts);
        return new InSyncSet(fence, Set.copyOf(union), pendingEdits.merge(other.pendingEdits), minFence, plannedFence);
    }

    void writeTo(ByteBuf output) {
        output.writeInt(fence);
        Binary.writeList(output, List.copyOf(hosts), (host, target) -> target.writeBytes(host.toBytes()));
        pendingEdits.writeTo(output);
        output.writeInt(minFence);
        output.writeInt(plannedFence);
    }

    static InSyncSet readFrom(ByteBuf input) {
        return new InSyncSet(
                input.readInt(),
                Set.copyOf(Binary.readList(input, Binary::readFingerprint)),
                CustomerEdits.readFrom(input),
                input.readInt(),
                input.readInt());
    }
}
