package org.hopproof.log.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.core.BadInputException;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.ChainHead;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.DirectoryEditor;
import org.hopproof.net.Binary;

/**
 * What takes a client from its head to the replica's.
 *
 * @param ancestor the replica's head at the client's height, or its newest if that is lower; on a fork or a rollback it
 *     differs from the client's
 * @param snapshot an encoded directory to start from, or empty to start from the client's
 * @param deltas the encoded {@link Block.Delta}s that lead to {@code head}
 */
public record SyncResponse(ChainHead ancestor, ChainHead head, byte[] snapshot, List<byte[]> deltas) {
    /** Returns the encoding without copying the snapshot or the deltas. */
    public ByteBuf toBuffer() {
        List<byte[]> parts = new ArrayList<>(deltas.size() + 3);
        parts.add(Binary.encode(output -> {
            ancestor.writeTo(output);
            head.writeTo(output);
            Binary.writeList(output, deltas, (delta, buffer) -> buffer.writeInt(delta.length));
            output.writeInt(snapshot.length);
        }));
        parts.add(snapshot);
        parts.addAll(deltas);
        return Unpooled.wrappedBuffer(parts.size(), parts.toArray(byte[][]::new));
    }

    public static SyncResponse readFrom(ByteBuf input) {
        ChainHead ancestor = ChainHead.readFrom(input);
        ChainHead head = ChainHead.readFrom(input);
        List<Integer> lengths = Binary.readList(input, Binary::readCount);
        byte[] snapshot = Binary.readBytes(input);
        return new SyncResponse(
                ancestor,
                head,
                snapshot,
                lengths.stream().map(length -> Binary.readFixed(input, length)).toList());
    }

    /** Returns the directory at {@code head}. The caller has checked that {@code known} is at {@code ancestor}. */
    public Directory applyTo(Directory known) {
        DirectoryEditor editor =
                new DirectoryEditor(snapshot.length == 0 ? known : Binary.decode(snapshot, known::readSuccessor));
        deltas.forEach(delta -> editor.applyBlock(Binary.decode(delta, Block.Delta::readFrom)));
        if (!editor.getHead().equals(head)) {
            throw new BadInputException("the blocks lead to " + editor.getHead() + ", not to the stated head " + head);
        }
        return editor.build();
    }
}
