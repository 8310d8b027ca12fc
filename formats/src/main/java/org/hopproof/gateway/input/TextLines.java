package org.hopproof.gateway.input;

import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.hopproof.core.BadInputException;

/** Reads a text file that is usable only as a whole: the first bad line fails it. */
public final class TextLines {
    private TextLines() {}

    /**
     * Passes each line that is neither blank nor a {@code #} comment to {@code parser}, stripped. The file may be
     * compressed with gzip or bzip2, and is UTF-8, or UTF-16 with a byte order mark.
     *
     * @throws BadInputException with the file name and line number, if {@code parser} throws one
     */
    public static void parseFile(Path file, Consumer<String> parser) throws IOException {
        try (InputStream raw = openFile(file)) {
            int lineNumber = 0;
            try (BufferedReader reader = createReader(raw)) {
                for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                    lineNumber++;
                    String content = line.replace("\uFEFF", "").strip();
                    if (!content.isEmpty() && !content.startsWith("#")) {
                        parser.accept(content);
                    }
                }
            } catch (BadInputException e) {
                throw new BadInputException(file + ": line " + lineNumber + ": " + e.getMessage(), e);
            } catch (IOException e) {
                throw new BadInputException(file + ": unreadable after line " + lineNumber + ": " + e, e);
            }
        }
    }

    private static InputStream openFile(Path file) throws IOException {
        // The stream of Files.newInputStream fails on a pipe, but its exceptions name the cause.
        return Files.exists(file) && !Files.isRegularFile(file) && !Files.isDirectory(file)
                ? new FileInputStream(file.toFile())
                : Files.newInputStream(file);
    }

    /** Returns a reader of the text in {@code raw}, which may be compressed. */
    public static BufferedReader createReader(InputStream raw) throws IOException {
        InputStream input = UpdateReader.decompress(new BufferedInputStream(raw));
        byte[] signature = UpdateReader.peekSignature(input);
        boolean isUtf16 = signature.length > 0 && (signature[0] & 0xFE) == 0xFE;
        return new BufferedReader(
                new InputStreamReader(input, isUtf16 ? StandardCharsets.UTF_16 : StandardCharsets.UTF_8));
    }
}
