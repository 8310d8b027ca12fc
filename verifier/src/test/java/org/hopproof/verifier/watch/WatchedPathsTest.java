package org.hopproof.verifier.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.hopproof.core.path.NormalizedPath;
import org.hopproof.core.path.Update;
import org.junit.jupiter.api.Test;

class WatchedPathsTest {
    @Test
    void recordsOfEverySizeKeepTheirIdsAndContentsAcrossPages() {
        WatchedPaths paths = new WatchedPaths();
        List<Integer> ids = new ArrayList<>();
        for (int seed = 0; seed < 2_000; seed++) {
            ids.add(paths.internPath(createPath(seed)));
        }

        NormalizedPath loaded = new NormalizedPath();
        int id = WatchedPaths.FIRST_ID;
        for (int seed = 0; seed < ids.size(); seed++, id = paths.getNextId(id)) {
            NormalizedPath expected = createPath(seed);
            assertThat(ids.get(seed)).isEqualTo(id);
            assertThat(paths.internPath(expected)).isEqualTo(id);
            paths.loadPath(id, loaded);
            assertThat(Arrays.copyOf(loaded.asns, loaded.length))
                    .isEqualTo(Arrays.copyOf(expected.asns, expected.length));
            assertThat(Arrays.copyOf(loaded.tokens, loaded.tokenCount))
                    .isEqualTo(Arrays.copyOf(expected.tokens, expected.tokenCount));
        }
        assertThat(id).isEqualTo(paths.getEndId());
    }

    private static NormalizedPath createPath(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        boolean isLong = random.nextInt(10) == 0;
        NormalizedPath path = new NormalizedPath();
        path.resize(
                1 + random.nextInt(isLong ? NormalizedPath.MAX_LENGTH : 8),
                random.nextInt(isLong ? Update.MAX_COMMUNITY_COUNT + 1 : 12));
        Arrays.setAll(path.asns, unused -> random.nextInt());
        Arrays.setAll(path.tokens, unused -> random.nextLong());
        return path;
    }
}
