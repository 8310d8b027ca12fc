package org.hopproof.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.hopproof.core.path.LinkTokens;
import org.hopproof.core.path.NormalizedPath;
import org.hopproof.core.path.Update;
import org.hopproof.verifier.SimulatedProver.Behavior;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leaker between the members WEST and EAST tries to keep its leak from being proven. */
class HiddenLeakTest extends SimulationTestBase {
    private static final int NON_NEIGHBOR = FIRST_ISOLATED_ASN;

    @Test
    void communitiesOfARepeatedNetworkDoNotDisplaceALaterToken() {
        federation.provers.get(EAST).behavior = Behavior.EXHAUSTED;
        Update leak = createPath(EAST, NON_MEMBER, WEST, NON_NEIGHBOR, ORIGIN, NON_NEIGHBOR, STUB);
        for (int token = 1; token <= 256; token++) {
            LinkTokens.attachToken(leak, NON_NEIGHBOR, LinkTokens.IMPORT_MARKER, token);
        }
        attachImportToken(leak, NON_MEMBER);

        assertThat(router.verifyUpdate(leak).leakProven).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {132, NormalizedPath.MAX_LENGTH})
    void longPathDoesNotDisplaceALaterToken(int length) {
        federation.provers.get(EAST).behavior = Behavior.EXHAUSTED;
        Update leak = createPath(EAST, NON_MEMBER, WEST);
        IntStream.range(3, length).forEach(index -> leak.addAsn(100_000 + index));
        attachImportToken(leak, NON_MEMBER);

        assertThat(router.verifyUpdate(leak).leakProven).isTrue();
    }

    /**
     * The leaker adds any ASNs and communities. EAST answers only with its token. In half of the cases WEST does too;
     * the leaker then leaves the hop from WEST to itself as the last one of WEST, since a token is bound to its link.
     */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void nothingThatTheLeakerAddsClearsLeakProven(int seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        boolean isWestExhausted = seed % 2 == 0;
        federation.provers.get(EAST).behavior = Behavior.EXHAUSTED;
        federation.provers.get(WEST).behavior = isWestExhausted ? Behavior.EXHAUSTED : Behavior.ANSWERS;
        for (int trial = 0; trial < 60; trial++) {
            int leaker = random.nextBoolean() ? LEAKER : NON_MEMBER;
            for (int colluder : new int[] {LEAKER, NON_NEIGHBOR, NON_NEIGHBOR + 1}) {
                federation.provers.get(colluder).behavior = Behavior.values()[random.nextInt(Behavior.values().length)];
            }
            Update leak = createPath(EAST, leaker);
            addAsns(leak, random, isWestExhausted ? WEST : 0);
            leak.addAsn(leaker);
            leak.addAsn(WEST);
            addAsns(leak, random, 0);
            leak.addAsn(ORIGIN);
            addForgedTokens(leak, random);
            LinkTokens.attachToken(leak, WEST, LinkTokens.EXPORT_MARKER, SimulatedProver.getLinkToken(WEST, leaker));
            addForgedTokens(leak, random);
            attachImportToken(leak, leaker);
            addForgedTokens(leak, random);

            Router coldRouter =
                    new Router(federation.createVerifier(100 + trial).createClient("router"), trial % 2);
            coldRouter.session.announce(1, leak);
            federation.advanceTime(VerifierSession.TIME_LIMIT_MILLIS);

            assertThat(coldRouter.results.get(1L).leakProven)
                    .as("trial %d, path %s", trial, Arrays.toString(Arrays.copyOf(leak.path, leak.pathLength)))
                    .isTrue();
            coldRouter.session.close();
        }
    }

    @Test
    void refusedWitnessOfAWatchedRouteIsCountedAndListedUntilItAnswers() {
        federation.provers.get(EAST).behavior = Behavior.EXHAUSTED;
        router.verifyUpdate(createPath(EAST, NON_NEIGHBOR, WEST));
        // No answer about the only hop of a path could prove a leak.
        router.announceRoute(1, createPath(EAST, WEST));
        assertThat(verifier.listBlockedHops()).isEmpty();

        assertThat(router.announceRoute(2, createPath(EAST, NON_MEMBER, WEST)).leakProven)
                .isFalse();
        federation.advanceTime(5_000);
        assertThat(verifier.listBlockedHops()).containsExactly(new WatchedTable.BlockedHop(EAST, NON_MEMBER));
        assertThat(federation.group.getStatistics(0).blockedHops()).isEqualTo(1);

        federation.provers.get(EAST).behavior = Behavior.ANSWERS;
        waitUntil(5_000, () -> router.results.get(2L).leakProven);
        assertThat(verifier.listBlockedHops()).isEmpty();
    }

    @Test
    void lastingRefusalKeepsBeingCounted() {
        federation.provers.get(EAST).behavior = Behavior.EXHAUSTED;
        router.announceRoute(1, createPath(EAST, NON_MEMBER, WEST));

        federation.advanceTime(660_000);

        assertThat(federation.group.getStatistics(0).blockedHops()).isEqualTo(2);
        assertThat(verifier.listBlockedHops()).hasSize(1);
    }

    private static void attachImportToken(Update leak, int leaker) {
        LinkTokens.attachToken(leak, EAST, LinkTokens.IMPORT_MARKER, SimulatedProver.getLinkToken(EAST, leaker));
    }

    /** Adds members, non-members, unlisted ASNs, loops and prepends. */
    private static void addAsns(Update leak, Random random, int excludedAsn) {
        int[] listedAsns = {ORIGIN, WEST, EAST, LEAKER, STUB, NON_MEMBER, NON_NEIGHBOR, NON_NEIGHBOR + 1};
        for (int count = random.nextInt(random.nextBoolean() ? 4 : 126); count > 0; count--) {
            int asn = random.nextInt(4) == 0
                    ? 100_000 + random.nextInt(50)
                    : listedAsns[random.nextInt(listedAsns.length)];
            if (asn != excludedAsn) {
                leak.addAsn(asn);
            }
        }
    }

    /** Three calls add at most as many communities as a BGP attribute holds. */
    private static void addForgedTokens(Update leak, Random random) {
        int[] targets = {WEST, EAST, leak.path[random.nextInt(leak.pathLength)]};
        for (int count = random.nextInt(random.nextInt(4) == 0 ? 1_820 : 6); count > 0; count--) {
            LinkTokens.attachToken(
                    leak,
                    targets[random.nextInt(targets.length)],
                    LinkTokens.IMPORT_MARKER + random.nextInt(4),
                    random.nextLong() & LinkTokens.TOKEN_MASK);
        }
    }
}
