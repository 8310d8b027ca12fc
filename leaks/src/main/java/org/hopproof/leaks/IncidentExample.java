package org.hopproof.leaks;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.hopproof.formats.text.JsonValues;
import org.hopproof.net.Json;
import org.jspecify.annotations.Nullable;

/** The example route of an incident in a compact form, since its JSON trees take up to 10 KB. Immutable. */
final class IncidentExample {
    /** A usual path is shorter, and so costs a mass reset no compression. */
    private static final int MAX_UNCOMPRESSED_LENGTH = 512;

    /** The encoded path of a route with {@link #prefix}, or without one the JSON from the history. */
    private final byte[] content;

    private final boolean isCompressed;
    private final @Nullable Prefix prefix;

    private IncidentExample(byte[] bytes, @Nullable Prefix prefix) {
        this.prefix = prefix;
        isCompressed = bytes.length > MAX_UNCOMPRESSED_LENGTH;
        content = isCompressed ? compressBytes(bytes) : bytes;
    }

    static IncidentExample ofRoute(LeakedPath path, Prefix prefix) {
        return new IncidentExample(path.getEncoded(), prefix);
    }

    static IncidentExample ofStored(IncidentReport.Example example) {
        try {
            return new IncidentExample(Json.MAPPER.writeValueAsBytes(example), null);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] compressBytes(byte[] bytes) {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (DeflaterOutputStream output = new DeflaterOutputStream(compressed)) {
            output.write(bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return compressed.toByteArray();
    }

    private byte[] readContent() throws IOException {
        if (!isCompressed) {
            return content;
        }
        try (InflaterInputStream input = new InflaterInputStream(new ByteArrayInputStream(content))) {
            return input.readAllBytes();
        }
    }

    IncidentReport.Example decode() {
        try {
            return prefix == null
                    ? Json.MAPPER.readValue(readContent(), IncidentReport.Example.class)
                    : createExample(new LeakedPath(readContent()).decode(), prefix);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static IncidentReport.Example createExample(DecodedPath path, Prefix prefix) {
        return new IncidentReport.Example(
                JsonValues.buildObject(generator -> path.writeRouteFields(generator, prefix)),
                path.describeLeak(),
                path.isLeakerCertain(),
                path.findPossiblyIncompletePolicies(),
                path.createEvidence());
    }

    int estimateBytes() {
        return content.length;
    }
}
