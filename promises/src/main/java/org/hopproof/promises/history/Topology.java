package org.hopproof.promises.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The fixed federation of the check. The script {@code federation} lists the same ASNs. */
public final class Topology {
    /** {@code optionalProviders} are dropped and restored in turn. They always list the network as a customer. */
    public record Network(int asn, Set<Integer> fixedProviders, Set<Integer> optionalProviders, Set<Integer> peers) {
        public Set<Integer> getProviders(boolean includesOptional) {
            Set<Integer> providers = new TreeSet<>(fixedProviders);
            if (includesOptional) {
                providers.addAll(optionalProviders);
            }
            return providers;
        }

        public Set<Integer> getCustomers() {
            Set<Integer> customers = new TreeSet<>();
            NETWORKS.stream()
                    .filter(other -> other.getProviders(true).contains(asn))
                    .forEach(other -> customers.add(other.asn));
            return customers;
        }

        public Set<Integer> getNeighbors() {
            Set<Integer> neighbors = getProviders(true);
            neighbors.addAll(peers);
            neighbors.addAll(getCustomers());
            return neighbors;
        }
    }

    /** A member that is on no route and never sees a link token. Its {@code guess_limit} is 0. */
    public static final int OUTSIDER = 64508;

    public static final List<Network> NETWORKS = List.of(
            new Network(64501, Set.of(), Set.of(), Set.of(64502)),
            new Network(64502, Set.of(), Set.of(), Set.of(64501)),
            new Network(64503, Set.of(64501), Set.of(64502), Set.of(64504)),
            new Network(64504, Set.of(64502), Set.of(64501), Set.of(64503)),
            new Network(64505, Set.of(64503), Set.of(64504), Set.of()),
            new Network(64506, Set.of(64504), Set.of(64503), Set.of()),
            new Network(64507, Set.of(64501, 64502), Set.of(), Set.of()),
            new Network(OUTSIDER, Set.of(), Set.of(), Set.of()));

    /** The networks whose hosts all get changes at once, many times a minute. */
    public static final Set<Integer> CONTENDED_ASNS = Set.of(64503, 64505, OUTSIDER);

    /** Listed non-members from here on identify changes. */
    public static final int FIRST_MARKER = 100_000;

    /** Every network has the listed non-members from here to {@link #PROBE_SUBJECT} as customers. No route shows them. */
    public static final int FIRST_HIDDEN_CUSTOMER = 116_000;

    /** The queriers below ask {@link #OUTSIDER} about this customer, with the first half of its link token. */
    public static final int PROBE_SUBJECT = 116_200;

    public static final int BLOCKED_QUERIER = 64507;
    public static final int REVOKED_TOKEN_QUERIER = 64506;

    /** Listed non-members from here to {@link #FIRST_GUESS} are nobody's neighbors, and are on paths with loops. */
    public static final int FIRST_LOOP_SUBJECT = 117_000;

    /** Listed non-members from here to 119,999 are nobody's neighbors. */
    public static final int FIRST_GUESS = 118_000;

    /** The first limit of unrouted prefixes that the recorder sets. The default is lower. */
    public static final int FIRST_LIMIT = 1_000_000;

    public static final int LISTED_COUNT = NETWORKS.size() + 120_000 - FIRST_MARKER;

    private static final int MAX_PATH_LENGTH = 5;

    private Topology() {}

    public static Network getNetwork(int asn) {
        return NETWORKS.get(getDirectoryIndex(asn));
    }

    public static boolean isHiddenCustomer(int asn) {
        return asn >= FIRST_HIDDEN_CUSTOMER && asn <= PROBE_SUBJECT;
    }

    public static int getDirectoryIndex(int asn) {
        return asn < FIRST_MARKER ? asn - NETWORKS.get(0).asn() : NETWORKS.size() + asn - FIRST_MARKER;
    }

    /** Returns the prefix of the route with the index {@code routeId} in {@link #listRoutes}. */
    public static String formatPrefix(int routeId) {
        return "10.0." + (routeId >> 8) + "." + (routeId & 0xff) + "/32";
    }

    /** Returns every loop-free path over the links that ends at {@code verifier}, origin first. Most are leaks. */
    public static List<List<Integer>> listRoutes(int verifier) {
        List<List<Integer>> paths = new ArrayList<>(List.of(List.of(verifier)));
        for (int i = 0; i < paths.size(); i++) {
            List<Integer> path = paths.get(i);
            for (int origin : getNetwork(path.get(0)).getNeighbors()) {
                if (path.size() < MAX_PATH_LENGTH && !path.contains(origin)) {
                    List<Integer> longerPath = new ArrayList<>(path);
                    longerPath.add(0, origin);
                    paths.add(longerPath);
                }
            }
        }
        return paths.subList(1, paths.size());
    }
}
