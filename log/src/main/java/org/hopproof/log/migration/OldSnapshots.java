package org.hopproof.log.migration;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.hopproof.net.Binary;

/**
 * Rewrites a directory's snapshot of version 1 (release 0.1.0) or 2 (0.2.0 to 0.4.0) as one of version 4. It copies fields and checks none, which the reader
 * of version 4 does.
 *
 * <ul>
 *   <li>Version 2 added routes, relays, slots for standbys and the security sequence number.
 *   <li>Version 4 added the feature level, the shapes, and a shape's number beside each root.
 * </ul>
 */
public final class OldSnapshots {
    private static final int TARGET_VERSION = 4;
    private static final int FIRST_FEATURE_LEVEL = 1;
    private static final int KEY_LENGTH = 32;
    private static final int NO_HOST = -1;
    private static final int FORMAT_1_SHAPE = -1;

    private final ByteBuf input;
    private final ByteBuf output = Unpooled.buffer();
    private final int version;

    private OldSnapshots(ByteBuf input) {
        this.input = input;
        version = input.readByte();
    }

    /** Consumes {@code input} and returns the rewritten snapshot, or returns {@code input} if its version is not an old one. */
    public static ByteBuf upgradeSnapshot(ByteBuf input) {
        int version = input.getByte(input.readerIndex());
        return version == 1 || version == 2 ? new OldSnapshots(input).copySnapshot() : input;
    }

    private ByteBuf copySnapshot() {
        output.writeByte(TARGET_VERSION).writeInt(FIRST_FEATURE_LEVEL);
        copyBytes(KEY_LENGTH + Integer.BYTES);
        copyList(this::copyHostRecord);
        copyBytes(Long.BYTES + KEY_LENGTH);
        copyList(version == 1 ? this::copyVersionOneHost : this::copyHost);
        if (version == 1) {
            writeEmptyTable();
        } else {
            copyBytes(Integer.BYTES);
            copyList(this::copyRelay);
        }
        copyList(this::copyNetwork);
        writeEmptyTable();
        return output;
    }

    /** The tables of relays and of shapes are each a revision and a list. */
    private void writeEmptyTable() {
        output.writeInt(0).writeInt(0);
    }

    private void copyHostRecord() {
        copyAddress();
        copyBytes(KEY_LENGTH);
    }

    private void copyVersionOneHost() {
        byte[] address = Binary.readBytes(input);
        copyBytes(KEY_LENGTH);
        Binary.writeBytes(output.writeBoolean(true), address);
        copyBytes(Long.BYTES);
        output.writeInt(0).writeBoolean(false);
    }

    private void copyHost() {
        copyBytes(KEY_LENGTH);
        if (copyFlag()) {
            copyAddress();
        }
        copyBytes(Long.BYTES + Integer.BYTES);
        if (copyFlag()) {
            copyBytes(KEY_LENGTH);
            copyBytes(1 + Integer.BYTES * input.getUnsignedByte(input.readerIndex()));
        }
    }

    private void copyRelay() {
        if (copyFlag()) {
            copyHostRecord();
            copyFlag();
        }
    }

    private void copyNetwork() {
        copyBytes(Integer.BYTES);
        int revision = input.readInt();
        output.writeInt(revision);
        if (revision == 0) {
            return;
        }
        boolean isMember = copyFlag();
        boolean hasRoot = copyFlag();
        copyBytes(Integer.BYTES + (isMember ? 2 * KEY_LENGTH : 0));
        if (version == 1) {
            // The hosts, the committer's slot, the fence, the bindings and the takeovers.
            output.writeInt(input.readInt()).writeInt(NO_HOST).writeInt(NO_HOST);
            output.writeByte(0).writeInt(0).writeInt(input.readInt()).writeInt(0);
        } else {
            copyBytes(6 * Integer.BYTES + 1);
        }
        // The last epoch, the shape, the leaf count, the root and the security sequence number.
        output.writeInt(input.readInt()).writeInt(FORMAT_1_SHAPE);
        copyBytes(Integer.BYTES + (hasRoot ? KEY_LENGTH : 0));
        output.writeLong(version == 1 ? 0 : input.readLong());
    }

    private void copyList(Runnable elementCopier) {
        int count = Binary.readCount(input);
        output.writeInt(count);
        for (int index = 0; index < count; index++) {
            elementCopier.run();
        }
    }

    private void copyAddress() {
        Binary.writeBytes(output, Binary.readBytes(input));
    }

    private boolean copyFlag() {
        boolean flag = input.readBoolean();
        output.writeBoolean(flag);
        return flag;
    }

    private void copyBytes(int length) {
        output.writeBytes(input, length);
    }
}
