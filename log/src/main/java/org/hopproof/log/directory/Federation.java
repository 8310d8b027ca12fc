package org.hopproof.log.directory;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.net.Binary;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Json;

/** The public federation file (TOML): the key that signs admissions, and the log's replicas. */
public record Federation(int version, byte[] publicKey, List<HostRecord> replicas) {
    public static final int MAX_REPLICA_COUNT = 9;

    public Federation {
        Binary.requireVersion("federation file", version, 1);
        Binary.requireLength("public_key", publicKey, SigningKey.KEY_LENGTH);
        replicas = replicas == null ? List.of() : List.copyOf(replicas);
        if (replicas.size() > MAX_REPLICA_COUNT) {
            throw new BadInputException(replicas.size() + " replicas exceed the limit of " + MAX_REPLICA_COUNT);
        }
        if (replicas.stream().map(HostRecord::fingerprint).distinct().count() != replicas.size()
                || replicas.stream().map(HostRecord::address).distinct().count() != replicas.size()) {
            throw new BadInputException("two replicas have the same address or fingerprint");
        }
    }

    public static Federation of(byte[] publicKey, List<HostRecord> replicas) {
        return new Federation(1, publicKey, replicas);
    }

    public static Federation load(Path file) throws IOException {
        Federation federation = Json.readFile(Json.TOML, file, Federation.class);
        if (federation.replicas().isEmpty()) {
            throw new BadInputException(file + ": replicas is missing or empty");
        }
        return federation;
    }

    /** Appends each of {@code others} whose address and key are not listed, up to {@link #MAX_REPLICA_COUNT}. */
    public Federation addReplicas(List<HostRecord> others) {
        Stream<HostRecord> unlisted = others.stream()
                .filter(other -> replicas.stream()
                        .noneMatch(replica -> replica.address().equals(other.address())
                                || replica.fingerprint().equals(other.fingerprint())));
        return of(
                publicKey,
                Stream.concat(replicas.stream(), unlisted)
                        .limit(MAX_REPLICA_COUNT)
                        .toList());
    }

    public void requireKey(SigningKey federationKey) {
        if (!Arrays.equals(publicKey, federationKey.getPublicKey())) {
            throw new BadInputException("the private key does not belong to the federation file's public_key");
        }
    }

    public void save(Path file) throws IOException {
        DurableFiles.writePublic(file, Json.TOML.writeValueAsBytes(this));
    }
}
