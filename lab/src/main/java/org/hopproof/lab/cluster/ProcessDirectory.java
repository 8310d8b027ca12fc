package org.hopproof.lab.cluster;

import java.io.IOException;
import java.nio.file.Path;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Json;
import org.hopproof.prover.HostFiles;

/**
 * Everything that one process reads: configuration, keys and {@code data/}. All paths in it are relative, so it can be
 * copied to another machine.
 */
public record ProcessDirectory(Path path) {
    static final String DATA_NAME = "data";
    static final String FEDERATION_NAME = "federation.toml";
    static final String IDENTITY_NAME = "identity.pem";

    public Path getConfigFile(ProcessKind kind) {
        return path.resolve(kind == ProcessKind.HOST ? "node.toml" : kind + ".toml");
    }

    Path getDataDirectory() {
        return path.resolve(DATA_NAME);
    }

    /** Only the first log replica has this file. */
    public Path getFederationKeyFile() {
        return path.resolve("federation.key");
    }

    public Path getFederationFile() {
        return path.resolve(FEDERATION_NAME);
    }

    Path getIdentityFile() {
        return ProcessKind.ofName(String.valueOf(path.getFileName())) == ProcessKind.HOST
                ? getHostFiles().getIdentityFile()
                : path.resolve(IDENTITY_NAME);
    }

    public HostFiles getHostFiles() {
        return new HostFiles(path, getDataDirectory());
    }

    public HostSpec readHostSpec() throws IOException {
        return Json.readFile(Json.MAPPER, getHostSpecFile(), HostSpec.class);
    }

    void writeHostSpec(HostSpec host) throws IOException {
        DurableFiles.writeSecret(getHostSpecFile(), Json.MAPPER.writeValueAsBytes(host));
    }

    private Path getHostSpecFile() {
        return path.resolve("host.json");
    }
}
