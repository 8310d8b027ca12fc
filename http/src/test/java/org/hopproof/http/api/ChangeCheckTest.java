package org.hopproof.http.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.hopproof.core.path.Role;
import org.hopproof.core.policy.Policy;
import org.hopproof.router.session.RouterStatus;
import org.hopproof.router.session.RouterStatus.TableState;
import org.hopproof.verifier.Verifier;
import org.hopproof.verifier.WatchedTable.NeighborCount;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** AS1 is a provider, AS2 a peer, AS3 a customer, and AS4 has mutual transit. */
class ChangeCheckTest {
    private static final Policy BASE = new Policy(9, new int[] {1, 4}, new int[] {2}, new int[] {3, 4});
    private static final Policy WITHOUT_PROVIDERS = new Policy(9, new int[0], new int[] {2}, new int[] {3});
    private static final Policy WITHOUT_STANDBY = new Policy(9, new int[] {1}, new int[] {2}, new int[] {3});
    private static final Policy WITH_NEW_PEER = new Policy(9, BASE.providers(), new int[] {2, 5}, BASE.customers());
    private static final Policy WITH_NEW_PROVIDER = new Policy(9, new int[] {1, 4, 5}, BASE.peers(), BASE.customers());
    private static final Verifier.Preview NO_CHANGES = new Verifier.Preview(0, 0, List.of(), Set.of(), Set.of());

    /** {@code routeServers} has the peers of the route server sessions, with 0 for one that is not stated. */
    private static PolicyAdvisor createAdvisor(Policy policy, int neighbor, String roles, String routeServers) {
        List<NeighborCount> counts = Arrays.stream(roles.split(" "))
                .map(role -> new NeighborCount(neighbor, Role.valueOf(role), 5))
                .toList();
        Set<Integer> servers = routeServers == null
                ? Set.of()
                : Arrays.stream(routeServers.split(" ")).map(Integer::valueOf).collect(Collectors.toSet());
        return new PolicyAdvisor(policy, counts, servers);
    }

    /** Returns a router without a session. */
    static RouterStatus createRouter(int asn) {
        return createRouter(asn, false, TableState.ABSENT);
    }

    private static RouterStatus createRouter(int asn, boolean isEstablished, TableState tableState) {
        return new RouterStatus(
                "bgp", asn, "192.0.2.1", isEstablished, tableState, Instant.EPOCH, 0, 0, 0, 0, null, List.of());
    }

    /** The routers hold routes from AS1 only. */
    private static ChangeCheck createCheck(Policy proposed, Verifier.Preview preview, TableState tableState) {
        return new ChangeCheck(
                BASE,
                proposed,
                createAdvisor(BASE, 1, "PROVIDER", null),
                preview,
                List.of(createRouter(9, true, tableState)));
    }

    @ParameterizedTest
    @CsvSource({"ABSENT, true, false", "LOADING, true, true", "COMPLETE, false, false"})
    void incompleteTableFailsOnlyAChangeThatItsRoutesCouldMatterTo(
            TableState tableState, boolean isRemovalRefused, boolean isNewPeerRefused) {
        assertThat(createCheck(WITHOUT_STANDBY, NO_CHANGES, tableState).findRefusal() != null)
                .isEqualTo(isRemovalRefused);
        assertThat(createCheck(WITH_NEW_PEER, NO_CHANGES, tableState).findRefusal() != null)
                .isEqualTo(isNewPeerRefused);
        assertThat(createCheck(WITH_NEW_PROVIDER, NO_CHANGES, tableState).findRefusal())
                .isNull();
    }

    @ParameterizedTest
    @CsvSource({"4, PROVIDER, true", "4, UNSPECIFIED, true", "4, CUSTOMER, false", "5, PROVIDER, false"})
    void providerWhoseRoutesAreAllUnwatchedIsInUse(int neighbor, Role role, boolean isRefused) {
        List<RouterStatus.Neighbor> neighbors = List.of(new RouterStatus.Neighbor(neighbor, role, 100));
        RouterStatus router = new RouterStatus(
                "bmp", 9, "192.0.2.1", true, TableState.COMPLETE, Instant.EPOCH, 0, 0, 0, 100, null, neighbors);
        PolicyAdvisor advisor = createAdvisor(BASE, 1, "PROVIDER", null);
        assertThat(new ChangeCheck(BASE, WITHOUT_STANDBY, advisor, NO_CHANGES, List.of(router)).findRefusal() != null)
                .isEqualTo(isRefused);
    }

