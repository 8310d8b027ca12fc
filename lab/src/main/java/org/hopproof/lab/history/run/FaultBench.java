package org.hopproof.lab.history.run;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.lab.cluster.HostSpec;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.ProcessStatus;
import org.hopproof.lab.history.Event;
import org.hopproof.lab.history.FaultTimeline;
import org.hopproof.lab.history.HistoryWriter;
import org.hopproof.lab.history.Promise;
import org.hopproof.lab.topology.RoutePlanner;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TrafficPatterns;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.lab.workload.LinkTokenSource;
import org.hopproof.lab.workload.LinkTokenWorkload;
import org.hopproof.lab.workload.Workload;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.budget.BudgetState;

/** Runs routers, operators, log readers and a coalition against a new lab under faults, and records their history. */
public final class FaultBench implements FaultPlayer.HostActions {
    /** The load after a step's recovery limit, in which every update counts towards progress. */
    private static final int OBSERVATION_MILLIS = 2_000;

    private static final double LEAK_SHARE = 0.05;

    private final FaultParameters parameters;
    private final Population population;
    private final Lab lab;
    private final HistoryWriter history;
    private final LogReaders readers;
    private final Operators operators;
    private final Coalition coalition;
    private final RouterLoad load;

    private FaultBench(
            FaultParameters parameters,
            Population population,
            Lab lab,
            HistoryWriter history,
            LogReaders readers,
            Operators operators,
            Coalition coalition,
            RouterLoad load) {
        this.parameters = parameters;
        this.population = population;
        this.lab = lab;
        this.history = history;
        this.readers = readers;
        this.operators = operators;
        this.coalition = coalition;
        this.load = load;
    }

