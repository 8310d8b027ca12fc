package org.hopproof.log.head;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.hopproof.core.BadInputException;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.ChainHead;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.DirectoryEditor;
import org.hopproof.log.directory.StateHasher;
import org.hopproof.log.wire.DirectoryUpdate;
import org.hopproof.net.Binary;

/** Decodes directories from a relay's or a replica's bytes. A benchmark overrides it, so that the hosts in one process share the results. */
public class DirectoryBuilder {
    /** Collects one snapshot. */
    public interface SnapshotDecoder {
        void addChunk(ByteBuf chunk);

        Directory decodeSnapshot();
    }

    /** Returns the directory at the head of {@code update}. The caller has checked that {@code known} is at its ancestor. */
    public final Directory applyUpdate(Directory known, DirectoryUpdate update) {
        Directory base = known;
        if (update.snapshot().length > 0) {
            SnapshotDecoder decoder = createDecoder(known);
            decoder.addChunk(Unpooled.wrappedBuffer(update.snapshot()));
            base = decoder.decodeSnapshot();
        }
        List<Block.Delta> deltas = update.decodeDeltas();
        ChainHead head = base.getHead();
        for (Block.Delta delta : deltas) {
            head = delta.extendHead(head);
        }
        if (!head.equals(update.head())) {
            throw new BadInputException("the blocks lead to " + head + ", not to the stated head " + update.head());
        }
        return deltas.isEmpty() ? base : applyBlocks(base, deltas, head);
    }

    /** The caller has checked that {@code deltas} lead from {@code base} to {@code head}. */
    public Directory applyBlocks(Directory base, List<Block.Delta> deltas, ChainHead head) {
        DirectoryEditor editor = new DirectoryEditor(base);
        deltas.forEach(editor::applyBlock);
        return editor.build();
    }

    /** Returns a block with the bytes of {@code delta}, which follows {@code height} and is kept until its head is reached. */
    public Block.Delta shareBlock(long height, Block.Delta delta) {
        return delta;
    }

    public SnapshotDecoder createDecoder(Directory known) {
        CompositeByteBuf chunks = Unpooled.compositeBuffer(Integer.MAX_VALUE);
        return new SnapshotDecoder() {
            @Override
            public void addChunk(ByteBuf chunk) {
                chunks.addComponent(true, chunk);
            }

            @Override
            public Directory decodeSnapshot() {
                return Binary.decode(chunks, known::readSuccessor);
            }
        };
    }

    public byte[] computeDigest(Directory directory) {
        return new StateHasher().computeDigest(directory);
    }
}
