package org.hopproof.log.replica;

import io.microraft.MembershipChangeMode;
import io.microraft.RaftNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.hopproof.log.directory.Binary;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.HostRecord;
import org.hopproof.log.storage.HistoryFile;
import org.hopproof.log.storage.Peer;
import org.hopproof.log.wire.Method;
import org.hopproof.log.wire.ReplicaStatus;
import org.hopproof.net.Fingerprint;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's background work. Each step blocks, gives up on failure and is tried again later. One thread only. */
final class Maintenance {
    private static final Logger LOGGER = LoggerFactory.getLogger(Maintenance.class);
    private static final long STEP_TIMEOUT_SECONDS = 30;

    private final Fingerprint self;
    private final PeerConnections peers;
    private final HistoryFile history;

    Maintenance(Fingerprint self, PeerConnections peers, HistoryFile history) {
        this.self = self;
        this.peers = peers;
        this.history = history;
    }

    /** Fetches the blocks up to {@code height} that a snapshot skipped or a disk lost. The hash chain checks them. */
    void repairHistory(long height, List<HostRecord> replicas) throws IOException, InterruptedException {
        for (HostRecord replica : replicas) {
            long previousHeight = -1;
            while (!replica.fingerprint().equals(self)
                    && history.getHeight() < height
                    && history.getHeight() > previousHeight) {
                previousHeight = history.getHeight();
                byte[] request = Binary.encode(output -> output.writeLong(history.getHeight() + 1));
                List<Block> blocks = awaitResult(peers.getConnection(replica)
                        .call(Method.READ_BLOCKS, request, input -> Binary.readList(input, Block::readFrom)));
                for (Block block : blocks == null ? List.<Block>of() : blocks) {
                    history.appendBlock(block);
                }
                history.syncFiles();
            }
        }
    }

    /**
     * Returns the voters in the newest log among {@code replicas}. A replica that was cut off during a replacement needs
     * them to accept a leader that it has never heard of.
     */
    List<HostRecord> discoverVoters(List<HostRecord> replicas) throws InterruptedException {
        List<ReplicaStatus> statuses = new ArrayList<>();
        for (CompletableFuture<ReplicaStatus> pending :
                replicas.stream().map(this::readStatus).toList()) {
            Optional.ofNullable(awaitResult(pending)).ifPresent(statuses::add);
        }
        return statuses.stream()
                .max(Comparator.comparingInt(ReplicaStatus::lastLogTerm).thenComparingLong(ReplicaStatus::lastLogIndex))
                .map(ReplicaStatus::voters)
                .orElse(List.of());
    }

    private CompletableFuture<ReplicaStatus> readStatus(HostRecord replica) {
        return peers.getConnection(replica).call(Method.STATUS, new byte[0], ReplicaStatus::readFrom);
    }

    /**
     * On the leader, moves the Raft configuration one step towards the replica list in {@code directory}: it adds each
     * new replica once that has recovered, and only then removes one.
     */
    void reconcileVoters(RaftNode leader, Directory directory) throws InterruptedException {
        if (directory.getReplicaRevision() == 0) {
            return;
        }
        var members = leader.getCommittedMembers();
        var listed = Peer.fromRecords(directory.getFederation().replicas());
        var missing = listed.stream()
                .filter(peer -> !members.getMembers().contains(peer))
                .toList();
        for (var peer : missing) {
            ReplicaStatus status = awaitResult(readStatus(Peer.toRecord(peer)));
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

    private static <T> @Nullable T awaitResult(CompletableFuture<T> step) throws InterruptedException {
        try {
            return step.get(STEP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (ExecutionException | TimeoutException e) {
            LOGGER.debug("a maintenance step failed: {}", e.toString());
            return null;
        }
    }
}
