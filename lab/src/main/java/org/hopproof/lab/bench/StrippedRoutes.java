package org.hopproof.lab.bench;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.policy.Relation;
import org.hopproof.lab.cluster.LinkToken;
import org.hopproof.lab.topology.Oracle;
import org.hopproof.lab.topology.Shuffles;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.lab.workload.LinkTokenSource;

/**
 * The defects of {@link LoadCondition#STRIPPED}: six of the ten largest networks remove large communities, 0.1% of the
 * paths have an ASN that the directory does not list, and 1% of the customers are missing from their providers'
 * policies. Each choice depends on the seed only, so all workers make the same. Immutable.
 */
final class StrippedRoutes {
    static final String UNDECIDABLE_PREFIX = "undecidable ";

    private static final int LARGEST_COUNT = 10;
    private static final int STRIPPING_COUNT = 6;
    private static final double INVENTED_ASN_SHARE = 0.001;
    private static final double OMITTED_CUSTOMER_SHARE = 0.01;

    private final Topology topology;
    private final long seed;
    private final IntSet strippingAsns;

    StrippedRoutes(Topology topology, long seed) {
        this.topology = topology;
        this.seed = seed;
        int[] largest = topology.getMemberPolicies().stream()
                .sorted(Comparator.comparingInt(policy -> -policy.customers().length))
                .limit(LARGEST_COUNT)
                .mapToInt(Policy::asn)
                .toArray();
        int count = Math.min(STRIPPING_COUNT, largest.length);
        Shuffles.shufflePrefix(largest, count, new SplittableRandom(seed));
        strippingAsns = new IntOpenHashSet(largest, 0, count);
    }

    /** The customers still list their providers, so the routes stay the same. {@code topology} has only members. */
    static Topology omitCustomers(Topology topology, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        return new Topology(topology.getMemberPolicies().stream()
                .map(policy -> new Policy(
                        policy.asn(),
                        policy.providers(),
                        policy.peers(),
                        IntStream.of(policy.customers())
                                .filter(customer -> random.nextDouble() >= OMITTED_CUSTOMER_SHARE)
                                .toArray()))
                .toList());
    }

    LinkTokenSource stripTokens(LinkTokenSource source) {
        return new LinkTokenSource() {
            @Override
            public LinkToken findLinkToken(int asn, int neighborAsn) {
                return source.findLinkToken(asn, neighborAsn);
            }

            @Override
            public boolean removesCommunities(int asn) {
                return strippingAsns.contains(asn);
            }
        };
    }

    /** Invents the ASNs, and separates the updates that no verifier can decide from what their routes carry. */
    List<Traffic> splitTraffic(Traffic traffic) {
        UpdatePlan plan = traffic.plan().editUpdates((index, update) -> inventAsn(update));
        Oracle oracle = new Oracle(topology);
        Oracle withoutTokens = oracle.withoutLinkTokens();
        byte[] decidable = plan.classifyUpdates(
                (verifier, update) -> (lacksPeeringToken(verifier, update) ? withoutTokens : oracle)
                                .getExpectedVerdict(verifier, update)
                                .isDecided()
                        ? 1
                        : 0);
        return List.of(
                traffic.derive(
                        traffic.name(), plan.filterUpdates(index -> decidable[index] == 1), traffic.passingShare()),
                traffic.derive(
                        UNDECIDABLE_PREFIX + traffic.name(), plan.filterUpdates(index -> decidable[index] == 0), 0));
    }

    /** Inserts the ASN anywhere behind the neighbor. All prefixes of a path get the same one. */
    private void inventAsn(Update update) {
        long hash = seed;
        for (int position = 0; position < update.pathLength; position++) {
            hash = HashCommon.murmurHash3(hash + update.path[position]);
        }
        SplittableRandom random = new SplittableRandom(hash);
        if (random.nextDouble() >= INVENTED_ASN_SHARE) {
            return;
        }
        int asn = random.ints(1, Integer.MAX_VALUE)
                .filter(candidate -> topology.findIndex(candidate) < 0)
                .findFirst()
                .orElseThrow();
        int position = random.nextInt(1, update.pathLength + 1);
        // Between two copies of a prepended ASN it would make a loop.
        while (position < update.pathLength && update.path[position] == update.path[position - 1]) {
            position++;
        }
        update.addAsn(asn);
        System.arraycopy(update.path, position, update.path, position + 1, update.pathLength - 1 - position);
        update.path[position] = asn;
    }

    /** Returns whether the tokens of both ends of a peering on the path are removed before they reach the verifier. */
    private boolean lacksPeeringToken(int verifierAsn, Update update) {
        boolean isStripped = update.role != Role.OBSERVER && strippingAsns.contains(verifierAsn);
        for (int position = 1; position < update.pathLength; position++) {
            int receiver = update.path[position - 1];
            int sender = update.path[position];
            if (sender != receiver) {
                int index = topology.findIndex(receiver);
                if (isStripped && index >= 0 && topology.getPolicy(index).getRelation(sender) == Relation.PEER) {
                    return true;
                }
                isStripped |= strippingAsns.contains(receiver);
            }
        }
        return false;
    }
}