    /**
     * Writes the history, and the output of each process, to {@code outputDirectory}. A lab that fails to recover ends
     * the run early with a failure event, which the checker reports.
     */
    public static void recordHistory(FaultParameters parameters, Path outputDirectory) throws IOException {
        parameters.checkValues();
        HistoryWriter.checkUnused(outputDirectory);
        Population population = Population.create(parameters.networkCount, parameters.lab.hostCount, parameters.seed);

        try (Lab lab = Lab.createTemporary(population.createLabTopology(), parameters.lab)) {
            Workload updates = planUpdates(
                    population.topology(),
                    parameters.seed,
                    RouterLoad.countUpdates(parameters.rate),
                    lab::findLinkToken);
            HistoryWriter history = new HistoryWriter(
                    outputDirectory,
                    population.topology(),
                    updates,
                    parameters.seed,
                    parameters.lab.hostCount,
                    parameters.lab.replicaCount,
                    BudgetSettings.DEFAULT);
            int endMillis;
            try (LogReaders readers = new LogReaders(lab, history)) {
                readers.waitForReads();
                try (Operators operators = new Operators(lab, history);
                        Coalition coalition = new Coalition(
                                lab, readers::getDirectory, new SplittableRandom(parameters.seed + 1), history);
                        RouterLoad load = new RouterLoad(lab, updates, parameters.rate, history)) {
                    new FaultBench(parameters, population, lab, history, readers, operators, coalition, load)
                            .runClients();
                    endMillis = history.getNowMillis();
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("the run was interrupted");
            }
            history.finishHistory(endMillis);
            for (ProcessStatus process : lab.getProcesses()) {
                Path outputFile = lab.getOutputFile(process.name());
                Files.copy(
                        outputFile,
                        outputDirectory.resolve(outputFile.getFileName()),
                        StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }

    /** Returns the distinct updates of a run, with their link tokens. */
    public static Workload planUpdates(Topology topology, long seed, int updateCount, LinkTokenSource tokens) {
        UpdatePlan plan = new TrafficPatterns(new RoutePlanner(topology, seed, LEAK_SHARE))
                .planChurn(topology.getMemberIndices(), updateCount, 0);
        return new LinkTokenWorkload(new UnscheduledPlan(plan), tokens);
    }

    /** Returns {@code policy} without one of its providers and one of its peers. */
    public static Policy removeNeighbors(Policy policy, SplittableRandom random) {
        return new Policy(
                policy.asn(),
                removeOne(policy.providers(), random),
                removeOne(policy.peers(), random),
                policy.customers());
    }

    private static int[] removeOne(int[] asns, SplittableRandom random) {
        int removed = asns.length == 0 ? 0 : asns[random.nextInt(asns.length)];
        return IntStream.of(asns).filter(asn -> asn != removed).toArray();
    }

    private void runClients() throws IOException, InterruptedException {
        FaultPlayer player = new FaultPlayer(lab, parameters, this, history);
        player.copyDisks();
        recordStandbys();
        population.getTargets().forEach(target -> recordChargeableSubjects(target.asn()));
        load.startLoad();
        operators.startChanges(population.changing(), new SplittableRandom(parameters.seed + 2));
        coalition.startProbes(population.getTargets());
        try {
            waitForRecovery();
            coalition.waitForRefusals(population.fixedTargets());
            for (FaultSchedule.Step step : FaultSchedule.createSteps(parameters)) {
                for (Policy target : population.resetTargets()) {
                    operators.resetBudget(target.asn());
                }
                player.playStep(step);
                waitForRecovery();
            }
            operators.stopChanges();
            readers.waitForReads();
        } catch (IOException e) {
            history.writeEvent(new Event.Failure(
                    Promise.PROGRESS, history.getNowMillis(), "the run ended early: " + e.getMessage()));
        }
        load.stopLoad();
    }

    private void recordStandbys() {
        for (HostSpec host : lab.getHosts()) {
            long[] asns = population.topology().getMemberPolicies().stream()
                    .filter(policy -> lab.getHostNames(policy.asn()).indexOf(host.name()) > 0)
                    .mapToLong(policy -> Asn.toLong(policy.asn()))
                    .toArray();
            history.writeEvent(new Event.Standby(host.name(), asns));
        }
    }

    private void recordChargeableSubjects(int asn) {
        BudgetState state = BudgetState.derive(lab.getHost(asn).deriveKeys(asn).toBytes());
        long[] subjects = IntStream.of(lab.getTopology().getAsns())
                .filter(state::isChargeable)
                .mapToLong(Asn::toLong)
                .toArray();
        history.writeEvent(new Event.ChargeableSubjects(Asn.toLong(asn), subjects));
    }

    private void waitForRecovery() throws IOException, InterruptedException {
        int readyMillis = history.getNowMillis();
        if (parameters.checksDeadlines) {
            Thread.sleep(FaultTimeline.RECOVERY_MILLIS + OBSERVATION_MILLIS);
        }
        load.waitUntilSettled(readyMillis);
    }

    @Override
    public void waitForSettledSecond() throws IOException {
        load.waitUntilSettled(history.getNowMillis());
    }

    @Override
    public void startChange(HostSpec host) {
        operators.startChange(findLargestNetwork(host));
    }

    @Override
    public void makeChange(HostSpec host) throws IOException, InterruptedException {
        operators.togglePolicy(findLargestNetwork(host));
    }

    private Policy findLargestNetwork(HostSpec host) {
        return population.changing().stream()
                .filter(policy -> lab.getHostName(policy.asn()).equals(host.name()))
                .findFirst()
                .orElseThrow();
    }

    @Override
    public void withholdAnswers(HostSpec host, int durationMillis) throws IOException, InterruptedException {
        try (WithholdingProver prover = new WithholdingProver(lab, host)) {
            // A standby would answer for the new epoch.
            if (parameters.lab.standbyCount == 0) {
                Policy initial = findLargestNetwork(host);
                prover.changePolicy(initial.asn(), current -> operators.getOtherPolicy(initial, current), history);
            }
            lab.getHosts().forEach(this::startChange);
            Thread.sleep(durationMillis);
        }
    }

    @Override
    public void serveLies(HostSpec host, int durationMillis, SplittableRandom random)
            throws IOException, InterruptedException {
        Set<Integer> targets = population.getTargets().stream().map(Policy::asn).collect(Collectors.toSet());
        LyingProver prover = new LyingProver(lab, host, readers::getDirectory, targets, random);
        try (prover) {
            // Verifiers reconnect within a second.
            Thread.sleep(1_000L + durationMillis);
        }
    }

    @Override
    public void floodHost(HostSpec host, int durationMillis) throws InterruptedException {
        coalition.floodTarget(population.resetTargets().get(lab.getHosts().indexOf(host)), durationMillis);
    }

    /** The distinct updates of a run. {@link RouterLoad} gives them their times. */
    private record UnscheduledPlan(UpdatePlan plan) implements Workload {
        @Override
        public int getSize() {
            return plan.getSize();
        }

        @Override
        public long getTimeNanos(int index) {
            return 0;
        }

        @Override
        public int getVerifier(int index) {
            return plan.getVerifier(index);
        }

        @Override
        public void readUpdate(int index, Update update) {
            plan.readUpdate(index, update);
        }
    }
}
