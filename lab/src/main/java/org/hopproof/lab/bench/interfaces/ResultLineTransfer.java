package org.hopproof.lab.bench.interfaces;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.hopproof.core.Labels;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.router.session.RouteVerdict;

/** A transfer that yields one JSON result a line, in input order: an HTTP batch or {@code verify --input}. */
final class ResultLineTransfer implements Transfer {
    private static final Verdict[] VERDICTS = Verdict.values();
    private static final int BUFFER_BYTES = 1 << 18;
    private static final byte LINE_FEED = '\n';

    /** Covers a result's fields up to {@code leak_proven}. */
    private static final int HEAD_BYTES = 128;

    /** The verdict is a result's first field. Parsing the rest would make this reader the bottleneck. */
    private static final String[] LINE_STARTS = Arrays.stream(VERDICTS)
            .map(verdict -> "{\"verdict\":\"" + Labels.format(verdict) + "\"")
            .toArray(String[]::new);

    @FunctionalInterface
    interface Starter {
        InputStream startTransfer() throws IOException;
    }

    private final Starter starter;
    private final byte[] verdicts;
    private final boolean startsProcess;
    private long startupNanos;

    ResultLineTransfer(int routeCount, boolean startsProcess, Starter starter) {
        this.startsProcess = startsProcess;
        this.starter = starter;
        verdicts = new byte[routeCount];
    }

    @Override
    public void sendTable() throws IOException {
        long startNanos = System.nanoTime();
        int lineCount = 0;
        ByteBuf buffer = Unpooled.buffer(BUFFER_BYTES, BUFFER_BYTES);
        try (InputStream results = starter.startTransfer()) {
            while (buffer.discardReadBytes().writeBytes(results, buffer.writableBytes()) > 0) {
                if (startupNanos == 0 && startsProcess) {
                    startupNanos = System.nanoTime() - startNanos;
                }
                for (int length = buffer.bytesBefore(LINE_FEED); length >= 0; length = buffer.bytesBefore(LINE_FEED)) {
                    if (lineCount == verdicts.length) {
                        throw new IOException("there are more results than the " + verdicts.length + " routes");
                    }
                    verdicts[lineCount++] =
                            parseVerdict(buffer.toString(buffer.readerIndex(), Math.min(length, HEAD_BYTES), US_ASCII));
                    buffer.skipBytes(length + 1);
                }
            }
        }
        if (lineCount < verdicts.length || buffer.isReadable()) {
            throw new IOException("the results end after " + lineCount + " of " + verdicts.length + " lines");
        }
    }

    @Override
    public long getStartupNanos() {
        return startupNanos;
    }

    private static byte parseVerdict(String line) throws IOException {
        for (Verdict verdict : VERDICTS) {
            if (line.startsWith(LINE_STARTS[verdict.ordinal()])) {
                if (verdict == Verdict.VALID) {
                    return RouteVerdict.VALID;
                }
                return line.contains("\"leak_proven\":true") ? RouteVerdict.LEAK : RouteVerdict.UNKNOWN;
            }
        }
        throw new IOException("a result line does not start with its verdict: " + line);
    }

    @Override
    public VerdictCounts checkVerdicts(byte[] expectedVerdicts) {
        return VerdictCounts.compareVerdicts(verdicts, expectedVerdicts);
    }
}
