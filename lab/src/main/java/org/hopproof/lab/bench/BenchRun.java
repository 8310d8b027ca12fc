package org.hopproof.lab.bench;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntBinaryOperator;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.core.Labels;
import org.hopproof.core.policy.Policy;
import org.hopproof.http.api.ApiClient;
import org.hopproof.lab.cluster.Cluster;
import org.hopproof.lab.cluster.Continent;
import org.hopproof.lab.topology.RoutePlanner;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TrafficPatterns;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.lab.workload.LinkTokenSource;

/** One scenario of a run, with its faults. It plans updates only for the local verifiers. Not thread-safe. */
final class BenchRun {
    private static final int MIN_DEFAULT_RATE = 100;
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);

    /** In a deployment, everyday traffic leaves the other verifiers cold for later runs. */
    private static final int MIN_CHURN_VERIFIER_COUNT = 4000;

    /** One variant at one rate, planned and not yet run. */
    @FunctionalInterface
    interface Case {
        void run() throws IOException;
    }

    /** The body of a scenario. It must not contact any host. */
    @FunctionalInterface
    interface CasePlanner {
        Case planCase(String name, String variant, int rate);
    }

    final BenchContext context;
    final BenchParameters parameters;
    final FaultPlan faults;
    final Cluster cluster;
    final Topology topology;
    final RoutePlanner planner;
    final TrafficPatterns patterns;
    final LinkTokenSource linkTokens;

    BenchRun(BenchContext context, BenchParameters parameters, List<PlannedFault> faults) {
        this.context = context;
        this.parameters = parameters;
        this.faults = new FaultPlan(context.target, faults, !parameters.expectsSealedAnswers());
        cluster = context.target.cluster();
        topology = cluster.getTopology();
        planner = context.planner;
        patterns = context.patterns;
        linkTokens = parameters.hasLinkTokens
                ? parameters.condition.adaptTokens(context.target.linkTokens(), topology, parameters.seed)
                : LinkTokenSource.NONE;
    }

    BenchRun withFaults(PlannedFault... addedFaults) {
        return new BenchRun(
                context,
                parameters,
                Stream.concat(faults.faults.stream(), Stream.of(addedFaults)).toList());
    }

    BenchRun withoutFaults() {
        return new BenchRun(context, parameters, List.of());
    }

    /** Plans and submits a case for each combination of variant and rate. */
    void runCases(CasePlanner casePlanner) throws IOException {
        List<String> variants = parameters.getVariants().isEmpty() ? List.of("") : parameters.getVariants();
        List<Integer> rates = parameters.rates.isEmpty()
                ? List.of(Math.max(MIN_DEFAULT_RATE, scaleToTopology(parameters.scenario.getDefaultRate())))
                : parameters.rates;
        String prefix =
                context.hasSeveralScenarios() ? parameters.scenario.getName() + parameters.describeCondition() : "";
        for (String variant : variants) {
            for (int rate : rates) {
                String name = context.formatCaseNumber()
                        + String.format(Locale.ROOT, "%s %,d/s", (prefix + " " + variant).strip(), rate)
                                .strip()
                        + (context.isDistributed() ? faults.describeFaults() : "");
                parameters.progress.accept("Planning " + name);
                context.submitCase(casePlanner.planCase(name, variant, rate));
            }
        }
    }

    /** Returns the traffic of a phase as its condition and its faults divide it. */
    List<Traffic> splitTraffic(List<Traffic> traffic) {
        List<Traffic> parts = traffic;
        if (parameters.condition == LoadCondition.STRIPPED) {
            StrippedRoutes stripped = new StrippedRoutes(topology, parameters.seed);
            parts = traffic.stream()
                    .flatMap(part -> stripped.splitTraffic(part).stream())
                    .toList();
        }
        return Traffic.assignRouteIds(faults.splitTraffic(parts));
    }

    /** Returns the round trip in milliseconds between the first hosts of two ASNs, which is 0 in one site. */
    IntBinaryOperator createRoundTrips() {
        if (!parameters.spansContinents) {
            return (first, second) -> 0;
        }
        Continent[] continents = context.target.hostSites().stream()
                .map(site -> Labels.parse(Continent.class, "site", site))
                .toArray(Continent[]::new);
        return (first, second) -> {
            int secondHost = topology.getHostIndex(second, continents.length);
            return secondHost < 0
                    ? 0
                    : continents[topology.getHostIndex(first, continents.length)].getRoundTripMillis(
                            continents[secondHost]);
        };
    }

    /** Takes up to {@code maxCount} cold verifiers, and at most an equal share of those left for the remaining cases. */
    int[] takeVerifiers(int maxCount) {
        return context.verifiers.takeVerifiers(maxCount, context.getRemainingCaseCount());
    }

    /** Takes {@code --routers} verifiers, or else at least {@code minCount} and the same number on every host. */
    int[] takeRouters(int minCount) {
        int hostCount = cluster.getHostCount();
        return keepSurviving(takeVerifiers(
                parameters.routerCount > 0
                        ? parameters.routerCount
                        : (minCount + hostCount - 1) / hostCount * hostCount));
    }

    int[] takeChurnVerifiers() {
        return takeVerifiers(
                context.isDistributed()
                        ? Math.max(MIN_CHURN_VERIFIER_COUNT, parameters.routerCount)
                        : Integer.MAX_VALUE);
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

    /** Keeps the verifiers that have a host which does not fail. */
    private int[] keepSurviving(int[] indices) {
        return IntStream.of(indices)
                .filter(index -> !faults.isUnavailable(index))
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
        int streamKey = context.getNextChurnNumber() * topology.getSize() + (local.length == 0 ? 0 : local[0]);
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
            if (!faults.isPrimaryLost(index)) {
                clients.computeIfAbsent(
                        cluster.getHostName(asn), name -> new ApiClient(cluster.getProfile(asn), STATUS_TIMEOUT));
            }
        }
        return List.copyOf(clients.values());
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
