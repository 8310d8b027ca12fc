package org.hopproof.lab.bench.relays;

import java.io.IOException;
import org.hopproof.lab.bench.WorkerProcesses;
import org.hopproof.lab.bench.relays.EndpointWorker.Assignment;
import org.hopproof.lab.bench.relays.EndpointWorker.Request;
import org.hopproof.lab.bench.relays.EndpointWorker.Step;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;

/** Starts the {@link EndpointWorker} processes and has them run each step together. Not thread-safe. */
final class WorkerPool implements AutoCloseable {
    /** Each host has two sockets. */
    static final int MAX_HOSTS_PER_WORKER = 5_000;

    private static final int MIN_HOSTS_PER_WORKER = 100;
    private static final int HEAP_MIB = 2048;

    private final WorkerProcesses processes = new WorkerProcesses();

    void startWorkers(Lab lab, LabOptions options, int hostCount, long seed) throws IOException {
        int workerCount = Math.max(
                (hostCount - 1) / MAX_HOSTS_PER_WORKER + 1,
                Math.min(
                        hostCount / MIN_HOSTS_PER_WORKER,
                        Runtime.getRuntime().availableProcessors() / WorkerProcesses.CORES_PER_WORKER));
        for (int index = 0; index < workerCount; index++) {
            Assignment assignment = new Assignment(
                    lab.getFederationFile().toString(),
                    lab.getFederationKeyFile().toString(),
                    Hierarchy.ROOT_ASN + hostCount * index / workerCount,
                    Hierarchy.ROOT_ASN + hostCount * (index + 1) / workerCount,
                    hostCount,
                    seed);
            processes.startWorker(EndpointWorker.class, HEAP_MIB, options, assignment);
        }
    }

    StepResult runStep(Step step) throws IOException {
        return runRequest(new Request(step, 0, 0));
    }

    StepResult runRequest(Request request) throws IOException {
        return StepResult.merge(processes.runRequest(request, StepResult.class));
    }

    @Override
    public void close() {
        processes.close();
    }
}
