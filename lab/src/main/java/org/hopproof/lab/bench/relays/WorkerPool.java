package org.hopproof.lab.bench.relays;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedWriter;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.lab.bench.relays.EndpointWorker.Assignment;
import org.hopproof.lab.bench.relays.EndpointWorker.Request;
import org.hopproof.lab.bench.relays.EndpointWorker.Step;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.net.Json;

/** Starts the {@link EndpointWorker} processes and has them run each step together. Not thread-safe. */
final class WorkerPool implements AutoCloseable {
    /** Each host has two sockets. */
    static final int MAX_HOSTS_PER_WORKER = 5_000;

    private static final int MIN_HOSTS_PER_WORKER = 100;
    private static final int CORES_PER_WORKER = 4;

    private final List<Process> processes = new ArrayList<>();

    void startWorkers(Lab lab, LabOptions options, int hostCount, long seed) throws IOException {
        int workerCount = Math.max(
                (hostCount - 1) / MAX_HOSTS_PER_WORKER + 1,
                Math.min(
                        hostCount / MIN_HOSTS_PER_WORKER,
                        Runtime.getRuntime().availableProcessors() / CORES_PER_WORKER));
        for (int index = 0; index < workerCount; index++) {
            Assignment assignment = new Assignment(
                    lab.getFederationFile().toString(),
                    lab.getFederationKeyFile().toString(),
                    Hierarchy.ROOT_ASN + hostCount * index / workerCount,
                    Hierarchy.ROOT_ASN + hostCount * (index + 1) / workerCount,
                    hostCount,
                    seed);
            List<String> command = new ArrayList<>(List.of(
                    ProcessMeter.findJdkProgram("java"),
                    "-Xmx2g",
                    "-XX:MaxGCPauseMillis=20",
                    "-XX:ActiveProcessorCount=" + CORES_PER_WORKER,
                    "-Dio.netty.leakDetection.level=disabled",
                    "-Dio.netty.allocator.type=pooled",
                    "--enable-native-access=ALL-UNNAMED"));
            command.addAll(options.jvmOptions);
            command.addAll(List.of(
                    "-cp",
                    options.classPath,
                    EndpointWorker.class.getName(),
                    Json.MAPPER.writeValueAsString(assignment)));
            processes.add(
                    new ProcessBuilder(command).redirectError(Redirect.INHERIT).start());
        }
    }

    StepResult runStep(Step step) throws IOException {
        return runRequest(new Request(step, 0, 0));
    }

    StepResult runRequest(Request request) throws IOException {
        for (Process process : processes) {
            BufferedWriter input = process.outputWriter(UTF_8);
            input.write(Json.MAPPER.valueToTree(request) + "\n");
            input.flush();
        }
        List<StepResult> stepResults = new ArrayList<>();
        for (Process process : processes) {
            String line = process.inputReader(UTF_8).readLine();
            if (line == null) {
                throw new IOException("the worker process " + process.pid() + " exited in the step " + request.step());
            }
            stepResults.add(Json.MAPPER.readValue(line, StepResult.class));
        }
        return StepResult.merge(stepResults);
    }

    @Override
    public void close() {
        processes.forEach(Process::destroyForcibly);
        processes.forEach(process -> process.onExit().join());
    }
}
