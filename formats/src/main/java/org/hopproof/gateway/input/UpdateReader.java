package org.hopproof.gateway.input;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.hopproof.core.BadInputException;
import org.hopproof.gateway.mrt.MrtReader;

/**
 * Streams the announced routes of a file in input order. The content decides the format: MRT, or text whose lines are
 * JSON updates, {@code bgpdump -m} output or pasted paths, either of them plain, gzip or bzip2.
 *
 * <p>Not thread-safe.
 */
public final class UpdateReader implements Closeable {
    /** The reader of one format. */
    interface Source {
        boolean readRecord(InputRecord record) throws IOException;

        boolean isReady() throws IOException;

        /** Returns the current position for a message, such as {@code line 7}. */
        String describePosition();
    }

    /** Asks the underlying stream, which takes system calls, only when its own buffer is empty. */
    private static final class InputBuffer extends BufferedInputStream {
        InputBuffer(InputStream input) {
            super(input, 1 << 16);
        }

        @Override
        public synchronized int available() throws IOException {
            return pos < count ? count - pos : super.available();
        }
    }

    private static final int SIGNATURE_LENGTH = 6;

    private final InputStream input;
    private final String name;
    private final Source source;

    private UpdateReader(InputStream rawInput, String name) throws IOException {
        this.name = name;
        input = decompress(new InputBuffer(rawInput));
        byte[] signature = peekSignature(input);
        if (MrtReader.matchesHeader(signature)) {
            source = new MrtSource(input);
        } else {
            boolean isUtf16 = signature.length > 0 && (signature[0] & 0xFE) == 0xFE;
            source = new TextSource(new InputStreamReader(input, isUtf16 ? UTF_16 : UTF_8));
        }
    }

    /** Opens {@code file}, or standard input when it is {@code -}. */
    public static UpdateReader open(Path file) throws IOException {
        if (file.toString().equals("-")) {
            return open(System.in, "standard input");
        }
        if (!Files.exists(file)) {
            throw new NoSuchFileException(file.toString());
        }
        if (Files.isDirectory(file)) {
            throw new BadInputException(file + " is a directory; expected a file of updates");
        }
        // Files.newInputStream cannot report the available bytes of a named pipe.
        return open(new FileInputStream(file.toFile()), file.toString());
    }

    /** Takes ownership of {@code input}. {@code name} identifies it in error messages. */
    public static UpdateReader open(InputStream input, String name) throws IOException {
        try {
            return new UpdateReader(input, name);
        } catch (IOException e) {
            input.close();
            throw describeFailure(name, e);
        }
    }

    static InputStream decompress(InputStream input) throws IOException {
        byte[] signature = peekSignature(input);
        if (GzipCompressorInputStream.matches(signature, signature.length)) {
            return new InputBuffer(GzipCompressorInputStream.builder()
                    .setInputStream(input)
                    .setDecompressConcatenated(true)
                    .get());
        }
        // An MRT timestamp of 11 April 2005 spells the bzip2 signature.
        if (BZip2CompressorInputStream.matches(signature, signature.length) && !MrtReader.matchesHeader(signature)) {
            return new InputBuffer(new BZip2CompressorInputStream(input, true));
        }
        return input;
    }

    static byte[] peekSignature(InputStream input) throws IOException {
        input.mark(SIGNATURE_LENGTH);
        byte[] signature = input.readNBytes(SIGNATURE_LENGTH);
        input.reset();
        return signature;
    }

    /**
     * Fills {@code record} with the next route or bad record, and returns false at the end of the input.
     *
     * @throws BadInputException if the input is truncated or corrupt, so that the rest cannot be read
     */
    public boolean readRecord(InputRecord record) {
        record.verifier = 0;
        record.timeMillis = Double.NaN;
        record.error = null;
        try {
            if (!source.readRecord(record)) {
                return false;
            }
        } catch (IOException e) {
            throw describeFailure(name + ", " + source.describePosition(), e);
        }
        if (record.error != null) {
            record.error = name + ", " + source.describePosition() + ": " + record.error;
        }
        return true;
    }

    private static BadInputException describeFailure(String location, IOException failure) {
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
