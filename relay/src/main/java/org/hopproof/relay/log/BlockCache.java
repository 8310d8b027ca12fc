package org.hopproof.relay.log;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.ChainHead;
import org.hopproof.log.head.RecentDeltas;
import org.hopproof.log.head.RelayMethod;
import org.hopproof.log.proto.HeadProto;
import org.hopproof.log.wire.Messages;
import org.jspecify.annotations.Nullable;

/** The recent blocks, as they arrive with the replies of several replicas. They are never decoded. Not thread-safe. */
final class BlockCache {
    /** No chain has this head, so a replica sends all of its recent blocks. */
    private RecentDeltas deltas = RecentDeltas.createEmpty(new ChainHead(0, new byte[0]));

    ChainHead getHead() {
        return deltas.getHead();
    }

    /** Returns whether a host can continue from {@code head} with these blocks, now or once later ones have arrived. */
    boolean canExtend(ChainHead head) {
        return deltas.containsHead(head) || head.height() > getHead().height();
    }

    /**
     * Adds the {@code encoded} deltas that follow {@code start}, and returns the height after them. Unless they overlap the
     * cached ones, as after a forced recovery or a long pause, they replace them.
     */
    long addBlocks(ChainHead start, ByteString encoded) {
        List<Block.Delta> received = new ArrayList<>();
        List<ChainHead> heads = new ArrayList<>(List.of(start));
        for (ByteBuf input = Unpooled.wrappedBuffer(encoded.asReadOnlyByteBuffer()); input.isReadable(); ) {
            Block.Delta delta = Block.Delta.readFrom(input);
            heads.add(delta.extendHead(heads.get(received.size())));
            received.add(delta);
        }
        ChainHead end = heads.get(received.size());
        if (!deltas.containsHead(end)) {
            int first = heads.indexOf(getHead());
            if (first < 0) {
                first = 0;
                deltas = RecentDeltas.createEmpty(start);
            }
            for (int index = first; index < received.size(); index++) {
                deltas = deltas.withBlock(received.get(index), heads.get(index + 1));
            }
        }
        return end.height();
    }

    /**
     * Returns an encoded {@code BlockPage} that shares the cache's array. Copies that wait for a congested link would outlive a collection,
     * and grow the heap by all bytes sent. The page starts later than {@code startHeight} if the cache does, and the host may have the blocks between.
     */
    @Nullable
    ByteBuf findPage(long startHeight, long endHeight) {
        long height = Math.max(startHeight, deltas.getFirstHeight());
        ByteBuf page = startHeight < height - RelayMethod.MAX_REPEATED_BLOCK_COUNT
                ? null
                : deltas.findPage(height, endHeight, RelayMethod.PAGE_LENGTH);
        return page == null
                ? null
                : Messages.encodeWithField(
                        HeadProto.BlockPage.newBuilder().setStartHeight(height).build(),
                        HeadProto.BlockPage.DELTAS_FIELD_NUMBER,
                        page);
    }
}
