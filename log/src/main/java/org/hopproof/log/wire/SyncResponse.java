package org.hopproof.log.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.Map;
import org.hopproof.log.directory.ChainHead;
import org.hopproof.log.proto.LogProto;
import org.hopproof.log.register.RegisterRead;
import org.hopproof.net.Binary;

/**
 * The response to a {@link SyncRequest}, all as of one position in the log. It is encoded as a {@code SyncHeader}, the
 * snapshot and the deltas, the first two with their lengths.
 *
 * @param isConfirmed whether the request's digest matches, and {@code reads} has every queried register that differs
 */
public record SyncResponse(DirectoryUpdate update, boolean isConfirmed, Map<Integer, RegisterRead> reads) {
    /** Returns the encoding without copying the snapshot or the deltas. */
    public ByteBuf toBuffer() {
        LogProto.SyncHeader.Builder header = LogProto.SyncHeader.newBuilder()
                .setAncestor(encodeHead(update.ancestor()))
                .setHead(encodeHead(update.head()))
                .setIsConfirmed(isConfirmed);
        reads.forEach((asn, read) -> header.addReads(RegisterCodec.encodeRead(asn, read)));
        byte[] prefix = Binary.encode(output -> {
            Binary.writeBytes(output, header.build().toByteArray());
            output.writeInt(update.snapshot().length);
        });
        return Unpooled.wrappedBuffer(
                Unpooled.wrappedBuffer(prefix, update.snapshot()),
                update.deltas().duplicate());
    }

    /** Returns the response that sends a client to relays. {@code relays} is an encoded {@code HostRelays}. */
    public static ByteBuf encodeRedirect(byte[] relays) {
        byte[] header = LogProto.SyncHeader.newBuilder()
                .setRedirect(Messages.wrapBytes(relays))
                .build()
                .toByteArray();
        return Unpooled.wrappedBuffer(Binary.encode(output -> Binary.writeBytes(output, header)));
    }

    /** Returns the argument of {@link #encodeRedirect}, or nothing for any other response. It consumes no input. */
    public static byte[] findRedirect(ByteBuf input) {
        return readHeader(input.duplicate()).getRedirect().toByteArray();
    }

    private static LogProto.SyncHeader readHeader(ByteBuf input) {
        return Messages.parseMessage(LogProto.SyncHeader.parser(), input.readSlice(Binary.readCount(input)));
    }

    /** The result refers to the memory of {@code input}. */
    public static SyncResponse readFrom(ByteBuf input) {
        LogProto.SyncHeader header = readHeader(input);
        Map<Integer, RegisterRead> reads = new HashMap<>();
        header.getReadsList().forEach(read -> reads.put(read.getAsn(), RegisterCodec.decodeRead(read)));
        DirectoryUpdate update = new DirectoryUpdate(
                decodeHead(header.getAncestor()),
                decodeHead(header.getHead()),
                Binary.readBytes(input),
                input.readSlice(input.readableBytes()));
        return new SyncResponse(update, header.getIsConfirmed(), reads);
    }

    private static LogProto.ChainHead encodeHead(ChainHead head) {
        return LogProto.ChainHead.newBuilder()
                .setHeight(head.height())
                .setHash(Messages.wrapBytes(head.hash()))
                .build();
    }

    private static ChainHead decodeHead(LogProto.ChainHead message) {
        return new ChainHead(message.getHeight(), message.getHash().toByteArray());
    }
}
