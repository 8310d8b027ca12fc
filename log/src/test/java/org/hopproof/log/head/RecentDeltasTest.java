package org.hopproof.log.head;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.ChainHead;
import org.hopproof.log.wire.DirectoryUpdate;
import org.hopproof.net.Binary;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecentDeltasTest {
    private static ChainHead createHead(long height) {
        return new ChainHead(height, new byte[32]);
    }

    private static Block createBlock(int height, int length) {
        byte[] operations = new byte[length];
        Arrays.fill(operations, (byte) height);
        return new Block(createHead(height), operations, new byte[0]);
    }

    /** The first exceeds the limit on blocks, and the second that on bytes. */
    @ParameterizedTest
    @CsvSource({"500000, 1", "700, 100000"})
    void eachInstanceKeepsItsDeltasWhileSuccessorsDropTheOldest(int blockCount, int length) {
        RecentDeltas deltas = RecentDeltas.createEmpty(createHead(0));
        Map<Integer, RecentDeltas> earlier = new HashMap<>();
        for (int height = 1; height <= blockCount; height++) {
            deltas = deltas.withBlocks(List.of(createBlock(height, length)));
            if (height % (blockCount / 50) == 0) {
                earlier.put(height, deltas);
            }
        }

        assertThat(deltas.findUpdate(0, Long.MAX_VALUE)).isNull();
        assertThat(deltas.findUpdate(blockCount - 1, length)).isNull();
        assertThat(deltas.findUpdate(blockCount + 1, 0).ancestor()).isEqualTo(createHead(blockCount));
        earlier.forEach((height, instance) -> {
            DirectoryUpdate update = instance.findUpdate(height - 10, Long.MAX_VALUE);
            assertThat(List.of(update.ancestor(), update.head()))
                    .containsExactly(createHead(height - 10), createHead(height));
            assertThat(Arrays.mismatch(
                            ByteBufUtil.getBytes(update.deltas()),
                            Binary.encode(output -> IntStream.rangeClosed(height - 9, height)
                                    .forEach(next ->
                                            createBlock(next, length).toDelta().writeTo(output)))))
                    .isEqualTo(-1);
        });
    }
}