    @Test
    void undecidedRoutesOfANewPeerFailTheChange() {
        Verifier.Preview preview = new Verifier.Preview(1, 0, List.of(), Set.of(), Set.of(5));
        assertThat(createCheck(WITH_NEW_PEER, preview, TableState.COMPLETE).findRefusal())
                .contains("may reject routes from AS5");
    }

    @Test
    void checkCoversALaterPolicyOnlyIfTheChangeMakesNothingElseWorse() {
        ChangeCheck addition = createCheck(WITH_NEW_PEER, NO_CHANGES, TableState.COMPLETE);
        assertThat(addition.coversChange(BASE, WITH_NEW_PEER)).isTrue();
        Policy laterBase = new Policy(9, new int[] {1, 4, 6}, new int[] {2}, new int[] {3, 4});
        assertThat(addition.coversChange(
                        laterBase, new Policy(9, laterBase.providers(), new int[] {2, 5}, BASE.customers())))
                .isTrue();
        assertThat(addition.coversChange(laterBase, WITH_NEW_PEER))
                .as("drops AS6")
                .isFalse();
        assertThat(addition.coversChange(new Policy(9, BASE.providers(), new int[0], BASE.customers()), WITH_NEW_PEER))
                .as("lists AS2 again")
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "PROVIDER, , true",
        "UNSPECIFIED, , true",
        "PEER PROVIDER, , true",
        "PEER UNSPECIFIED, , true",
        "ROUTE_SERVER, , true",
        "ROUTE_SERVER, 1, true",
        "ROUTE_SERVER, 0 7, true",
        "ROUTE_SERVER, 7, false",
        "PEER, , false",
        "CUSTOMER, , false",
        "OBSERVER, , false"
    })
    void providerIsInUseUnlessTheRolesExcludeTransit(String roles, String routeServers, boolean isRefused) {
        PolicyAdvisor advisor = createAdvisor(BASE, 1, roles, routeServers);
        assertThat(new ChangeCheck(BASE, WITHOUT_PROVIDERS, advisor, NO_CHANGES, List.of()).findRefusal() != null)
                .isEqualTo(isRefused);
    }

    @Test
    void firstPolicyMustListAStatedProviderAndAnEarlierOmissionBlocksNoChange() {
        PolicyAdvisor advisor = createAdvisor(WITHOUT_PROVIDERS, 1, "PROVIDER", null);
        assertThat(new ChangeCheck(null, WITHOUT_PROVIDERS, advisor, NO_CHANGES, List.of()).findRefusal())
                .contains("AS1");
        assertThat(new ChangeCheck(WITHOUT_PROVIDERS, WITHOUT_PROVIDERS, advisor, NO_CHANGES, List.of()).findRefusal())
                .isNull();
    }

    @Test
    void noProviderIsDroppedWhileARouterHasNoSession() {
        PolicyAdvisor advisor = new PolicyAdvisor(BASE, List.of(), Set.of());
        List<RouterStatus> routers = List.of(createRouter(9));
        assertThat(new ChangeCheck(BASE, WITHOUT_PROVIDERS, advisor, NO_CHANGES, routers).findRefusal())
                .contains("AS1, AS4", "192.0.2.1");
        assertThat(new ChangeCheck(BASE, BASE, advisor, NO_CHANGES, routers).findRefusal())
                .isNull();
    }

    @ParameterizedTest
    @CsvSource({
        "1, PROVIDER PEER, , false",
        "1, PEER, , true",
        "1, CUSTOMER, , true",
        "1, UNSPECIFIED PEER, , false",
        "1, ROUTE_SERVER, 1, false",
        "1, ROUTE_SERVER, 0, false",
        "1, ROUTE_SERVER, 7, true",
        "2, PEER ROUTE_SERVER, 7, false",
        "2, PEER PROVIDER, , true",
        "2, CUSTOMER, , true",
        "2, ROUTE_SERVER, 2, true",
        "3, ROUTE_SERVER, 7, false",
        "3, ROUTE_SERVER_CLIENT, , false",
        "3, PEER, , true",
        "3, PROVIDER, , true",
        "4, CUSTOMER, , false",
        "5, PEER, , false"
    })
    void roleConflictsUnlessASessionMatchesThePolicy(
            int neighbor, String roles, String routeServers, boolean isConflict) {
        assertThat(createAdvisor(BASE, neighbor, roles, routeServers).findRoleConflicts())
                .hasSize(isConflict ? 1 : 0);
    }
}
