package org.hopproof.relay.datagram;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hopproof.relay.link.Frames;
import org.junit.jupiter.api.Test;

class BlockCodingTest {
    private final Random random = new Random(7);
    private final List<byte[]> datagrams = new ArrayList<>();
    private final BlockEncoder encoder = new BlockEncoder(datagrams::add);
    private final List<String> sentFrames = new ArrayList<>();

    private void encodeFrames(int... lengths) {
        ByteBuf frames = Unpooled.buffer();
        for (int length : lengths) {
            byte[] frame = new byte[length];
            random.nextBytes(frame);
            frames.writeBytes(Unpooled.wrappedBuffer(frame).setShort(0, length - Short.BYTES));
            sentFrames.add(ByteBufUtil.hexDump(frame));
        }
        encoder.encodeFrames(frames);
    }

    private void encodeMixedFrames() {
        encodeFrames(Frames.HEADER_LENGTH);
        encodeFrames(150, 765, 765, Datagrams.MAX_FRAGMENT_LENGTH, 150);
        encodeFrames();
        encodeFrames(Datagrams.MAX_FRAGMENT_LENGTH + 1, Frames.MAX_LENGTH, 765);
        encodeFrames(random.ints(30, Frames.HEADER_LENGTH, 2000).toArray());
        encoder.endGroup();
    }

    private List<Integer> listIndexes() {
        return IntStream.range(0, datagrams.size()).boxed().collect(Collectors.toCollection(ArrayList::new));
    }

    /** The listener overwrites each frame, as a relay may. */
    private List<String> decodeDatagrams(List<Integer> indexes) throws IOException {
        List<String> frames = new ArrayList<>();
        BlockDecoder decoder = new BlockDecoder(
                frame -> {
                    frames.add(ByteBufUtil.hexDump(frame));
                    frame.setZero(0, frame.readableBytes());
                },
                new DatagramCounters());
        for (int index : indexes) {
            decoder.decodeDatagram(index + 1, datagrams.get(index).clone());
        }
        return frames;
    }

    @Test
    void anySingleLossIsRepairedInAnyOrderWithDuplicates() throws IOException {
        encodeMixedFrames();
        assertThat(datagrams).allMatch(datagram -> datagram.length <= Datagrams.MAX_LENGTH);
        for (Integer lostIndex : listIndexes()) {
            List<Integer> indexes = listIndexes();
            indexes.remove(lostIndex);
            assertThat(decodeDatagrams(indexes)).containsExactlyInAnyOrderElementsOf(sentFrames);

            indexes.addAll(List.copyOf(indexes));
            Collections.shuffle(indexes, random);
            assertThat(decodeDatagrams(indexes)).containsExactlyInAnyOrderElementsOf(sentFrames);
        }
    }

    @Test
    void twoLossesInAGroupHoldBackNoOtherBlock() throws IOException {
        for (int count = 0; count < 5; count++) {
            encodeFrames(100);
        }
        encoder.endGroup();
        assertThat(decodeDatagrams(List.of(1, 3, 4, 5)))
                .containsExactly(sentFrames.get(1), sentFrames.get(3), sentFrames.get(4));
    }

    @Test
    void fullGroupsCostOneDatagramInTen() {
        for (int count = 0; count < 1000; count++) {
            encodeFrames(765);
        }
        assertThat(datagrams).hasSize(1100);
    }

    @Test
    void replayFromBehindTheWindowIsRefused() throws IOException {
        for (int count = 0; count < 3 * BlockDecoder.WINDOW_SIZE; count++) {
            encodeFrames(100);
        }
        List<Integer> indexes = listIndexes();
        indexes.addAll(listIndexes());
        assertThat(decodeDatagrams(indexes)).isEqualTo(sentFrames);
    }

    @Test
    void frameThatOverrunsItsBlockIsAnError() {
        encodeFrames(100);
        datagrams.get(0)[Datagrams.FRAGMENT + 1]++;
        assertThatThrownBy(() -> decodeDatagrams(List.of(0))).hasMessage("block 1 has a frame of 101 bytes");
    }

    @Test
    void corruptPlaintextCausesNoUncheckedException() {
        encodeMixedFrames();
        int errorCount = 0;
        for (int trial = 0; trial < 500; trial++) {
            byte[] datagram = datagrams.get(random.nextInt(datagrams.size()));
            int offset = random.nextInt(Datagrams.GROUP_SIZE, Math.min(datagram.length, Datagrams.FRAGMENT + 2));
            byte original = datagram[offset];
            datagram[offset] = (byte) random.nextInt();
            List<Integer> indexes = listIndexes();
            indexes.remove(random.nextInt(indexes.size()));
            try {
                decodeDatagrams(indexes);
            } catch (IOException expected) {
                errorCount++;
            }
            datagram[offset] = original;
        }
        assertThat(errorCount).isGreaterThan(100);
    }
}
