package org.hopproof.relay.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.TooLongFrameException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrameSplitterTest {
    private final EmbeddedChannel channel = new EmbeddedChannel(new FrameSplitter());

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 100, 70_000})
    void framesAreTheSameForAnyReadLengths(int maxReadLength) {
        Random random = new Random(maxReadLength);
        List<byte[]> frames = new ArrayList<>();
        ByteBuf stream = Unpooled.buffer();
        for (int index = 0; index < 200; index++) {
            byte[] frame = new byte[index % 70 == 9 ? Frames.MAX_LENGTH : Short.BYTES + random.nextInt(60)];
            random.nextBytes(frame);
            ByteBuffer.wrap(frame).putShort((short) (frame.length - Short.BYTES));
            frames.add(frame);
            stream.writeBytes(frame);
        }

        while (stream.isReadable()) {
            channel.writeInbound(
                    stream.readRetainedSlice(Math.min(stream.readableBytes(), 1 + random.nextInt(maxReadLength))));
        }

        for (byte[] expected : frames) {
            ByteBuf frame = channel.readInbound();
            assertThat(frame.readerIndex()).isZero();
            assertThat(ByteBufUtil.getBytes(frame)).isEqualTo(expected);
            frame.release();
        }
        assertThat(channel.finish()).isFalse();
        assertThat(stream.refCnt()).isOne();
    }

    @Test
    void oversizedFrameIsRefusedAtItsLengthField() {
        assertThatThrownBy(() -> channel.writeInbound(Unpooled.copyShort(Frames.MAX_LENGTH - 1)))
                .isInstanceOf(TooLongFrameException.class);
    }
}
