package org.hopproof.core.path;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NormalizedPathTest {
    private static final int LARGE_ASN = (int) 4_200_000_000L;

    private final NormalizedPath path = new NormalizedPath();

    @Test
    void removesLongPrependsAnywhereAndPutsTheOriginFirst() {
        int[] prepended = IntStream.of(3, LARGE_ASN, 1)
                .flatMap(asn -> IntStream.range(0, 700).map(unused -> asn))
                .toArray();

        assertThat(path.loadUpdate(Update.of(Role.PEER, prepended))).isNull();
        assertThat(Arrays.copyOf(path.asns, path.length)).containsExactly(1, LARGE_ASN, 3);
    }

    @Test
    void namesTheCauseOfAMalformedPath() {
        Update withSet = Update.of(Role.PEER, 2, 1);
        withSet.hasAsSet = true;

        assertThat(path.loadUpdate(withSet)).contains("AS_SET");
        assertThat(path.loadUpdate(Update.of(Role.PEER))).contains("empty");
        assertThat(path.loadUpdate(Update.of(Role.PEER, 2, 0, 1))).contains("AS0, which is reserved, at position 2");
        assertThat(path.loadUpdate(
                        Update.of(Role.PEER, IntStream.rangeClosed(1, 256).toArray())))
                .contains("255");
        assertThat(path.loadUpdate(
                        Update.of(Role.PEER, IntStream.rangeClosed(1, 255).toArray())))
                .isNull();
    }

    @Test
    void onlyARouteServerMayDifferFromTheFirstAs() {
        Update update = Update.of(Role.PEER, 2, 1);
        update.neighborAsn = LARGE_ASN;
        assertThat(path.loadUpdate(update)).contains("AS2", "AS4200000000");

        update.role = Role.ROUTE_SERVER;
        assertThat(path.loadUpdate(update)).isNull();
    }

    @Test
    void refusesMoreCommunitiesThanTheLimit() {
        Update update = Update.of(Role.PEER, 200, 666);
        update.resizeCommunities(Update.MAX_COMMUNITY_COUNT);
        assertThat(path.loadUpdate(update)).isNull();

        update.addCommunity(1, 2, 3);
        assertThat(path.loadUpdate(update)).contains("large_communities has 8193 values");
    }

    @Test
    void repeatedNetworkIsAskedAboutTheTwoSubjectsNearestToTheVerifier() {
        assertThat(path.loadUpdate(Update.of(Role.PEER, 4, 7, 3, 7, 2, 7, 4))).isNull();
        assertThat(IntStream.range(0, 2 * path.getHopCount())
                        .filter(end -> !path.isSubjectAllowed(end))
                        .mapToObj(end -> path.getEndAsn(end) + " about " + path.getEndAsn(end ^ 1)))
                .containsExactly("7 about 2", "7 about 2");
    }

    @Test
    void onlyAnObservedPathMayStartWithTheVerifier() {
        assertThat(path.loadUpdate(Update.of(Role.PEER, 3, 3, 2), 3)).contains("AS3", "own ASN");
        assertThat(path.loadUpdate(Update.of(Role.OBSERVER, 3, 2), 3)).isNull();
    }
}
