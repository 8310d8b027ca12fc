package org.hopproof.log.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Random;
import java.util.Set;
import org.hopproof.net.Binary;
import org.junit.jupiter.api.Test;

class RowTreeTest {
    private int encodedCount;

    private RowTree<String> createTree() {
        return new RowTree<>((row, output) -> {
            encodedCount++;
            Binary.writeString(output, row);
        });
    }

    private static String computeRoot(RowTree<String> tree, String[] rows) {
        return HexFormat.of().formatHex(Binary.encode(output -> tree.writeRoot(rows, output)));
    }

    @Test
    void updatedTreeEqualsANewOneAndEachTableHasItsOwnRoot() {
        Random random = new Random(1);
        RowTree<String> tree = createTree();
        Set<String> roots = new HashSet<>();
        String[] rows = {};
        for (int step = 0; step < 500; step++) {
            int previousLength = rows.length;
            int length =
                    random.nextInt(4) == 0 ? 1 + random.nextInt(1 << random.nextInt(11)) : Math.max(1, previousLength);
            rows = Arrays.copyOf(rows, length);
            Arrays.fill(rows, Math.min(previousLength, length), length, "listed");
            rows[random.nextInt(length)] = "step " + step;

            String root = computeRoot(tree, rows);
            assertThat(root).isEqualTo(computeRoot(createTree(), rows));
            assertThat(roots.add(root)).isTrue();
        }
    }

    @Test
    void oneChangeEncodesOneLeaf() {
        String[] rows = new String[100_000];
        Arrays.fill(rows, "listed");
        RowTree<String> tree = createTree();
        computeRoot(tree, rows);
        String[] changed = rows.clone();
        changed[77_777] = "member";
        encodedCount = 0;

        computeRoot(tree, changed);

        assertThat(encodedCount).isEqualTo(8);
    }
}
