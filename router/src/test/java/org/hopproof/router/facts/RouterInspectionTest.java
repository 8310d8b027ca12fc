package org.hopproof.router.facts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.router.facts.FactTableTest.createGroup;
import static org.hopproof.router.facts.FactTableTest.createPrefixes;
import static org.hopproof.router.facts.FilteringRouter.ACCEPTED;
import static org.hopproof.router.facts.FilteringRouter.ACCEPTED_OVER_IBGP;
import static org.hopproof.router.facts.FilteringRouter.DENIED;
import static org.hopproof.router.facts.FilteringRouter.TAGGED;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.hopproof.core.path.Role;
import org.hopproof.router.enforcement.EnforcementRules;
import org.hopproof.router.enforcement.Mode;
import org.hopproof.router.enforcement.RejectedRoute.Action;
import org.hopproof.router.facts.FilteringRouter.OtherRoutes;
import org.hopproof.router.facts.LeakGroup.Source;
import org.hopproof.router.facts.RouteFilter.KeptRoute;
import org.junit.jupiter.api.Test;

class RouterInspectionTest {
    private static final EnforcementRules LIMIT_OF_10 = FactTableTest.exemptOrigin(9);

    private static List<Action> listActions(RouterInspection inspection) {
        return inspection
                .streamRoutes()
                .map(route -> inspection.createReport(route, 0).action())
                .toList();
    }

    private static RouterInspection inspectUnroutedLeak(LeakGroup group, Set<Source> releasedSources) {
        return new RouterInspection(
                "192.0.2.1",
                0,
                OtherRoutes.NONE,
                List.of(group),
                List.of(new byte[group.prefixes().size()]),
                RouteFilter.EMPTY,
                LIMIT_OF_10,
                releasedSources);
    }

    @Test
    void aLeakIsRejectedOnlyIfTheRouterShowsIt() {
        LeakGroup filtered = createGroup(1, createPrefixes(0, 3), 2, 3, 4);
        List<LeakGroup> groups = List.of(
                filtered, createGroup(1, createPrefixes(3, 1), 5, 6), createGroup(1, createPrefixes(4, 1), 2, 3, 9));
        List<byte[]> flags = List.of(new byte[] {DENIED, ACCEPTED, 0}, new byte[] {ACCEPTED}, new byte[] {ACCEPTED});
        RouteFilter filter = new RouteFilter(true, List.of(filtered.proof().pattern()), List.of());

        RouterInspection inspection =
                new RouterInspection("192.0.2.1", 0, OtherRoutes.NONE, groups, flags, filter, LIMIT_OF_10, Set.of());
        assertThat(listActions(inspection))
                .containsExactly(
                        Action.REJECTED, Action.STILL_IN_USE, Action.UNCONFIRMED, Action.NOT_IN_FILTER, Action.EXEMPT);
        assertThat(inspection.getStatus().unfilteredCount()).isEqualTo(2);

        EnforcementRules reportOnly = new EnforcementRules(Mode.REPORT_ONLY, Map.of(), 10, List.of());
        inspection =
                new RouterInspection("192.0.2.1", 0, OtherRoutes.NONE, groups, flags, filter, reportOnly, Set.of());
        assertThat(listActions(inspection)).containsOnly(Action.WOULD_REJECT);
        assertThat(inspection.getStatus().unfilteredCount()).isZero();
    }

    /** Covers each mode, each thing that a router can show, and each intent for a leak. */
    @Test
    void aLeakIsAMismatchExactlyIfItsTagDiffersFromTheFilter() {
        LeakGroup leak = createGroup(1, createPrefixes(0, 1), 2, 3, 4);
        LeakGroup exemptLeak = createGroup(1, createPrefixes(0, 1), 2, 3, 9);
        List<KeptRoute> keptRoutes = List.of(new KeptRoute(leak.prefixes().get(0), leak.getFirstAsn()));
        for (Mode mode : List.of(Mode.ENFORCE, Mode.REPORT_ONLY)) {
            for (byte flags : new byte[] {0, ACCEPTED, DENIED, DENIED | TAGGED}) {
                for (LeakGroup group : List.of(leak, exemptLeak)) {
                    boolean isExempt = group.equals(exemptLeak);
                    RouterInspection inspection = new RouterInspection(
                            "192.0.2.1",
                            0,
                            OtherRoutes.NONE,
                            List.of(group),
                            List.of(new byte[] {flags}),
                            new RouteFilter(true, List.of(leak.proof().pattern()), isExempt ? keptRoutes : List.of()),
                            (mode == Mode.ENFORCE || isExempt)
                                    ? LIMIT_OF_10
                                    : new EnforcementRules(mode, Map.of(), 10, List.of()),
                            Set.of());
                    boolean isToBeDenied = mode == Mode.ENFORCE && !isExempt;
                    boolean isTagged = (flags & TAGGED) != 0;
                    String description = mode + ", flags " + flags + ", exempt " + isExempt;
                    assertThat(inspection.getMismatchCount())
                            .as(description)
                            .isEqualTo((isToBeDenied ? flags == ACCEPTED : isTagged) ? 1 : 0);
                    assertThat(inspection.getStatus().wronglyDeniedCount())
                            .as(description)
                            .isEqualTo((isTagged && !isToBeDenied) ? 1 : 0);
                    assertThat(listActions(inspection).get(0) == Action.REJECTED)
                            .as(description)
                            .isEqualTo(isTagged || (isToBeDenied && flags == DENIED));
                }
            }
        }
    }

