package org.hopproof.gateway.input;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.gateway.format.AspaJson;
import org.hopproof.gateway.format.PolicyChange;
import org.hopproof.gateway.format.PolicyFile;
import org.hopproof.gateway.format.PolicyList;

/** Reads one network's lists from a file, which may be compressed. Each error names the file. */
public final class PolicyReader {
    @FunctionalInterface
    private interface TextParser<T> {
        T parseText(BufferedReader reader) throws IOException;
    }

    private PolicyReader() {}

    /** Reads a {@link PolicyFile}. */
    public static PolicyChange readPolicyFile(Path file, int owner) throws IOException {
        return parseFile(file, reader -> {
            StringWriter text = new StringWriter();
            reader.transferTo(text);
            // Text pasted from a web page or a mail has no-break spaces, which TOML and JSON reject.
            return PolicyFile.parse(text.toString().replace('\u00A0', ' '), owner);
        });
    }

    /** Reads an RPKI validator's JSON, which gives the providers only, or as-rel, which gives all three lists. */
    public static PolicyChange importPolicy(Path file, int owner) throws IOException {
        if (parseFile(file, PolicyReader::isJson)) {
            int[] providers = parseFile(file, reader -> AspaJson.readProviders(reader, owner));
            return new PolicyChange().set(PolicyList.PROVIDERS, providers);
        }
        return AsRelReader.readPolicies(file).stream()
                .filter(policy -> policy.asn() == owner)
                .findFirst()
                .map(PolicyChange::replaceAll)
                .orElseThrow(() -> new BadInputException(file + ": no link involves " + Asn.format(owner)));
    }

    private static boolean isJson(BufferedReader reader) throws IOException {
        int character = reader.read();
        while (Character.isWhitespace(character)) {
            character = reader.read();
        }
        return character == '{' || character == '[';
    }

    private static <T> T parseFile(Path file, TextParser<T> parser) throws IOException {
        try (InputStream raw = Files.newInputStream(file)) {
            try (BufferedReader reader = TextLines.createReader(raw)) {
                reader.mark(1);
                if (reader.read() != '\uFEFF') {
                    reader.reset();
                }
                return parser.parseText(reader);
            } catch (BadInputException | IOException e) {
                throw new BadInputException(file + ": " + e.getMessage(), e);
            }
        }
    }
}
