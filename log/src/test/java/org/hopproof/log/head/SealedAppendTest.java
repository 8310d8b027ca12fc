package org.hopproof.log.head;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import javax.crypto.SecretKey;
import org.hopproof.core.BadInputException;
import org.hopproof.log.proto.HeadProto;
import org.hopproof.log.wire.Messages;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Identity;
import org.junit.jupiter.api.Test;

class SealedAppendTest {
    private static final byte[] COMMANDS = {1, 2, 3};

    private final ReadKeys replicaKeys = new ReadKeys(Identity.generate());
    private final Fingerprint host = Identity.generate().getFingerprint();
    private final SecretKey key = replicaKeys.deriveKey(host.toBytes());
    private final SealedAppend append = SealedAppend.seal(host, key, COMMANDS);

    private SealedAppend openAtReplica(Fingerprint namedHost, byte[] sealedRequest) {
        return SealedAppend.open(
                replicaKeys,
                HeadProto.HeadBatch.Read.newBuilder()
                        .setHost(Messages.wrapBytes(namedHost.toBytes()))
                        .setSealedRequest(Messages.wrapBytes(sealedRequest))
                        .build()
                        .toByteArray());
    }

    @Test
    void replyFitsOnlyItsOwnAppend() {
        SealedAppend opened = openAtReplica(host, append.getSealedRequest());
        byte[] reply = opened.sealReply(new byte[] {4});

        assertThat(opened.getCommands()).isEqualTo(COMMANDS);
        assertThat(append.openReply(reply)).containsExactly(4);
        assertThatThrownBy(() -> SealedAppend.seal(host, key, COMMANDS).openReply(reply))
                .isInstanceOf(BadInputException.class);
    }

    @Test
    void relayCannotNameAnotherHostOrExchangeAppendsAndHeadReads() {
        assertThatThrownBy(() -> openAtReplica(Identity.generate().getFingerprint(), append.getSealedRequest()))
                .isInstanceOf(BadInputException.class);
        assertThatThrownBy(() -> openAtReplica(host, new HeadCipher().sealRequest(key, COMMANDS)))
                .isInstanceOf(BadInputException.class);
        assertThat(new HeadCipher().openRequest(key, append.getSealedRequest())).isNull();
    }
}
