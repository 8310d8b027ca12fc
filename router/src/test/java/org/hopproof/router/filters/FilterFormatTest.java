package org.hopproof.router.filters;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Relation;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.HopType;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.VerdictRules;
import org.hopproof.router.enforcement.PrefixKey;
import org.hopproof.router.facts.Fact;
import org.hopproof.router.facts.FactTable;
import org.hopproof.router.facts.LeakGroup;
import org.hopproof.router.facts.LeakPattern;
import org.hopproof.router.facts.LeakProof;
import org.hopproof.router.facts.RouteFilter;
import org.hopproof.router.facts.RouteFilter.KeptRoute;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the meaning of each format against the verdict rules, and the limits of each router's syntax. */
class FilterFormatTest {
    /** Some are the beginning or the end of another, as text. */
    private static final int[] ASNS = {1, 11, 12, 21, 112, 65_536, -2};

    /** Public records answer for this non-member. */
    private static final int NON_MEMBER = 12;

    private static final Answer[] ANSWERS = {
        Answer.PROVIDER, Answer.PROVIDER, Answer.NOT_PROVIDER, Answer.PEER, Answer.NONE
    };

    private final Random random = new Random(1);
    private final Map<Fact, Answer> answers = new HashMap<>();

    /** Has loops and prepends. */
    private int[] createPath() {
        return random.ints(1 + random.nextInt(7), 0, ASNS.length)
                .map(index -> ASNS[index])
                .toArray();
    }

    private static int[] removePrepends(int[] path) {
        return IntStream.range(0, path.length)
                .filter(index -> index == 0 || path[index] != path[index - 1])
                .map(index -> path[index])
                .toArray();
    }

    private Answer getAnswer(int subject, int candidate) {
        return answers.computeIfAbsent(new Fact(subject, candidate), key -> ANSWERS[random.nextInt(ANSWERS.length)]);
    }

    private Result decidePath(int[] receivedPath, Role role, Relation relation) {
        int[] path = removePrepends(receivedPath);
        Result result = new Result();
        result.reset(path.length);
        for (int hop = 0; hop < path.length; hop++) {
            result.asns[hop] = path[path.length - 1 - hop];
        }
        result.asns[path.length] = 64510;
        for (int hop = 0; hop < path.length - 1; hop++) {
            Answer[] proven = {
                getAnswer(result.asns[hop], result.asns[hop + 1]), getAnswer(result.asns[hop + 1], result.asns[hop])
            };
            Answer[] published = {Answer.NONE, Answer.NONE};
            for (int end = 0; end < 2; end++) {
                if (result.asns[hop + end] == NON_MEMBER) {
                    published[end] = proven[end] == Answer.PEER ? Answer.NOT_PROVIDER : proven[end];
                    proven[end] = Answer.NONE;
                }
            }
            result.setHop(hop, VerdictRules.getHopType(proven[0], proven[1]), proven[0], 1, proven[1], 1);
            result.setAspaAnswers(hop, published[0], published[1]);
        }
        boolean isProvider = relation == Relation.PROVIDER;
        result.setHop(
                path.length - 1,
                isProvider ? HopType.DOWN : HopType.UP,
                Answer.NONE,
                0,
                isProvider ? Answer.PROVIDER : Answer.NOT_PROVIDER,
                1);
        VerdictRules.decidePath(result, path.length - 1, relation, role, Reason.NO_COMMITMENT);
        return result;
    }

    private Result decidePath(int[] path, boolean isFromProvider) {
        Role role = random.nextBoolean() ? Role.UNSPECIFIED : isFromProvider ? Role.PROVIDER : Role.CUSTOMER;
        return decidePath(path, role, isFromProvider ? Relation.PROVIDER : Relation.CUSTOMER);
    }

    @ParameterizedTest
    @CsvSource({"FRR,false", "BIRD,true", "JUNOS,true", "IOSXR,false", "EOS,false", "EOS,true", "SROS,true"})
    void deniesEachLeakThatGaveAPatternAndNoPathThatIsNotProvenToLeak(FilterFormat format, boolean matchesWholeAsns) {
        int furtherLeakCount = 0;
        for (int round = 0; round < 150; round++) {
            answers.clear();
            List<LeakGroup> leaks = new ArrayList<>();
            Set<LeakPattern> patterns = new TreeSet<>();
            for (int count = 0; count < 8; count++) {
                int[] path = createPath();
                boolean isFromProvider = count % 2 == 0;
                Result result = decidePath(path, isFromProvider);
                LeakProof proof = LeakProof.find(result, Role.UNSPECIFIED);
                assertThat(proof != null).isEqualTo(result.leakProven);
                if (proof != null) {
                    assertThat(proof.pattern().notDown() != null).isEqualTo(isFromProvider);
                    assertThat(proof.notUpEpoch() == LeakProof.PUBLIC_RECORD)
                            .isEqualTo(proof.pattern().notUp().subject() == NON_MEMBER);
                    leaks.add(new LeakGroup("", Update.of(Role.UNSPECIFIED, path), proof, 0, List.of()));
                    patterns.add(proof.pattern());
                }
            }
            RouteFilter filter = new RouteFilter(true, List.copyOf(patterns), List.of());
            FilterInterpreter router = new FilterInterpreter(format, format.formatFilter(filter), matchesWholeAsns);
            for (LeakGroup leak : leaks) {
                int[] path = IntStream.of(leak.route().path)
                        .limit(leak.route().pathLength)
                        .toArray();
                String list = leak.proof().pattern().notDown() == null ? "upstream" : "downstream";
                assertThat(router.matchesPath(list, path)).as("%s", leak).isTrue();
                assertThat(router.matchesPath(list, removePrepends(path))).isTrue();
                assertThat(leak.findDenyingFact(filter.collectFacts())).isNotNull();
            }
            for (int count = 0; count < 100; count++) {
                int[] path = createPath();
                boolean isFromProvider = count % 2 == 0;
                if (router.matchesPath(isFromProvider ? "downstream" : "upstream", path)) {
                    assertThat(decidePath(path, isFromProvider).leakProven).isTrue();
                    furtherLeakCount++;
                }
            }
        }
        assertThat(furtherLeakCount).isGreaterThan(500);
    }

