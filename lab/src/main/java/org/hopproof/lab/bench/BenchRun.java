package org.hopproof.lab.bench;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.hopproof.core.policy.Policy;
import org.hopproof.gateway.http.ApiClient;
import org.hopproof.lab.cluster.Cluster;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.topology.RoutePlanner;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TrafficPatterns;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.lab.workload.LinkTokenSource;
import org.hopproof.lab.workload.StoredLinkTokens;

/**
 * What the phases of one scenario share on one load generator. Every worker of a distributed run makes the same
 * choices from the seed, and plans updates only for its local verifiers. Not thread-safe.
 */
final class BenchRun {
    /** In a distributed run, the time after a phase in which every worker plans the next one and warms up. */
    private static final long PHASE_GAP_MILLIS = 20_000;

    private static final int MIN_DEFAULT_RATE = 100;

    /** The body of a scenario. {@code remainingCount} includes this case. */
    @FunctionalInterface
    interface CaseRunner {
        void runCase(String name, String variant, int rate, int remainingCount) throws IOException;
    }

    final Cluster cluster;
    final Topology topology;
    final BenchParameters parameters;
    final Bench.ProcessSource processSource;
    final LinkTokenSource linkTokens;
    final RoutePlanner planner;
    final TrafficPatterns patterns;
    final VerifierPool verifiers;
    final List<PhaseReport> reports = new ArrayList<>();

    private Set<String> lostHosts;
    private long nextStartWallMillis;
    private int churnCount;

    /** With {@code startWallMillis} 0, each phase starts as soon as it is prepared. */
    BenchRun(Cluster cluster, Bench.ProcessSource processSource, BenchParameters parameters, long startWallMillis) {
        this.cluster = cluster;
        this.processSource = processSource;
        this.parameters = parameters;
        topology = cluster.getTopology();
        linkTokens = cluster instanceof Lab lab ? new StoredLinkTokens(lab) : cluster::getLinkToken;
        planner = new RoutePlanner(topology, parameters.seed, RoutePlanner.DEFAULT_LEAK_SHARE);
        patterns = new TrafficPatterns(planner);
        verifiers = new VerifierPool(topology, cluster.getHostCount(), planner.createRandom(-1, 1));
        lostHosts = parameters.lostHosts;
        nextStartWallMillis = startWallMillis;
    }

    /** Calls {@code runner} for each combination of variant and rate. */
    void runCases(CaseRunner runner) throws IOException {
        List<String> variants = parameters.getVariants().isEmpty() ? List.of("") : parameters.getVariants();
        List<Integer> rates = parameters.rates.isEmpty()
                ? List.of(Math.max(MIN_DEFAULT_RATE, scaleToTopology(parameters.scenario.getDefaultRate())))
                : parameters.rates;
        int remainingCount = variants.size() * rates.size();
        for (String variant : variants) {
            for (int rate : rates) {
                String name =
                        String.format(Locale.ROOT, "%s %,d/s", variant, rate).strip();
                parameters.progress.accept("Planning " + name);
                runner.runCase(name, variant, rate, remainingCount--);
            }
        }
    }

    /** Scales a quantity that is set for the full federation down to a smaller topology. */
    int scaleToTopology(int fullValue) {
        return (int) Math.ceil(fullValue * Math.min(1.0, (double) topology.getSize() / Scenario.FULL_NETWORK_COUNT));
    }

    /** Returns the index of the member whose policy has the highest {@code score}. */
    int findTopMember(ToIntFunction<Policy> score) {
        return IntStream.of(topology.getMemberIndices())
                .boxed()
                .max(Comparator.comparingInt(index -> score.applyAsInt(topology.getPolicy(index))))
                .orElseThrow();
    }

    void setLostHosts(Set<String> hostNames) {
        lostHosts = hostNames;
    }

    boolean hasLostHosts() {
        return !lostHosts.isEmpty();
    }

    boolean isLost(int asn) {
        return hasLostHosts()
                && topology.isMember(topology.findIndex(asn))
                && lostHosts.contains(cluster.getHostName(asn));
    }

    /** Keeps the verifiers that are not on a lost host. */
    int[] keepSurviving(int[] indices) {
        return IntStream.of(indices)
                .filter(index -> !isLost(topology.getAsn(index)))
                .toArray();
    }

    /** Keeps the verifiers that this load generator drives. */
    int[] keepLocal(int[] indices) {
        return IntStream.of(keepSurviving(indices))
                .filter(index -> cluster.isLocal(topology.getAsn(index)))
                .toArray();
    }

    /** Plans the local share of {@code updateCount} everyday updates over the verifiers {@code indices}. */
    UpdatePlan planChurn(int[] indices, double updateCount) {
        int[] local = keepLocal(indices);
        double localShare = sumChurnWeights(local) / sumChurnWeights(keepSurviving(indices));
        int streamKey = ++churnCount * topology.getSize() + (local.length == 0 ? 0 : local[0]);
        return patterns.planChurn(local, (int) Math.round(updateCount * localShare), streamKey);
    }

    private double sumChurnWeights(int[] indices) {
        return IntStream.of(indices).mapToDouble(patterns::getChurnWeight).sum();
    }

    /** Returns one client for each local host that is not lost. */
    List<ApiClient> createHostClients() {
        Map<String, ApiClient> clients = new HashMap<>();
        for (int index : keepLocal(topology.getMemberIndices())) {
            int asn = topology.getAsn(index);
            clients.computeIfAbsent(cluster.getHostName(asn), name -> new ApiClient(cluster.getProfile(asn)));
        }
        return List.copyOf(clients.values());
    }

    /** Returns the {@link System#nanoTime} at which all workers start the next phase, if they have agreed on one. */
    OptionalLong reservePhaseStart(double durationSeconds) {
        if (nextStartWallMillis == 0) {
            return OptionalLong.empty();
        }
        long delayMillis = nextStartWallMillis - System.currentTimeMillis();
        nextStartWallMillis += (long) (1e3 * durationSeconds) + PHASE_GAP_MILLIS;
        return OptionalLong.of(System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMillis));
    }

    /** Sleeps until {@link System#nanoTime} reaches {@code nanos}. */
    static void sleepUntil(long nanos) throws InterruptedIOException {
        try {
            TimeUnit.NANOSECONDS.sleep(nanos - System.nanoTime());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the benchmark was interrupted");
        }
    }
}
