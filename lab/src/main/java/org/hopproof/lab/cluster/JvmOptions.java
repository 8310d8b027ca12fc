package org.hopproof.lab.cluster;

import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** The JVM options of every daemon that a lab or a deployment starts. */
public final class JvmOptions {
    private static final long MIB = 1 << 20;
    private static final long BASE_HOST_HEAP = 384 * MIB;
    private static final long BASE_REPLICA_HEAP = 256 * MIB;

    /** A network's upper tree levels, budget and verifier state. */
    private static final long HEAP_PER_NETWORK = 160 * 1024;

    /** A directory entry in a mirror or a replica, with the log entries that built it. */
    private static final long HEAP_PER_LISTED_ASN = 4 * 1024;

    private JvmOptions() {}

    /**
     * Returns the heap that a process needs when idle or under steady load.
     *
     * @param networkCount the networks that the process runs; 0 for a log replica
     * @param listedAsnCount the size of the directory
     */
    public static long estimateHeapBytes(ProcessKind kind, int networkCount, int listedAsnCount) {
        return (kind == ProcessKind.HOST ? BASE_HOST_HEAP : BASE_REPLICA_HEAP)
                + HEAP_PER_NETWORK * networkCount
                + HEAP_PER_LISTED_ASN * listedAsnCount;
    }

    /** Returns the options for a process that has {@code coreCount} cores. Later options override earlier ones. */
    public static List<String> createOptions(long heapBytes, int coreCount) {
        return List.of(
                "-Xmx" + heapBytes / MIB + "m",
                "-XX:+UseG1GC",
                "-XX:MaxGCPauseMillis=20",
                "-XX:+UseTransparentHugePages",
                "-XX:ActiveProcessorCount=" + Math.max(2, coreCount),
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:-UsePerfData",
                "--enable-native-access=ALL-UNNAMED",
                "-Dio.netty.leakDetection.level=disabled");
    }

    /** Returns the command that runs {@code mainClass} on the JDK of this process. */
    public static List<String> createCommand(List<String> options, String classPath, String mainClass) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(options);
        command.addAll(List.of("-cp", classPath, mainClass));
        return command;
    }

    /** Returns the class path of this process, valid in any working directory. */
    public static String getCurrentClassPath() {
        return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .filter(entry -> !entry.isEmpty())
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }
}
