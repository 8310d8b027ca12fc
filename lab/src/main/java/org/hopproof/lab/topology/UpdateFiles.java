package org.hopproof.lab.topology;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.hopproof.formats.text.JsonLines;
import org.hopproof.formats.text.UpdateJson;
import org.hopproof.formats.text.UpdateLine;

/** Writes an {@link UpdatePlan} in the JSON Lines format that {@code replay} and {@code verify} read. */
public final class UpdateFiles {
    private UpdateFiles() {}

    /** Spaces the updates evenly, {@code rate} a second from time 0. */
    public static void writeUpdates(UpdatePlan plan, double rate, Path file) throws IOException {
        UpdateLine line = new UpdateLine();
        try (OutputStream output = Files.newOutputStream(file);
                JsonGenerator generator = JsonLines.createGenerator(output)) {
            for (int index = 0; index < plan.getSize(); index++) {
                plan.readUpdate(index, line.update);
                line.verifier = plan.getVerifier(index);
                line.timeMillis = Math.round(1e6 * index / rate) / 1e3;
                UpdateJson.write(generator, line);
                JsonLines.endLine(generator);
            }
        }
    }
}