    @Test
    void aStatedRoleSelectsThePatternAndAnObserverGivesNone() {
        answers.put(new Fact(21, 11), Answer.NOT_PROVIDER);
        Result result = decidePath(new int[] {11, 21}, Role.PEER, Relation.PROVIDER);
        assertThat(LeakProof.find(result, Role.PEER))
                .isEqualTo(new LeakProof(new LeakPattern(new Fact(21, 11), null), 1, 0));
        assertThat(LeakProof.find(result, Role.OBSERVER)).isNull();
    }

    @ParameterizedTest
    @CsvSource({"FRR,false", "JUNOS,true", "IOSXR,false", "EOS,false", "EOS,true", "SROS,true"})
    void aKeptRouteIsListedByItsPrefixAndItsFirstAs(FilterFormat format, boolean matchesWholeAsns) {
        String configuration = format.formatFilter(new RouteFilter(
                true,
                List.of(),
                List.of(
                        new KeptRoute(new PrefixKey(4, 24, 0xC0000200L << 32, 0), 11),
                        new KeptRoute(new PrefixKey(6, 32, 0x20010DB8L << 32, 0), -2))));
        assertThat(configuration).contains(" 192.0.2.0/24", " 2001:db8::/32");
        FilterInterpreter router = new FilterInterpreter(format, configuration, matchesWholeAsns);
        assertThat(List.of(new int[] {11}, new int[] {-2, 1})).allMatch(path -> router.matchesPath("kept", path));
        assertThat(List.of(new int[] {112}, new int[] {1, 11})).noneMatch(path -> router.matchesPath("kept", path));
    }

    @ParameterizedTest
    @CsvSource({"FRR", "IOSXR"})
    void aFilterMatchesAPathInEveryNotation(FilterFormat format) {
        String configuration = format.formatFilter(new RouteFilter(
                true,
                List.of(new LeakPattern(new Fact(65_540, 3), new Fact(1, 2))),
                List.of(new KeptRoute(new PrefixKey(4, 24, 0xC0000200L << 32, 0), 65_540))));
        FilterInterpreter router = new FilterInterpreter(format, configuration, false);
        assertThat(List.of("1 2 65537 3 65540", "1 2 1.1 3 1.4", "0.1 0.2 1.1 0.3 1.4"))
                .allMatch(path -> router.matchesText("downstream", path));
        assertThat(List.of("1.1 2 3 1.4", "1 2 1.3 1.4", "1 2 3 1.40", "1 2 3 104"))
                .noneMatch(path -> router.matchesText("downstream", path));
        assertThat(List.of("65540 1", "1.4 1")).allMatch(path -> router.matchesText("kept", path));
    }

    @Test
    void aCustomersLeakChangesOnlyTheUpstreamListOfFrr() {
        String empty = FilterFormat.FRR.formatFilter(RouteFilter.EMPTY);
        String filter = FilterFormat.FRR.formatFilter(
                new RouteFilter(true, List.of(new LeakPattern(new Fact(3, 2), null)), List.of()));
        assertThat(FilterFormat.FRR.formatChange(empty, filter))
                .contains("HOPPROOF-UPSTREAM seq 1 permit _((0[.])?2 (0[.])?3)_")
                .doesNotContain("DOWNSTREAM", "KEPT");
        assertThat(FilterFormat.FRR.formatChange(filter, empty))
                .contains("no bgp as-path access-list HOPPROOF-UPSTREAM")
                .doesNotContain("permit");
    }

    @Test
    void theLargestFilterFitsTheSyntaxOfFrrAndSros() {
        RouteFilter filter = new RouteFilter(
                true,
                IntStream.range(0, FactTable.MAX_PATTERN_COUNT)
                        .mapToObj(number -> new LeakPattern(new Fact(-10 - number, -2), new Fact(-3, -2)))
                        .toList(),
                List.of());
        assertThat(FilterFormat.FRR.formatFilter(filter).lines())
                .allMatch(line -> line.length() < 4096 && line.split(" ", -1).length < 256);
        String sros = FilterFormat.SROS.formatFilter(filter);
        assertThat(Pattern.compile("entry (\\d+) \\{\\s+expression")
                        .matcher(sros)
                        .results())
                .hasSize(3 * FactTable.MAX_PATTERN_COUNT)
                .allMatch(entry -> Integer.parseInt(entry.group(1)) <= 128);
        assertThat(Pattern.compile("as-path-group \"(.*)\"").matcher(sros).results())
                .allMatch(name -> name.group(1).length() <= 32);
    }
}
