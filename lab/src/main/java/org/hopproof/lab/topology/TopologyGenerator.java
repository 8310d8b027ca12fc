package org.hopproof.lab.topology;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.policy.Policy;

/**
 * Generates an Internet-like topology. The same size and seed give the same topology on every JDK.
 *
 * <p>Networks are built by rank: the provider-free clique, then the hub (the network with the most customers), then
 * the other transit networks, then the stubs. A provider has a lower rank than its customer, except under mutual
 * transit. ASNs are drawn independently of rank.
 */
public final class TopologyGenerator {
    public static final int MIN_NETWORK_COUNT = 5;
    public static final int MAX_NETWORK_COUNT = 100_000;

    private static final int MAX_CLIQUE_SIZE = 19;
    private static final double TRANSIT_SHARE = 0.16;
    private static final double HUB_CUSTOMER_SHARE = 0.16;
    private static final int MAX_HUB_CUSTOMER_COUNT = 6_600;
    private static final int MAX_PROVIDER_COUNT = 201;

    /** The share of networks with at most 1, 2, 3 ... providers. The rest follow a Pareto tail. */
    private static final double[] PROVIDER_COUNT_CDF = {0.46, 0.80, 0.91, 0.955, 0.973, 0.982, 0.988};

    /** Zipf exponents of a provider's popularity. The flatter one deepens the transit hierarchy. */
    private static final double STUB_CHOICE_EXPONENT = 0.98;

    private static final double TRANSIT_CHOICE_EXPONENT = 0.55;

    private static final double PEERING_SHARE = 0.3;
    private static final double P99_PEER_COUNT = 187;
    private static final double MAX_PEER_SHARE = 0.123;
    private static final int MAX_PEER_COUNT = 9_704;
    private static final int NETWORKS_PER_MUTUAL_TRANSIT = 1_000;
    private static final int ATTEMPTS_PER_LINK = 30;
    private static final int AS_TRANS = 23_456;

    private final SplittableRandom random;
    private final int networkCount;
    private final int cliqueSize;
    private final int transitCount;
    private final int hubRank;
    private final IntArrayList[] providers;
    private final IntArrayList[] peers;
    private final IntArrayList[] customers;
    private final LongOpenHashSet linkedPairs = new LongOpenHashSet();

    private TopologyGenerator(int networkCount, long seed) {
        this.networkCount = networkCount;
        random = new SplittableRandom(seed);
        cliqueSize = (int) Math.min(MAX_CLIQUE_SIZE, Math.round(StrictMath.pow(networkCount, 0.3)));
        hubRank = cliqueSize;
        transitCount = Math.max(cliqueSize + 1, (int) (TRANSIT_SHARE * networkCount));
        providers = createLists(networkCount);
        peers = createLists(networkCount);
        customers = createLists(networkCount);
    }

    /** Returns a topology in which all {@code networkCount} networks are members and can reach each other. */
    public static Topology generate(int networkCount, long seed) {
        if (networkCount < MIN_NETWORK_COUNT || networkCount > MAX_NETWORK_COUNT) {
            throw new BadInputException("network count " + networkCount + " is outside the range " + MIN_NETWORK_COUNT
                    + " to " + MAX_NETWORK_COUNT);
        }
        TopologyGenerator generator = new TopologyGenerator(networkCount, seed);
        generator.addClique();
        generator.addFirstCustomers();
        generator.addProviderLinks();
        generator.addMutualTransit();
        generator.addPeerLinks();
        return generator.buildTopology();
    }

    private static IntArrayList[] createLists(int count) {
        return IntStream.range(0, count).mapToObj(rank -> new IntArrayList()).toArray(IntArrayList[]::new);
    }

    private void addClique() {
        for (int first = 0; first < cliqueSize; first++) {
            for (int second = 0; second < first; second++) {
                addPeering(first, second);
            }
        }
    }

    /** Gives every transit network one stub, and the hub all of its customers. */
    private void addFirstCustomers() {
        for (int rank = 0; rank < transitCount; rank++) {
            addTransit(rank, networkCount - 1 - rank % (networkCount - transitCount));
        }
        int hubCustomerCount = (int) Math.min(MAX_HUB_CUSTOMER_COUNT, HUB_CUSTOMER_SHARE * networkCount);
        while (customers[hubRank].size() < hubCustomerCount) {
            addTransit(hubRank, random.nextInt(hubRank + 1, networkCount));
        }
    }

    private void addProviderLinks() {
        WeightedSampler stubChoice = createProviderSampler(STUB_CHOICE_EXPONENT);
        WeightedSampler transitChoice = createProviderSampler(TRANSIT_CHOICE_EXPONENT);
        int maxProviderCount = Math.min(MAX_PROVIDER_COUNT, Math.max(3, networkCount / 100));
        for (int rank = cliqueSize; rank < networkCount; rank++) {
            WeightedSampler choice = rank < transitCount ? transitChoice : stubChoice;
            int providerCount = Math.min(maxProviderCount, drawProviderCount());
            if (rank == hubRank) {
                providerCount = 2;
            } else if (rank == transitCount) {
                providerCount = maxProviderCount;
            }
            int attemptCount = ATTEMPTS_PER_LINK * providerCount;
            while (providers[rank].isEmpty() || (providers[rank].size() < providerCount && attemptCount-- > 0)) {
                int provider = choice.drawIndex(random, Math.min(rank, transitCount));
                if (provider != hubRank) {
                    addTransit(provider, rank);
                }
            }
        }
    }

