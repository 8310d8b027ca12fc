package org.hopproof.log.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.core.proof.LeafAddress;
import org.hopproof.core.proof.TreeShape;
import org.hopproof.log.client.InMemoryLog;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommitmentRowsTest {
    private static final int LISTED_COUNT = 600;

    private final InMemoryLog log = new InMemoryLog();
    private final NetworkKeys keys = NetworkKeys.generate();

    @ParameterizedTest
    @ValueSource(ints = {1, 256, 257, LISTED_COUNT})
    void eachDirectoryKeepsItsOwnRows(int asn) {
        log.listAsns(IntStream.rangeClosed(1, LISTED_COUNT).toArray());
        log.admit(List.of(keys.createAdmission(asn)));
        Directory uncommitted = log.getDirectory();
        Directory first = commitEpoch(asn, 1);
        log.listAsns(IntStream.rangeClosed(LISTED_COUNT + 1, 2 * LISTED_COUNT).toArray());
        Directory second = commitEpoch(asn, 2);

        assertThat(uncommitted.hasLeaf(asn - 1, 0)).isFalse();
        assertThat(first.hasLeaf(asn - 1, LISTED_COUNT - 1)).isTrue();
        assertThat(first.hasLeaf(asn - 1, LISTED_COUNT)).isFalse();
        assertThat(first.hasLeaf(LISTED_COUNT, 0)).isFalse();
        assertThat(second.hasLeaf(asn - 1, LISTED_COUNT)).isTrue();
        assertLeaf(first, asn, 1);
        assertLeaf(second, asn, 2);
    }

    private Directory commitEpoch(int asn, int epoch) {
        Directory directory = log.getDirectory();
        log.append(List.of(Commands.commit(directory, asn, keys, epoch, directory.getSize(), createRoot(epoch))))
                .join();
        return log.getDirectory();
    }

    private static byte[] createRoot(int epoch) {
        byte[] root = new byte[NetworkRecord.ROOT_LENGTH];
        IntStream.range(0, root.length).forEach(index -> root[index] = (byte) (100 * epoch + index));
        return root;
    }

    private static void assertLeaf(Directory directory, int asn, int epoch) {
        LeafAddress expected = new LeafAddress()
                .setTree(asn, epoch, TreeShape.UNRANKED, directory.getSize(), createRoot(epoch), 0)
                .setSubject(8, 7);
        assertThat(directory.locateLeaf(asn - 1, 7, new LeafAddress()))
                .usingRecursiveComparison()
                .isEqualTo(expected);
    }
}
