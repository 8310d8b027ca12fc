package org.hopproof.lab.deploy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.hopproof.lab.bench.BenchReport;
import org.hopproof.log.directory.Binary;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Json;

/**
 * One machine's share of a run.
 *
 * @param lostHosts the sorted names of the processes that the run was told would fail
 */
public record WorkerReport(
        int version, String machine, long startWallMillis, List<String> lostHosts, BenchReport report) {
    static final int FORMAT_VERSION = 1;

    public WorkerReport {
        Binary.requireVersion("worker report", version, FORMAT_VERSION);
    }

    public static WorkerReport load(Path file) throws IOException {
        return Json.readFile(Json.MAPPER, file, WorkerReport.class);
    }

    public void save(Path file) throws IOException {
        DurableFiles.writePublic(file, Json.MAPPER.writeValueAsBytes(this));
    }
}
