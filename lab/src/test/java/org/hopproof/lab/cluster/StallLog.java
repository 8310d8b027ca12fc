package org.hopproof.lab.cluster;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * When the hosts and relays of a lab were stalled, as each one's {@link StallMonitor} measured it. A test accepts what the
 * design gives after a stall only with this evidence. {@code TimingTest} makes the same claims in virtual time.
 */
public record StallLog(Path directory) {
    /** How long a test waits for evidence, which a process writes only when it runs again. */
    public static final Duration TIMEOUT = Duration.ofSeconds(60);

    /** In {@link System#nanoTime}, which the processes of one Linux machine share. */
    public record Interval(long startNanos, long endNanos) {}

    /** Makes each host and relay that starts with {@code options} write its stalls to {@code directory}. */
    public static StallLog install(LabOptions options, Path directory) throws IOException {
        Path classDirectory = directory.resolve("classes");
        String creation = "new Transport(threadName, threadCount, interceptor, true)";
        SourceMutation.compileClasses(
                List.of(new SourceMutation(
                        "net",
                        "net/Transport",
                        creation,
                        StallMonitor.class.getName() + ".monitorTransport(" + creation + ")")),
                classDirectory,
                options.classPath);
        options.classPath = classDirectory + File.pathSeparator + options.classPath;
        options.jvmOptions = Stream.concat(
                        options.jvmOptions.stream(),
                        Stream.of("-D" + StallMonitor.DIRECTORY_PROPERTY + "=" + directory))
                .toList();
        return new StallLog(directory);
    }

    /** Returns the stalls of the live processes that {@code filter} accepts. */
    public Stalls readStalls(Lab lab, Predicate<ProcessStatus> filter) throws IOException {
        return readFiles(lab.getProcesses().stream()
                .filter(filter)
                .map(process -> directory.resolve(String.valueOf(process.pid())))
                .toList());
    }

    /** Returns the stalls of all hosts and relays, including those that have exited. */
    public Stalls readAllStalls() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return readFiles(files.toList());
        }
    }

    private static Stalls readFiles(List<Path> files) throws IOException {
        List<Interval> stalls = new ArrayList<>();
        for (Path file : files) {
            if (Files.isRegularFile(file)) {
                LongBuffer values = ByteBuffer.wrap(Files.readAllBytes(file)).asLongBuffer();
                for (int offset = 0; offset < values.limit() && values.get(offset + 1) != 0; offset += 2) {
                    stalls.add(new Interval(values.get(offset), values.get(offset + 1)));
                }
            }
        }
        return new Stalls(stalls);
    }
}
