package org.hopproof.lab.bench.interfaces;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.hopproof.http.api.ApiClient;
import org.hopproof.net.Json;

/** Records a network's event stream with the times of arrival, and parses it only afterwards. Thread-safe. */
final class LeakEvents {
    private record Event(String line, long receivedNanos) {}

    private final List<Event> events = new ArrayList<>();
    private volatile boolean isStopped;

    void start(ApiClient client) throws IOException {
        BufferedReader lines = client.openLines("events");
        // The thread ends at the latest with the lab, when its read fails.
        CompletableFuture.runAsync(
                () -> {
                    try (lines) {
                        lines.lines().takeWhile(line -> !isStopped).forEach(this::addLine);
                    } catch (IOException labHasStopped) {
                        isStopped = true;
                    }
                },
                task -> new Thread(task, "event-reader").start());
    }

    /** Closes the stream at its next event. */
    void stop() {
        isStopped = true;
    }

    private synchronized void addLine(String line) {
        events.add(new Event(line, System.nanoTime()));
    }

    synchronized int getEventCount() {
        return events.size();
    }

    /** Returns when the first leak event with each key was received. */
    synchronized Map<String, Long> findLeakTimes(Function<JsonNode, String> keyFunction) throws IOException {
        Map<String, Long> nanosByKey = new HashMap<>();
        for (Event event : events) {
            JsonNode fields = Json.MAPPER.readTree(event.line());
            if (fields.path("type").asText().equals("leak")) {
                nanosByKey.putIfAbsent(keyFunction.apply(fields), event.receivedNanos());
            }
        }
        return nanosByKey;
    }
}
