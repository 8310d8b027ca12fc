package org.hopproof.formats.text;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.OutputStream;
import org.hopproof.net.Json;

/** Output of one JSON object a line. */
public final class JsonLines {
    private JsonLines() {}

    /** Returns a buffering generator. Closing it flushes {@code output} and leaves it open. */
    public static JsonGenerator createGenerator(OutputStream output) throws IOException {
        JsonGenerator generator = Json.MAPPER.createGenerator(output);
        generator.setRootValueSeparator(null);
        return generator.disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET);
    }

    public static void endLine(JsonGenerator generator) throws IOException {
        generator.writeRaw('\n');
    }
}
