package org.hopproof.log.replica;

import io.microraft.model.log.SnapshotChunk;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.ChainHead;
import org.hopproof.log.storage.DeferredSnapshot;
import org.hopproof.log.storage.HistoryFile;
import org.hopproof.log.wire.ReplicaStatus;
import org.hopproof.log.wire.SnapshotCodec;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;

/**
 * Copies blocks from other replicas into the history, where the hash chain checks them. Methods block. Thread-safe.
 *
 * <p>A snapshot replaces the Raft entries from which its blocks could be rebuilt. A replica therefore stores those blocks
 * before it accepts the snapshot, which keeps every block on a majority of the disks.
 */
final class HistoryFetcher {
    private final Fingerprint self;
    private final PeerConnections peers;
    private final HistoryFile history;

    HistoryFetcher(Fingerprint self, PeerConnections peers, HistoryFile history) {
        this.self = self;
        this.peers = peers;
        this.history = history;
    }

    /**
     * Stores the blocks that {@code snapshot} covers, and returns whether the snapshot may be accepted. Blocks that
     * {@code source} does not deliver come from the other voters. Those that it lacks too are not required, so that a
     * damaged history does not stop the log.
     */
    boolean fetchSnapshotHistory(SnapshotChunk snapshot, HostRecord source) throws IOException {
        long height = 0;
        if (snapshot.getIndex() > 0) {
            ChainHead head = SnapshotCodec.decodeDirectory(DeferredSnapshot.getBytes(snapshot.getOperation()))
                    .getHead();
            height = head.height();
            if (history.contradictsHead(head)) {
                history.cutAfter(height - 1);
            }
        }
        fetchBlocks(height, source);
        if (history.getHeight() < height) {
            for (Map.Entry<HostRecord, ReplicaStatus> other :
                    peers.readOtherVoters(source, self).entrySet()) {
                // Any other replica's history may predate a forced recovery.
                if (other.getValue().term() >= snapshot.getTerm()
                        && other.getValue().height() >= height) {
                    fetchBlocks(height, other.getKey());
                }
            }
        }
        history.syncFiles();
        if (history.getHeight() >= height) {
            return true;
        }
        ReplicaStatus status = PeerConnections.awaitResult(peers.readStatus(source));
        return status != null && history.getHeight() >= status.historyHeight();
    }

    /** Fetches the blocks up to {@code height} that a damaged disk lost, from those {@code replicas} that answer. */
    void repairHistory(long height, List<HostRecord> replicas) throws IOException {
        for (HostRecord replica : replicas) {
            if (!replica.fingerprint().equals(self) && history.getHeight() < height) {
                fetchBlocks(height, replica);
                history.syncFiles();
            }
        }
    }

    private void fetchBlocks(long height, HostRecord replica) throws IOException {
        long previousHeight = -1;
        while (history.getHeight() < height && history.getHeight() != previousHeight) {
            previousHeight = history.getHeight();
            List<Block> blocks = PeerConnections.awaitFetch(peers.readBlocks(replica, previousHeight + 1));
            for (Block block : blocks == null ? List.<Block>of() : blocks) {
                // Above height, the source may hold blocks that a forced recovery has dropped.
                if (block.head().height() <= height) {
                    history.appendBlock(block);
                }
            }
        }
    }
}