    @Test
    void aLeakOverIbgpIsInUseButNoMismatch() {
        LeakGroup leak = createGroup(1, createPrefixes(0, 3), 2, 3, 4);
        byte[] flags = {ACCEPTED_OVER_IBGP, ACCEPTED_OVER_IBGP | DENIED | TAGGED, ACCEPTED_OVER_IBGP | ACCEPTED};
        RouteFilter filter = new RouteFilter(true, List.of(leak.proof().pattern()), List.of());
        RouterInspection inspection = new RouterInspection(
                "192.0.2.1", 0, OtherRoutes.NONE, List.of(leak), List.of(flags), filter, LIMIT_OF_10, Set.of());
        assertThat(listActions(inspection)).containsOnly(Action.STILL_IN_USE);
        assertThat(inspection.getStatus().unfilteredCount()).isEqualTo(3);
        assertThat(inspection.getMismatchCount()).isEqualTo(1);
    }

    @Test
    void aTaggedRouteWithoutALeakIsAMismatch() {
        RouterInspection inspection = new RouterInspection(
                "192.0.2.1", 0, new OtherRoutes(3, 2), List.of(), List.of(), RouteFilter.EMPTY, LIMIT_OF_10, Set.of());
        assertThat(inspection.getMismatchCount()).isEqualTo(3);
        assertThat(inspection.getStatus().wronglyDeniedCount()).isEqualTo(3);
        assertThat(inspection.getStatus().malformedCount()).isEqualTo(2);
    }

    @Test
    void anIncidentPastTheLimitIsReleasedUntilItFitsATenthBelow() {
        LeakGroup atLimit = createGroup(1, createPrefixes(0, 10), 2, 3);
        Set<Source> source = Set.of(atLimit.getSource());
        assertThat(inspectUnroutedLeak(atLimit, Set.of()).getReleasedPrefixes()).isEmpty();

        RouterInspection inspection = inspectUnroutedLeak(createGroup(1, createPrefixes(0, 11), 2, 3), Set.of());
        assertThat(inspection.getReleasedPrefixes()).containsOnlyKeys(source);
        assertThat(listActions(inspection)).containsOnly(Action.OVER_LIMIT);

        assertThat(inspectUnroutedLeak(atLimit, source).getReleasedPrefixes()).containsOnlyKeys(source);
        assertThat(inspectUnroutedLeak(createGroup(1, createPrefixes(0, 9), 2, 3), source)
                        .getReleasedPrefixes())
                .isEmpty();
    }

    @Test
    void aRouteServerHasNoLimit() {
        LeakGroup group = createGroup(1, createPrefixes(0, 11), 2, 3);
        group.route().role = Role.ROUTE_SERVER_CLIENT;
        assertThat(inspectUnroutedLeak(group, Set.of()).getReleasedPrefixes()).isEmpty();
    }

    @Test
    void aNeighborsSmallerIncidentsStayEnforced() {
        Source large = new Source("session", 2, 7);
        Source otherNeighbor = new Source("session", 3, 7);
        assertThat(UnroutedLimit.findReleasedPrefixes(
                        Map.of(
                                large,
                                Set.copyOf(createPrefixes(0, 8)),
                                new Source("session", 2, 8),
                                Set.copyOf(createPrefixes(8, 3)),
                                otherNeighbor,
                                Set.copyOf(createPrefixes(0, 10))),
                        10,
                        Set.of()))
                .containsOnlyKeys(large);
    }
}
