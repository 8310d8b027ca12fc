package org.hopproof.http.api;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Role;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.policy.Relation;
import org.hopproof.leaks.report.CustomerCheck;
import org.hopproof.node.Node;
import org.hopproof.verifier.WatchedTable.NeighborCount;
import org.jspecify.annotations.Nullable;

/** Compares a policy with the neighbors from which the network's routers hold routes. Immutable. */
final class PolicyAdvisor {
    /**
     * @param roles the roles that the routers state; empty if none does
     * @param relation what the committed policy says
     */
    record NeighborReport(long asn, List<String> roles, long routeCount, String relation) {}

    /**
     * Routes that this network announces and that other members would see as leaked, because the policy omits
     * {@code provider}.
     *
     * @param kind {@code originated}, {@code from_customer} or {@code to_customers}
     * @param asPath the start of their AS path where they are rejected
     * @param routeCount the watched routes of that kind; null for originated ones, which are not watched
     */
    record Exposure(
            long provider,
            String kind,
            List<Long> asPath,
            @Nullable Long routeCount) {}

    private static final class Neighbor {
        final Set<Role> roles = EnumSet.noneOf(Role.class);
        long routeCount;
        boolean hasRouteWithoutRole;
    }

    private static final Neighbor ABSENT = new Neighbor();

    private final Policy current;
    private final Set<Integer> routeServers;
    private final int[] customersInUse;
    private final Map<Integer, Neighbor> neighbors = new TreeMap<>(Integer::compareUnsigned);

    /** @param routeServers the route servers whose ASN a router states as its session's peer, and 0 for any other */
    PolicyAdvisor(Policy current, List<NeighborCount> counts, Set<Integer> routeServers) {
        this.current = current;
        this.routeServers = routeServers;
        customersInUse = CustomerCheck.listCustomersInUse(current, counts);
        for (NeighborCount count : counts) {
            if (count.role() != Role.OBSERVER && count.neighbor() != current.asn()) {
                Neighbor neighbor = neighbors.computeIfAbsent(count.neighbor(), ignored -> new Neighbor());
                neighbor.routeCount += count.routeCount();
                if (count.role() == Role.UNSPECIFIED) {
                    neighbor.hasRouteWithoutRole = true;
                } else {
                    neighbor.roles.add(count.role());
                }
            }
        }
    }

    /** Scans the routes that {@code node} watches. */
    static CompletableFuture<PolicyAdvisor> create(Node node, Policy current, NodeServices services) {
        Set<Integer> routeServers = services.getRouters(node.getAsn()).stream()
                .flatMap(router -> router.neighbors().stream())
                .filter(neighbor -> neighbor.role() == Role.ROUTE_SERVER)
                .map(neighbor -> Asn.fromLong(neighbor.asn()))
                .collect(Collectors.toSet());
        return node.getWatchedTable()
                .countRoutesByNeighbor()
                .thenApplyAsync(counts -> new PolicyAdvisor(current, counts, routeServers));
    }

    List<NeighborReport> listNeighbors() {
        return streamNeighbors().mapToObj(this::createReport).toList();
    }

    private IntStream streamNeighbors() {
        return neighbors.keySet().stream().mapToInt(Integer::intValue);
    }

    private Neighbor getNeighbor(int asn) {
        return neighbors.getOrDefault(asn, ABSENT);
    }

    private NeighborReport createReport(int asn) {
        return new NeighborReport(
                Asn.toLong(asn),
                getRoles(asn).stream().map(Labels::format).toList(),
                getNeighbor(asn).routeCount,
                Labels.format(current.getRelation(asn)));
    }

    long countRoutes(int[] asns) {
        return IntStream.of(asns).mapToLong(asn -> getNeighbor(asn).routeCount).sum();
    }

    /**
     * Returns the neighbors whose routes may come over a transit session: by their role, or by the policy where the role
     * leaves that open. The first AS of a route server's routes may be the server, unless every session names its peer.
     */
    IntStream streamProvidersInUse() {
        return streamNeighbors()
                .filter(asn -> hasStatedRelation(asn, Relation.PROVIDER)
                        || (current.getRelation(asn) == Relation.PROVIDER
                                && (getNeighbor(asn).hasRouteWithoutRole
                                        || (getRoles(asn).contains(Role.ROUTE_SERVER) && !isEveryRouteServerNamed()))));
    }

    int[] getCustomersInUse() {
        return customersInUse;
    }

