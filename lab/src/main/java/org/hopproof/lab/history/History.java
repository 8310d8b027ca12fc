package org.hopproof.lab.history;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.core.BadInputException;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TopologyFiles;
import org.hopproof.net.Binary;
import org.hopproof.net.Json;

/** A saved record of one run. The routers' results stay on disk, and {@link ResultReader} streams them. Immutable. */
record History(Path directory, Topology topology, List<Event> events) {
    static final int FORMAT_VERSION = 2;
    static final String TOPOLOGY_FILE_NAME = "topology.jsonl";
    static final String EVENT_FILE_NAME = "events.jsonl";
    static final String RESULT_FILE_NAME = "results.gz";

    private static final ObjectReader EVENT_READER = Json.MAPPER
            .readerFor(Event.class)
            .with(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .with(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);

    static History load(Path directory) throws IOException {
        Path file = directory.resolve(EVENT_FILE_NAME);
        List<Event> events = new ArrayList<>();
        try (BufferedReader reader =
                new BufferedReader(new InputStreamReader(Files.newInputStream(file), StandardCharsets.UTF_8))) {
            int lineNumber = 1;
            for (String line = reader.readLine(); line != null; line = reader.readLine(), lineNumber++) {
                String text = line.replace("\uFEFF", "");
                try {
                    if (!text.isBlank()) {
                        events.add(EVENT_READER.readValue(text));
                    }
                } catch (JacksonException e) {
                    throw new BadInputException(file + ", line " + lineNumber + ": " + e.getOriginalMessage(), e);
                }
            }
        }
        if (events.isEmpty() || !(events.get(0) instanceof Event.Start start)) {
            throw new BadInputException(file + " does not begin with a start event");
        }
        Binary.requireVersion(file.toString(), start.version(), FORMAT_VERSION);
        if (start.hostCount() < 1) {
            throw new BadInputException(file + ": host_count " + start.hostCount() + " is not positive");
        }
        if (!(events.get(events.size() - 1) instanceof Event.End)) {
            throw new BadInputException(file + " has no end event; the run was interrupted or the file is truncated");
        }
        return new History(directory, TopologyFiles.readPolicies(directory.resolve(TOPOLOGY_FILE_NAME)), events);
    }

    Event.Start getStart() {
        return (Event.Start) events.get(0);
    }

    Event.End getEnd() {
        return (Event.End) events.get(events.size() - 1);
    }

    <T extends Event> List<T> getEvents(Class<T> type) {
        return events.stream().filter(type::isInstance).map(type::cast).toList();
    }
}
