package org.hopproof.log.replica;

import static org.hopproof.log.replica.PeerConnections.awaitResult;

import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.storage.Peer;
import org.hopproof.log.wire.ReplicaStatus;
import org.hopproof.net.HostRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's background work. Each step blocks, gives up on failure and is tried again later. One thread only. */
final class Maintenance {
    private static final Logger LOGGER = LoggerFactory.getLogger(Maintenance.class);

    private final PeerConnections peers;

    Maintenance(PeerConnections peers) {
        this.peers = peers;
    }

    /**
     * Returns the voters in the newest log among {@code replicas}. A replica that was down or cut off during a replacement needs
     * them to accept a leader that it has never heard of.
     */
    List<HostRecord> discoverVoters(List<HostRecord> replicas) {
        return peers.readStatuses(replicas).values().stream()
                .max(Comparator.comparingInt(ReplicaStatus::lastLogTerm).thenComparingLong(ReplicaStatus::lastLogIndex))
                .map(ReplicaStatus::voters)
                .orElse(List.of());
    }

    /**
     * On the leader, moves the Raft configuration one step towards the replica list in {@code directory}: it adds each
     * new replica once that has recovered, and only then removes one.
     */
    void reconcileVoters(RaftNode leader, Directory directory) {
        if (directory.getReplicaRevision() == 0) {
            return;
        }
        var members = leader.getCommittedMembers();
        List<HostRecord> voters = Peer.toRecords(members.getMembers());
        List<HostRecord> listed = directory.getFederation().replicas();
        List<HostRecord> missing = subtractReplicas(listed, voters);
        List<HostRecord> surplus = subtractReplicas(voters, listed);
        if (missing.isEmpty() && surplus.isEmpty()) {
            return;
        }
        boolean isAddition = !missing.isEmpty();
        Optional<HostRecord> subject = isAddition
                ? findRunning(missing).stream().findFirst()
                : selectRemoval(voters, surplus, Peer.toRecord(leader.getLocalEndpoint()));
        subject.ifPresent(replica -> {
            LOGGER.info("{} replica {}", isAddition ? "adding" : "removing", replica.address());
            awaitResult(leader.changeMembership(
                    new Peer(replica),
                    isAddition ? MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER : MembershipChangeMode.REMOVE_MEMBER,
                    members.getLogIndex()));
        });
    }

    /** Prefers a replica that is down, and takes the leader last. A majority of the remaining voters must be running. */
    private Optional<HostRecord> selectRemoval(List<HostRecord> voters, List<HostRecord> surplus, HostRecord leader) {
        // Behind NAT, the leader may not reach its own address.
        List<HostRecord> others = subtractReplicas(voters, List.of(leader));
        List<HostRecord> down = subtractReplicas(others, findRunning(others));
        List<HostRecord> running = subtractReplicas(voters, down);
        return surplus.stream()
                .min(Comparator.<HostRecord, Boolean>comparing(running::contains)
                        .thenComparing(replica -> replica.fingerprint().equals(leader.fingerprint())))
                .filter(replica ->
                        2 * subtractReplicas(running, List.of(replica)).size() > voters.size() - 1);
    }

    /**
     * Returns the replicas that can acknowledge entries. A new one need not be {@code JOINING}: its log may hold an
     * addition that was never committed, or end before its earlier removal.
     */
    private List<HostRecord> findRunning(List<HostRecord> replicas) {
        return peers.readStatuses(replicas).entrySet().stream()
                .filter(entry -> entry.getValue().state() != ReplicaStatus.State.RECOVERING
                        && entry.getValue().state() != ReplicaStatus.State.STOPPED)
                .map(Map.Entry::getKey)
                .toList();
    }

    private static List<HostRecord> subtractReplicas(List<HostRecord> replicas, List<HostRecord> excluded) {
        List<RaftEndpoint> excludedPeers = Peer.fromRecords(excluded);
        return replicas.stream()
                .filter(replica -> !excludedPeers.contains(new Peer(replica)))
                .toList();
    }
}
