package org.hopproof.gateway.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrameDecoderTest {
    private static final int MAX_BODY_LENGTH = 40_000;

    private final List<String> frames = new ArrayList<>();
    private final EmbeddedChannel channel = new EmbeddedChannel(new FrameDecoder(MAX_BODY_LENGTH) {
        @Override
        protected void handleFrame(int type, byte[] bytes, int start, int end) {
            frames.add(type + ":" + HexFormat.of().formatHex(bytes, start, end));
        }
    });

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 1000, 100_000})
    void decodesTheSameFramesForEveryReadLength(int maxReadLength) {
        SplittableRandom random = new SplittableRandom(maxReadLength);
        ByteBuf stream = Unpooled.buffer();
        List<String> expected = new ArrayList<>();
        for (int type = 0; type < 256; type++) {
            byte[] body = new byte[type % 64 == 0 ? MAX_BODY_LENGTH : type % 5 == 0 ? 0 : random.nextInt(700)];
            random.nextBytes(body);
            Frames.writeHeader(stream, type, body.length);
            stream.writeBytes(body);
            expected.add(type + ":" + HexFormat.of().formatHex(body));
        }
        while (stream.isReadable()) {
            channel.writeInbound(
                    stream.readRetainedSlice(Math.min(stream.readableBytes(), 1 + random.nextInt(maxReadLength))));
        }
        assertThat(frames).isEqualTo(expected);
    }

    @Test
    void dropsAllInputAfterAnOversizedFrame() {
        channel.writeInbound(Unpooled.copyShort(0));
        assertThatThrownBy(() -> channel.writeInbound(Unpooled.copyShort(MAX_BODY_LENGTH + 1)))
                .hasMessage("frame length 40001 exceeds 40000");
        channel.writeInbound(Unpooled.copyInt(0, 0));
        assertThat(frames).isEmpty();
    }
}
