package org.hopproof.router.bgp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.formats.bgp.TestMessages.*;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.HopType;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.router.enforcement.Mode;
import org.hopproof.router.enforcement.RejectedRoute;
import org.hopproof.router.enforcement.RejectedRoute.Action;
import org.hopproof.router.session.ManualVerifier;
import org.junit.jupiter.api.Test;

/** A path of three ASNs is a leak of the middle one, and any other is valid. A route's path identifier is its neighbor. */
class UnroutedPrefixLimitTest extends BgpSessionTestBase {
    private static final int LIMIT = 10;
    private static final String COVER = "080a";

    private final TestRouter router = establish(ALL, ALL);

    /** The last community of each route that the router holds from the node, by path identifier and prefix. */
    private final Map<String, Character> returnedCodes = new HashMap<>();

    UnroutedPrefixLimitTest() {
        applyRules(router, Mode.ENFORCE, LIMIT);
    }

    private static Result createResult(Update route) {
        if (route.pathLength != 3) {
            return ManualVerifier.createResult(Verdict.VALID);
        }
        Result result = new Result();
        result.reset(3);
        result.verdict = Verdict.INVALID;
        result.leakProven = true;
        result.asns = new int[] {route.path[2], route.path[1], route.path[0], ASN};
        result.setHop(0, HopType.DOWN, Answer.NOT_PROVIDER, 1, Answer.PROVIDER, 1);
        result.setHop(1, HopType.UP, Answer.PROVIDER, 1, Answer.NOT_PROVIDER, 1);
        result.setHop(2, HopType.DOWN, Answer.NONE, 0, Answer.PROVIDER, 1);
        return result;
    }

    private void send(String hex) {
        router.send(hex);
        verifier.reportVerdicts(UnroutedPrefixLimitTest::createResult);
        for (String line : router.receiveMessages()) {
            String[] words = line.substring(1).split(" ", 3);
            returnedCodes.compute(
                    words[0] + " " + words[1],
                    (key, old) -> line.startsWith("-") ? null : line.charAt(line.length() - 2));
        }
    }

    private static String encodeAnnouncement(String prefix, int... path) {
        return encodeUpdate("", encodePath(path), encodeInts(path[0]) + prefix);
    }

    private static String encodeWithdrawal(String prefix, int neighbor) {
        return encodeUpdate(encodeInts(neighbor) + prefix, "", "");
    }

    /** Returns 10.{@code number}.0.0/16. */
    private static String encodePrefix(int number) {
        return "100a%02x".formatted(number);
    }

    private void sendLeaks(int firstNumber, int endNumber, int neighbor, int leaker) {
        send(IntStream.range(firstNumber, endNumber)
                .mapToObj(number -> encodeAnnouncement(encodePrefix(number), neighbor, leaker, 7))
                .collect(Collectors.joining()));
    }

    private long countRejections(int neighbor) {
        return returnedCodes.entrySet().stream()
                .filter(entry -> entry.getKey().startsWith(neighbor + " ") && entry.getValue() == '2')
                .count();
    }

    @Test
    void prefixCountsOnlyWhileNoRouteThatIsNotRejectedCoversIt() {
        send(encodeAnnouncement(COVER, 1, 7));
        sendLeaks(0, 30, 2, 20);
        assertThat(countRejections(2)).isEqualTo(30);
        assertThat(state.getStatus().unroutedPrefixCount()).isZero();

        send(encodeWithdrawal(COVER, 1));
        assertThat(countRejections(2)).isZero();
        send(encodeAnnouncement(COVER, 1, 21, 7));
        assertThat(countRejections(2)).isZero();
        assertThat(state.getStatus().unroutedPrefixCount()).isEqualTo(31);

        send(encodeAnnouncement("00", 3, 7));
        assertThat(countRejections(2)).isEqualTo(30);
        assertThat(state.getStatus().isOverLimit()).isFalse();
    }

