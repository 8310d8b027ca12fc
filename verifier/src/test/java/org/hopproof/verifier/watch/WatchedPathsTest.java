package org.hopproof.verifier.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.hopproof.core.path.LinkTokens;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.verifier.cache.MemoryLimit;
import org.hopproof.verifier.path.PathEncoder;
import org.hopproof.verifier.path.PathStore;
import org.hopproof.verifier.path.PathStoreTest;
import org.hopproof.verifier.path.SharedTokens;
import org.junit.jupiter.api.Test;

class WatchedPathsTest {
    private final MemoryLimit memory = new MemoryLimit(Long.MAX_VALUE);
    private final SharedTokens sharedTokens = new SharedTokens(memory);
    private final WatchedPaths paths = new WatchedPaths(sharedTokens);
    private final PathEncoder encoder = new PathEncoder();
    private final QueuedUpdate entry = new QueuedUpdate();

    @Test
    void repeatedPathOfEverySizeGetsTheSameId() {
        List<Update> updates =
                IntStream.range(0, 2_000).mapToObj(PathStoreTest::createUpdate).toList();
        List<Integer> ids = updates.stream().map(this::internPath).toList();

        assertThat(updates.stream().map(this::findPath).toList()).isEqualTo(ids);
        assertThat(ids.stream().distinct()).hasSizeGreaterThan(1_990).doesNotContain(WatchedPaths.NO_PATH);
    }

    @Test
    void sharedTokensEqualOwnOnesWhilePathsAreAddedAndFreed() {
        sharedTokens.addPathCount(1_000_000);
        PathStore reference = new PathStore();
        List<int[]> idPairs = new ArrayList<>();
        SplittableRandom random = new SplittableRandom(1);
        for (int step = 0; step < 5_000; step++) {
            Update update = step % 10 == 0 ? PathStoreTest.createUpdate(step) : createPathWithCommonHops(random);
            if (findPath(update) == WatchedPaths.NO_PATH) {
                encoder.encodePath(entry.path, update);
                idPairs.add(new int[] {reference.appendPath(encoder, 0), internPath(update)});
            }
            if (random.nextInt(3) == 0 && !idPairs.isEmpty()) {
                paths.freeIfUnused(idPairs.remove(random.nextInt(idPairs.size()))[1]);
            }
        }

        assertThat(memory.getUsedBytes()).isPositive();
        for (int[] ids : idPairs) {
            for (int index = 0; index < 4 * (reference.getLength(ids[0]) - 1); index++) {
                assertThat(paths.getTokenHalf(ids[1], index >> 1, index & 1))
                        .isEqualTo(reference.getTokenHalf(ids[0], index >> 1, index & 1));
            }
        }
        paths.releasePaths(WatchedPaths.FIRST_ID, Integer.MAX_VALUE);
        assertThat(memory.getUsedBytes()).isZero();
    }

    private static Update createPathWithCommonHops(SplittableRandom random) {
        Update update =
                Update.of(Role.PEER, random.ints(1, 30).distinct().limit(4).toArray());
        for (int position = 1; position < update.pathLength; position++) {
            int sender = update.path[position];
            int receiver = update.path[position - 1];
            long token = (long) (sender % 3) * (100 * sender + receiver);
            LinkTokens.attachToken(update, sender, LinkTokens.EXPORT_MARKER, token);
            LinkTokens.attachToken(update, receiver, LinkTokens.IMPORT_SECOND_MARKER, token << 32);
        }
        return update;
    }

    private int internPath(Update update) {
        int id = findPath(update);
        return id != WatchedPaths.NO_PATH ? id : paths.addPath(entry, encoder, false);
    }

    private int findPath(Update update) {
        assertThat(entry.path.loadUpdate(update)).isNull();
        entry.loadCommunities(update);
        return paths.findPath(entry.path, entry.key);
    }
}
