package org.hopproof.lab.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.net.Json;
import org.slf4j.LoggerFactory;

/** JVMs that simulate hosts. Each takes its assignment as an argument, and answers one line of JSON with another. Not thread-safe. */
public final class WorkerProcesses implements AutoCloseable {
    public static final int CORES_PER_WORKER = 4;

    /** A step of a worker process. */
    @FunctionalInterface
    public interface Step<I, O> {
        O run(I input) throws IOException;
    }

    private final List<Process> processes = new ArrayList<>();

    public void startWorker(Class<?> mainClass, int heapMib, LabOptions options, Record assignment) throws IOException {
        startWorker(mainClass, heapMib, options, assignment, Redirect.INHERIT);
    }

    /** Returns the process id. */
    public long startWorker(
            Class<?> mainClass, int heapMib, LabOptions options, Record assignment, Redirect errorOutput)
            throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + heapMib + "m",
                "-XX:MaxGCPauseMillis=20",
                "-XX:ActiveProcessorCount=" + CORES_PER_WORKER,
                "-Dio.netty.leakDetection.level=disabled",
                "-Dio.netty.allocator.type=pooled",
                "--enable-native-access=ALL-UNNAMED"));
        command.addAll(options.jvmOptions);
        command.addAll(
                List.of("-cp", options.classPath, mainClass.getName(), Json.MAPPER.writeValueAsString(assignment)));
        Process process = new ProcessBuilder(command).redirectError(errorOutput).start();
        processes.add(process);
        return process.pid();
    }

    /** Has all workers run {@code request} together, and returns their results. */
    public <R> List<R> runRequest(Record request, Class<R> resultType) throws IOException {
        sendRequest(request);
        return readResults(resultType);
    }

    public void sendRequest(Record request) throws IOException {
        for (Process process : processes) {
            BufferedWriter input = process.outputWriter(UTF_8);
            input.write(Json.MAPPER.valueToTree(request) + "\n");
            input.flush();
        }
    }

    /** Waits for each worker's result of the last request. */
    public <R> List<R> readResults(Class<R> resultType) throws IOException {
        List<R> results = new ArrayList<>();
        for (Process process : processes) {
            String line = process.inputReader(UTF_8).readLine();
            if (line == null) {
                throw new IOException("the worker process " + process.pid() + " exited during a request");
            }
            results.add(Json.MAPPER.readValue(line, resultType));
        }
        return results;
    }

    /** The main loop of a worker. It ends the process when the input or the parent ends. */
    public static <A, Q> void serveRequests(
            String assignment, Class<A> assignmentType, Class<Q> requestType, Step<A, Step<Q, ?>> createWorker) {
        ProcessHandle.current().parent().ifPresent(parent -> parent.onExit().thenRun(() -> System.exit(1)));
        try {
            Step<Q, ?> worker = createWorker.run(Json.MAPPER.readValue(assignment, assignmentType));
            BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
            for (String line = input.readLine(); line != null; line = input.readLine()) {
                System.out.println(Json.MAPPER
                        .valueToTree(worker.run(Json.MAPPER.readValue(line, requestType)))
                        .toString());
            }
            System.exit(0);
        } catch (IOException | RuntimeException e) {
            LoggerFactory.getLogger(WorkerProcesses.class).error("exiting", e);
            System.exit(1);
        }
    }

    @Override
    public void close() {
        processes.forEach(Process::destroyForcibly);
        processes.forEach(process -> process.onExit().join());
    }
}
