package org.hopproof.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import java.util.HashSet;
import java.util.Set;
import org.hopproof.relay.link.Frames;
import org.junit.jupiter.api.Test;

class MessageKeysTest {
    private final MessageKeys querierKeys = new MessageKeys();
    private final MessageKeys proverKeys = new MessageKeys();
    private final Session outbound = querierKeys.createSession(0, 1, proverKeys.getPublicKey());

    @Test
    void sessionThatIsDerivedAgainRepeatsNoNonce() {
        MessageCodec codec = new MessageCodec();
        Set<String> ciphertexts = new HashSet<>();
        for (int derivation = 0; derivation < 2; derivation++) {
            Session inbound = proverKeys.acceptSession(1, 0, querierKeys.getPublicKey(), outbound.encapsulation);
            for (int count = 0; count < 100; count++) {
                ciphertexts.add(
                        ByteBufUtil.hexDump(codec.sealReplies(inbound, 0, new byte[16], 16), Frames.HEADER_LENGTH, 40));
            }
        }
        assertThat(ciphertexts).hasSize(200);
    }

    @Test
    void pointOfSmallOrderGivesNoSession() {
        byte[] zeroPoint = new byte[Session.ENCAPSULATION_LENGTH];
        assertThat(querierKeys.createSession(0, 1, zeroPoint)).isNull();
        assertThat(proverKeys.acceptSession(1, 0, zeroPoint, outbound.encapsulation))
                .isNull();
        assertThat(proverKeys.acceptSession(1, 0, querierKeys.getPublicKey(), zeroPoint))
                .isNull();
    }

    @Test
    void hostThatPublishesAnothersKeyGetsOtherSessionKeys() {
        byte[] key = querierKeys.getPublicKey();
        assertThat(proverKeys.acceptSession(1, 0, key, outbound.encapsulation).questionKey)
                .isEqualTo(outbound.questionKey)
                .isNotEqualTo(outbound.replyKey)
                .isNotEqualTo(proverKeys.acceptSession(1, 2, key, outbound.encapsulation).questionKey);
    }
}
