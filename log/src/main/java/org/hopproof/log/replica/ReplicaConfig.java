package org.hopproof.log.replica;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.nio.file.Path;
import org.hopproof.core.BadInputException;
import org.hopproof.net.Address;
import org.hopproof.net.Binary;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Json;
import org.jspecify.annotations.Nullable;

/**
 * The configuration file of {@code hopproof log} (TOML). Relative paths in the file are relative to its directory.
 *
 * @param listen the address to bind; the federation file holds the address that others connect to
 * @param identityFile the replica's TLS key; keep it outside {@code dataDirectory}, so that it survives a lost disk
 * @param metricsListen the address that serves Prometheus metrics, or null for none
 */
public record ReplicaConfig(
        Address listen,
        Path federationFile,
        Path identityFile,
        Path dataDirectory,
        @Nullable Address metricsListen) {
    public ReplicaConfig(Address listen, Path federationFile, Path identityFile, Path dataDirectory) {
        this(listen, federationFile, identityFile, dataDirectory, null);
    }

    @JsonInclude(JsonInclude.Include.NON_NULL)
    private record ConfigFile(
            int version,
            @Nullable Address listen,
            @Nullable String federationFile,
            @Nullable String identityFile,
            @Nullable String dataDirectory,
            @Nullable Address metricsListen) {
        ConfigFile {
            Binary.requireVersion("replica configuration", version, 1);
        }
    }

    public static ReplicaConfig load(Path file) throws IOException {
        ConfigFile fields = Json.readFile(Json.TOML, file, ConfigFile.class);
        Path absolute = file.toAbsolutePath();
        return new ReplicaConfig(
                requireField(file, "listen", fields.listen()),
                absolute.resolveSibling(requireField(file, "federation_file", fields.federationFile())),
                absolute.resolveSibling(requireField(file, "identity_file", fields.identityFile())),
                absolute.resolveSibling(requireField(file, "data_directory", fields.dataDirectory())),
                fields.metricsListen());
    }

    /** Writes the paths as they are, so relative ones keep the directory relocatable. */
    public void save(Path file) throws IOException {
        ConfigFile fields = new ConfigFile(
                1, listen, federationFile.toString(), identityFile.toString(), dataDirectory.toString(), metricsListen);
        DurableFiles.writePublic(file, Json.TOML.writeValueAsBytes(fields));
    }

    private static <T> T requireField(Path file, String name, @Nullable T value) {
        if (value == null) {
            throw new BadInputException(file + ": " + name + " is missing");
        }
        return value;
    }
}
