package org.hopproof.verifier.path;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.core.path.LinkTokens.attachToken;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.hopproof.core.path.LinkTokens;
import org.hopproof.core.path.NormalizedPath;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Answer;
import org.junit.jupiter.api.Test;

public class PathStoreTest {
    private final PathStore store = new PathStore();
    private final PathEncoder encoder = new PathEncoder();
    private final NormalizedPath path = new NormalizedPath();

    @Test
    void assignsEachLinkTokenToItsEndOfItsHop() {
        Update update = Update.of(Role.PEER, 3, 2, 1);
        attachToken(update, 2, LinkTokens.IMPORT_MARKER, LinkTokens.TOKEN_MASK);
        attachToken(update, 2, LinkTokens.EXPORT_MARKER, 23);
        attachToken(update, 2, LinkTokens.EXPORT_MARKER, 24);
        attachToken(update, 2, LinkTokens.EXPORT_SECOND_MARKER, 25);
        attachToken(update, 1, LinkTokens.IMPORT_MARKER, 99);
        attachToken(update, 3, LinkTokens.EXPORT_MARKER, 99);
        update.addCommunity(1, 100, 200);

        int id = appendUpdate(update, 0);

        assertThat(listCandidates(id, 0)).isEmpty();
        assertThat(listCandidates(id, 1)).containsExactly(LinkTokens.TOKEN_MASK);
        assertThat(listCandidates(id, 2)).containsExactly(23L, 24L);
        assertThat(store.getTokenHalf(id, 2, 0)).isEqualTo(PathStore.AMBIGUOUS);
        assertThat(store.getTokenHalf(id, 2, 1)).isEqualTo(25L);
        assertThat(listCandidates(id, 3)).isEmpty();
    }

    @Test
    void pathHasNoTokenOfTheOneBeforeIt() {
        Update tagged = Update.of(Role.PEER, 3, 2, 1);
        for (int marker = LinkTokens.IMPORT_MARKER; marker <= LinkTokens.EXPORT_SECOND_MARKER; marker++) {
            attachToken(tagged, 2, marker, 7);
        }
        appendUpdate(tagged, 0);
        Update update = Update.of(Role.PEER, 3, 4, 1);
        attachToken(update, 2, LinkTokens.EXPORT_MARKER, 8);
        attachToken(update, 1, LinkTokens.EXPORT_MARKER, 9);

        int id = appendUpdate(update, 0);

        assertThat(IntStream.range(0, 8).mapToLong(half -> store.getTokenHalf(id, half / 2, half % 2)))
                .containsExactly(9L, 0L, 0L, 0L, 0L, 0L, 0L, 0L);
    }

    @Test
    void keepsTheLastTokenOfTheLongestPathWithTheMostCommunities() {
        Update update = Update.of(Role.PEER, 200, 666);
        while (update.pathLength < NormalizedPath.MAX_LENGTH) {
            update.addAsn(7 + update.pathLength % 2);
        }
        while (update.communityCount < Update.MAX_COMMUNITY_COUNT - 1) {
            attachToken(update, 7, LinkTokens.IMPORT_MARKER, 1 + update.communityCount);
        }
        attachToken(update, 200, LinkTokens.IMPORT_MARKER, 42);

        int id = appendUpdate(update, 0);

        assertThat(listCandidates(id, 3)).hasSize(Update.MAX_COMMUNITY_COUNT - 1);
        assertThat(listCandidates(id, 2 * path.getHopCount() - 1)).containsExactly(42L);
    }

    @Test
    void recordsOfEverySizeKeepTheirIdsAndContentsAcrossPages() {
        List<Integer> ids = new ArrayList<>();
        for (int seed = 0; seed < 2_000; seed++) {
            ids.add(appendUpdate(createUpdate(seed), seed));
        }

        int id = PathStore.FIRST_ID;
        for (int seed = 0; seed < ids.size(); seed++, id = store.getNextId(id)) {
            Update update = createUpdate(seed);
            path.loadUpdate(update);
            assertThat(ids.get(seed)).isEqualTo(id);
            assertThat(store.getKey(id)).isEqualTo(seed);
            assertThat(store.matchesPath(id, path)).isTrue();
            for (int endIndex = 0; endIndex < 2 * path.getHopCount(); endIndex++) {
                store.citeAnswer(id, endIndex, Answer.PROVIDER.ordinal(), 0xFF_FFFF);
                assertThat(listCandidates(id, endIndex)).isEqualTo(filterTokens(update, endIndex, 0));
                long[] secondHalves = filterTokens(update, endIndex, 1);
                assertThat(store.getTokenHalf(id, endIndex, 1))
                        .isEqualTo(
                                secondHalves.length > 1
                                        ? PathStore.AMBIGUOUS
                                        : Arrays.stream(secondHalves).sum());
            }
        }
        assertThat(id).isEqualTo(store.getEndId());
    }

    @Test
    void hashCoversTheRoleAndTheTokensAndNoOtherCommunity() {
        Update update = Update.of(Role.PEER, 2, 1);
        long plainHash = hashUpdate(update);
        update.addCommunity(1, 100, 200);
        assertThat(hashUpdate(update)).isEqualTo(plainHash).isNotEqualTo(hashUpdate(Update.of(Role.CUSTOMER, 2, 1)));

        attachToken(update, 1, LinkTokens.EXPORT_MARKER, 5);
        assertThat(hashUpdate(update)).isNotEqualTo(plainHash);
    }

    private long hashUpdate(Update update) {
        path.loadUpdate(update);
        return PathEncoder.hashPath(path, update);
    }

    private long[] filterTokens(Update update, int endIndex, int half) {
        int[] values = update.communities;
        return IntStream.range(0, update.communityCount)
                .filter(index -> values[3 * index] == path.getEndAsn(endIndex)
                        && LinkTokens.getMarker(values[3 * index + 1])
                                == LinkTokens.EXPORT_MARKER + 2 * half - endIndex % 2)
                .mapToLong(index -> LinkTokens.getToken(values[3 * index + 1], values[3 * index + 2]))
                .toArray();
    }

    private int appendUpdate(Update update, long key) {
        assertThat(path.loadUpdate(update)).isNull();
        encoder.encodePath(path, update);
        return store.appendPath(encoder, key);
    }

    private long[] listCandidates(int id, int endIndex) {
        LongArrayList candidates = new LongArrayList();
        store.listCandidates(id, endIndex, candidates);
        return candidates.toLongArray();
    }

    /** Long paths have loops. */
    public static Update createUpdate(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        boolean isLong = random.nextInt(10) == 0;
        int[] asns = random.ints(1 + random.nextInt(isLong ? NormalizedPath.MAX_LENGTH : 8), 1, 300)
                .toArray();
        Update update = Update.of(Role.values()[random.nextInt(Role.values().length)], asns);
        for (int count = random.nextInt(isLong ? Update.MAX_COMMUNITY_COUNT + 1 : 12); count > 0; count--) {
            int marker = LinkTokens.IMPORT_MARKER + random.nextInt(4);
            attachToken(update, asns[random.nextInt(asns.length)], marker, random.nextLong(1, LinkTokens.TOKEN_MASK));
        }
        return update;
    }
}
