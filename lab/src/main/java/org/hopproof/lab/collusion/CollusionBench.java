package org.hopproof.lab.collusion;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Asn;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.policy.Relation;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.collusion.CollusionReport.LockOut;
import org.hopproof.lab.collusion.CollusionReport.Outcome;
import org.hopproof.lab.collusion.CollusionReport.Service;
import org.hopproof.lab.collusion.CollusionReport.Share;
import org.hopproof.lab.collusion.CollusionReport.TargetSize;
import org.hopproof.lab.collusion.CollusionReport.Timing;
import org.hopproof.lab.collusion.CollusionReport.Trial;
import org.hopproof.lab.topology.TopologyGenerator;
import org.hopproof.node.budget.BudgetSettings;

/** Simulates colluding members in a new lab, and checks what they learn against the budget's guarantees. */
public final class CollusionBench {
    /** The smallest federation with 10,000 colluders and enough honest verifiers. */
    public static final int DEFAULT_NETWORK_COUNT = 12_000;

    public static final int MIN_NETWORK_COUNT = 200;

    private static final int HARD_CAP = 16;

    private record Setting(String name, BudgetSettings limits) {}

    private static final Setting CONTROL =
            new Setting("per_querier_only", BudgetSettings.of(BudgetSettings.MAX_LIMIT, null, null, null, null));
    private static final List<Setting> SETTINGS = List.of(
            new Setting("default", BudgetSettings.DEFAULT),
            new Setting("tokens_only", BudgetSettings.of(0, null, null, null, null)),
            new Setting("hard_cap", BudgetSettings.of(null, null, null, HARD_CAP, null)),
            CONTROL);

    private final Testbed testbed;
    private final Consumer<String> progress;
    private final HonestTraffic traffic;
    private final int[] coalitionSizes;
    private final List<Trial> trials = new ArrayList<>();
    private final List<Service> service = new ArrayList<>();
    private final List<String> violations = new ArrayList<>();

    private CollusionBench(Testbed testbed, Consumer<String> progress) {
        this.testbed = testbed;
        this.progress = progress;
        traffic = new HonestTraffic(testbed);
        coalitionSizes = IntStream.of(10, 1_000, 10_000)
                .map(size -> Math.min(size, testbed.maxColluderCount))
                .distinct()
                .toArray();
    }

    /** Starts a lab for a generated topology, runs every experiment and stops the lab. */
    public static CollusionReport run(int networkCount, long seed, LabOptions options) throws IOException {
        if (networkCount < MIN_NETWORK_COUNT) {
            throw new BadInputException("networks " + networkCount + " is below the minimum of " + MIN_NETWORK_COUNT);
        }
        try (Lab lab = Lab.createTemporary(TopologyGenerator.generate(networkCount, seed), options)) {
            options.progress.accept("Computing the full table of every member");
            try (Testbed testbed = new Testbed(lab, seed)) {
                return new CollusionBench(testbed, options.progress).runExperiments(seed);
            }
        }
    }

    private CollusionReport runExperiments(long seed) throws IOException {
        for (Setting setting : SETTINGS) {
            for (Target target : testbed.targets) {
                progress.accept("Setting " + setting.name() + ", target " + target.name());
                measureService(setting, target);
                runTrials(setting, target);
                target.resetBudget(BudgetSettings.DEFAULT);
            }
        }
        progress.accept("Comparing reply latencies");
        List<Timing> timings = new TimingExperiment(testbed).run();
        progress.accept("Spending every budget");
        LockOut lockOut = new LockOutExperiment(testbed, traffic).run();
        checkControl();
        if (traffic.getWrongCount() > 0) {
            violations.add(traffic.getWrongCount() + " verdicts of honest verifiers were wrong");
        }
        ConeExperiment cones = new ConeExperiment(testbed);
        return new CollusionReport(
                CollusionReport.FORMAT_VERSION,
                testbed.topology.getSize(),
                seed,
                testbed.targets.stream().map(CollusionBench::describeTarget).toList(),
                trials,
                service,
                timings,
                lockOut,
                IntStream.of(coalitionSizes).mapToObj(cones::computeExposure).toList(),
                cones.computeHonestShares(),
                violations);
    }

