package org.hopproof.formats.input;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.core.BadInputException;
import org.hopproof.formats.bgp.Rejections;
import org.hopproof.formats.text.SkippedInput;

/** Parses text that a user typed or pasted, in any form that a route file may have. Thread-safe. */
public final class PastedText {
    /** Enough to tell the user how many routes a text has, or which line is bad, in place of the one expected route. */
    private static final int MAX_RECORD_COUNT = 32;

    private PastedText() {}

    /**
     * Returns the routes of {@code text} and the errors of its bad lines, in order.
     *
     * @throws BadInputException if there is neither, or if the text cannot be read to its end
     */
    public static List<InputRecord> parseRoutes(String text) {
        return parseRoutes(text, Long.MAX_VALUE);
    }

    private static List<InputRecord> parseRoutes(String text, long maxRecordCount) {
        SkippedInput skipped = new SkippedInput();
        TextSource source =
                new TextSource(new BufferedReader(new StringReader(text)), new RouteQueue(skipped, maxRecordCount));
        List<InputRecord> records = new ArrayList<>();
        try {
            for (InputRecord record = new InputRecord(); source.readRecord(record); record = new InputRecord()) {
                records.add(record);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (records.isEmpty()) {
            String counts = skipped.formatCounts();
            throw new BadInputException("the text holds no AS path" + (counts.isEmpty() ? "" : ", only " + counts));
        }
        return records;
    }

    /** @throws BadInputException unless {@code text} holds exactly one route, besides a node's rejections, and no bad line */
    public static InputRecord parseRecord(String text) {
        List<InputRecord> records = parseRoutes(text, MAX_RECORD_COUNT);
        for (InputRecord record : records) {
            if (record.error != null) {
                throw new BadInputException((records.size() == 1 ? "" : "line " + record.number + ": ") + record.error);
            }
        }
        records.removeIf(record -> Rejections.isRejection(record.update));
        if (records.isEmpty()) {
            throw new BadInputException("the text holds only a node's rejection; give the route as it was received");
        }
        if (records.size() > 1) {
            throw new BadInputException(
                    "the text holds " + records.size() + " routes; give one, or verify them as a file");
        }
        return records.get(0);
    }
}