    /**
     * Returns the listed neighbors whose stated roles the policy contradicts. A policy has one relation for a neighbor
     * with sessions of several roles, so one matching session is enough, unless an omitted role is provider.
     */
    List<NeighborReport> findRoleConflicts() {
        return streamNeighbors()
                .filter(this::hasRoleConflict)
                .mapToObj(this::createReport)
                .toList();
    }

    private boolean hasRoleConflict(int asn) {
        Relation relation = current.getRelation(asn);
        if (relation == Relation.NONE || hasStatedRelation(asn, Relation.PROVIDER)) {
            return relation != Relation.NONE && relation != Relation.PROVIDER;
        }
        boolean isListedCustomer = Arrays.binarySearch(current.customers(), asn) >= 0;
        if (getNeighbor(asn).hasRouteWithoutRole
                || hasStatedRelation(asn, relation)
                || (isListedCustomer && hasStatedRelation(asn, Relation.CUSTOMER))) {
            return false;
        }
        // A customer may also be a client of a route server, and a server that no session names may be the first AS.
        return !getRoles(asn).equals(Set.of(Role.ROUTE_SERVER))
                || (relation == Relation.PROVIDER && isEveryRouteServerNamed());
    }

    private boolean isEveryRouteServerNamed() {
        return !routeServers.isEmpty() && !routeServers.contains(0);
    }

    /** Returns the networks of the policy from which no route is watched. */
    int[] findAbsentNeighbors() {
        return Arrays.stream(current.getNeighbors())
                .filter(asn -> !neighbors.containsKey(asn))
                .toArray();
    }

    /**
     * Returns the policy in which each neighbor with a stated role has that role. Other entries stay, since a session
     * may be down. A neighbor that is a provider on one session and a peer on another is a provider, so a listed provider
     * stays one whatever its other sessions state.
     */
    Policy suggestPolicy() {
        int[] providers = IntStream.concat(Arrays.stream(current.providers()), streamStatedNeighbors(Relation.PROVIDER))
                .toArray();
        int[] peers = Arrays.stream(suggestList(current.peers(), Relation.PEER))
                .filter(asn ->
                        current.getRelation(asn) != Relation.PROVIDER && !hasStatedRelation(asn, Relation.PROVIDER))
                .toArray();
        return new Policy(current.asn(), providers, peers, suggestList(current.customers(), Relation.CUSTOMER));
    }

    private int[] suggestList(int[] currentList, Relation relation) {
        return IntStream.concat(
                        Arrays.stream(currentList).filter(asn -> getRoles(asn).isEmpty()),
                        streamStatedNeighbors(relation))
                .toArray();
    }

    private IntStream streamStatedNeighbors(Relation relation) {
        return streamNeighbors().filter(asn -> hasStatedRelation(asn, relation));
    }

    private Set<Role> getRoles(int asn) {
        return getNeighbor(asn).roles;
    }

    private boolean hasStatedRelation(int asn, Relation relation) {
        return getRoles(asn).stream().anyMatch(role -> toRelation(asn, role) == relation);
    }

    /** A route server that is on the path counts as a provider. Behind a transparent one, the first AS is a peer. */
    private Relation toRelation(int asn, Role role) {
        return switch (role) {
            case PROVIDER -> Relation.PROVIDER;
            case PEER -> Relation.PEER;
            case CUSTOMER, ROUTE_SERVER_CLIENT -> Relation.CUSTOMER;
            case ROUTE_SERVER -> routeServers.contains(asn) ? Relation.PROVIDER : Relation.PEER;
            case UNSPECIFIED, OBSERVER -> Relation.NONE;
        };
    }

    /**
     * Only the list of providers can make a route look leaked: a hop to or from an omitted provider ends both ramps.
     * The real providers are taken to be those of {@link #suggestPolicy}.
     */
    List<Exposure> findExposures(Policy proposed) {
        Policy actual = suggestPolicy();
        long self = Asn.toLong(current.asn());
        List<Exposure> exposures = new ArrayList<>();
        for (int asn : actual.providers()) {
            if (proposed.getRelation(asn) == Relation.PROVIDER) {
                continue;
            }
            long provider = Asn.toLong(asn);
            exposures.add(new Exposure(provider, "originated", List.of(provider, self), null));
            for (int customer : actual.customers()) {
                Neighbor source = neighbors.get(customer);
                if (source != null && customer != asn) {
                    List<Long> path = List.of(provider, self, Asn.toLong(customer));
                    exposures.add(new Exposure(provider, "from_customer", path, source.routeCount));
                }
            }
            Neighbor source = neighbors.get(asn);
            if (source != null && actual.customers().length > 0) {
                exposures.add(new Exposure(provider, "to_customers", List.of(self, provider), source.routeCount));
            }
        }
        return exposures;
    }
}
