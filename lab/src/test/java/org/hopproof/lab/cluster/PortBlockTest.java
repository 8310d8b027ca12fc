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
            assertThat(ports).doesNotHaveDuplicates();
        }
    }

    @Test
    void groupsAvoidTheEphemeralRange() {
        assertThat(IntStream.of(PortBlock.findGroups(32_768, 60_999)))
                .isNotEmpty()
                .allMatch(port -> port + 31 < 32_768 || port > 60_999);
        assertThat(IntStream.of(PortBlock.findGroups(16_000, 65_535)))
                .isNotEmpty()
                .allMatch(port -> port + 31 < 16_000);
    }

    @Test
    void ephemeralRangeThatCoversEveryPortStillLeavesGroups() {
        assertThat(PortBlock.findGroups(1_024, 65_535)).isNotEmpty();
    }
}
