package org.hopproof.lab.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.hopproof.core.BadInputException;
import org.hopproof.lab.bench.BenchParameters;
import org.hopproof.lab.bench.ReportFormat;
import org.hopproof.lab.bench.Scenario;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.cluster.PortBlock;
import org.hopproof.lab.cluster.ProcessKind;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TopologyGenerator;
import org.hopproof.net.Address;
import org.hopproof.node.store.NodeStore;
import org.hopproof.node.store.StoredNetwork;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two machines, which here are two port ranges and two data directories. The first also runs the log. */
class DeploymentTest {
    private static final int NETWORK_COUNT = 100;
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
            machines = List.of(createMachine(firstPort), createMachine(firstPort + PORTS_PER_MACHINE));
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
            }
        }
        long startWallMillis = System.currentTimeMillis() + 1000;
        List<CompletableFuture<WorkerReport>> workers = labs.stream()
                .map(lab -> CompletableFuture.supplyAsync(
                        () -> runWorker(lab, startWallMillis), task -> new Thread(task).start()))
                .toList();
        reports = workers.stream().map(CompletableFuture::join).toList();
    }

    @AfterAll
    static void stopMachines() throws IOException {
        for (Lab lab : labs) {
            lab.stop();
        }
    }

    @Test
    void reportsOfAllMachinesMergeIntoAPassedRun() {
        MergedRun run = MergedRun.merge(deployment, reports);
        assertThat(run.hasPassed()).isTrue();
        assertThat(run.report().workerCount()).isEqualTo(2);
        assertThat(ReportFormat.toJson(run.report()).findValues("decided_in_time_rate"))
                .anyMatch(rate -> rate.asDouble() > 0);
    }

    @Test
    void missingReportFailsTheRunUnlessItsHostWasNamedAsLost() {
        WorkerReport first = reports.get(0);
        MergedRun incomplete = MergedRun.merge(deployment, List.of(first));
        assertThat(incomplete.hasPassed()).isFalse();
        assertThat(incomplete.missingMachines()).containsExactly(machines.get(1).id());

        WorkerReport expectingLoss = new WorkerReport(
                first.version(), first.machine(), first.startWallMillis(), List.of("host-1"), first.report());
        MergedRun withLoss = MergedRun.merge(deployment, List.of(expectingLoss));
        assertThat(withLoss.hasPassed()).isTrue();
        assertThat(withLoss.lostMachines()).containsExactly(machines.get(1).id());
    }

    @Test
    void duplicateReportsAndReportsOfAnotherRunAreRefused() {
        WorkerReport first = reports.get(0);
        assertThatThrownBy(() -> MergedRun.merge(deployment, List.of(first, first)))
                .hasMessageContaining("two reports");
        WorkerReport later = new WorkerReport(
                first.version(), first.machine(), first.startWallMillis() + 1, List.of(), first.report());
        assertThatThrownBy(() -> MergedRun.merge(deployment, List.of(later, reports.get(1))))
                .hasMessageContaining("different runs");
    }

    @Test
    void machineGetsOnlyItsOwnNetworks() throws IOException {
        Lab second = labs.get(1);
        assertThat(second.getDirectory().toFile().list()).containsExactlyInAnyOrder("control", "host-1");
        Topology topology = TopologyGenerator.generate(NETWORK_COUNT, deployment.seed());
        try (NodeStore store = NodeStore.open(directory.resolve("host-1/data"))) {
            assertThat(store.loadNetworks())
                    .extracting(StoredNetwork::asn)
                    .hasSize(NETWORK_COUNT / 2)
                    .allMatch(asn -> topology.getHostIndex(asn, 2) == 1);
        }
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

    private static Machine createMachine(int firstPort) {
        Address address = new Address("127.0.0.1", firstPort);
        return new Machine(address.toString(), address, List.of(ProcessKind.HOST));
    }

    private static Lab startMachine(Machine machine, Path dataDirectory) throws IOException {
        return deployment.startMachine(directory, machine.id(), dataDirectory, LabOptions.createLightweight());
    }

    private static WorkerReport runWorker(Lab lab, long startWallMillis) {
        BenchParameters parameters = new BenchParameters(Scenario.STEADY);
        parameters.rates = List.of(200);
        parameters.durationSeconds = 1;
        parameters.warmUpSeconds = 0;
        parameters.hasLinkTokens = true;
        try {
            Path file = Files.createTempFile(root, "report", ".json");
            Worker.runBench(directory, lab, parameters, startWallMillis).save(file);
            return WorkerReport.load(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
