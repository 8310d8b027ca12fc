package org.hopproof.benchmarks;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import org.hopproof.prover.ProverGroup;
import org.openjdk.jmh.annotations.AuxCounters;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/** The time, CPU and heap with which one host rebuilds the trees of a whole federation. */
@SuppressWarnings("NullAway.Init")
@BenchmarkMode(Mode.SingleShotTime)
@OutputTimeUnit(TimeUnit.SECONDS)
@Warmup(iterations = 0)
@Measurement(iterations = 1)
@Fork(1)
@State(Scope.Thread)
public class RestartBenchmark {
    @Param("40000")
    public int networkCount;

    private ProverHost host;

    @AuxCounters(AuxCounters.Type.EVENTS)
    @State(Scope.Thread)
    public static class Usage {
        public double cpuSeconds;
        public double heapMebibytes;
    }

    @Setup
    public void commitNetworks() throws IOException {
        host = new ProverHost(networkCount);
        host.startProvers().close();
    }

    /** The time includes two full garbage collections. */
    @Benchmark
    public void restartProvers(Usage usage) throws IOException {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        long heapBefore = measureLiveHeap();
        long cpuBefore = system.getProcessCpuTime();
        try (ProverGroup ignored = host.startProvers()) {
            usage.cpuSeconds = (system.getProcessCpuTime() - cpuBefore) / 1e9;
            usage.heapMebibytes = (measureLiveHeap() - heapBefore) / (double) (1 << 20);
        }
    }

    private static long measureLiveHeap() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    @TearDown
    public void deleteHost() throws IOException {
        host.close();
    }
}
