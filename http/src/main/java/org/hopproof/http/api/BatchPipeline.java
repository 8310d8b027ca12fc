package org.hopproof.http.api;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.formats.evidence.EvidenceAudit;
import org.hopproof.formats.text.JsonLines;
import org.hopproof.formats.text.ResultJson;
import org.hopproof.http.api.LineSplitter.LineGroup;
import org.hopproof.verifier.Verification;
import org.hopproof.verifier.Verifier;
import org.hopproof.verifier.VerifierClient;
import org.jspecify.annotations.Nullable;

/**
 * Turns a group of update lines into result lines. Parsing and formatting cost several times what a cached verdict
 * does, so they run on worker threads and the verifier's event loops only verify. All groups are one client's,
 * so they share its limit on questions without a link token. Thread-safe.
 */
record BatchPipeline(
        Verifier verifier,
        VerifierClient client,
        UpdateDefaults defaults,
        Executor workers,
        ByteBufAllocator allocator) {
    private static final int TYPICAL_RESULT_LENGTH = 640;
    private static final int MAX_HOP_COUNT = 256;

    /** A hop takes at least two bytes of input, and at most this many of output. */
    private static final int MAX_HOP_LENGTH = 200;

    private static final int MAX_HOP_LENGTH_WITH_EVIDENCE = 2400;
    static final int TARGET_OUTPUT_LENGTH = 6 << 20;

    /** An event loop decides this many cold paths within their deadline; see journal/http-batch.md. */
    private static final int LINES_PER_EVENT_LOOP = 1024;

    private static final int MAX_EVENT_LOOP_COUNT = 8;

    /** The update of each line. A bad line has none, and has its refusal in {@code results}. */
    record ParsedGroup(@Nullable Update[] updates, Result[] results) {}

    /** Returns the input length at which a group is complete. */
    int getTargetGroupLength() {
        return TARGET_OUTPUT_LENGTH / getMaxHopLength() * 2;
    }

    /** Returns the number of lines that may await their verdicts. Evidence bypasses the cache, so all its hops are asked. */
    int getMaxPendingLineCount() {
        return defaults.withEvidence() ? LINES_PER_EVENT_LOOP : LINES_PER_EVENT_LOOP * Math.max(4, getEventLoopCount());
    }

    private int getEventLoopCount() {
        return Math.min(MAX_EVENT_LOOP_COUNT, verifier.getEventLoops().size());
    }

    /** Returns an upper bound on the length of the result lines of {@code group}, which is not parsed yet. */
    long getMaxOutputLength(LineGroup group) {
        long hopCount = 0;
        int start = 0;
        for (int end : group.ends()) {
            hopCount += Math.min(MAX_HOP_COUNT, (end - start) / 2);
            start = end;
        }
        return getMaxOutputLength(group.ends().length, hopCount);
    }

    /** Returns the same bound after parsing. It is much lower for lines that consist mainly of link tokens. */
    long getMaxOutputLength(ParsedGroup group) {
        long hopCount = 0;
        for (Update update : group.updates()) {
            hopCount += update == null ? 0 : Math.min(MAX_HOP_COUNT, update.pathLength);
        }
        return getMaxOutputLength(group.updates().length, hopCount);
    }

    private long getMaxOutputLength(int lineCount, long hopCount) {
        return hopCount * getMaxHopLength() + (long) TYPICAL_RESULT_LENGTH * lineCount;
    }

    private int getMaxHopLength() {
        return defaults.withEvidence() ? MAX_HOP_LENGTH_WITH_EVIDENCE : MAX_HOP_LENGTH;
    }

    CompletableFuture<ParsedGroup> parseGroup(LineGroup group) {
        return CompletableFuture.supplyAsync(() -> parseLines(group), workers);
    }

    /**
     * Returns one result line for each line that is not blank. The caller releases the buffer.
     *
     * @param groupIndex selects the event loop, so that consecutive groups are verified in parallel
     */
    CompletableFuture<ByteBuf> verifyGroup(ParsedGroup group, int groupIndex) {
        EventLoop eventLoop = verifier.getEventLoops().get(Math.floorMod(groupIndex, getEventLoopCount()));
        Result[] results = group.results();
        return Verification.verifyAll(eventLoop, client, group.updates(), results, defaults.withEvidence())
                .thenApplyAsync(ignored -> formatResults(results, group.updates()), workers);
    }

    private ParsedGroup parseLines(LineGroup group) {
        Result[] results = new Result[group.ends().length];
        @Nullable Update[] updates = new Update[results.length];
        for (int index = 0; index < updates.length; index++) {
            int start = index == 0 ? 0 : group.ends()[index - 1];
            int end = group.ends()[index];
            try {
                if (end - start > LineSplitter.MAX_LINE_LENGTH) {
                    throw new BadInputException("longer than the limit of " + LineSplitter.MAX_LINE_LENGTH + " bytes");
                }
                if (!isBlank(group.bytes(), start, end)) {
                    updates[index] = defaults.parseUpdate(group.bytes(), start, end - start);
                }
            } catch (BadInputException e) {
                results[index] = Result.refuse(
                        Reason.MALFORMED_PATH, "line " + (group.firstLineNumber() + index) + ": " + e.getMessage());
            }
        }
        return new ParsedGroup(updates, results);
    }

    private static boolean isBlank(byte[] bytes, int start, int end) {
        for (int offset = start; offset < end; offset++) {
            if (!Character.isWhitespace(bytes[offset])) {
                return false;
            }
        }
        return true;
    }

    private ByteBuf formatResults(Result[] results, @Nullable Update[] updates) {
        ByteBuf lines = allocator.buffer(TYPICAL_RESULT_LENGTH * results.length);
        try (JsonGenerator generator = JsonLines.createGenerator(new ByteBufOutputStream(lines))) {
            for (int index = 0; index < results.length; index++) {
                Result result = results[index];
                if (result != null) {
                    generator.writeStartObject();
                    ResultJson.writeFields(generator, result);
                    if (defaults.withEvidence()) {
                        EvidenceAudit.writeContextFields(generator, defaults.verifierAsn(), updates[index]);
                    }
                    generator.writeEndObject();
                    JsonLines.endLine(generator);
                }
            }
        } catch (IOException e) {
            lines.release();
            throw new UncheckedIOException(e);
        }
        return lines;
    }
}
