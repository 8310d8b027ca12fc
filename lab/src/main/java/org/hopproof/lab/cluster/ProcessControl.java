package org.hopproof.lab.cluster;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.hopproof.lab.cluster.LabFiles.Report;
import org.hopproof.lab.cluster.Manifest.Launch;
import org.hopproof.lab.cluster.ProcessStatus.State;

/** Starts, signals and observes one process of a lab. Its state is in the lab's files, so any command can use it. */
record ProcessControl(LabFiles files, Launch launch) {
    private static final Duration SIGNAL_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration SAVE_TIMEOUT = Duration.ofMinutes(5);
    private static final int OUTPUT_TAIL_LINES = 15;
    private static final Path SETSID = Path.of("/usr/bin/setsid");

    String getName() {
        return launch.name();
    }

    ProcessKind getKind() {
        return ProcessKind.ofName(getName());
    }

    void start() throws IOException {
        if (files.readOwner().filter(owner -> !owner.checkAlive()).isPresent()) {
            // The file of a killed owner would end the new process at once.
            files.deleteOwner();
        }
        Files.deleteIfExists(files.getPauseFile(getName()));
        List<String> command = new ArrayList<>();
        if (launch.detached() && Files.isExecutable(SETSID)) {
            // In its own session, the process gets no signal that is meant for the terminal's jobs.
            command.add(SETSID.toString());
        }
        command.addAll(launch.javaCommand());
        command.addAll(List.of(files.directory().toString(), getName()));
        Process process = new ProcessBuilder(command)
                .directory(files.getControlDirectory().toFile())
                .redirectInput(Redirect.from(new File("/dev/null")))
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(files.getOutputFile(getName()).toFile()))
                .start();
        try {
            files.writeProcessId(getName(), ProcessId.find(process.pid()).orElseThrow(this::createExitError));
        } catch (IOException e) {
            process.destroyForcibly();
            throw e;
        }
    }

    /** Returns the process if it is running or paused. */
    Optional<ProcessId> findProcess() throws IOException {
        return files.readProcessId(getName()).filter(ProcessId::checkAlive);
    }

    /** Returns the last report of the live process; reports of an earlier start are ignored. */
    Optional<Report> findReport() throws IOException {
        Optional<ProcessId> process = findProcess();
        return files.readReport(getName()).filter(report -> process.equals(Optional.of(report.process())));
    }

    /** Returns whether the process is alive and not paused. */
    boolean checkExecuting() throws IOException {
        return findProcess()
                .flatMap(ProcessId::sample)
                .filter(sample -> !sample.isPaused())
                .isPresent();
    }

    /** Returns whether the lab has paused the process. One that another program has paused is only stalled. */
    boolean checkPausedByLab() throws IOException {
        return Files.exists(files.getPauseFile(getName())) && !checkExecuting();
    }

    /** Returns whether the process is ready, and fails with the end of its output if it has exited. */
    boolean checkReady() throws IOException {
        if (findProcess().isEmpty()) {
            throw createExitError();
        }
        return findReport().filter(Report::ready).isPresent();
    }

    /** Returns whether a host is connected to at least {@code hostCount} hosts. True for a log replica. */
    boolean checkConnected(int hostCount) throws IOException {
        return getKind() != ProcessKind.HOST
                || findReport()
                        .filter(report -> report.connectedHostCount() >= hostCount)
                        .isPresent();
    }

    State readState(Faults faults) throws IOException {
        if (findProcess().isEmpty()) {
            return State.STOPPED;
        }
        if (!checkExecuting()) {
            return State.PAUSED;
        }
        if (faults.isIsolated(getName())) {
            return State.ISOLATED;
        }
        return findReport().filter(Report::ready).isPresent() ? State.RUNNING : State.STARTING;
    }

    void kill() throws IOException {
        findProcess().ifPresent(ProcessId::kill);
        awaitExit();
    }

    void requestStop() throws IOException {
        Optional<ProcessId> process = findProcess();
        if (process.isPresent()) {
            process.get().sendSignal("TERM");
        }
    }

    void awaitExit() throws IOException {
        Polling.waitUntil(
                getName() + " to exit", SIGNAL_TIMEOUT, () -> findProcess().isEmpty());
    }

    void requestSave() throws IOException {
        Files.write(files.getSaveRequestFile(getName()), new byte[0]);
    }

    void awaitSave() throws IOException {
        Polling.waitUntil(
                getName() + " to save its caches",
                SAVE_TIMEOUT,
                () -> !Files.exists(files.getSaveRequestFile(getName())));
    }

    void setPaused(boolean isPaused) throws IOException {
        ProcessId process = findProcess()
                .orElseThrow(() -> new IOException(getName() + " is stopped; start it with: hopproof lab restart"));
        if (isPaused) {
            Files.write(files.getPauseFile(getName()), new byte[0]);
        } else {
            Files.deleteIfExists(files.getPauseFile(getName()));
        }
        process.sendSignal(isPaused ? "STOP" : "CONT");
        Polling.waitUntil(
                getName() + (isPaused ? " to pause" : " to resume"),
                SIGNAL_TIMEOUT,
                () -> process.sample()
                        .map(sample -> sample.isPaused() == isPaused)
                        .orElse(true));
    }

    private IOException createExitError() {
        Path outputFile = files.getOutputFile(getName());
        try {
            List<String> lines = new String(Files.readAllBytes(outputFile), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.startsWith("\tat "))
                    .toList();
            return new IOException(getName() + " exited before it was ready; its output ends with:\n"
                    + String.join("\n", lines.subList(Math.max(0, lines.size() - OUTPUT_TAIL_LINES), lines.size())));
        } catch (IOException e) {
            return new IOException(getName() + " exited before it was ready, and " + outputFile + " is unreadable", e);
        }
    }
}
