package org.hopproof.lab.collusion;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.collusion.CollusionReport.BundleAnalysis;
import org.hopproof.lab.collusion.CollusionReport.Inference;
import org.hopproof.lab.collusion.CollusionReport.LockOut;
import org.hopproof.lab.collusion.CollusionReport.LoopedRoute;
import org.hopproof.lab.collusion.CollusionReport.Mapping;
import org.hopproof.lab.collusion.CollusionReport.Outcome;
import org.hopproof.lab.collusion.CollusionReport.Privacy;
import org.hopproof.lab.collusion.CollusionReport.Sweep;
import org.hopproof.lab.collusion.CollusionReport.Timing;
import org.hopproof.lab.collusion.Provers.LinkQuery;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TopologyGenerator;

/** Simulates colluding members in a new lab with default settings, and checks what they can infer against G1 to G5. */
public final class CollusionBench {
    /** The smallest federation with 10,000 colluders and enough honest verifiers. */
    public static final int DEFAULT_NETWORK_COUNT = 12_000;

    public static final int MIN_NETWORK_COUNT = 200;

    /** Equal latencies exceed this many standard errors in 1 of 150,000 comparisons. */
    private static final double MAX_TIMING_Z_SCORE = 4.5;

    /** Two charges of eight. */
    private static final int MAX_ROUTE_COST_PERCENT = 25;

    private final Testbed testbed;
    private final Consumer<String> progress;
    private final HonestTraffic traffic;
    private final List<String> violations = new ArrayList<>();

    private CollusionBench(Testbed testbed, Consumer<String> progress) {
        this.testbed = testbed;
        this.progress = progress;
        traffic = new HonestTraffic(testbed, progress);
    }

    /** Starts a lab for a generated topology, runs every experiment and stops the lab. */
    public static CollusionReport run(int networkCount, long seed, LabOptions options) throws IOException {
        if (networkCount < MIN_NETWORK_COUNT) {
            throw new BadInputException("networks " + networkCount + " is below the minimum of " + MIN_NETWORK_COUNT);
        }
        Topology topology = TopologyGenerator.generate(networkCount, seed);
        try (Lab lab = Lab.createTemporary(Testbed.addQueriers(topology), options)) {
            options.progress.accept("Computing the full table of every colluder");
            try (Testbed testbed = new Testbed(lab, topology, seed)) {
                return new CollusionBench(testbed, options.progress).runExperiments(seed);
            }
        }
    }

    /** The order matters: the lock-out spends every budget, and the policy changes outdate the oracle. */
    private CollusionReport runExperiments(long seed) throws IOException {
        progress.accept("Sending honest routes");
        Outcome baseline = traffic.sendRoutes(traffic.planRoutes(), true);
        Outcome strippedLeaks = traffic.sendUntilAnswered(traffic.planLeaks(), false, Outcome::provenLeakCount);
        LabProvers provers = new LabProvers(testbed, traffic);
        if (!provers.provesPeeringWithToken(new LinkQuery(
                testbed.getQuerier(0), testbed.hub.asn(), testbed.hub.peers()[0]))) {
            violations.add("G1: a link token did not prove its peering");
        }
        InferenceExperiments experiments = new InferenceExperiments(testbed, provers);
        List<Mapping> mappings = mapLinks("product", experiments);
        LoopedRoute loopedRoute = experiments.sendLoopedRoute();
        progress.accept("Asking one network about every member");
        Sweep sweep = experiments.sweepSubjects();
        progress.accept("Comparing reply latencies");
        List<Timing> timings = new TimingExperiment(testbed).compareLatencies();
        progress.accept("Spending every budget");
        LockOut lockOut = new LockOutExperiment(testbed, traffic).measureService();
        progress.accept("Changing policies");
        Privacy product = new Privacy("product", mappings, experiments.watchPolicyChanges(), loopedRoute, sweep);
        InferenceExperiments flawed = new InferenceExperiments(testbed, new FlawedProvers(testbed));
        Privacy control = new Privacy(
                "control",
                mapLinks("control", flawed),
                flawed.watchPolicyChanges(),
                flawed.sendLoopedRoute(),
                flawed.sweepSubjects());

        violations.addAll(findViolations(product));
        checkControl(control);
        timings.stream()
                .filter(timing -> !timing.isControl() && timing.zScore() > MAX_TIMING_Z_SCORE)
                .forEach(timing ->
                        violations.add("G2: latency distinguishes a " + timing.name() + " from a non-neighbor"));
        checkService(strippedLeaks, lockOut);
        progress.accept("Collecting the bundles of three epochs");
        BundleAnalysis bundles =
                BundleExperiment.collectBundles(testbed).analyzeBundles(testbed.topology, testbed.lab::findLinkToken);
        violations.addAll(bundles.findViolations());
        return new CollusionReport(
                CollusionReport.FORMAT_VERSION,
                testbed.topology.getSize(),
                seed,
                product,
                control,
                timings,
                baseline,
                strippedLeaks,
                lockOut,
                bundles,
                violations);
    }

