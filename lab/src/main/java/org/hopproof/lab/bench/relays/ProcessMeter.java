package org.hopproof.lab.bench.relays;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.ProcessKind;
import org.hopproof.lab.cluster.ProcessStatus;

/** Measures, from outside, the sum over a lab's processes of one kind. */
record ProcessMeter(Lab lab, ProcessKind kind) {
    private static final Pattern HISTOGRAM_TOTAL = Pattern.compile("(?m)^Total +\\d+ +(\\d+)");

    static String findJdkProgram(String name) {
        return Path.of(System.getProperty("java.home"), "bin", name).toString();
    }

    long readCpuMillis() throws IOException {
        return listProcesses().stream().mapToLong(ProcessStatus::cpuMillis).sum();
    }

    long readResidentBytes() throws IOException {
        return listProcesses().stream().mapToLong(ProcessStatus::residentBytes).sum();
    }

    /** Pauses each process for a full garbage collection. */
    long measureLiveHeapBytes() throws IOException {
        return listProcesses().parallelStream()
                .mapToLong(ProcessMeter::measureLiveHeapBytes)
                .sum();
    }

    private static long measureLiveHeapBytes(ProcessStatus process) {
        try {
            Process jcmd = new ProcessBuilder(findJdkProgram("jcmd"), formatPid(process), "GC.class_histogram")
                    .redirectErrorStream(true)
                    .start();
            String output = new String(jcmd.getInputStream().readAllBytes(), UTF_8);
            Matcher total = HISTOGRAM_TOTAL.matcher(output);
            if (!total.find()) {
                throw new IOException("jcmd printed no class histogram of " + process.name() + ": " + output);
            }
            return Long.parseLong(total.group(1));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Counts listeners too. */
    int countSockets() throws IOException {
        int count = 0;
        for (ProcessStatus process : listProcesses()) {
            try (Stream<Path> descriptors = Files.list(Path.of("/proc", formatPid(process), "fd"))) {
                for (Path descriptor : descriptors.toList()) {
                    count += checkSocket(descriptor) ? 1 : 0;
                }
            }
        }
        return count;
    }

    private static boolean checkSocket(Path descriptor) throws IOException {
        try {
            return Files.readSymbolicLink(descriptor).toString().startsWith("socket:");
        } catch (NoSuchFileException closed) {
            return false;
        }
    }

    private static String formatPid(ProcessStatus process) {
        return Objects.requireNonNull(process.pid()).toString();
    }

    private List<ProcessStatus> listProcesses() throws IOException {
        List<ProcessStatus> processes = lab.getProcesses().stream()
                .filter(process -> process.kind() == kind)
                .toList();
        for (ProcessStatus process : processes) {
            if (process.pid() == null) {
                // Throws, with the end of the process's output.
                lab.checkReady(process.name());
            }
        }
        return processes;
    }
}
