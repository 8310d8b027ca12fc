package org.hopproof.formats.input;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.CharBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.regex.Pattern;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.formats.text.AspaJson;
import org.hopproof.formats.text.IxfMemberList;
import org.hopproof.formats.text.PolicyChange;
import org.hopproof.formats.text.PolicyFile;
import org.hopproof.formats.text.PolicyList;

/** Reads one network's lists from a file, a pipe or {@code -}, which may be compressed. Each error names the file. */
public final class PolicyReader {
    private static final int MAX_HEAD_LENGTH = 4096;

    /** An object, an array or a block comment, after any comment lines. */
    private static final Pattern JSON_START = Pattern.compile("\\s*+(?:(?:#|//).*+\\s*+)*+(?:[{\\[]|/\\*)");

    private PolicyReader() {}

    /** Reads a {@link PolicyFile}. */
    public static PolicyChange readPolicyFile(Path file, int owner) throws IOException {
        return TextLines.parseText(file, reader -> {
            StringWriter text = new StringWriter();
            reader.transferTo(text);
            return PolicyFile.parse(TextLines.normalizeSpaces(text.toString()), owner);
        });
    }

    /** Reads an RPKI validator's JSON, which gives the providers only, or as-rel, which gives all three lists. */
    public static PolicyChange importPolicy(Path file, int owner, Instant now) throws IOException {
        return TextLines.parseText(file, reader -> {
            if (isJson(reader)) {
                return new PolicyChange().set(PolicyList.PROVIDERS, AspaJson.readProviders(reader, owner, now));
            }
            AsRelReader links = new AsRelReader();
            TextLines.parseLines(reader, links::parseLine);
            return links.getPolicies().stream()
                    .filter(policy -> policy.asn() == owner)
                    .findFirst()
                    .map(PolicyChange::replaceAll)
                    .orElseThrow(() -> new BadInputException("no link involves " + Asn.format(owner)));
        });
    }

    /** Reads an {@link IxfMemberList}. */
    public static int[] readRouteServerPeers(Path file, int owner) throws IOException {
        return TextLines.parseText(file, reader -> IxfMemberList.readRouteServerPeers(reader, owner));
    }

    private static boolean isJson(BufferedReader reader) throws IOException {
        reader.mark(MAX_HEAD_LENGTH);
        CharBuffer head = CharBuffer.allocate(MAX_HEAD_LENGTH);
        while (head.hasRemaining() && reader.read(head) >= 0) {}
        reader.reset();
        return JSON_START.matcher(head.flip()).lookingAt();
    }
}
