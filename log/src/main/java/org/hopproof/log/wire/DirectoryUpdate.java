package org.hopproof.log.wire;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.ChainHead;
import org.hopproof.net.Binary;

/**
 * What takes a mirror from its head to a replica's. The bytes are the same for every client at one height.
 *
 * @param ancestor the replica's head at the client's height, or its newest if that is lower; on a fork or a rollback it
 *     differs from the client's
 * @param snapshot an encoded directory to start from, or empty to start from the client's
 * @param deltas the concatenated {@link Block.Delta}s that lead to {@code head}; readers use a duplicate of the buffer
 */
public record DirectoryUpdate(ChainHead ancestor, ChainHead head, byte[] snapshot, ByteBuf deltas) {
    public List<Block.Delta> decodeDeltas() {
        return Binary.decode(deltas.duplicate(), input -> {
            List<Block.Delta> decoded = new ArrayList<>();
            while (input.isReadable()) {
                decoded.add(Block.Delta.readFrom(input));
            }
            return decoded;
        });
    }
}
