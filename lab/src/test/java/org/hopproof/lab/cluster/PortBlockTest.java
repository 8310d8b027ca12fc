package org.hopproof.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PortBlockTest {
    @Test
    void concurrentBlocksShareNoPortBeforeAnyIsBound() throws IOException {
        int portCount = 2000;
        try (PortBlock first = PortBlock.reserve(portCount);
                PortBlock second = PortBlock.reserve(portCount)) {
            List<Integer> ports = IntStream.range(0, 2 * portCount)
                    .mapToObj(index -> (index % 2 == 0 ? first : second).takePort())
                    .toList();
            assertThat(ports).doesNotHaveDuplicates().allMatch(port -> port < 32_768);
        }
    }
}
