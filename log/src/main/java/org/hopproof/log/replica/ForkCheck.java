package org.hopproof.log.replica;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.ChainHead;
import org.hopproof.net.HostRecord;

/**
 * Compares a replica's chain head with the other voters'. Raft compares only terms and indexes, so it does not notice a
 * snapshot with wrong content, such as release 0.3.0 stored after a failed write. Blocks; one thread only.
 */
final class ForkCheck {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final PeerConnections peers;
    private long lastCheckNanos = System.nanoTime() - INTERVAL_NANOS;
    private long confirmedHeight;

    ForkCheck(PeerConnections peers) {
        this.peers = peers;
    }

    /**
     * Returns whether a majority of {@code voters} agrees on another block at the height of {@code head}. Only replicas
     * that have applied that height in {@code term} count: another one's history may predate a forced recovery.
     */
    boolean isOutvoted(ChainHead head, int term, List<HostRecord> voters) {
        if (head.height() == confirmedHeight || System.nanoTime() - lastCheckNanos < INTERVAL_NANOS) {
            return false;
        }
        Map<ChainHead, Integer> counts = new HashMap<>();
        peers.readStatuses(voters).forEach((voter, status) -> {
            if (status.isReady() && status.term() == term && status.height() >= head.height()) {
                List<Block> blocks = PeerConnections.awaitResult(peers.readBlocks(voter, head.height()));
                if (blocks != null && !blocks.isEmpty()) {
                    counts.merge(blocks.get(0).head(), 1, Integer::sum);
                }
            }
        });
        lastCheckNanos = System.nanoTime();
        counts.values().removeIf(count -> 2 * count <= voters.size());
        if (counts.containsKey(head)) {
            confirmedHeight = head.height();
            return false;
        }
        return !counts.isEmpty();
    }
}
