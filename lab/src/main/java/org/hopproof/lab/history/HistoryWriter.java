package org.hopproof.lab.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.BadInputException;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TopologyFiles;
import org.hopproof.lab.workload.Workload;
import org.hopproof.net.Json;
import org.hopproof.prover.budget.BudgetSettings;

/** Writes the record of one run, and owns the clock from which all its times count. Thread-safe. */
public final class HistoryWriter {
    private final Writer events;
    private final ResultWriter results;
    private final long startNanos;

    /** @param updates every distinct update that routers will send; results refer to them by index */
    public HistoryWriter(
            Path directory,
            Topology topology,
            Workload updates,
            long seed,
            int hostCount,
            int replicaCount,
            BudgetSettings budget)
            throws IOException {
        checkUnused(directory);
        Files.createDirectories(directory);
        TopologyFiles.writePolicies(topology, directory.resolve(History.TOPOLOGY_FILE_NAME));
        results = new ResultWriter(directory.resolve(History.RESULT_FILE_NAME), updates);
        events = Files.newBufferedWriter(directory.resolve(History.EVENT_FILE_NAME));
        startNanos = System.nanoTime();
        writeEvent(new Event.Start(
                History.FORMAT_VERSION,
                seed,
                hostCount,
                replicaCount,
                budget.computeChargeLimit(),
                budget.computeQuerierChargeLimit()));
    }

    /** @throws BadInputException if a history in {@code directory} would overwrite a file */
    public static void checkUnused(Path directory) {
        for (String name : List.of(History.TOPOLOGY_FILE_NAME, History.EVENT_FILE_NAME, History.RESULT_FILE_NAME)) {
            if (Files.exists(directory.resolve(name))) {
                throw new BadInputException(directory.resolve(name) + " exists; choose another output directory");
            }
        }
    }

    public int getNowMillis() {
        return toMillis(System.nanoTime());
    }

    /** Converts a {@link System#nanoTime} to the history's time. */
    public int toMillis(long nanos) {
        return (int) TimeUnit.NANOSECONDS.toMillis(nanos - startNanos);
    }

    public ResultWriter getResults() {
        return results;
    }

    public synchronized void writeEvent(Event event) {
        try {
            events.write(Json.MAPPER.writeValueAsString(event) + "\n");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Completes and closes the files. Every client must have stopped. */
    public synchronized void finishHistory(int endMillis) throws IOException {
        try (events) {
            writeEvent(new Event.End(endMillis, results.finishFile()));
        }
    }
}
