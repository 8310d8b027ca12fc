package org.hopproof.log.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.hopproof.log.directory.Directory;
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

    private SnapshotCodec() {}

    public static byte[] encodeState(LogState state) {
        LogProto.RegisterList.Builder registers = LogProto.RegisterList.newBuilder();
        state.registers()
                .listRegisters()
                .forEach(register -> registers.addRegisters(RegisterCodec.encodeRegister(register)));
        return Binary.encode(output -> {
            if (registers.getRegistersCount() > 0) {
                Binary.writeBytes(output.writeByte(MARKER), registers.build().toByteArray());
            }
            state.directory().writeTo(output);
        });
    }

    public static LogState decodeState(byte[] snapshot) {
        return new LogState(decodeDirectory(snapshot), RegisterTable.of(decodeRegisters(snapshot)));
    }

    public static Directory decodeDirectory(byte[] snapshot) {
        return Binary.decode(snapshot, input -> {
            sliceRegisters(input);
            return Directory.readFrom(input);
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
