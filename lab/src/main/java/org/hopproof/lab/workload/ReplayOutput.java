package org.hopproof.lab.workload;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.hopproof.core.path.Asn;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.formats.text.JsonLines;
import org.hopproof.formats.text.ResultJson;
import org.hopproof.lab.workload.EventPlayer.Acknowledgement;

/**
 * Holds a replay's results in memory and writes them after the run, so that formatting and disk writes add no latency.
 * Each driver thread records through its own inspector.
 */
final class ReplayOutput {
    /** The record of a result with five hops, and some slack. */
    private static final int BYTES_PER_RESULT = 100;

    private final Queue<ByteBuf> spareChunks = new ConcurrentLinkedQueue<>();
    private final RecordedWorkload workload;
    private final List<Recorder> recorders = new ArrayList<>();

    ReplayOutput(RecordedWorkload workload) {
        this.workload = workload;
    }

    /** The results of one driver thread, in order of arrival, so that no two threads write to one cache line. */
    private final class Recorder implements ResultInspector {
        final RecordPool pool = new RecordPool(spareChunks);

        @Override
        public void onResult(int index, Result result, long latencyNanos) {
            pool.addResult(index, latencyNanos, result);
        }
    }

    /** Takes the page faults of the results' memory out of the timed run. */
    void reserveMemory() {
        RecordPool.allocateChunks((long) BYTES_PER_RESULT * workload.getSize(), spareChunks);
    }

    ResultInspector createInspector() {
        Recorder recorder = new Recorder();
        recorders.add(recorder);
        return recorder;
    }

    /** Writes the results in input order, then the acknowledged changes. */
    void writeLines(OutputStream output, List<Acknowledgement> acknowledgements) throws IOException {
        byte[] recorderIndices = new byte[workload.getEntryCount()];
        long[] locations = new long[recorderIndices.length];
        for (int recorder = 0; recorder < recorders.size(); recorder++) {
            byte recorderIndex = (byte) recorder;
            recorders.get(recorder).pool.visitResults((index, location) -> {
                recorderIndices[workload.getEntry(index)] = recorderIndex;
                locations[workload.getEntry(index)] = location;
            });
        }
        try (JsonGenerator generator = JsonLines.createGenerator(output)) {
            Result result = new Result();
            for (int entry = 0; entry < locations.length; entry++) {
                writeResult(generator, entry, recorders.get(recorderIndices[entry]).pool, locations[entry], result);
            }
            for (Acknowledgement acknowledgement : acknowledgements) {
                writeAcknowledgement(generator, acknowledgement);
            }
        }
    }

    private void writeResult(JsonGenerator generator, int entry, RecordPool pool, long location, Result result)
            throws IOException {
        String error = workload.findError(entry);
        long latencyNanos = 0;
        if (error == null) {
            latencyNanos = pool.readResult(location, result);
        } else {
            result.setRefused(Reason.MALFORMED_PATH, error);
        }
        generator.writeStartObject();
        generator.writeNumberField("index", workload.getLineIndex(entry));
        ResultJson.writeFields(generator, result);
        writeMillis(generator, "latency_ms", latencyNanos);
        writeMillis(generator, "received_ms", workload.getEntryTimeNanos(entry) + latencyNanos);
        generator.writeEndObject();
        JsonLines.endLine(generator);
    }

    private static void writeAcknowledgement(JsonGenerator generator, Acknowledgement acknowledgement)
            throws IOException {
        generator.writeStartObject();
        generator.writeNumberField("event_index", acknowledgement.eventIndex());
        writeMillis(generator, "submitted_ms", acknowledgement.submittedNanos());
        writeMillis(generator, "acknowledged_ms", acknowledgement.acknowledgedNanos());
        generator.writeNumberField("asn", Asn.toLong(acknowledgement.asn()));
        generator.writeNumberField("epoch", acknowledgement.epoch());
        generator.writeEndObject();
        JsonLines.endLine(generator);
    }

    private static void writeMillis(JsonGenerator generator, String field, long nanos) throws IOException {
        long micros = nanos / 1000;
        generator.writeNumberField(field, micros / 1000.0);
    }
}
