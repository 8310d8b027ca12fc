package org.hopproof.verifier.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.core.path.NormalizedPath;
import org.hopproof.core.path.Update;
import org.hopproof.verifier.path.PathEncoder;
import org.hopproof.verifier.path.PathStoreTest;
import org.junit.jupiter.api.Test;

class WatchedPathsTest {
    private final WatchedPaths paths = new WatchedPaths();
    private final PathEncoder encoder = new PathEncoder();
    private final NormalizedPath path = new NormalizedPath();

    @Test
    void repeatedPathOfEverySizeGetsTheSameId() {
        List<Update> updates =
                IntStream.range(0, 2_000).mapToObj(PathStoreTest::createUpdate).toList();
        List<Integer> ids = new ArrayList<>();
        for (Update update : updates) {
            int id = findPath(update);
            encoder.encodePath(path, update);
            ids.add(id != WatchedPaths.NO_PATH ? id : paths.addPath(encoder, PathEncoder.hashPath(path, update)));
        }

        assertThat(updates.stream().map(this::findPath).toList()).isEqualTo(ids);
        assertThat(ids.stream().distinct()).hasSizeGreaterThan(1_990).doesNotContain(WatchedPaths.NO_PATH);
    }

    private int findPath(Update update) {
        assertThat(path.loadUpdate(update)).isNull();
        return paths.findPath(path, PathEncoder.hashPath(path, update));
    }
}
