package org.hopproof.gateway.client;

import java.io.IOException;
import java.nio.file.Path;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.net.Address;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Json;
import org.jspecify.annotations.Nullable;

/** What a router or an operator needs to reach one network's node. The credential is secret. */
public record ClientProfile(
        int asn, Address streamAddress, Address httpAddress, Fingerprint hostFingerprint, String credential) {
    private static final int FORMAT_VERSION = 1;

    private record Stored(
            @Nullable Integer version,
            @Nullable Long asn,
            @Nullable Address streamAddress,
            @Nullable Address httpAddress,
            @Nullable Fingerprint hostFingerprint,
            @Nullable String credential) {}

    /** Reads a TOML profile. */
    public static ClientProfile load(Path file) throws IOException {
        Stored stored = Json.readFile(Json.TOML, file, Stored.class);
        if (stored.version() != null && stored.version() != FORMAT_VERSION) {
            throw new BadInputException(file + ": version " + stored.version() + " is not " + FORMAT_VERSION);
        }
        return new ClientProfile(
                Asn.fromLong(requireField(file, "asn", stored.asn())),
                requireField(file, "stream_address", stored.streamAddress()),
                requireField(file, "http_address", stored.httpAddress()),
                requireField(file, "host_fingerprint", stored.hostFingerprint()),
                requireField(file, "credential", stored.credential()));
    }

    private static <T> T requireField(Path file, String field, @Nullable T value) {
        if (value == null) {
            throw new BadInputException(file + ": " + field + " is missing");
        }
        return value;
    }

    /** Writes the profile as TOML with mode 0600. */
    public void save(Path file) throws IOException {
        Stored stored =
                new Stored(FORMAT_VERSION, Asn.toLong(asn), streamAddress, httpAddress, hostFingerprint, credential);
        DurableFiles.writeSecret(file, Json.TOML.writeValueAsBytes(stored));
    }

    /** Omits the credential. */
    @Override
    public String toString() {
        return "ClientProfile[" + Asn.format(asn) + " at " + streamAddress + "]";
    }
}
