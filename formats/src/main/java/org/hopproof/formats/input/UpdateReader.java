package org.hopproof.formats.input;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import org.hopproof.core.BadInputException;
import org.hopproof.formats.text.SkippedInput;

/**
 * Streams the announced routes of a file in input order. The content decides the format: MRT, or text in any form
 * that {@link TextSource} reads, either of them plain, gzip, bzip2 or xz.
 *
 * <p>Not thread-safe.
 */
public final class UpdateReader implements Closeable {
    /** The reader of one format. */
    interface Source {
        boolean readRecord(InputRecord record) throws IOException;

        boolean isReady() throws IOException;

        /** Returns what {@link InputRecord#number} counts, such as {@code line}. */
        String getUnitName();

        long getCurrentNumber();
    }

    private final InputStream input;
    private final String name;
    private final Source source;
    private final SkippedInput skipped = new SkippedInput();

    private UpdateReader(InputStream rawInput, String name) throws IOException {
        this.name = name;
        input = InputFiles.decompress(rawInput);
        source = InputFiles.isMrt(input)
                ? new MrtSource(input, skipped)
                : new TextSource(InputFiles.decodeText(input, "MRT or UTF-8 text"), skipped);
    }

    /** Opens {@code file}, or standard input when it is {@code -}. */
    public static UpdateReader open(Path file) throws IOException {
        return open(InputFiles.openFile(file), InputFiles.getName(file));
    }

    /** Takes ownership of {@code input}. {@code name} identifies it in error messages. */
    public static UpdateReader open(InputStream input, String name) throws IOException {
        try {
            return new UpdateReader(input, name);
        } catch (IOException e) {
            input.close();
            throw describeFailure(name, e);
        } catch (BadInputException e) {
            input.close();
            throw new BadInputException(name + ": " + e.getMessage(), e);
        }
    }

    /**
     * Fills {@code record} with the next route or bad record, and returns false at the end of the input.
     *
     * @throws BadInputException if the input is truncated or corrupt, so that the rest cannot be read
     */
    public boolean readRecord(InputRecord record) {
        try {
            if (!source.readRecord(record)) {
                return false;
            }
        } catch (IOException e) {
            throw describeFailure(describePosition(source.getCurrentNumber()), e);
        } catch (BadInputException e) {
            throw new BadInputException(describePosition(source.getCurrentNumber()) + ": " + e.getMessage(), e);
        }
        if (record.error != null) {
            record.error = describePosition(record.number) + ": " + record.error;
        }
        return true;
    }

    /** Names the input and the line or MRT record {@code number}, for a message. */
    public String describePosition(long number) {
        return name + ", " + source.getUnitName() + " " + number;
    }

    /** Returns what has been read so far without yielding a route. */
    public SkippedInput getSkipped() {
        return skipped;
    }

    static BadInputException describeFailure(String location, IOException failure) {
        String cause = failure instanceof EOFException ? "the input is truncated" : "the input is truncated or corrupt";
        return new BadInputException(
                location + ": " + cause + (failure.getMessage() == null ? "" : ": " + failure.getMessage()), failure);
    }

    /** Returns false when the next read may block, so that a caller can flush its output first. */
    public boolean isReady() throws IOException {
        return source.isReady();
    }

    @Override
    public void close() throws IOException {
        input.close();
    }
}
