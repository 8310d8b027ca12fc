package org.hopproof.lab.cluster;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.hopproof.net.FileTrees;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a lab when it is closed or when this JVM shuts down. If this JVM is killed instead, the lab's processes notice
 * that their owner is gone and end the lab themselves. Thread-safe.
 */
final class Cleanup implements AutoCloseable {
    /** Names a directory that receives the output of each temporary lab's processes. The build sets it for the tests. */
    private static final String OUTPUT_DIRECTORY_PROPERTY = "hopproof.lab.outputDirectory";

    private static final Logger LOG = LoggerFactory.getLogger(Cleanup.class);
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(60);

    private final LabFiles files;
    private final boolean isTemporary;
    private final Thread shutdownHook = new Thread(this::endLabUnchecked, "lab-cleanup");
    private boolean hasEnded;

    Cleanup(LabFiles files, boolean isTemporary) throws IOException {
        this.files = files;
        this.isTemporary = isTemporary;
        files.writeOwner(ProcessId.getCurrent());
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    /** Kills the lab's processes, except the caller, and waits until they have exited. */
    static void killProcesses(LabFiles files) throws IOException {
        List<ProcessId> processes = files.readProcessIds().stream()
                .filter(process -> process.pid() != ProcessHandle.current().pid())
                .toList();
        processes.forEach(ProcessId::kill);
        Polling.waitUntil(
                "the processes of " + files.directory() + " to exit",
                EXIT_TIMEOUT,
                () -> processes.stream().noneMatch(ProcessId::checkAlive));
    }

    /** Starts a process, unless the lab has ended: the shutdown hook runs beside the launcher. */
    synchronized void startProcess(ProcessControl control) throws IOException {
        checkNotInterrupted();
        control.start();
    }

    synchronized void checkNotInterrupted() throws IOException {
        if (hasEnded) {
            throw new InterruptedIOException("the start of the lab was interrupted, and its processes were stopped");
        }
    }

    /** Lets the processes outlive this JVM. */
    void detach() throws IOException {
        files.deleteOwner();
        removeShutdownHook();
    }

    @Override
    public void close() throws IOException {
        removeShutdownHook();
        endLab();
    }

    private void removeShutdownHook() {
        try {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        } catch (IllegalStateException shutdownInProgress) {
            // The hook is running already, and ends the lab.
        }
    }

    private synchronized void endLab() throws IOException {
        if (!hasEnded) {
            hasEnded = true;
            killProcesses(files);
            files.deleteOwner();
            if (isTemporary) {
                keepOutputFiles();
                FileTrees.delete(files.directory());
            }
        }
    }

    private void keepOutputFiles() throws IOException {
        String parent = System.getProperty(OUTPUT_DIRECTORY_PROPERTY);
        if (parent != null) {
            Path target = Files.createDirectories(
                    Path.of(parent).resolve(files.directory().getFileName()));
            try (DirectoryStream<Path> outputFiles = Files.newDirectoryStream(files.getControlDirectory(), "*.log")) {
                for (Path outputFile : outputFiles) {
                    Files.copy(outputFile, target.resolve(outputFile.getFileName()));
                }
            }
            LOG.info("the output of the lab's processes is kept in {}", target);
        }
    }

    private void endLabUnchecked() {
        try {
            endLab();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
