package org.hopproof.lab.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Json;
import org.hopproof.prover.replication.RejoinFile;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.StoredNetwork;

/**
 * Everything that one process reads: configuration, keys and {@code data/}. All paths in it are relative, so it can be
 * copied to another machine. The keys outside {@code data/} stand for an operator's key backup.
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

    Path getFederationFile() {
        return path.resolve(FEDERATION_NAME);
    }

    Path getIdentityFile() {
        return path.resolve(IDENTITY_NAME);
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

    /** Creates a host's data directory. */
    void installNetworks(List<StoredNetwork> networks) throws IOException {
        NodeStore.create(getDataDirectory(), networks);
        DurableFiles.writeSecret(
                getDataDirectory().resolve(NodeConfig.IDENTITY_FILE_NAME), Files.readAllBytes(getIdentityFile()));
    }

    /**
     * Puts a host's keys back after its data directory was emptied; policies and budget ledgers stay lost. A host with
     * partners needs no help.
     */
    public void restoreLostKeys() throws IOException {
        if (!Files.exists(getDataDirectory().resolve(NodeStore.FILE_NAME))
                && !Files.exists(path.resolve(RejoinFile.FILE_NAME))) {
            HostSpec host = readHostSpec();
            installNetworks(IntStream.of(host.asns())
                    .parallel()
                    .mapToObj(asn -> host.createStoredNetwork(asn, null))
                    .toList());
        }
    }
}
