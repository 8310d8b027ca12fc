package org.hopproof.lab.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.hopproof.core.BadInputException;
import org.hopproof.lab.bench.BenchParameters;
import org.hopproof.lab.bench.PhaseReport;
import org.hopproof.lab.bench.PlannedFault;
import org.hopproof.lab.bench.ReportFormat;
import org.hopproof.lab.bench.Scenario;
import org.hopproof.lab.bench.TrafficReport;
import org.hopproof.lab.cluster.Counter;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.cluster.PortBlock;
import org.hopproof.lab.cluster.ProcessKind;
import org.hopproof.lab.cluster.ProcessStatus;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TopologyGenerator;
import org.hopproof.net.Address;
import org.hopproof.net.Json;
import org.hopproof.prover.state.AccessFile;
import org.hopproof.prover.state.NetworkOrigin;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two machines, which here are two port ranges and two data directories. The first also runs the log. */
class DeploymentTest {
    private static final int NETWORK_COUNT = 100;
    private static final int ROUTER_COUNT = 16;
    private static final int PORTS_PER_MACHINE = 4;

    @TempDir
    static Path root;

    private static Path directory;
    private static List<Machine> machines;
    private static Deployment deployment;
    private static final List<Lab> labs = new ArrayList<>();
    private static List<WorkerReport> reports;

    @BeforeAll
    static void runBench() throws IOException {
        directory = root.resolve("deployment");
        try (PortBlock ports = PortBlock.reserve(2 * PORTS_PER_MACHINE)) {
            int firstPort = ports.takePort();
            machines =
                    List.of(createMachine(firstPort, "europe"), createMachine(firstPort + PORTS_PER_MACHINE, "asia"));
            Deployment.Settings settings = new Deployment.Settings();
            settings.networkCount = NETWORK_COUNT;
            settings.replicaCount = 1;
            settings.hostConfigurer = (host, config) -> config.warmUpSeconds = 0;
            Deployment.create(directory, machines, settings);
            deployment = Deployment.load(directory);
            for (Machine machine : machines) {
                labs.add(startMachine(machine, root.resolve("machine-" + labs.size())));
            }
            for (Lab lab : labs) {
                lab.awaitAllReady(line -> {});
                lab.awaitBundles(deployment.sealingNetworkCount(), line -> {});
            }
        }
        try (PortBlock ports = PortBlock.reserve(1)) {
            int barrierPort = ports.takePort();
            List<CompletableFuture<WorkerReport>> workers = labs.stream()
                    .map(lab -> CompletableFuture.supplyAsync(
                            () -> runWorker(lab, barrierPort), task -> new Thread(task).start()))
                    .toList();
            reports = workers.stream().map(CompletableFuture::join).toList();
        }
    }

    @AfterAll
    static void stopMachines() throws IOException {
        for (Lab lab : labs) {
            lab.stop();
        }
    }

    @Test
    void reportsOfAllMachinesMergeIntoOneRun() {
        MergedRun run = MergedRun.merge(deployment, reports, Set.of());
        assertThat(run.missingMachines()).isEmpty();
        assertThat(run.report().sumWrongCounts()).isZero();
        assertThat(run.report().workerCount()).isEqualTo(2);
        assertThat(run.report().phases().get(0).usage().getEndValue(Counter.STORED_BUNDLES))
                .isEqualTo(2 * NETWORK_COUNT);
        assertThat(run.report().phases())
                .extracting(PhaseReport::name)
                .containsExactly("#1 steady 200/s", "#2 mass-reset 400/s, pause 1", "#3 mass-reset 200/s, external 1");
        assertThat(run.report().phases()).allMatch(phase -> phase.sums().get("warm_verifiers") == 0);
        assertThat(ReportFormat.toJson(run.report()).findValues("decided_in_time_rate"))
                .anyMatch(rate -> rate.asDouble() > 0);
    }

