package org.hopproof.promises.history;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** Writes and reads events as gzipped JSON Lines. Any thread may append. */
public final class HistoryFile implements Closeable {
    private static final ObjectMapper JSON =
            new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

    private final OutputStream output;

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

    public synchronized void appendEvent(Event event) {
        try {
            output.write(JSON.writeValueAsBytes(event));
            output.write('\n');
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        output.close();
    }
}
