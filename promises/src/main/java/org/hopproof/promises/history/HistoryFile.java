package org.hopproof.promises.history;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** Writes and reads events as gzipped JSON Lines. Any thread may append, and none waits for the compression or the disk. */
public final class HistoryFile implements Closeable {
    private static final ObjectMapper JSON =
            new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

    private final OutputStream output;
    private final ExecutorService writer = Executors.newSingleThreadExecutor();
    private volatile @Nullable IOException writeFailure;

    public HistoryFile(Path file) throws IOException {
        output = new BufferedOutputStream(
                new GZIPOutputStream(Files.newOutputStream(file, StandardOpenOption.CREATE_NEW)));
    }

    public static List<Event> readEvents(Path file) throws IOException {
        try (InputStream input = new GZIPInputStream(Files.newInputStream(file));
                MappingIterator<Event> events = JSON.readerFor(Event.class).readValues(input)) {
            return events.readAll();
        }
    }

    public void appendEvent(Event event) {
        writer.execute(() -> {
            try {
                output.write(JSON.writeValueAsBytes(event));
                output.write('\n');
            } catch (IOException e) {
                writeFailure = e;
            }
        });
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
