package org.hopproof.lab.deploy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.hopproof.core.BadInputException;
import org.hopproof.lab.bench.BenchReport;
import org.hopproof.net.Binary;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Json;

/**
 * One machine's share of a run. It is saved after each phase, as JSON, and compressed if the file name ends in .gz.
 *
 * @param isComplete whether the worker has finished its last phase
 */
public record WorkerReport(int version, String machine, long startWallMillis, boolean isComplete, BenchReport report) {
    static final int FORMAT_VERSION = 3;

    public WorkerReport {
        Binary.requireVersion("worker report", version, FORMAT_VERSION);
    }

    public static WorkerReport load(Path file) throws IOException {
        if (!isCompressed(file)) {
            return Json.readFile(Json.MAPPER, file, WorkerReport.class);
        }
        try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
            return Json.MAPPER.readValue(input, WorkerReport.class);
        } catch (IOException e) {
            throw new BadInputException(file + " is no compressed report of 'deploy bench': " + e.getMessage(), e);
        }
    }

    void save(Path file) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream output = isCompressed(file) ? new GZIPOutputStream(bytes) : bytes) {
            output.write(Json.MAPPER.writeValueAsBytes(this));
        }
        DurableFiles.writePublic(file, bytes.toByteArray());
    }

    private static boolean isCompressed(Path file) {
        return file.toString().endsWith(".gz");
    }
}
