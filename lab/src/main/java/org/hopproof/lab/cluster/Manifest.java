package org.hopproof.lab.cluster;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.hopproof.core.BadInputException;
import org.hopproof.net.Binary;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Json;

/** What a lab consists of. It holds no secret. On one machine of a deployment, it launches only part of the layout. */
record Manifest(int version, @JsonProperty("roster") FederationLayout layout, List<Launch> launches) {
    static final int FORMAT_VERSION = 2;

    /** How one process is started. {@code javaCommand} ends with the main class. */
    record Launch(String name, List<String> javaCommand, boolean detached) {}

    Manifest {
        Binary.requireVersion("lab manifest", version, FORMAT_VERSION);
    }

    static Manifest load(LabFiles files) throws IOException {
        if (!Files.isRegularFile(files.getManifestFile())) {
            throw new BadInputException(files.directory() + " holds no lab; start one with 'hopproof lab up'");
        }
        return Json.readFile(Json.MAPPER, files.getManifestFile(), Manifest.class);
    }

    void save(LabFiles files) throws IOException {
        DurableFiles.writePublic(files.getManifestFile(), Json.MAPPER.writeValueAsBytes(this));
    }
}
