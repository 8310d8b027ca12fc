package org.hopproof.relay.datagram;

import static org.hopproof.relay.datagram.Datagrams.FRAGMENT;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.hopproof.relay.link.Frames;
import org.jspecify.annotations.Nullable;

/**
 * Turns authenticated datagrams back into frames, each at most once. A block is passed on as soon as it is complete,
 * whatever is missing before it, and a group's only missing datagram is computed from the parity. Not thread-safe.
 */
final class BlockDecoder {
    /** A datagram that is this far behind the highest sequence number is refused. */
    static final int WINDOW_SIZE = 128;

    private final FrameListener listener;
    private final DatagramCounters counters;
    private final byte[] @Nullable [] datagrams = new byte[WINDOW_SIZE][];
    private final long[] sequences = new long[WINDOW_SIZE];
    private long highestSequence;
    private long receivedCount;

    BlockDecoder(FrameListener listener, DatagramCounters counters) {
        this.listener = listener;
        this.counters = counters;
    }

    long getHighestSequence() {
        return highestSequence;
    }

    /** Repaired datagrams do not count, so that the parity hides no congestion. */
    long getReceivedCount() {
        return receivedCount;
    }

    /** Returns false for a repeated or outdated datagram, and throws for one that no {@link BlockEncoder} makes. */
    boolean decodeDatagram(long sequence, byte[] datagram) throws IOException {
        if (!isAwaited(sequence)) {
            return false;
        }
        highestSequence = Math.max(highestSequence, sequence);
        receivedCount++;
        storeDatagram(sequence, datagram);
        for (int distance = 0; distance <= highestSequence - sequence; distance++) {
            byte[] candidate = findDatagram(sequence + distance);
            if (candidate != null && !Datagrams.hasFragment(candidate)) {
                repairGroup(sequence + distance, candidate);
                break;
            }
        }
        return true;
    }

    private boolean isAwaited(long sequence) {
        return sequence > Math.max(0, highestSequence - WINDOW_SIZE) && findDatagram(sequence) == null;
    }

    private byte @Nullable [] findDatagram(long sequence) {
        int index = Math.floorMod(sequence, WINDOW_SIZE);
        return sequences[index] == sequence ? datagrams[index] : null;
    }

    private void storeDatagram(long sequence, byte[] datagram) throws IOException {
        int index = Math.floorMod(sequence, WINDOW_SIZE);
        sequences[index] = sequence;
        datagrams[index] = datagram;
        if (Datagrams.hasFragment(datagram)) {
            int fragmentIndex = datagram[Datagrams.FRAGMENT_INDEX];
            int fragmentCount = datagram[Datagrams.FRAGMENT_COUNT];
            if (fragmentIndex < 0 || fragmentIndex >= fragmentCount) {
                throw new IOException(
                        "datagram " + sequence + " is fragment " + fragmentIndex + " of " + fragmentCount);
            }
            decodeBlock(sequence - fragmentIndex, fragmentCount);
        }
    }

    private void repairGroup(long paritySequence, byte[] parity) throws IOException {
        long firstSequence = paritySequence - Byte.toUnsignedInt(parity[Datagrams.GROUP_SIZE]);
        long missingSequence = 0;
        int missingCount = 0;
        for (long sequence = firstSequence; sequence < paritySequence; sequence++) {
            if (findDatagram(sequence) == null) {
                missingSequence = sequence;
                missingCount++;
            }
        }
        if (missingCount != 1 || !isAwaited(missingSequence)) {
            return;
        }
        byte[] repaired = Arrays.copyOf(parity, Datagrams.MAX_LENGTH);
        repaired[Datagrams.GROUP_SIZE] = 0;
        for (long sequence = firstSequence; sequence < paritySequence; sequence++) {
            byte[] datagram = findDatagram(sequence);
            if (datagram != null) {
                Datagrams.addToParity(repaired, datagram);
            }
        }
        int length = FRAGMENT + ByteBuffer.wrap(repaired).getChar(Datagrams.FRAGMENT_LENGTH);
        if (length > parity.length) {
            throw new IOException("parity " + paritySequence + " of " + parity.length + " bytes gives " + length);
        }
        counters.repairedCount.increment();
        storeDatagram(missingSequence, Arrays.copyOf(repaired, length));
    }

    private void decodeBlock(long firstSequence, int fragmentCount) throws IOException {
        byte[][] fragments = new byte[fragmentCount][];
        int length = 0;
        for (int index = fragmentCount - 1; index >= 0; index--) {
            byte[] datagram = findDatagram(firstSequence + index);
            if (datagram == null) {
                return;
            }
            if (!Datagrams.hasFragment(datagram)
                    || datagram[Datagrams.FRAGMENT_INDEX] != index
                    || datagram[Datagrams.FRAGMENT_COUNT] != fragmentCount) {
                throw new IOException("datagram " + (firstSequence + index) + " is not fragment " + index);
            }
            fragments[index] = datagram;
            length += datagram.length - FRAGMENT;
        }
        // A copy, because the listener may modify a frame and a repair needs the original.
        ByteBuf block = Unpooled.wrappedBuffer(new byte[length]).clear();
        for (byte[] datagram : fragments) {
            block.writeBytes(datagram, FRAGMENT, datagram.length - FRAGMENT);
        }
        while (block.isReadable()) {
            int frameLength = block.isReadable(Short.BYTES) ? Short.BYTES + block.getChar(block.readerIndex()) : 0;
            if (frameLength < Frames.HEADER_LENGTH
                    || frameLength > Math.min(Frames.MAX_LENGTH, block.readableBytes())) {
                throw new IOException("block " + firstSequence + " has a frame of " + frameLength + " bytes");
            }
            listener.onFrame(block.readSlice(frameLength));
        }
    }
}
