package org.hopproof.lab.cluster;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.hopproof.relay.store.BundleCapacity;

/**
 * The JVM options of every daemon that a lab or a deployment starts: those of the release, and the share of the machine
 * that the process may use.
 */
public final class JvmOptions {
    /** Leaves out the optimizing compiler, whose work outweighs its gain in a short, lightly loaded run. */
    public static final List<String> QUICK_START =
            List.of("-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2", "-XX:-UseTransparentHugePages", "-Xms16m");

    private static final long MIB = 1 << 20;
    private static final long BASE_HOST_HEAP = 1024 * MIB;
    private static final long BASE_REPLICA_HEAP = 256 * MIB;

    /** A network's upper tree levels, budget, verifier state and share of the routes of a mass reset. */
    private static final long HEAP_PER_NETWORK = 512 * 1024;

    /** A directory entry in a mirror or a replica, with the log entries that built it. */
    private static final long HEAP_PER_LISTED_ASN = 8 * 1024;

    // As in the launcher script.
    private static final int MIN_MULTICORE_COUNT = 4;
    private static final int MIN_LARGE_JIT_COUNT = 8;
    private static final int MIN_COMPILER_COUNT = 3;
    private static final int MAX_COMPILER_COUNT = 32;

    private JvmOptions() {}

    /**
     * Returns the command that starts one process on the JDK of this process, up to its main class.
     *
     * @param networkCount the networks that the process runs; 0 for a log replica or a relay
     * @param coreCount its share of the machine's cores
     * @param sharesMachine whether other daemons run there, so that it needs a heap limit
     */
    static List<String> createCommand(
            ProcessKind kind,
            int networkCount,
            int listedAsnCount,
            int coreCount,
            boolean sharesMachine,
            LabOptions options) {
        long heapBytes = (kind == ProcessKind.HOST ? BASE_HOST_HEAP : BASE_REPLICA_HEAP)
                + HEAP_PER_NETWORK * networkCount
                + HEAP_PER_LISTED_ASN * listedAsnCount;
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(readOptions("compiler.jvm.options"));
        command.addAll(readOptions("daemon.jvm.options"));
        if (Runtime.version().feature() < 20) {
            command.addAll(readOptions("java17.jvm.options"));
        }
        if (kind == ProcessKind.RELAY) {
            command.addAll(readOptions("relay.jvm.options"));
        }
        if (kind == ProcessKind.HOST) {
            command.add("-XX:CICompilerCount=" + Math.max(MIN_COMPILER_COUNT, Math.min(coreCount, MAX_COMPILER_COUNT)));
            command.addAll(readOptions("node.jvm.options"));
            if (Runtime.version().feature() == 17) {
                command.addAll(readOptions("node-java17.jvm.options"));
            }
            if (coreCount >= MIN_LARGE_JIT_COUNT) {
                command.addAll(readOptions("large-jit.jvm.options"));
            }
            command.addAll(
                    readOptions(coreCount >= MIN_MULTICORE_COUNT ? "multicore.jvm.options" : "small.jvm.options"));
        }
        if (sharesMachine) {
            command.add("-Xmx" + heapBytes / MIB + "m");
            long directBytes = heapBytes + BundleCapacity.getDefaultBytes(listedAsnCount);
            command.add("-XX:MaxDirectMemorySize=" + directBytes / MIB + "m");
        }
        command.addAll(List.of(
                "-XX:ActiveProcessorCount=" + coreCount,
                "-Djava.io.tmpdir="
                        + Path.of(System.getProperty("java.io.tmpdir")).toAbsolutePath(),
                "--enable-native-access=ALL-UNNAMED"));

        command.addAll(options.jvmOptions);
        command.addAll(List.of("-cp", options.classPath, options.mainClass));
        return command;
    }

    /**
     * Returns the options of a process that runs many hosts' provers on {@code coreCount} cores. It reports one processor, because
     * each host would otherwise start a thread for each.
     */
    public static List<String> listLightHostOptions(int coreCount) {
        List<String> options = new ArrayList<>(readOptions("compiler.jvm.options"));
        options.addAll(List.of(
                "-XX:ActiveProcessorCount=1",
                "-XX:+UseG1GC",
                "-XX:ParallelGCThreads=" + coreCount,
                "-XX:ConcGCThreads=" + (coreCount + 1) / 2,
                "-XX:CICompilerCount=" + MIN_COMPILER_COUNT,
                "-XX:+ExitOnOutOfMemoryError",
                "--add-modules=jdk.incubator.vector",
                "-Dio.netty.allocator.numDirectArenas=" + 2 * coreCount,
                "-Djava.util.concurrent.ForkJoinPool.common.parallelism=" + coreCount,
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
                "-Dorg.slf4j.simpleLogger.showDateTime=true"));
        return options;
    }

    /** Returns the command of a host that is pinned to the machine's last {@link LabOptions#dedicatedCoreCount} cores. */
    static List<String> createDedicatedCommand(LabOptions options) throws IOException {
        int coreCount = options.dedicatedCoreCount;
        List<String> command = new ArrayList<>(createCommand(ProcessKind.HOST, 1, 0, coreCount, false, options));
        command.add(1, "-XX:MaxRAM=" + coreCount * options.dedicatedGibPerCore + "g");
        if (coreCount < MIN_MULTICORE_COUNT) {
            command.addAll(0, List.of("env", "MALLOC_ARENA_MAX=2"));
        }
        int lastCore = findLastCore();
        command.addAll(0, List.of("taskset", "--cpu-list", (lastCore - coreCount + 1) + "-" + lastCore));
        return command;
    }

    private static int findLastCore() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith("Cpus_allowed_list:"))
                .mapToInt(line -> Integer.parseInt(line.replaceAll(".*\\D", "")))
                .findFirst()
                .orElseThrow();
    }

    private static List<String> readOptions(String resourceName) {
        try (InputStream input = Objects.requireNonNull(JvmOptions.class.getResourceAsStream(resourceName))) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("#"))
                    .map(line -> line.replace("\"", ""))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the class path of this process, valid in any working directory. */
    static String getCurrentClassPath() {
        return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .filter(entry -> !entry.isEmpty())
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }
}
