package org.hopproof.lab.workload;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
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
    private final RecordedWorkload workload;
    private final List<RecordPool> pools = new ArrayList<>();
    private final byte[] poolIndices;
    private final long[] locations;
    private final long[] latencies;

    ReplayOutput(RecordedWorkload workload) {
        this.workload = workload;
        poolIndices = new byte[workload.getEntryCount()];
        locations = new long[poolIndices.length];
        latencies = new long[poolIndices.length];
    }

    ResultInspector createInspector() {
        RecordPool pool = new RecordPool();
        byte poolIndex = (byte) pools.size();
        pools.add(pool);
        return (index, result, latencyNanos) -> {
            int entry = workload.getEntry(index);
            poolIndices[entry] = poolIndex;
            locations[entry] = pool.addResult(result);
            latencies[entry] = latencyNanos;
        };
    }

    /** Writes the results in input order, then the acknowledged changes. */
    void writeLines(OutputStream output, List<Acknowledgement> acknowledgements) throws IOException {
        try (JsonGenerator generator = JsonLines.createGenerator(output)) {
            Result result = new Result();
            for (int entry = 0; entry < poolIndices.length; entry++) {
                writeResult(generator, entry, result);
            }
            for (Acknowledgement acknowledgement : acknowledgements) {
                writeAcknowledgement(generator, acknowledgement);
            }
        }
    }

    private void writeResult(JsonGenerator generator, int entry, Result result) throws IOException {
        String error = workload.findError(entry);
        if (error == null) {
            pools.get(poolIndices[entry]).readResult(locations[entry], result);
        } else {
            result.setRefused(Reason.MALFORMED_PATH, error);
        }
        generator.writeStartObject();
        generator.writeNumberField("index", workload.getLineIndex(entry));
        ResultJson.writeFields(generator, result);
        writeMillis(generator, "latency_ms", latencies[entry]);
        writeMillis(generator, "received_ms", workload.getEntryTimeNanos(entry) + latencies[entry]);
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
