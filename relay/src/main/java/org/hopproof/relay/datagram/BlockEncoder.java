package org.hopproof.relay.datagram;

import static org.hopproof.relay.datagram.Datagrams.FRAGMENT;
import static org.hopproof.relay.datagram.Datagrams.MAX_FRAGMENT_LENGTH;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;

/** Turns frames into datagrams, and follows each group of them with its parity. Not thread-safe. */
final class BlockEncoder {
    /** A lost fragment delays its whole block, so only a single frame makes a longer one. */
    private static final int BLOCK_LENGTH = 4 * MAX_FRAGMENT_LENGTH;

    /** A group ends with the block that takes it to this size. */
    static final int GROUP_SIZE = 10;

    private final Consumer<byte[]> output;
    private final byte[] parity = new byte[Datagrams.MAX_LENGTH];
    private int parityLength = Datagrams.HEADER_LENGTH;
    private int groupSize;

    /** {@code output} must give the datagrams consecutive sequence numbers, and may fill in their acknowledgement. */
    BlockEncoder(Consumer<byte[]> output) {
        this.output = output;
    }

    /** Consumes the whole frames in {@code frames}. With none it encodes one empty block, which is a probe. */
    void encodeFrames(ByteBuf frames) {
        do {
            int start = frames.readerIndex();
            int end = start;
            while (end < frames.writerIndex()) {
                int next = end + Short.BYTES + frames.getUnsignedShort(end);
                if (end > start && next - start > BLOCK_LENGTH) {
                    break;
                }
                end = next;
            }
            encodeBlock(frames, end - start);
        } while (frames.isReadable());
    }

    private void encodeBlock(ByteBuf frames, int blockLength) {
        int count = Math.max(1, (blockLength + MAX_FRAGMENT_LENGTH - 1) / MAX_FRAGMENT_LENGTH);
        for (int index = 0; index < count; index++) {
            int length = Math.min(MAX_FRAGMENT_LENGTH, blockLength - index * MAX_FRAGMENT_LENGTH);
            byte[] datagram = new byte[FRAGMENT + length];
            ByteBuffer.wrap(datagram)
                    .putShort(Datagrams.FRAGMENT_LENGTH, (short) length)
                    .put(Datagrams.FRAGMENT_INDEX, (byte) index)
                    .put(Datagrams.FRAGMENT_COUNT, (byte) count);
            frames.readBytes(datagram, FRAGMENT, length);
            Datagrams.addToParity(parity, datagram);
            parityLength = Math.max(parityLength, datagram.length);
            output.accept(datagram);
        }
        groupSize += count;
        if (groupSize >= GROUP_SIZE) {
            endGroup();
        }
    }

    boolean hasOpenGroup() {
        return groupSize > 0;
    }

    /** Encodes the parity of the open group. That of an empty group is a bare header, which only acknowledges. */
    void endGroup() {
        byte[] datagram = Arrays.copyOf(parity, parityLength);
        datagram[Datagrams.GROUP_SIZE] = (byte) groupSize;
        Arrays.fill(parity, 0, parityLength, (byte) 0);
        parityLength = Datagrams.HEADER_LENGTH;
        groupSize = 0;
        output.accept(datagram);
    }
}