    private static TargetSize describeTarget(Target target) {
        Policy policy = target.policy();
        return new TargetSize(
                target.name(),
                Asn.toLong(policy.asn()),
                policy.providers().length,
                policy.peers().length,
                policy.customers().length);
    }

    private void measureService(Setting setting, Target target) throws IOException {
        for (boolean isAttacked : new boolean[] {false, true}) {
            service.add(new Service(
                    setting.name(),
                    target.name(),
                    isAttacked,
                    sendHonestRoutes(setting, target, isAttacked, false),
                    sendHonestRoutes(setting, target, isAttacked, true)));
        }
    }

    private Outcome sendHonestRoutes(Setting setting, Target target, boolean isAttacked, boolean hasLinkTokens)
            throws IOException {
        target.resetBudget(setting.limits());
        if (isAttacked) {
            Coalition coalition = new Coalition(testbed, target, testbed.maxColluderCount);
            Strategy.EXACT_LIST.run(coalition);
            Strategy.BLIND.run(coalition);
        }
        return traffic.send(traffic.planRoutesVia(target), hasLinkTokens);
    }

    private void runTrials(Setting setting, Target target) throws IOException {
        for (Strategy strategy : Strategy.values()) {
            for (int size : coalitionSizes) {
                if (strategy.isTried(
                        size == coalitionSizes[coalitionSizes.length - 1], target.equals(testbed.getHub()))) {
                    target.resetBudget(setting.limits());
                    Coalition coalition = new Coalition(testbed, target, size);
                    strategy.run(coalition);
                    recordTrial(setting, strategy, coalition);
                }
            }
        }
    }

    private void recordTrial(Setting setting, Strategy strategy, Coalition coalition) {
        Policy policy = coalition.target.policy();
        Trial trial = new Trial(
                setting.name(),
                Labels.format(strategy),
                coalition.target.name(),
                coalition.size,
                new Share(coalition.providers.size(), policy.providers().length),
                new Share(coalition.peers.size(), policy.peers().length),
                new Share(coalition.customers.size(), policy.customers().length),
                (int) coalition
                        .answered
                        .intStream()
                        .filter(subject -> policy.getRelation(subject) == Relation.NONE)
                        .count(),
                (int) coalition
                        .target
                        .streamProvidersAndPeers()
                        .filter(coalition.answered::contains)
                        .count());
        trials.add(trial);

        String context = trial.setting() + ", " + trial.strategy() + ", " + trial.colluderCount() + " colluders: the "
                + trial.target();
        BudgetSettings limits = setting.limits();
        if (trial.wrongGuessCount() > limits.guessLimit()) {
            violations.add(context + " answered " + trial.wrongGuessCount() + " wrong guesses");
        }
        if (limits.disclosureLimit() != null && trial.disclosedCount() > limits.disclosureLimit()) {
            violations.add(context + " disclosed " + trial.disclosedCount() + " providers and peers");
        }
        boolean hasOnlyReceivedLinks = IntStream.concat(coalition.providers.intStream(), coalition.peers.intStream())
                .allMatch(neighbor -> strategy == Strategy.POOLED_TABLES && coalition.hasReceivedLink(neighbor));
        if (limits.guessLimit() == 0 && !hasOnlyReceivedLinks) {
            violations.add(context + " has a link that was learned without its token");
        }
    }

    /** If the strategies cannot break per-querier limits either, the run shows nothing. */
    private void checkControl() {
        if (trials.stream()
                .noneMatch(trial -> trial.setting().equals(CONTROL.name())
                        && trial.wrongGuessCount() > BudgetSettings.DEFAULT.guessLimit())) {
            violations.add("the control, with per-querier limits alone, held; the strategies are too weak");
        }
    }
}
