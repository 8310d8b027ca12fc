package org.hopproof.lab.bench;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.hopproof.lab.bench.relays.UplinkShaper;
import org.hopproof.lab.cluster.Continent;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.lab.workload.Workload.Operation;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Scenario}, either self-contained or as one of the workers of a deployment. */
public final class Bench {
    /** With 2 of 8 hosts lost, about a quarter of the paths avoid both. */
    private static final int FAILURE_HOST_COUNT = 8;

    private Bench() {}

    /** Generates or reads a topology, starts a lab for it, runs the scenario and stops the lab. */
    public static BenchReport runInNewLab(BenchParameters parameters) throws IOException {
        parameters.validate(1);
        Topology topology =
                parameters.condition.createTopology(parameters.topologyFile, parameters.networkCount, parameters.seed);
        LabOptions options = new LabOptions();
        boolean needsMoreHosts = parameters.hostCount == 0
                && (parameters.scenario == Scenario.RESET_FAILURE || parameters.scenario == Scenario.FAILOVER);
        options.hostCount = needsMoreHosts ? Math.min(FAILURE_HOST_COUNT, topology.getSize()) : parameters.hostCount;
        options.replicaCount = parameters.replicaCount;
        boolean needsStandbys =
                parameters.scenario == Scenario.FAILOVER || parameters.scenario == Scenario.ROLLING_RESTART;
        options.standbyCount = Objects.requireNonNullElse(parameters.standbyCount, needsStandbys ? 1 : 0);
        if (parameters.spansContinents) {
            options.spansContinents = true;
            options.relayCount = Continent.values().length;
            options.hostCount = parameters.hostCount != 0
                    ? parameters.hostCount
                    : Math.min(Continent.TOTAL_WEIGHT, topology.getSize());
        }
        options.relayCount = Objects.requireNonNullElse(parameters.relayCount, options.relayCount);
        options.isSealing = parameters.condition.isSealing();
        options.jvmOptions = parameters.jvmOptions;
        options.progress = parameters.progress;
        boolean limitsUplinks = parameters.scenario == Scenario.RELAY_OVERLOAD;
        if (limitsUplinks) {
            UplinkShaper.prepareNamespace();
        }
        try (Lab lab = Lab.createTemporary(RestartScenario.adaptTopology(topology, parameters), options)) {
            if (limitsUplinks) {
                UplinkShaper.limitUplinks(lab.getRelayAddresses(), parameters.relayMegabitsPerSecond);
            }
            return runScenarios(BenchTarget.ofLab(lab), List.of(parameters), null, report -> {});
        }
    }

    /**
     * Offers the load of the local verifiers of {@code target}, one scenario after another. The reports of all workers
     * with the same parameters merge into that of the whole run.
     *
     * @param schedule null to start each phase as soon as it is prepared
     * @param reportListener receives the report so far after each phase
     */
    public static BenchReport runScenarios(
            BenchTarget target,
            List<BenchParameters> scenarios,
            @Nullable WorkerSchedule schedule,
            Consumer<BenchReport> reportListener)
            throws IOException {
        int generatorCount = schedule == null ? 1 : target.cluster().getHostCount();
        scenarios.forEach(parameters -> parameters.validate(generatorCount));
        BenchContext context = new BenchContext(target, scenarios, schedule, reportListener);
        for (BenchParameters parameters : scenarios) {
            BenchRun run = new BenchRun(context, parameters, parameters.faults);
            switch (parameters.scenario) {
                case STEADY -> runSteady(run);
                case MASS_RESET -> ResetScenarios.runMassReset(run);
                case SINGLE_RESET -> ResetScenarios.runSingleReset(run);
                case QUESTION_FLOOD -> QuestionFlood.run(run);
                case OVERLOAD -> ResetScenarios.runOverload(run);
                case RELAY_OVERLOAD -> RelayOverload.run(run);
                case RESET_FAILURE -> FaultScenarios.runResetFailure(run);
                case FAILOVER -> FaultScenarios.runFailover(run);
                case ROLLING_RESTART -> FaultScenarios.runRollingRestart(run);
                case TRANSIT_FAILURE -> TransitFailure.run(run);
                case RESTART -> RestartScenario.run(run);
                case HUB_CHANGE -> HubChange.run(run);
            }
        }
        context.runPlannedCases();
        return context.createReport();
    }

    /** Several rates divide the verifiers, so that each starts with cold caches. */
    private static void runSteady(BenchRun run) throws IOException {
        run.runCases((name, variant, rate) -> {
            double seconds = run.parameters.getDurationSeconds();
            UpdatePlan plan = run.planChurn(run.takeChurnVerifiers(), rate * seconds);
            Phase phase = new Phase(run, name, List.of(Traffic.of("updates", plan, Operation.VERIFY, seconds)));
            phase.sums.put("verifiers", plan.getVerifiers().count());
            return phase::run;
        });
    }
}