    private WeightedSampler createProviderSampler(double exponent) {
        return new WeightedSampler(transitCount, rank -> StrictMath.pow(rank + 5, -exponent));
    }

    private int drawProviderCount() {
        double quantile = random.nextDouble();
        for (int index = 0; index < PROVIDER_COUNT_CDF.length; index++) {
            if (quantile < PROVIDER_COUNT_CDF[index]) {
                return index + 1;
            }
        }
        return (int) ((PROVIDER_COUNT_CDF.length + 1) / Math.sqrt(1 - random.nextDouble()));
    }

    /** Makes some transit networks the provider of one of their own providers, outside the clique and the hub. */
    private void addMutualTransit() {
        int remainingCount = 1 + networkCount / NETWORKS_PER_MUTUAL_TRANSIT;
        for (int rank = transitCount - 1; rank > hubRank && remainingCount > 0; rank--) {
            int provider = providers[rank].getInt(0);
            if (provider > hubRank && provider < rank) {
                providers[provider].add(rank);
                customers[rank].add(provider);
                remainingCount--;
            }
        }
    }

    /** Fills a power-law sequence of peer counts, largest first. Networks of low rank tend to have more peers. */
    private void addPeerLinks() {
        int[] ranks = IntStream.range(hubRank + 1, networkCount).toArray();
        double[] sortKeys = new double[networkCount];
        Arrays.setAll(sortKeys, rank -> (rank + 0.01 * networkCount) * StrictMath.exp(4 * random.nextDouble()));
        sortKeys[hubRank + 1] = 0; // The network with the most peers also has a large customer cone.
        IntArrays.stableSort(ranks, (first, second) -> Double.compare(sortKeys[first], sortKeys[second]));

        int[] peerCounts = new int[Math.max(2, (int) (PEERING_SHARE * networkCount))];
        Arrays.setAll(peerCounts, this::getTargetPeerCount);
        WeightedSampler choice = new WeightedSampler(peerCounts.length, index -> peerCounts[index]);
        for (int index = 0; index < peerCounts.length; index++) {
            int attemptCount = ATTEMPTS_PER_LINK * peerCounts[index];
            while (peers[ranks[index]].size() < peerCounts[index] && attemptCount-- > 0) {
                int other = choice.drawIndex(random);
                if (peers[ranks[other]].size() < peerCounts[other]) {
                    addPeering(ranks[index], ranks[other]);
                }
            }
        }
    }

    private int getTargetPeerCount(int index) {
        double percentile = 100.0 * (index + 1) / networkCount;
        double maxCount = Math.min(MAX_PEER_COUNT, MAX_PEER_SHARE * networkCount);
        double p99Count = Math.min(P99_PEER_COUNT, maxCount / 3);
        double count = p99Count * StrictMath.pow(percentile, percentile < 1 ? -0.62 : -1.08);
        return (int) Math.max(1, index == 0 ? maxCount : Math.min(maxCount, count));
    }

    private void addTransit(int provider, int customer) {
        if (markLinked(provider, customer)) {
            providers[customer].add(provider);
            customers[provider].add(customer);
        }
    }

    private void addPeering(int first, int second) {
        if (markLinked(first, second)) {
            peers[first].add(second);
            peers[second].add(first);
        }
    }

    /** Returns false if the two ranks are equal or already linked. */
    private boolean markLinked(int first, int second) {
        return first != second && linkedPairs.add((long) Math.min(first, second) << 32 | Math.max(first, second));
    }

    private Topology buildTopology() {
        IntLinkedOpenHashSet distinctAsns = new IntLinkedOpenHashSet(networkCount);
        while (distinctAsns.size() < networkCount) {
            distinctAsns.add(drawAsn());
            distinctAsns.remove(AS_TRANS);
        }
        // Collisions make late draws more often 4-byte ASNs; the shuffle removes that correlation with rank.
        int[] asns = distinctAsns.toIntArray();
        Shuffles.shufflePrefix(asns, asns.length, random);
        return new Topology(IntStream.range(0, networkCount)
                .parallel()
                .mapToObj(rank -> new Policy(
                        asns[rank],
                        mapToAsns(providers[rank], asns),
                        mapToAsns(peers[rank], asns),
                        mapToAsns(customers[rank], asns)))
                .toList());
    }

    /** Draws a 2-byte ASN, a 4-byte ASN in the assigned range, or rarely one above 2^31. */
    private int drawAsn() {
        int percentile = random.nextInt(100);
        if (percentile < 55) {
            return random.nextInt(1, 64_496);
        }
        return percentile < 99 ? random.nextInt(131_072, 402_000) : (int) random.nextLong(4_200_000_000L, 0xFFFF_FFFFL);
    }

    private static int[] mapToAsns(IntArrayList ranks, int[] asns) {
        return ranks.intStream().map(rank -> asns[rank]).toArray();
    }
}
