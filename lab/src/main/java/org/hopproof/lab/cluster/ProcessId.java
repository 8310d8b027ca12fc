package org.hopproof.lab.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Identifies one Linux process. The kernel reuses pids, so a process matches only if its start time and the boot id
 * match too; a stale pid is never signalled.
 */
public record ProcessId(long pid, long startTicks, String bootId) {
    /** The fields of {@code /proc/PID/stat} that a lab uses. */
    record Sample(boolean isPaused, long startTicks, long cpuMillis) {}

    // Indices into /proc/PID/stat, counted from the field after the command name.
    private static final int STATE = 0;
    private static final int USER_TICKS = 11;
    private static final int SYSTEM_TICKS = 12;
    private static final int THREAD_COUNT = 17;
    private static final int START_TICKS = 19;
    private static final int MILLIS_PER_TICK = 10;
    private static final String BOOT_ID =
            readProcFile("sys/kernel/random/boot_id").orElse("").strip();

    static ProcessId getCurrent() throws IOException {
        return find(ProcessHandle.current().pid())
                .orElseThrow(() -> new IOException("a lab needs Linux with /proc mounted"));
    }

    public static Optional<ProcessId> find(long pid) {
        return readSample(pid).map(sample -> new ProcessId(pid, sample.startTicks, BOOT_ID));
    }

    /** Returns nothing once the process has exited. */
    Optional<Sample> sample() {
        return readSample(pid).filter(sample -> sample.startTicks == startTicks && bootId.equals(BOOT_ID));
    }

    boolean checkAlive() {
        return sample().isPresent();
    }

    /** Returns 0 once the process has exited. */
    public long readCpuMillis() {
        return sample().map(Sample::cpuMillis).orElse(0L);
    }

    public long readResidentBytes() {
        return readProcFile(pid + "/status").stream()
                .flatMap(String::lines)
                .filter(line -> line.startsWith("VmRSS:"))
                .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
                .sum();
    }

    void kill() {
        ProcessHandle.of(pid).filter(handle -> checkAlive()).ifPresent(ProcessHandle::destroyForcibly);
    }

    /** Sends {@code signalName}, such as {@code STOP}, for which the JDK has no method. */
    void sendSignal(String signalName) throws IOException {
        if (checkAlive()) {
            new ProcessBuilder("sh", "-c", "kill -s " + signalName + " " + pid)
                    .start()
                    .onExit()
                    .join();
        }
    }

    private static Optional<Sample> readSample(long pid) {
        return readProcFile(pid + "/stat")
                .map(text -> text.substring(text.lastIndexOf(')') + 2).split(" ", -1))
                // The main thread becomes a zombie before the other threads release the sockets and file locks.
                .filter(fields -> !"ZX".contains(fields[STATE]) || Integer.parseInt(fields[THREAD_COUNT]) > 1)
                .map(fields -> new Sample(
                        fields[STATE].equals("T"),
                        Long.parseLong(fields[START_TICKS]),
                        MILLIS_PER_TICK * (Long.parseLong(fields[USER_TICKS]) + Long.parseLong(fields[SYSTEM_TICKS]))));
    }

    private static Optional<String> readProcFile(String name) {
        try {
            return Optional.of(Files.readString(Path.of("/proc", name), ISO_8859_1))
                    .filter(text -> !text.isEmpty());
        } catch (IOException processExited) {
            return Optional.empty();
        }
    }
}
