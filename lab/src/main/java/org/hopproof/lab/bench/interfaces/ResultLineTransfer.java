package org.hopproof.lab.bench.interfaces;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.util.Arrays;
import org.hopproof.core.Labels;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.gateway.router.RouteVerdict;

/** A transfer that yields one JSON result a line, in input order: an HTTP batch or {@code verify --input}. */
final class ResultLineTransfer implements Transfer {
    private static final Verdict[] VERDICTS = Verdict.values();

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
        try (BufferedReader lines =
                new BufferedReader(new InputStreamReader(starter.startTransfer(), UTF_8), 1 << 16)) {
            for (int index = 0; index < verdicts.length; index++) {
                String line = lines.readLine();
                if (line == null) {
                    throw new IOException("the results end after " + index + " of " + verdicts.length + " lines");
                }
                if (index == 0 && startsProcess) {
                    startupNanos = System.nanoTime() - startNanos;
                }
                verdicts[index] = parseVerdict(line);
            }
            if (lines.readLine() != null) {
                throw new IOException("there are more results than the " + verdicts.length + " routes");
            }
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
