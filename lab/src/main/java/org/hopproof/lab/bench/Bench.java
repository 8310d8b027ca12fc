package org.hopproof.lab.bench;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.core.BadInputException;
import org.hopproof.lab.cluster.Cluster;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.cluster.ProcessStatus;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TopologyGenerator;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.lab.workload.Workload.Operation;
import org.hopproof.node.verifier.VerifierSettings;

/** Runs a {@link Scenario}, either self-contained or as one of the workers of a deployment. */
public final class Bench {
    /** With 2 of 8 hosts lost, about a quarter of the paths avoid both. */
    private static final int FAILURE_HOST_COUNT = 8;

    /** Lists the host and log processes on this machine. */
    @FunctionalInterface
    public interface ProcessSource {
        List<ProcessStatus> getProcesses() throws IOException;
    }

    private Bench() {}

    /** Generates a topology, starts a lab for it, runs the scenario and stops the lab. */
    public static BenchReport runInNewLab(BenchParameters parameters) throws IOException {
        parameters.validate();
        Topology topology = TopologyGenerator.generate(parameters.networkCount, parameters.seed);
        LabOptions options = new LabOptions();
        boolean needsMoreHosts = parameters.hostCount == 0 && parameters.scenario == Scenario.RESET_FAILURE;
        options.hostCount = needsMoreHosts ? Math.min(FAILURE_HOST_COUNT, topology.getSize()) : parameters.hostCount;
        options.replicaCount = parameters.replicaCount;
        options.jvmOptions = parameters.jvmOptions;
        options.progress = parameters.progress;
        options.hostConfigurer =
                (host, config) -> config.verifier = new VerifierSettings(parameters.questioning, false);
        BenchReport report;
        try (Lab lab = Lab.createTemporary(topology, options)) {
            report = runWorker(lab, lab::getProcesses, parameters, 0);
        }
        if (parameters.scenario != Scenario.HUB_CHANGE || !parameters.hasControl) {
            return report;
        }
        options.hostConfigurer = (host, config) -> config.verifier = new VerifierSettings(parameters.questioning, true);
        try (Lab lab = Lab.createTemporary(topology, options)) {
            BenchRun control = new BenchRun(lab, lab::getProcesses, parameters, 0);
            HubChange.run(control, true);
            List<PhaseReport> phases = new ArrayList<>(report.phases());
            phases.addAll(control.reports);
            return createReport(control, phases);
        }
    }

    /**
     * Offers the load of the local verifiers of {@code cluster}. The reports of all workers with the same parameters
     * merge into that of the whole run. The verifiers must have had no traffic before.
     *
     * @param startWallMillis when the first phase starts on every worker; later phases follow at fixed offsets. With
     *     0, each phase starts as soon as it is prepared
     */
    public static BenchReport runWorker(
            Cluster cluster, ProcessSource processSource, BenchParameters parameters, long startWallMillis)
            throws IOException {
        parameters.validate();
        BenchRun run = new BenchRun(cluster, processSource, parameters, startWallMillis);
        switch (parameters.scenario) {
            case STEADY -> runSteady(run);
            case MASS_RESET -> ResetScenarios.runMassReset(run);
            case SINGLE_RESET -> ResetScenarios.runSingleReset(run);
            case QUESTION_FLOOD -> QuestionFlood.run(run);
            case OVERLOAD -> ResetScenarios.runOverload(run);
            case RESET_FAILURE -> {
                if (!(cluster instanceof Lab lab)) {
                    throw new BadInputException(
                            "reset-failure needs a lab; in a deployment, run mass-reset with lost hosts");
                }
                ResetScenarios.runResetFailure(run, lab);
            }
            case HUB_CHANGE -> HubChange.run(run, false);
        }
        return createReport(run, run.reports);
    }

    /** Several rates divide the verifiers, so that each starts with cold caches. */
    private static void runSteady(BenchRun run) throws IOException {
        run.runCases((name, variant, rate, remainingCount) -> {
            double seconds = run.parameters.getDurationSeconds();
            int[] verifiers = run.verifiers.takeVerifiers(Integer.MAX_VALUE, remainingCount);
            UpdatePlan plan = run.planChurn(verifiers, rate * seconds);
            Phase phase = new Phase(run, name, List.of(Traffic.of("updates", plan, Operation.VERIFY, seconds)));
            phase.sums.put("verifiers", plan.getVerifiers().count());
            phase.run();
        });
    }

    private static BenchReport createReport(BenchRun run, List<PhaseReport> phases) {
        return new BenchReport(
                BenchReport.FORMAT_VERSION,
                run.parameters.scenario.getName(),
                run.topology.getSize(),
                run.parameters.seed,
                run.cluster.getHostCount(),
                run.parameters.hasLinkTokens,
                1,
                Runtime.getRuntime().availableProcessors(),
                phases);
    }
}
