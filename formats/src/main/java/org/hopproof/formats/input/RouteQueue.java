package org.hopproof.formats.input;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.hopproof.core.BadInputException;
import org.hopproof.formats.text.SkippedInput;
import org.jspecify.annotations.Nullable;

/** The routes and errors that the text parsers have found and the reader has not yet returned. Not thread-safe. */
final class RouteQueue {
    final SkippedInput skipped;

    /** The line that new records get as their number. */
    long lineNumber;

    private final Deque<InputRecord> records = new ArrayDeque<>();

    private final long maxRecordCount;
    private long recordCount;

    /** @param maxRecordCount bounds the work on a text that repeats one long path for many prefixes */
    RouteQueue(SkippedInput skipped, long maxRecordCount) {
        this.skipped = skipped;
        this.maxRecordCount = maxRecordCount;
    }

    /** Queues and returns the route that {@code parser} fills in, or the error that it throws. */
    InputRecord addRoute(Consumer<InputRecord> parser) {
        if (++recordCount > maxRecordCount) {
            throw new BadInputException("the text holds over " + maxRecordCount
                    + " routes or bad lines; give one route, or verify them as a file");
        }
        InputRecord record = new InputRecord();
        record.number = lineNumber;
        try {
            parser.accept(record);
        } catch (BadInputException e) {
            record.error = e.getMessage();
        }
        records.add(record);
        return record;
    }

    InputRecord addError(String message) {
        return addRoute(record -> record.error = message);
    }

    void cancelRecord(InputRecord record) {
        records.removeLastOccurrence(record);
        recordCount--;
    }

    @Nullable
    InputRecord peekRecord() {
        return records.peek();
    }

    InputRecord removeRecord() {
        return records.remove();
    }
}
