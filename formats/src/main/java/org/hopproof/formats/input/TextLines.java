package org.hopproof.formats.input;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.hopproof.core.BadInputException;
import org.hopproof.formats.text.JsonObjects;

/** Lines of text as people save them, and files that are usable only as a whole: the first bad line fails them. */
public final class TextLines {
    /** What a spreadsheet shows in a failed or too narrow cell, such as {@code #N/A}, {@code #REF!} or {@code ####}. */
    private static final Pattern SPREADSHEET_ERROR =
            Pattern.compile("#(?:N/?[ADV]|[\u00A1\u00BF]?[\\p{Lu}/0_]+[!?])(?![^\\s|,;\"])|#{3,}(?=[|,;\\t] ?\\d)");

    private static final Pattern EMPTY_ROW = Pattern.compile("[\\s|,;\"]*|```\\w*");

    private static final Pattern COLOR_CODE = Pattern.compile("\\e\\[[\\d;]*[mK]");

    private TextLines() {}

    /**
     * Passes each line that is neither empty nor a {@code #} or {@code //} comment to {@code parser}, stripped. The file may be a pipe,
     * {@code -} or compressed, and is UTF-8, or UTF-16 with a byte order mark.
     *
     * @throws BadInputException with the file name and line number, if {@code parser} throws one
     */
    public static void parseFile(Path file, Consumer<String> parser) throws IOException {
        parseText(file, reader -> {
            parseLines(reader, parser);
            return file;
        });
    }

    /** As {@link #parseFile}, for the objects of {@link JsonObjects}. */
    public static void parseJsonFile(Path file, Consumer<ObjectNode> consumer) throws IOException {
        parseText(file, reader -> {
            StringBuilder text = new StringBuilder();
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                String content = normalizeSpaces(line).strip();
                // A comma on its own line separates the elements of an array.
                text.append(isEmptyRow(content) && !content.equals(",") ? "" : content)
                        .append('\n');
            }
            JsonObjects.parseObjects(text.toString(), consumer);
            return file;
        });
    }

    @FunctionalInterface
    public interface TextParser<T> {
        T parseText(BufferedReader reader) throws IOException;
    }

    /** Opens {@code file} once, and adds its name to each error. */
    public static <T> T parseText(Path file, TextParser<T> parser) throws IOException {
        try (InputStream raw = InputFiles.openFile(file)) {
            try (BufferedReader reader = createReader(raw)) {
                return parser.parseText(reader);
            } catch (BadInputException e) {
                throw new BadInputException(InputFiles.getName(file) + ": " + e.getMessage(), e);
            } catch (IOException e) {
                throw UpdateReader.describeFailure(InputFiles.getName(file), e);
            }
        }
    }

    static void parseLines(BufferedReader reader, Consumer<String> parser) throws IOException {
        int lineNumber = 0;
        for (String line = reader.readLine(); line != null; line = reader.readLine()) {
            lineNumber++;
            try {
                String content = normalizeSpaces(line).strip();
                if (!isEmptyRow(content)) {
                    parser.accept(content);
                }
            } catch (BadInputException e) {
                throw new BadInputException("line " + lineNumber + ": " + e.getMessage(), e);
            }
        }
    }

    /** Returns the text of {@code raw}, decompressed and without a byte order mark. */
    public static BufferedReader createReader(InputStream raw) throws IOException {
        BufferedReader reader = InputFiles.decodeText(InputFiles.decompress(raw), "UTF-8 text");
        reader.mark(1);
        if (reader.read() != '\uFEFF') {
            reader.reset();
        }
        return reader;
    }

    /** Replaces the no-break and zero-width spaces of text from a web page, and drops a terminal's color codes. */
    static String normalizeSpaces(String text) {
        String plain =
                text.indexOf('\u001B') < 0 ? text : COLOR_CODE.matcher(text).replaceAll("");
        return plain.replace('\u00A0', ' ')
                .replace('\u202F', ' ')
                .replace("\u200B", "")
                .replace("\uFEFF", "");
    }

    /** Returns whether the stripped {@code line} is a comment, a Markdown fence or only separators. */
    static boolean isEmptyRow(String line) {
        return line.startsWith("//")
                || EMPTY_ROW
                        .matcher(line.startsWith("#") ? removeComment(line) : line)
                        .matches();
    }

    /**
     * Returns {@code line} up to its first {@code #}, stripped.
     *
     * @throws BadInputException if that is a spreadsheet's error value, which stands for lost data
     */
    public static String removeComment(String line) {
        int index = line.indexOf('#');
        if (index < 0) {
            return line.strip();
        }
        Matcher error = SPREADSHEET_ERROR.matcher(line).region(index, line.length());
        if (error.lookingAt() || (index > 0 && line.startsWith("####", index))) {
            throw new BadInputException("'" + line.substring(index).split("[\\s|,;\"]", 2)[0]
                    + "' is a spreadsheet error, not a value; start a comment with '# '");
        }
        return line.substring(0, index).strip();
    }
}
