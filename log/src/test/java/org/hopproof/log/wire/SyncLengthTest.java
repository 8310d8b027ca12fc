package org.hopproof.log.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Map;
import org.hopproof.log.directory.ChainHead;
import org.hopproof.log.register.CiphertextHash;
import org.junit.jupiter.api.Test;

/** An observer of an encrypted head read must not learn whether the host's registers have changed. */
class SyncLengthTest {
    @Test
    void headReadHasOneLength() {
        ChainHead head = new ChainHead(5, new byte[32]);
        DirectoryUpdate update = new DirectoryUpdate(head, head, new byte[0], Unpooled.EMPTY_BUFFER);

        assertThat(new SyncRequest(0, CiphertextHash.ZERO, List.of()).toBytes())
                .hasSameSizeAs(new SyncRequest(1L << 40, CiphertextHash.of(1, new byte[1]), List.of()).toBytes());
        assertThat(new SyncResponse(update, false, Map.of()).toBuffer().readableBytes())
                .isEqualTo(new SyncResponse(update, true, Map.of()).toBuffer().readableBytes());
    }
}
