package org.hopproof.lab.bench;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.BadInputException;
import org.hopproof.core.Labels;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.ProcessKind;
import org.hopproof.lab.cluster.ProcessStatus;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.lab.workload.Workload.Operation;

/** The scenarios in which processes fail under load. */
final class FaultScenarios {
    /** The load before the first restart, and after each. */
    private static final long SETTLING_NANOS = TimeUnit.SECONDS.toNanos(2);

    private FaultScenarios() {}

    /** Kills one host and pauses another during each mass reset. */
    static void runResetFailure(BenchRun run) throws IOException {
        ResetScenarios.runMassReset(run.withFaults(
                new PlannedFault(PlannedFault.Type.KILL, ProcessKind.HOST.formatName(0)),
                new PlannedFault(PlannedFault.Type.PAUSE, ProcessKind.HOST.formatName(1))));
    }

    /** The host that fails is the primary of the network with the most customers, which most paths depend on. */
    static void runFailover(BenchRun run) throws IOException {
        int hubAsn = run.topology.getAsn(run.findTopMember(policy -> policy.customers().length));
        run.runCases((name, variant, rate) -> {
            String[] words = variant.split("-", -1);
            PlannedFault fault = new PlannedFault(
                    Labels.parse(PlannedFault.Type.class, "variant", words[0]),
                    words[1].equals("host") ? run.cluster.getHostName(hubAsn) : words[1] + "-0");
            return ResetScenarios.planMassReset(run.withFaults(fault), name, rate)::run;
        });
    }

    /** Restarts every process in turn under everyday traffic, which ends soon after the last is ready again. */
    static void runRollingRestart(BenchRun run) throws IOException {
        if (run.context.isDistributed()) {
            throw new BadInputException("rolling-restart needs a lab; in a deployment, use --kill in several phases");
        }
        run.runCases((name, variant, rate) -> {
            double seconds = run.parameters.getDurationSeconds();
            UpdatePlan plan = run.planChurn(run.takeChurnVerifiers(), rate * seconds);
            Phase phase = new Phase(run, name, List.of(Traffic.of("updates", plan, Operation.VERIFY, seconds)));
            phase.limits.put("pending_restarts", 0L);
            phase.limits.put("undecided_updates", 0L);
            phase.limits.put(Phase.OUTAGE_FIGURE, Phase.MAX_OUTAGE_MILLIS);
            phase.action = startNanos -> restartProcesses(run, phase, startNanos);
            return phase::run;
        });
    }

    private static void restartProcesses(BenchRun run, Phase phase, long startNanos) throws IOException {
        Lab lab = run.context.target.localLab();
        long endNanos = startNanos + (long) (1e9 * run.parameters.getDurationSeconds());
        Deque<ProcessStatus> pending = new ArrayDeque<>(lab.getProcesses());
        phase.sums.put("processes", (long) pending.size());
        BenchRun.sleepUntil(startNanos + SETTLING_NANOS);
        while (!pending.isEmpty()) {
            String name = pending.element().name();
            run.parameters.progress.accept("Restarting " + name + " at second "
                    + TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos));
            phase.sampleProcesses();
            lab.restart(name);
            BenchRun.sleepUntil(System.nanoTime() + SETTLING_NANOS);
            if (System.nanoTime() - endNanos > 0) {
                break;
            }
            pending.remove();
        }
        phase.sums.put("pending_restarts", (long) pending.size());
        phase.truncateTraffic();
    }
}
