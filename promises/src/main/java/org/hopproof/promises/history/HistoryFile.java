package org.hopproof.promises.history;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.hopproof.promises.history.Event.Result;
import org.jspecify.annotations.Nullable;

/**
 * Writes and reads events as gzipped JSON Lines. Any thread may append, and none waits for the compression or the disk.
 *
 * <p>A result that differs from an earlier one only in its times is the array {@code [index, delay, latency]}. The index
 * counts the results that were written in full. The delay runs from the previous result's {@code sentMs}.
 */
public final class HistoryFile implements Closeable {
    private static final ObjectMapper JSON =
            new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
    private static final int MAX_INDEX_SIZE = 50_000;

    private final OutputStream output;
    private final ExecutorService writer = Executors.newSingleThreadExecutor();
    private final Map<Result, Integer> resultIndexes = new HashMap<>();
    private int fullResultCount;
    private long previousSentMs;
    private volatile @Nullable IOException writeFailure;

    public HistoryFile(Path file) throws IOException {
        output = new BufferedOutputStream(
                new GZIPOutputStream(Files.newOutputStream(file, StandardOpenOption.CREATE_NEW)));
    }

    public static List<Event> readEvents(Path file) throws IOException {
        List<Event> events = new ArrayList<>();
        List<Result> fullResults = new ArrayList<>();
        long sentMs = 0;
        try (JsonParser parser = JSON.createParser(new GZIPInputStream(Files.newInputStream(file)))) {
            while (parser.nextToken() != null) {
                if (parser.isExpectedStartArrayToken()) {
                    int[] fields = parser.readValueAs(int[].class);
                    sentMs += fields[1];
                    events.add(fullResults.get(fields[0]).withTimes(sentMs, sentMs + fields[2]));
                } else {
                    Event event = parser.readValueAs(Event.class);
                    events.add(event);
                    if (event instanceof Result result) {
                        fullResults.add(result);
                        sentMs = result.sentMs();
                    }
                }
            }
        }
        return events;
    }

    public void appendEvent(Event event) {
        writer.execute(() -> {
            try {
                output.write(JSON.writeValueAsBytes(event instanceof Result result ? compressResult(result) : event));
                output.write('\n');
            } catch (IOException e) {
                writeFailure = e;
            }
        });
    }

    private Object compressResult(Result result) {
        long delayMs = result.sentMs() - previousSentMs;
        previousSentMs = result.sentMs();
        if (resultIndexes.size() == MAX_INDEX_SIZE) {
            resultIndexes.clear();
        }
        Integer index = resultIndexes.putIfAbsent(result.withTimes(0, 0), fullResultCount);
        if (index == null) {
            fullResultCount++;
            return result;
        }
        return new long[] {index, delayMs, result.receivedMs() - result.sentMs()};
    }

    @Override
    public void close() throws IOException {
        CompletableFuture.runAsync(writer::shutdown, writer).join();
        output.close();
        if (writeFailure != null) {
            throw writeFailure;
        }
    }
}
