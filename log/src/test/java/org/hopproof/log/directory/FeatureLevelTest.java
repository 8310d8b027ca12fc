package org.hopproof.log.directory;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.List;
import org.hopproof.net.Binary;
import org.junit.jupiter.api.Test;

class FeatureLevelTest {
    @Test
    void snapshotOfALaterLevelAndFormatAsksForAnUpgrade() {
        Federation federation = Federation.of(SigningKey.generate().getPublicKey(), List.of());
        byte[] snapshot = Binary.encode(Directory.createEmpty(federation)::writeTo);
        ByteBuffer.wrap(snapshot).put((byte) 9).putInt(2);

        assertThatThrownBy(() -> Binary.decode(snapshot, Directory::readFrom))
                .hasMessageContainingAll("feature level 2", "upgrade this process");
    }

    @Test
    void operationThatRaisesTheLevelAsksForAnUpgrade() {
        byte[] operation = {127, 0, 0, 0, 2};

        assertThatThrownBy(() -> Binary.decode(operation, Operation::readFrom))
                .hasMessageContainingAll("feature level 2", "upgrade this process");
    }
}
