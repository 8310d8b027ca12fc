package org.hopproof.lab.adoption;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Asn;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.formats.text.ResultJson;
import org.hopproof.gateway.client.VerifyClient;
import org.hopproof.lab.adoption.AdoptionModel.Order;
import org.hopproof.lab.adoption.AdoptionReport.Curve;
import org.hopproof.lab.adoption.AdoptionReport.LabCheck;
import org.hopproof.lab.adoption.AdoptionReport.Point;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TopologyGenerator;
import org.hopproof.lab.workload.LinkTokenSource;
import org.hopproof.lab.workload.LoadReport;
import org.hopproof.lab.workload.StoredLinkTokens;

/** Computes how many leaks are proven as a federation grows, and checks that computation against small labs. */
public final class AdoptionBench {
    private static final List<Double> MEMBER_SHARES = List.of(0.001, 0.003, 0.01, 0.03, 0.1, 0.2, 0.3, 0.5, 0.75, 1.0);
    private static final int LEAK_ATTEMPT_COUNT = 20_000;

    /** One random order depends too much on whether the largest networks come early. */
    private static final int RANDOM_ORDER_COUNT = 20;

    private static final int LAB_NETWORK_COUNT = 300;
    private static final int LAB_LEAK_ATTEMPT_COUNT = 1000;
    private static final Duration LAB_TIMEOUT = Duration.ofMinutes(1);

    private AdoptionBench() {}

    /** Any network of {@code topology} can become a member, and each leak's verifier is taken to check its routes. */
    public static AdoptionReport run(Topology topology, long seed, Consumer<String> progress) throws IOException {
        int[] verifiers = IntStream.range(0, topology.getSize()).toArray();
        List<PlantedLeak> leaks = PlantedLeak.plantLeaks(topology, verifiers, LEAK_ATTEMPT_COUNT, seed);
        if (leaks.isEmpty()) {
            throw new BadInputException("no route can leak in this topology of " + topology.getSize() + " networks");
        }
        List<Curve> curves = Stream.of(Order.values())
                .map(order -> computeCurve(topology, order, leaks, seed))
                .toList();
        progress.accept("Checking the model against two labs of " + LAB_NETWORK_COUNT + " networks");
        List<LabCheck> checks =
                List.of(checkInLab(Order.LARGEST_FIRST, 0.1, seed), checkInLab(Order.RANDOM, 0.5, seed));
        return new AdoptionReport(
                AdoptionReport.FORMAT_VERSION, topology.getSize(), seed, leaks.size(), curves, checks);
    }

    private static Curve computeCurve(Topology topology, Order order, List<PlantedLeak> leaks, long seed) {
        SplittableRandom random = new SplittableRandom(~seed);
        List<int[]> orderings = Stream.generate(() -> order.sortNetworks(topology, random))
                .limit(order == Order.RANDOM ? RANDOM_ORDER_COUNT : 1)
                .toList();
        return new Curve(
                Labels.format(order),
                MEMBER_SHARES.parallelStream()
                        .map(share -> computePoint(topology, orderings, share, leaks))
                        .toList());
    }

    private static Point computePoint(Topology topology, List<int[]> orderings, double share, List<PlantedLeak> leaks) {
        long provenCount = 0;
        long invalidCount = 0;
        long aspaCount = 0;
        for (int[] sortedNetworks : orderings) {
            AdoptionModel model = AdoptionModel.ofShare(topology, sortedNetworks, share);
            for (PlantedLeak leak : leaks) {
                Result result = model.decideRoute(leak);
                provenCount += result.leakProven ? 1 : 0;
                invalidCount += result.verdict == Verdict.INVALID ? 1 : 0;
                aspaCount += model.isInvalidUnderAspa(leak) ? 1 : 0;
            }
        }
        double totalCount = (double) orderings.size() * leaks.size();
        return new Point(share, provenCount / totalCount, invalidCount / totalCount, aspaCount / totalCount);
    }

    /** Each leak is sent without link tokens, and then with the members' tokens. */
    private static LabCheck checkInLab(Order order, double share, long seed) throws IOException {
        Topology topology = TopologyGenerator.generate(LAB_NETWORK_COUNT, seed);
        AdoptionModel model =
                AdoptionModel.ofShare(topology, order.sortNetworks(topology, new SplittableRandom(~seed)), share);
        List<PlantedLeak> leaks =
                PlantedLeak.plantLeaks(topology, model.members().stream().toArray(), LAB_LEAK_ATTEMPT_COUNT, seed);
        int provenCount = 0;
        int provenWithoutTokensCount = 0;
        List<String> mismatches = new ArrayList<>();
        try (Lab lab = Lab.createTemporary(model.createLabTopology(), LabOptions.createLightweight());
                VerifyClient client = new VerifyClient()) {
            for (PlantedLeak leak : leaks) {
                Result actual = verifyLeak(lab, client, leak);
                provenWithoutTokensCount += actual.leakProven ? 1 : 0;
                if (actual.leakProven && !model.decideRoute(leak).leakProven) {
                    mismatches.add("expected leak_proven false without link tokens, got " + ResultJson.format(actual));
                }
            }
            LinkTokenSource linkTokens = new StoredLinkTokens(lab);
            for (PlantedLeak leak : leaks) {
                linkTokens.attachTokens(leak.verifierAsn(), leak.update());
                Result actual = verifyLeak(lab, client, leak);
                Result expected = model.decideRoute(leak);
                provenCount += actual.leakProven ? 1 : 0;
                if (actual.verdict != expected.verdict || actual.leakProven != expected.leakProven) {
                    mismatches.add("expected " + Labels.format(expected.verdict) + " with leak_proven "
                            + expected.leakProven + ", got " + ResultJson.format(actual));
                }
            }
        }
        return new LabCheck(
                Labels.format(order),
                share,
                topology.getSize(),
                leaks.size(),
                provenCount,
                provenWithoutTokensCount,
                mismatches);
    }

    /** Repeats a request that missed its deadline, since the lab's hosts skip their warm-up. */
    private static Result verifyLeak(Lab lab, VerifyClient client, PlantedLeak leak) throws IOException {
        Set<Reason> transientReasons = Set.of(Reason.TIMEOUT, Reason.UNREACHABLE, Reason.OVERLOADED);
        return Polling.waitForValue("a result from " + Asn.format(leak.verifierAsn()), LAB_TIMEOUT, () -> {
            long startNanos = System.nanoTime();
            Result result = client.verify(lab.getRouterProfile(leak.verifierAsn()), leak.update(), false)
                    .join();
            // A non-member's reason can hide a member's timeout.
            boolean isInTime = System.nanoTime() - startNanos < LoadReport.DEADLINE_NANOS / 2;
            return Optional.of(result).filter(any -> isInTime && !transientReasons.contains(result.reason));
        });
    }
}
