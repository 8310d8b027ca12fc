package org.hopproof.promises.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import org.hopproof.promises.client.StreamCodec.Update;
import org.hopproof.promises.history.Event.Answer;
import org.hopproof.promises.history.Event.Citation;
import org.hopproof.promises.history.Event.Host;
import org.hopproof.promises.history.Event.Request;
import org.hopproof.promises.history.Event.Result;
import org.hopproof.promises.history.Event.Verdict;
import org.junit.jupiter.api.Test;

/** The bytes are those of the manual's example, except for the role and the prefix. */
class StreamCodecTest {
    private static final Update UPDATE = new Update(Request.VERIFY, List.of(64500, 64501, 64510), List.of(), false, 0);

    private static byte[] parseHex(String text) {
        return HexFormat.of().parseHex(text.replace(" ", ""));
    }

    @Test
    void encodesRequests() {
        assertThat(StreamCodec.encodeHello()).isEqualTo(parseHex("01 000006 48505253 0002"));
        assertThat(StreamCodec.encodeOpen(64510, "secret"))
                .isEqualTo(parseHex("02 00000e 00000000 0000fbfe 736563726574"));
        assertThat(StreamCodec.encodeRequest(1, 1, UPDATE))
                .isEqualTo(parseHex(
                        "03 000020 00000000 00000001 00 00 04 20 00000000 0002 0000 0a000001 0000fbf5 0000fbf4"));
    }

    @Test
    void decodesResult() {
        byte[] body = parseHex("00 00 00 00 0002 0000fbf4 0000fbf5 0000fbfe 11 00000001 00000000 24 00000000 00000001");
        Result result = StreamCodec.decodeResult(ByteBuffer.wrap(body), new Host(64510, 0), UPDATE, 1);
        assertThat(result.verdict()).isEqualTo(Verdict.VALID);
        assertThat(result.citations())
                .containsExactly(
                        new Citation(64500, 64501, 1, Answer.PROVIDER), new Citation(64510, 64501, 1, Answer.PROVIDER));
    }
}