    @Test
    void excludedMachineNeedsNoReportAndLeavesTheTotals() {
        Set<String> excluded = deployment.selectMachines(List.of("host-1"));
        MergedRun run = MergedRun.merge(deployment, reports, excluded);
        assertThat(run.excludedMachines()).containsExactly(machines.get(1).id());
        assertThat(run.report().phases().get(0).sumOfferedCounts())
                .isEqualTo(reports.get(0).report().phases().get(0).sumOfferedCounts());
        assertThat(MergedRun.merge(deployment, List.of(reports.get(0)), excluded)
                        .missingMachines())
                .isEmpty();
        assertThat(deployment.selectMachines(List.of("site=asia"))).isEqualTo(excluded);
        assertThatThrownBy(() -> deployment.selectMachines(List.of("site=west")))
                .hasMessageContaining("'site=west' is no machine");
    }

    @Test
    void phaseIsSplitBySiteAndHostsUseTheRelaysOfTheirOwn() {
        Map<String, PhaseReport> sites = MergedRun.merge(deployment, reports, Set.of())
                .breakdowns()
                .get(0)
                .getReportsBySite();
        assertThat(sites).containsOnlyKeys("europe", "asia");
        assertThat(sites.get("asia").sumOfferedCounts())
                .isEqualTo(reports.get(1).report().phases().get(0).sumOfferedCounts());
        assertThat(deployment.relayNames())
                .isEqualTo(Map.of("host-0", List.of("relay-0"), "host-1", List.of("relay-1")));
    }

    @Test
    void workerInjectsItsOwnFaultAndUndoesIt() throws IOException {
        PhaseReport phase =
                MergedRun.merge(deployment, reports, Set.of()).report().phases().get(1);
        assertThat(phase.sums()).containsEntry("injected_faults", 1L);
        assertThat(phase.traffic())
                .extracting(TrafficReport::name)
                .containsExactly("resets avoiding lost hosts", "resets crossing lost hosts");
        assertThat(labs.get(1).getProcesses()).noneMatch(process -> process.state() == ProcessStatus.State.PAUSED);
    }

    @Test
    void faultsSelectASiteOrAPercentageOfTheHosts() {
        assertThat(deployment.selectProcesses("site=asia")).containsExactly("host-1", "relay-1");
        assertThat(deployment.selectProcesses("hosts=5%")).containsExactly("host-0");
        assertThat(deployment.selectProcesses("hosts=51%")).containsExactly("host-0", "host-1");
        assertThat(deployment.selectProcesses("log-leader")).containsExactly("log-leader");
    }

    @Test
    void laterRunAtAGivenTimeSkipsTheUsedVerifiers() throws IOException {
        long startWallMillis = System.currentTimeMillis();
        WorkerReport later = Worker.runBench(
                directory,
                labs.get(0),
                List.of(createParameters(Scenario.MASS_RESET, 100)),
                new Worker.Options(startWallMillis, 0, null, null, root.resolve("later.json"), line -> {}));

        assertThat(later.startWallMillis()).isEqualTo(startWallMillis);
        assertThat(later.report().seed()).isNotEqualTo(reports.get(0).report().seed());
        assertThat(later.report().usedVerifierCount())
                .isEqualTo(reports.get(0).report().usedVerifierCount() + ROUTER_COUNT);
        assertThat(later.report().phases().get(0).sums()).containsEntry("warm_verifiers", 0L);
    }

    @Test
    void reportMayEndOnlyAtAPhaseThatNamesItsHostAsLost() {
        for (int phaseCount = 0; phaseCount <= 2; phaseCount++) {
            WorkerReport partial = truncateReport(reports.get(1), phaseCount);
            MergedRun run = MergedRun.merge(deployment, List.of(reports.get(0), partial), Set.of());
            assertThat(phaseCount == 2 ? run.lostMachines() : run.missingMachines())
                    .containsExactly(machines.get(1).id());
        }
        assertThat(MergedRun.merge(deployment, List.of(reports.get(0)), Set.of())
                        .hasPassed())
                .isFalse();
    }