    private List<Mapping> mapLinks(String name, InferenceExperiments experiments) {
        List<Mapping> mappings = new ArrayList<>();
        for (int size : IntStream.of(1, 10, 1_000, 10_000)
                .map(size -> Math.min(size, testbed.maxColluderCount))
                .distinct()
                .toArray()) {
            progress.accept("Mapping the " + name + " with " + size + " colluders");
            mappings.add(experiments.mapLinks(size));
        }
        return mappings;
    }

    /** Each violation starts with the name of its check and a colon. */
    private static List<String> findViolations(Privacy privacy) {
        List<String> found = new ArrayList<>();
        for (Mapping mapping : privacy.mappings()) {
            checkInference(mapping.peerings(), "", "peerings, by " + mapping.colluderCount() + " colluders", found);
        }
        checkInference(privacy.policyChanges(), " over time", "changed peers", found);
        long foundCount = privacy.sweep().providersFound().count();
        if (foundCount > 0) {
            found.add("G3 in a sweep: one querier found " + foundCount + " providers past its limit");
        }
        LoopedRoute route = privacy.loopedRoute();
        if (route.firstPercent() > MAX_ROUTE_COST_PERCENT) {
            found.add("G5: one looped route spent " + route.firstPercent() + "% of a budget");
        }
        if (route.repeatedPercent() > 0) {
            found.add("G5 after a reset: the same route spent " + route.repeatedPercent() + "% of a budget again");
        }
        return found;
    }

    private static void checkInference(
            Inference inference, String checkSuffix, String description, List<String> found) {
        if (inference.provenCount() > 0) {
            found.add("G1" + checkSuffix + ": proven without a token: " + inference.provenCount() + " " + description);
        }
        if (inference.inferredCount() > 0) {
            found.add("G2" + checkSuffix + ": inferred: " + inference.inferredCount() + " " + description);
        }
    }

    /** A check that the control passes shows nothing. */
    private void checkControl(Privacy control) {
        List<String> found = findViolations(control);
        for (String check :
                List.of("G1", "G2", "G1 over time", "G2 over time", "G3 in a sweep", "G5", "G5 after a reset")) {
            if (found.stream().noneMatch(violation -> violation.startsWith(check + ":"))) {
                violations.add("the control passed the check " + check + "; the experiment is too weak");
            }
        }
    }

    /** Missed deadlines depend on the machine, so they are reported and only refusals by a budget are violations. */
    private void checkService(Outcome strippedLeaks, LockOut lockOut) {
        if (lockOut.exhaustedBudgets().count() < lockOut.exhaustedBudgets().total()) {
            violations.add("G3: only " + lockOut.exhaustedBudgets().count() + " budgets closed");
        }
        long refusedCount =
                lockOut.duringAttack().refusedCount() + lockOut.withTokens().refusedCount();
        if (refusedCount > 0) {
            violations.add("G4: " + refusedCount + " routes with tokens were refused by a budget");
        }
        if (strippedLeaks.refusedCount() > 0) {
            violations.add(strippedLeaks.refusedCount() + " leaks without tokens were refused by an open budget");
        }
        if (traffic.getWrongCount() > 0) {
            violations.add(traffic.getWrongCount() + " verdicts of honest verifiers were wrong");
        }
    }
}
