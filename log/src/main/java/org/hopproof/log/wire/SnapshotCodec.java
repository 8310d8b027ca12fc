package org.hopproof.log.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.concurrent.ForkJoinTask;
import java.util.stream.IntStream;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.migration.OldSnapshots;
import org.hopproof.log.proto.LogProto;
import org.hopproof.log.register.LogState;
import org.hopproof.log.register.Register;
import org.hopproof.log.register.RegisterTable;
import org.hopproof.net.Binary;

/**
 * The encoding of a Raft snapshot. It is the directory's own snapshot, which begins with its version. If there are
 * registers, {@link #MARKER} and a {@code RegisterList} with its length precede that. It holds no ciphertext.
 */
public final class SnapshotCodec {
    private static final byte MARKER = -1;
    private static final int PART_SIZE = 1024;

    private SnapshotCodec() {}

    /** Uses several threads, since a leader waits for it if a follower needs the snapshot at once. */
    public static byte[] encodeState(LogState state) {
        ForkJoinTask<byte[]> directory = ForkJoinTask.adapt(() -> Binary.encode(state.directory()::writeTo))
                .fork();
        List<Register> registers = state.registers().listRegisters();
        byte[][] parts = IntStream.range(0, (registers.size() + PART_SIZE - 1) / PART_SIZE)
                .parallel()
                .mapToObj(part -> encodeRegisters(
                        registers.subList(part * PART_SIZE, Math.min(registers.size(), (part + 1) * PART_SIZE))))
                .toArray(byte[][]::new);
        if (parts.length == 0) {
            return directory.join();
        }
        ByteBuf list = Unpooled.wrappedBuffer(parts.length, parts);
        ByteBuf header = Unpooled.buffer().writeByte(MARKER).writeInt(list.readableBytes());
        return ByteBufUtil.getBytes(Unpooled.wrappedBuffer(header, list, Unpooled.wrappedBuffer(directory.join())));
    }

    /** The concatenation of several encoded lists is the list of all their registers. */
    private static byte[] encodeRegisters(List<Register> registers) {
        return LogProto.RegisterList.newBuilder()
                .addAllRegisters(
                        registers.stream().map(RegisterCodec::encodeRegister).toList())
                .build()
                .toByteArray();
    }

    public static LogState decodeState(byte[] snapshot) {
        return new LogState(decodeDirectory(snapshot), RegisterTable.of(decodeRegisters(snapshot)));
    }

    public static Directory decodeDirectory(byte[] snapshot) {
        return Binary.decode(snapshot, input -> {
            sliceRegisters(input);
            return Binary.decode(OldSnapshots.upgradeSnapshot(input), Directory::readFrom);
        });
    }

    /** The empty snapshot at index 0 has no registers. */
    public static List<Register> decodeRegisters(byte[] snapshot) {
        return Messages.parseMessage(LogProto.RegisterList.parser(), sliceRegisters(Unpooled.wrappedBuffer(snapshot)))
                .getRegistersList()
                .stream()
                .map(RegisterCodec::decodeRegister)
                .toList();
    }

    private static ByteBuf sliceRegisters(ByteBuf input) {
        return input.isReadable() && input.getByte(input.readerIndex()) == MARKER
                ? input.readSlice(Binary.readCount(input.skipBytes(1)))
                : Unpooled.EMPTY_BUFFER;
    }
}