    private static WorkerReport truncateReport(WorkerReport report, int phaseCount) {
        ObjectNode json = Json.MAPPER.valueToTree(report);
        json.put("is_complete", false)
                .withObjectProperty("report")
                .set("phases", Json.MAPPER.valueToTree(report.report().phases().subList(0, phaseCount)));
        return Json.MAPPER.convertValue(json, WorkerReport.class);
    }

    @Test
    void duplicateReportsAndReportsOfAnotherRunAreRefused() {
        WorkerReport first = reports.get(0);
        assertThatThrownBy(() -> MergedRun.merge(deployment, List.of(first, first), Set.of()))
                .hasMessageContaining("two reports");
        WorkerReport later =
                new WorkerReport(first.version(), first.machine(), first.startWallMillis() + 1, true, first.report());
        assertThatThrownBy(() -> MergedRun.merge(deployment, List.of(later, reports.get(1)), Set.of()))
                .hasMessageContaining("different runs");
    }

    @Test
    void machineGetsOnlyItsOwnNetworks() throws IOException {
        Lab second = labs.get(1);
        assertThat(second.getDirectory().toFile().list()).containsExactlyInAnyOrder("control", "host-1", "relay-1");
        Topology topology = TopologyGenerator.generate(NETWORK_COUNT, deployment.seed());
        assertThat(AccessFile.load(directory.resolve("host-1/access.json")).listOrigins())
                .extracting(NetworkOrigin::asn)
                .hasSize(NETWORK_COUNT / 2)
                .allMatch(asn -> topology.getHostIndex(asn, 2) == 1);
    }

    @Test
    void secondStartLeavesRunningProcessesAlone() throws IOException {
        Long pid = labs.get(1).getProcesses().get(0).pid();
        Lab again = startMachine(machines.get(1), labs.get(1).getDirectory());
        assertThat(again.getProcesses().get(0).pid()).isEqualTo(pid);
    }

    @Test
    void existingKeysAndDataAreNeverOverwritten() {
        assertThatThrownBy(() -> startMachine(machines.get(0), labs.get(1).getDirectory()))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("another deployment or machine");
        Deployment.Settings settings = new Deployment.Settings();
        settings.networkCount = NETWORK_COUNT;
        settings.replicaCount = 1;
        assertThatThrownBy(() -> Deployment.create(directory, machines, settings))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("is not empty");
    }

    private static Machine createMachine(int firstPort, String site) {
        Address address = new Address("127.0.0.1", firstPort);
        return new Machine(address.toString(), address, List.of(ProcessKind.HOST), site);
    }

    private static Lab startMachine(Machine machine, Path dataDirectory) throws IOException {
        return deployment.startMachine(directory, machine.id(), dataDirectory, LabOptions.createLightweight());
    }

    private static BenchParameters createParameters(Scenario scenario, int rate) {
        BenchParameters parameters = new BenchParameters(scenario);
        parameters.rates = List.of(rate);
        parameters.durationSeconds = 1;
        parameters.warmUpSeconds = 0;
        parameters.gapSeconds = 1;
        parameters.routerCount = ROUTER_COUNT;
        return parameters;
    }

    private static WorkerReport runWorker(Lab lab, int barrierPort) {
        List<BenchParameters> scenarios = List.of(
                createParameters(Scenario.STEADY, 200),
                createParameters(Scenario.MASS_RESET, 400),
                createParameters(Scenario.MASS_RESET, 200));
        scenarios.get(1).addFaults(PlannedFault.Type.PAUSE, List.of("host-1"));
        scenarios.get(2).addFaults(PlannedFault.Type.EXTERNAL, List.of("host-1"));
        try {
            Path file = Files.createTempFile(root, "report", ".json.gz");
            Worker.runBench(
                    directory, lab, scenarios, new Worker.Options(0, barrierPort, null, null, file, line -> {}));
            return WorkerReport.load(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
