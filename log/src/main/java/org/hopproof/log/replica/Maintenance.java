package org.hopproof.log.replica;

import static org.hopproof.log.replica.PeerConnections.awaitResult;

import io.microraft.MembershipChangeMode;
import io.microraft.RaftNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.HostRecord;
import org.hopproof.log.storage.Peer;
import org.hopproof.log.wire.ReplicaStatus;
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
     * Returns the voters in the newest log among {@code replicas}. A replica that was cut off during a replacement needs
     * them to accept a leader that it has never heard of.
     */
    List<HostRecord> discoverVoters(List<HostRecord> replicas) {
        List<ReplicaStatus> statuses = new ArrayList<>();
        for (CompletableFuture<ReplicaStatus> pending :
                replicas.stream().map(peers::readStatus).toList()) {
            Optional.ofNullable(awaitResult(pending)).ifPresent(statuses::add);
        }
        return statuses.stream()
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
        var listed = Peer.fromRecords(directory.getFederation().replicas());
        var missing = listed.stream()
                .filter(peer -> !members.getMembers().contains(peer))
                .toList();
        for (var peer : missing) {
            ReplicaStatus status = awaitResult(peers.readStatus(Peer.toRecord(peer)));
            if (status != null && status.state() == ReplicaStatus.State.JOINING) {
                LOGGER.info("adding replica {}", Peer.toRecord(peer).address());
                awaitResult(leader.changeMembership(
                        peer, MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER, members.getLogIndex()));
                return;
            }
        }
        var surplus = members.getMembers().stream()
                .filter(peer -> !listed.contains(peer))
                .findFirst();
        if (missing.isEmpty() && surplus.isPresent()) {
            LOGGER.info("removing replica {}", Peer.toRecord(surplus.get()).address());
            awaitResult(
                    leader.changeMembership(surplus.get(), MembershipChangeMode.REMOVE_MEMBER, members.getLogIndex()));
        }
    }
}
