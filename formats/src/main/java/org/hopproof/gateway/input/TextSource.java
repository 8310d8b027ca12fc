package org.hopproof.gateway.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.util.regex.Pattern;
import org.hopproof.core.BadInputException;
import org.hopproof.gateway.format.UpdateJson;
import org.hopproof.gateway.format.UpdateLine;

/** The routes of a text stream, one a line. Each line's start decides its format; blanks and comments are skipped. */
final class TextSource implements UpdateReader.Source {
    /** An opening brace starts a JSON object unless an ASN follows, which makes it an AS_SET. */
    private static final Pattern JSON_START = Pattern.compile("\\{\\s*(?:[^\\s\\d]|$)|\\[\\s*\\{");

    private final BufferedReader reader;
    private final UpdateLine parsed = new UpdateLine();
    private long lineNumber;

    /** In indented JSON, a line such as {@code 64500,} must not be taken for a path. */
    private boolean isIndentedJson;

    TextSource(Reader reader) {
        this.reader = new BufferedReader(reader, 1 << 16);
    }

    @Override
    public boolean readRecord(InputRecord record) throws IOException {
        while (true) {
            lineNumber++;
            String line = reader.readLine();
            if (line == null) {
                return false;
            }
            if (lineNumber == 1 && line.indexOf('\0') >= 0) {
                throw new BadInputException("the input is binary data of an unknown format; expected MRT or UTF-8"
                        + " text, either of them plain, gzip or bzip2");
            }
            record.number = lineNumber;
            record.update = parsed.update;
            parsed.clear();
            try {
                if (parseLine((line.startsWith("\uFEFF") ? line.substring(1) : line).strip())) {
                    record.verifier = parsed.verifier;
                    record.timeMillis = parsed.timeMillis;
                    return true;
                }
            } catch (BadInputException e) {
                record.error = e.getMessage();
                return true;
            }
        }
    }

    /** Returns whether {@code line} announces a route. */
    private boolean parseLine(String line) {
        if (line.isEmpty() || line.startsWith("#")) {
            return false;
        }
        isIndentedJson |= line.equals("{") || line.equals("[");
        if (isIndentedJson || JSON_START.matcher(line).lookingAt()) {
            byte[] bytes = line.getBytes(UTF_8);
            UpdateJson.parseLine(bytes, 0, bytes.length, parsed);
        } else if (BgpdumpText.matchesLine(line)) {
            return BgpdumpText.parseLine(line, parsed.update);
        } else {
            PathText.parse(line, parsed.update);
        }
        return true;
    }

    @Override
    public boolean isReady() throws IOException {
        return reader.ready();
    }

    @Override
    public String describePosition() {
        return "line " + lineNumber;
    }
}
