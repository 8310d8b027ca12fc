package org.hopproof.lab.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.hopproof.core.BadInputException;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Json;

/** What a lab consists of. It holds the hosts' secrets, so only the lab's commands read it. */
record Manifest(int version, List<HostSpec> hosts, List<Launch> launches) {
    static final int FORMAT_VERSION = 1;

    /** How one process is started. {@code javaCommand} ends with the main class. */
    record Launch(String name, ProcessKind kind, List<String> javaCommand, boolean detached) {}

    static Manifest load(LabFiles files) throws IOException {
        if (!Files.isRegularFile(files.getManifestFile())) {
            throw new BadInputException(
                    files.directory() + " holds no lab; start one with: hopproof lab up --lab " + files.directory());
        }
        Manifest manifest = Json.readFile(Json.MAPPER, files.getManifestFile(), Manifest.class);
        if (manifest.version != FORMAT_VERSION) {
            throw new BadInputException(
                    files.getManifestFile() + ": version " + manifest.version + " is not " + FORMAT_VERSION);
        }
        return manifest;
    }

    void save(LabFiles files) throws IOException {
        DurableFiles.writeSecret(files.getManifestFile(), Json.MAPPER.writeValueAsBytes(this));
    }
}
