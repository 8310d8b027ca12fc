package org.hopproof.lab.bench;

import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.hopproof.gateway.http.ApiClient;
import org.hopproof.lab.cluster.ProcessKind;
import org.hopproof.lab.cluster.ProcessStatus;
import org.hopproof.node.verifier.VerifierStatistics;

/** Measures the processes of this machine over an interval. Not thread-safe. */
public final class ResourceMeter {
    private record QuestionCounts(long sentCount, long verifiedCount) {}

    private final List<ApiClient> hostClients;
    private final Bench.ProcessSource processSource;
    private final QuestionCounts startQuestions;
    private List<ProcessStatus> startProcesses = List.of();
    private long startCpuMillis;
    private long startGcMillis;

    /** Reads the counters of {@code hostClients}, one for each host. They must stay idle until {@link #start}. */
    public ResourceMeter(List<ApiClient> hostClients, Bench.ProcessSource processSource) throws IOException {
        this.hostClients = hostClients;
        this.processSource = processSource;
        startQuestions = readQuestionCounts();
    }

    public void start() throws IOException {
        startProcesses = processSource.getProcesses();
        startCpuMillis = readOwnCpuMillis();
        startGcMillis = readOwnGcMillis();
    }

    public ResourceUsage stop(long elapsedNanos) throws IOException {
        long loadCpuMillis = readOwnCpuMillis() - startCpuMillis;
        long loadGcMillis = readOwnGcMillis() - startGcMillis;
        List<ProcessStatus> processes = processSource.getProcesses();
        QuestionCounts questions = readQuestionCounts();
        return new ResourceUsage(
                Duration.ofNanos(elapsedNanos).toMillis(),
                questions.sentCount - startQuestions.sentCount,
                questions.verifiedCount - startQuestions.verifiedCount,
                sumCpuMillis(processes, ProcessKind.HOST),
                sumCpuMillis(processes, ProcessKind.LOG),
                loadCpuMillis,
                loadGcMillis,
                sumResidentBytes(startProcesses, ProcessKind.HOST),
                sumResidentBytes(processes, ProcessKind.HOST),
                sumResidentBytes(processes, ProcessKind.LOG),
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed());
    }

    /** A process that was killed in the interval counts as 0. */
    private long sumCpuMillis(List<ProcessStatus> processes, ProcessKind kind) {
        Map<String, Long> startMillis =
                startProcesses.stream().collect(Collectors.toMap(ProcessStatus::name, ProcessStatus::cpuMillis));
        return processes.stream()
                .filter(process -> process.kind() == kind)
                .mapToLong(process -> Math.max(0, process.cpuMillis() - startMillis.getOrDefault(process.name(), 0L)))
                .sum();
    }

    private static long sumResidentBytes(List<ProcessStatus> processes, ProcessKind kind) {
        return processes.stream()
                .filter(process -> process.kind() == kind)
                .mapToLong(ProcessStatus::residentBytes)
                .sum();
    }

    private QuestionCounts readQuestionCounts() throws IOException {
        long sentCount = 0;
        long verifiedCount = 0;
        for (ApiClient client : hostClients) {
            VerifierStatistics statistics = client.getHostStatus().statistics().verifier();
            sentCount += statistics.sentQuestions();
            verifiedCount += statistics.verifiedAnswers();
        }
        return new QuestionCounts(sentCount, verifiedCount);
    }

    private static long readOwnCpuMillis() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
    }

    private static long readOwnGcMillis() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum();
    }
}
