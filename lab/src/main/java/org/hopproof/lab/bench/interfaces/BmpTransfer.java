package org.hopproof.lab.bench.interfaces;

import io.netty.buffer.ByteBuf;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.gateway.format.PrefixText;
import org.hopproof.gateway.http.ApiClient;
import org.hopproof.gateway.synthetic.TableEncoder;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.net.Address;
import org.hopproof.net.Json;

/**
 * Plays a monitored router. BMP returns nothing, so the leaks are checked one by one from the event stream, and the
 * valid routes by their total in the host's counters. The host must have no other traffic.
 */
final class BmpTransfer implements Transfer {
    private final Address address;
    private final ApiClient client;
    private final TableEncoder encoder;
    private final ByteBuf stream;
    private final Map<String, Long> startCounts;
    private final List<String> eventLines = new ArrayList<>();
    private Map<String, Long> endCounts = Map.of();

    BmpTransfer(TableEncoder encoder, Address address, ApiClient client) throws IOException {
        this.address = address;
        this.client = client;
        this.encoder = encoder;
        stream = encoder.encodeBmp();
        startCounts = readCounts();
    }

    private Map<String, Long> readCounts() throws IOException {
        return client.getHostStatus().statistics().verifier().verdicts();
    }

    private long getCount(Verdict verdict) {
        return endCounts.getOrDefault(Labels.format(verdict), 0L)
                - startCounts.getOrDefault(Labels.format(verdict), 0L);
    }

    private static long sumCounts(Map<String, Long> counts) {
        return counts.values().stream().mapToLong(Long::longValue).sum();
    }

    @Override
    public void sendTable() throws IOException {
        BufferedReader events = client.openLines("events");
        // The thread ends with the lab, when its read fails.
        CompletableFuture.runAsync(
                () -> events.lines().forEach(this::addEventLine), task -> new Thread(task, "event-reader").start());
        try (Socket socket = new Socket(address.host(), address.port())) {
            stream.readBytes(socket.getOutputStream(), stream.readableBytes());
            Polling.waitUntil("the verdicts of the BMP routes", TIMEOUT, () -> {
                endCounts = readCounts();
                return sumCounts(endCounts) - sumCounts(startCounts) >= encoder.routeCount();
            });
            Polling.waitUntil("the leak events", TIMEOUT, () -> getEventCount() >= getCount(Verdict.INVALID));
        }
    }

    private synchronized void addEventLine(String line) {
        eventLines.add(line);
    }

    private synchronized int getEventCount() {
        return eventLines.size();
    }

    @Override
    public synchronized VerdictCounts checkVerdicts(byte[] expectedVerdicts) throws IOException {
        Set<String> leakedPrefixes = new HashSet<>();
        for (String line : eventLines) {
            leakedPrefixes.add(Json.MAPPER.readTree(line).path("prefix").asText());
        }
        long expectedValidCount = 0;
        long expectedLeakCount = 0;
        long confirmedLeakCount = 0;
        Update route = new Update();
        for (int index = 0; index < expectedVerdicts.length; index++) {
            expectedValidCount += expectedVerdicts[index] == Verdict.VALID.ordinal() ? 1 : 0;
            if (expectedVerdicts[index] == Verdict.INVALID.ordinal()) {
                encoder.source().readRoute(index, route);
                expectedLeakCount++;
                confirmedLeakCount += leakedPrefixes.contains(PrefixText.format(route)) ? 1 : 0;
            }
        }
        long validSurplus = getCount(Verdict.VALID) - expectedValidCount;
        return new VerdictCounts(
                leakedPrefixes.size(),
                Math.max(0, -validSurplus)
                        + expectedLeakCount
                        - Math.min(confirmedLeakCount, getCount(Verdict.INVALID)),
                Math.max(0, validSurplus) + leakedPrefixes.size() - confirmedLeakCount);
    }
}