    @Test
    void releasesOnlyTheIncidentThatExceedsTheLimit() {
        sendLeaks(0, 8, 1, 20);
        sendLeaks(8, 12, 2, 21);

        sendLeaks(20, 50, 2, 20);

        assertThat(countRejections(1)).isEqualTo(8);
        assertThat(countRejections(2)).isEqualTo(4);
        assertThat(state.listRejectedRoutes(0, 99).join())
                .filteredOn(route -> route.action() == Action.OVER_LIMIT)
                .hasSize(30);
    }

    @Test
    void smallIncidentThatCrossesTheLimitBesideAGrowingOneIsEnforcedAgain() {
        sendLeaks(0, 9, 1, 20);
        sendLeaks(100, 110, 1, 21);

        sendLeaks(9, 30, 1, 20);

        assertThat(countRejections(1)).isEqualTo(10);
    }

    @Test
    void manySmallIncidentsOfOneNeighborShareTheLimit() {
        IntStream.range(0, 30).forEach(number -> sendLeaks(number, number + 1, 1, 100 + number));

        assertThat(countRejections(1)).isEqualTo(LIMIT);
    }

    @Test
    void releasedRouteOutranksAnotherNeighborsLeakOfItsPrefix() {
        sendLeaks(0, 1, 1, 21);

        sendLeaks(0, 30, 2, 20);

        assertThat(returnedCodes).isEqualTo(Map.of("1 10.0.0.0/16", '2', "2 10.0.0.0/16", '5'));
    }

    @Test
    void routerHoldsWhatTheNodeListsAfterRandomChanges() {
        Random random = new Random(44);
        List<String> prefixes = new ArrayList<>(List.of(COVER, "0c0a00", "0c0a10"));
        IntStream.range(0, 40).forEach(number -> prefixes.add(encodePrefix(number)));
        int overLimitCount = 0;
        for (int step = 0; step < 3000; step++) {
            String prefix = prefixes.get(random.nextInt(prefixes.size()));
            int neighbor = 1 + random.nextInt(2);
            int choice = random.nextInt(10);
            send(
                    choice < 3
                            ? encodeWithdrawal(prefix, neighbor)
                            : choice < 4
                                    ? encodeAnnouncement(prefix, neighbor, 7)
                                    : encodeAnnouncement(prefix, neighbor, 20 + choice % 3, 7));

            List<RejectedRoute> routes = state.listRejectedRoutes(0, 999).join();
            for (RejectedRoute route : routes) {
                assertThat(returnedCodes.getOrDefault(route.neighbor() + " " + route.prefix(), '5'))
                        .isEqualTo(route.action() == Action.REJECTED ? '2' : '5');
                assertThat(route.isUnrouted()).isEqualTo(!hasValidCover(route.prefix()));
                assertThat(route.action() == Action.REJECTED || route.isUnrouted())
                        .isTrue();
            }
            assertThat(routes.stream()
                            .filter(route -> route.isUnrouted() && route.action() == Action.REJECTED)
                            .collect(Collectors.groupingBy(RejectedRoute::neighbor, Collectors.counting()))
                            .values())
                    .allMatch(count -> count <= LIMIT);
            overLimitCount += state.getStatus().isOverLimit() ? 1 : 0;
        }
        assertThat(overLimitCount).isBetween(300, 2700);
    }

    /** Returns whether {@code prefix} or a less specific one has a valid route. */
    private boolean hasValidCover(String prefix) {
        String[] fields = prefix.split("[./]", -1);
        List<String> covers = new ArrayList<>(List.of(prefix, "10.0.0.0/8"));
        if (fields[4].equals("16")) {
            covers.add("10." + (Integer.parseInt(fields[1]) & 0xF0) + ".0.0/12");
        }
        return verifier.getWatchedRoutes().stream()
                .map(route -> route.split(" ", -1))
                .anyMatch(words -> words.length == 3 && covers.contains(words[0]));
    }
}
