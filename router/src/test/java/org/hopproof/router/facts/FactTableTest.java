package org.hopproof.router.facts;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.net.Clock;
import org.hopproof.router.enforcement.EnforcementRules;
import org.hopproof.router.enforcement.Exemption;
import org.hopproof.router.enforcement.Mode;
import org.hopproof.router.enforcement.PrefixKey;
import org.hopproof.router.facts.LeakGroup.Source;
import org.hopproof.router.facts.RouteFilter.KeptRoute;
import org.junit.jupiter.api.Test;

/** AS2 leaks the routes of its provider AS3, which has epoch 1 at first. */
class FactTableTest implements Clock, FactTable.LogState {
    private static final LeakPattern PATTERN = new LeakPattern(new Fact(3, 2), null);

    private final FactTable table = new FactTable(this);
    private final Map<Integer, Integer> epochs = new HashMap<>();
    private EnforcementRules rules = EnforcementRules.DEFAULT;
    private long nowNanos = Long.MAX_VALUE - TimeUnit.SECONDS.toNanos(10);
    private long ageNanos;
    private boolean isUsable = true;

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }

    @Override
    public long getWallMillis() {
        return 0;
    }

    @Override
    public boolean isUsable() {
        return isUsable;
    }

    @Override
    public long getAgeNanos() {
        return ageNanos;
    }

    @Override
    public boolean isCurrent(Fact fact, int epoch) {
        return epoch == epochs.getOrDefault(fact.subject(), 1);
    }

    static List<PrefixKey> createPrefixes(int first, int count) {
        return IntStream.range(first, first + count)
                .mapToObj(number -> new PrefixKey(4, 24, (long) number << 40, 0))
                .toList();
    }

    /** The first AS of {@code path} leaks the route of the second. */
    static LeakGroup createGroup(int epoch, List<PrefixKey> prefixes, int... path) {
        LeakProof proof = new LeakProof(new LeakPattern(new Fact(path[1], path[0]), null), epoch, 0);
        return new LeakGroup("session", Update.of(Role.CUSTOMER, path), proof, path[0], prefixes);
    }

    static EnforcementRules exemptOrigin(long origin) {
        return new EnforcementRules(
                Mode.ENFORCE, Map.of(), 10, List.of(new Exemption("id", null, null, origin, null, null, "test", null)));
    }

    private RouteFilter setLeaks(LeakGroup... groups) {
        table.setLeaks(List.of(groups), rules, Map.of());
        return table.updateFilter(this);
    }

    private RouteFilter setLeak(int epoch) {
        return setLeaks(createGroup(epoch, createPrefixes(0, 1), 2, 3, 4));
    }

    private List<LeakPattern> advanceClock(int seconds) {
        nowNanos += TimeUnit.SECONDS.toNanos(seconds);
        return table.updateFilter(this).patterns();
    }

    @Test
    void aPatternStaysWhileItsLeakDoesAndFor23SecondsMore() {
        RouteFilter filter = setLeak(1);
        assertThat(advanceClock(1000)).containsExactly(PATTERN);
        assertThat(setLeaks()).isSameAs(filter);
        assertThat(advanceClock(22)).containsExactly(PATTERN);
        assertThat(advanceClock(1)).isEmpty();
    }

    @Test
    void aPatternOutlastsItsEpochFor23SecondsFromTheLastSyncThatShowedIt() {
        ageNanos = TimeUnit.SECONDS.toNanos(5);
        setLeak(1);
        epochs.put(3, 2);
        assertThat(advanceClock(17)).containsExactly(PATTERN);
        assertThat(advanceClock(1)).isEmpty();
        assertThat(setLeak(1).patterns()).isEmpty();
        assertThat(setLeak(2).patterns()).containsExactly(PATTERN);
    }

    @Test
    void aProofInTheNextEpochChangesNothing() {
        RouteFilter filter = setLeak(1);
        epochs.put(3, 2);
        advanceClock(1);
        assertThat(setLeak(2)).isSameAs(filter);
        assertThat(advanceClock(1000)).containsExactly(PATTERN);
    }

    @Test
    void aRefutedPatternEndsWithItsLeak() {
        setLeak(1);
        epochs.put(3, 2);
        assertThat(setLeaks().patterns()).isEmpty();
    }

    @Test
    void aStaleLogKeepsOnlyThePatternsOfHeldLeaks() {
        setLeaks(createGroup(1, createPrefixes(0, 1), 5, 6));
        assertThat(setLeak(1).patterns()).hasSize(2);
        isUsable = false;
        assertThat(advanceClock(1)).containsExactly(PATTERN);
        assertThat(advanceClock(3000)).containsExactly(PATTERN);
        assertThat(table.updateFilter(this).isFresh()).isFalse();
        assertThat(setLeaks().patterns()).isEmpty();
    }

    @Test
    void anExemptLeakLosesItsPatternAtOnce() {
        setLeak(1);
        rules = exemptOrigin(4);
        assertThat(setLeak(1)).isEqualTo(new RouteFilter(true, List.of(), List.of()));
    }

    @Test
    void anExemptRouteInsideALargerLeakIsKeptUpToTheLimit() {
        rules = exemptOrigin(4);
        LeakGroup others = createGroup(1, createPrefixes(0, 5), 2, 3, 7);
        LeakGroup unrelated = createGroup(1, createPrefixes(5, 1), 5, 6);
        List<PrefixKey> exempt = createPrefixes(100, FactTable.MAX_KEPT_ROUTE_COUNT + 1);

        RouteFilter filter = setLeaks(others, unrelated, createGroup(1, exempt.subList(0, 1), 2, 3, 4));
        assertThat(filter.patterns()).contains(PATTERN).hasSize(2);
        assertThat(filter.keptRoutes()).containsExactly(new KeptRoute(exempt.get(0), 2));

        filter = setLeaks(others, unrelated, createGroup(1, exempt, 2, 3, 4));
        assertThat(filter.patterns()).containsExactly(unrelated.proof().pattern());
        assertThat(filter.keptRoutes()).isEmpty();
    }

    @Test
    void onlyTheReleasedPrefixesOfAnIncidentOverTheLimitAreKept() {
        LeakGroup group = createGroup(1, createPrefixes(0, 3), 2, 3, 4);
        table.setLeaks(List.of(group), rules, Map.of(new Source("session", 2, 2), Set.copyOf(createPrefixes(1, 2))));
        RouteFilter filter = table.updateFilter(this);
        assertThat(filter.patterns()).containsExactly(PATTERN);
        assertThat(filter.keptRoutes()).extracting(KeptRoute::prefix).isEqualTo(createPrefixes(1, 2));
    }

    @Test
    void manySmallLeaksDoNotDisplaceALargeOne() {
        LeakGroup large = createGroup(1, createPrefixes(0, 2), 2, -2);
        RouteFilter filter = setLeaks(IntStream.rangeClosed(0, FactTable.MAX_PATTERN_COUNT)
                .mapToObj(number -> number == 0 ? large : createGroup(1, createPrefixes(number, 1), 2, 10 + number))
                .toArray(LeakGroup[]::new));
        assertThat(filter.patterns())
                .hasSize(FactTable.MAX_PATTERN_COUNT)
                .contains(large.proof().pattern());
    }
}
