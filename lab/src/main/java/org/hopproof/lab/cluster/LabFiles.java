package org.hopproof.lab.cluster;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.core.JacksonException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Json;

/**
 * The files through which a lab's launcher, its commands and its processes coordinate. They describe running
 * processes, so they are replaced atomically but not synced. Thread-safe.
 */
record LabFiles(Path directory) {
    /**
     * What a process last reported.
     *
     * @param leaderTerm 0 unless it is a log replica that leads
     * @param committedCount the networks that a host's mirror shows as committed
     * @param bundleCount the networks whose current bundle a relay holds
     * @param unstoredBundleCount the current bundles for which a relay has no memory
     * @param fillMillis the time from the end of a relay's warm-up to the last change of {@code bundleCount}
     * @param figures as of the moment at which it applied {@code faultGeneration}. Version 0.4.0 wrote {@code counters} instead
     */
    @JsonIgnoreProperties("counters")
    record Report(
            ProcessId process,
            boolean ready,
            long leaderTerm,
            int committedCount,
            int connectedHostCount,
            int connectedRelayCount,
            int bundleCount,
            int unstoredBundleCount,
            long fillMillis,
            long faultGeneration,
            ProcessFigures figures) {
        Report {
            figures = Objects.requireNonNullElse(figures, ProcessFigures.NONE);
        }
    }

    /** File locks belong to the whole JVM, so its threads take turns here first. */
    private static final Object FAULTS_MONITOR = new Object();

    static LabFiles of(Path directory) {
        return new LabFiles(directory.toAbsolutePath().normalize());
    }

    ProcessDirectory getProcessDirectory(String name) {
        return new ProcessDirectory(directory.resolve(name));
    }

    Path getControlDirectory() {
        return directory.resolve("control");
    }

    void createControlDirectory() throws IOException {
        DurableFiles.createSecretDirectory(getControlDirectory());
        Files.createFile(getLockFile());
    }

    /** Returns whether {@link #createControlDirectory} ran here, even if the start then failed. */
    boolean hasMarker() {
        return Files.exists(getLockFile());
    }

    private Path getLockFile() {
        return getControlDirectory().resolve("lab.lock");
    }

    Path getManifestFile() {
        return getControlDirectory().resolve("lab.json");
    }

    Path getTopologyFile() {
        return getControlDirectory().resolve("topology.jsonl");
    }

    Path getOutputFile(String name) {
        return getControlDirectory().resolve(name + ".log");
    }

    Optional<ProcessId> readProcessId(String name) throws IOException {
        return readValue(name + ".pid.json", ProcessId.class);
    }

    /** Returns the last started process of each name, alive or not. */
    List<ProcessId> readProcessIds() throws IOException {
        List<ProcessId> processes = new ArrayList<>();
        try (DirectoryStream<Path> pidFiles = Files.newDirectoryStream(getControlDirectory(), "*.pid.json")) {
            for (Path pidFile : pidFiles) {
                readValue(pidFile.getFileName().toString(), ProcessId.class).ifPresent(processes::add);
            }
        }
        return processes;
    }

    void writeProcessId(String name, ProcessId process) throws IOException {
        writeValue(name + ".pid.json", process);
    }

    /** Returns the file that exists while the lab has paused the process {@code name}. */
    Path getPauseFile(String name) {
        return getControlDirectory().resolve(name + ".paused");
    }

    /** Returns the file that the lab creates to have the host {@code name} save its caches, and that the host then deletes. */
    Path getSaveRequestFile(String name) {
        return getControlDirectory().resolve(name + ".save");
    }

    Optional<Report> readReport(String name) throws IOException {
        return readValue(name + ".report.json", Report.class);
    }

    void writeReport(String name, Report report) throws IOException {
        writeValue(name + ".report.json", report);
    }

    /** Returns the process whose exit ends the lab. A detached lab has none. */
    Optional<ProcessId> readOwner() throws IOException {
        return readValue("owner.json", ProcessId.class);
    }

    void writeOwner(ProcessId owner) throws IOException {
        writeValue("owner.json", owner);
    }

    void deleteOwner() throws IOException {
        Files.deleteIfExists(getControlDirectory().resolve("owner.json"));
    }

    /** Returns the text of {@link #readFaults}, which is cheaper to compare than to parse. */
    byte[] readFaultBytes() throws IOException {
        Path file = getControlDirectory().resolve("faults.json");
        return Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
    }

    Faults readFaults() throws IOException {
        return readValue("faults.json", Faults.class).orElse(Faults.NONE);
    }

    Faults updateFaults(UnaryOperator<Faults> change) throws IOException {
        synchronized (FAULTS_MONITOR) {
            try (FileChannel lockFile = FileChannel.open(getLockFile(), StandardOpenOption.WRITE)) {
                lockFile.lock();
                Faults changed = change.apply(readFaults());
                writeValue("faults.json", changed);
                return changed;
            }
        }
    }

    private <T> Optional<T> readValue(String fileName, Class<T> type) throws IOException {
        try {
            return Optional.of(Json.MAPPER.readValue(
                    Files.readAllBytes(getControlDirectory().resolve(fileName)), type));
        } catch (NoSuchFileException | JacksonException absentOrLostInPowerFailure) {
            return Optional.empty();
        }
    }

    private void writeValue(String fileName, Object value) throws IOException {
        Path temporary = Files.createTempFile(getControlDirectory(), "." + fileName, ".tmp");
        Files.write(temporary, Json.MAPPER.writeValueAsBytes(value));
        Files.move(temporary, getControlDirectory().resolve(fileName), StandardCopyOption.ATOMIC_MOVE);
    }
}
