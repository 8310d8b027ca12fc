package org.hopproof.lab.deploy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.hopproof.core.BadInputException;
import org.hopproof.lab.bench.federation.FederationPlan;
import org.hopproof.lab.bench.federation.FederationReport;
import org.hopproof.lab.bench.federation.FederationRun;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Json;

/** Runs one machine's part of {@code bench federation} in a deployment that has light hosts. */
public final class FederationWorker {
    private FederationWorker() {}

    /** Saves the report to {@code outputFile} after each phase. */
    public static FederationReport runPhases(
            Path directory,
            String machineId,
            Lab lab,
            int barrierPort,
            FederationRun.Parameters parameters,
            Path outputFile)
            throws IOException {
        Deployment deployment = Deployment.load(directory);
        List<String> lightMachines = deployment.lightMachines();
        if (lightMachines.isEmpty()) {
            throw new BadInputException("no machine of the deployment " + directory + " has the role light");
        }
        Files.deleteIfExists(outputFile);
        FederationPlan plan = new FederationPlan(new FederationPlan.Size(
                deployment.networkCount(), deployment.layout().hosts().size(), deployment.seed()));
        AtomicInteger round = new AtomicInteger();
        FederationRun.Barrier barrier = () -> Polling.sleep(Duration.ofMillis(StartBarrier.awaitStart(
                        deployment.getBarrierAddress(barrierPort),
                        deployment.seed(),
                        round.getAndIncrement(),
                        machineId)
                - System.currentTimeMillis()));
        try (StartBarrier unused =
                deployment.openBarrier(machineId, lab, barrierPort, deployment.seed(), parameters.progress())) {
            return FederationRun.runOnMachine(
                    plan,
                    parameters,
                    new FederationRun.Machine(
                            lab, directory, lightMachines.indexOf(machineId), lightMachines.size(), barrier),
                    report -> saveReport(report, outputFile));
        }
    }

    private static void saveReport(FederationReport report, Path file) {
        try {
            DurableFiles.writePublic(file, Json.MAPPER.writeValueAsBytes(report));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static FederationReport mergeReports(List<Path> files) throws IOException {
        FederationReport merged = Json.readFile(Json.MAPPER, files.get(0), FederationReport.class);
        for (Path file : files.subList(1, files.size())) {
            merged = merged.merge(Json.readFile(Json.MAPPER, file, FederationReport.class));
        }
        return merged;
    }
}
