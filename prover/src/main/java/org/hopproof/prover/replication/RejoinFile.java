package org.hopproof.prover.replication;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.hopproof.core.BadInputException;
import org.hopproof.log.client.LogClient;
import org.hopproof.net.Address;
import org.hopproof.net.Binary;
import org.hopproof.net.Clock;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.Json;
import org.hopproof.net.Transport;
import org.hopproof.prover.store.DataDirectoryLock;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.StoredNetwork;
import org.jspecify.annotations.Nullable;

/**
 * What a host with partners needs to fill an empty data directory: its key, and where to fetch its networks. Secret.
 *
 * @param hostKey the content of the host's PEM file
 * @param host the host's own entry in its networks' host lists
 * @param networkCount the networks that have a partner; version 0.3.0 counted the host's other networks too
 */
public record RejoinFile(int version, String hostKey, HostRecord host, List<HostRecord> partners, int networkCount) {
    /** The file's name, beside the configuration. */
    public static final String FILE_NAME = "rejoin.json";

    private static final int FORMAT_VERSION = 1;

    public RejoinFile {
        Binary.requireVersion("rejoin file", version, FORMAT_VERSION);
        if (hostKey == null || host == null || partners == null || partners.isEmpty()) {
            throw new BadInputException("host_key, host and at least one of partners are required");
        }
    }

    public static RejoinFile create(Identity identity, HostRecord host, List<HostRecord> partners, int networkCount)
            throws IOException {
        return new RejoinFile(FORMAT_VERSION, identity.toPem(), host, partners, networkCount);
    }

    static RejoinFile load(Path file) throws IOException {
        return Json.readFile(Json.MAPPER, file, RejoinFile.class);
    }

    public void save(Path file) throws IOException {
        DurableFiles.writeSecret(file, Json.MAPPER.writeValueAsBytes(this));
    }

    public void restoreHostKey(Path hostKeyFile) throws IOException {
        DurableFiles.createSecretDirectory(
                Objects.requireNonNull(hostKeyFile.toAbsolutePath().getParent()));
        DurableFiles.writeSecret(hostKeyFile, hostKey.getBytes(US_ASCII));
    }

    boolean hasPartner(Fingerprint fingerprint) {
        return partners.stream().anyMatch(partner -> partner.fingerprint().equals(fingerprint));
    }

    /**
     * If {@code file} exists and {@code dataDirectory} has no store, restores the host key and fetches the networks from
     * the partners. It blocks until they have sent all of them, or each partner has sent all that it shares.
     *
     * @param listenAddress where the host accepts its partners; null for its own address in the file
     * @param logConnector opens a log client with the host's key, if the partners in the file do not send all networks
     */
    public static void restoreIfEmpty(
            Path file,
            Path dataDirectory,
            Path hostKeyFile,
            Transport.Interceptor interceptor,
            @Nullable Address listenAddress,
            Function<Identity, LogClient> logConnector)
            throws IOException {
        if (!Files.exists(file) || Files.exists(dataDirectory.resolve(NodeStore.FILE_NAME))) {
            return;
        }
        NodeStore.checkRestoreFinished(dataDirectory);
        RejoinFile rejoin = load(file);
        DurableFiles.createSecretDirectory(dataDirectory);
        try (DataDirectoryLock ignored = DataDirectoryLock.acquire(dataDirectory)) {
            // A restore may have ended before the lock was taken.
            if (!Files.exists(dataDirectory.resolve(NodeStore.FILE_NAME))) {
                rejoin.fillDataDirectory(dataDirectory, hostKeyFile, interceptor, listenAddress, logConnector);
            }
        }
    }

    private void fillDataDirectory(
            Path dataDirectory,
            Path hostKeyFile,
            Transport.Interceptor interceptor,
            @Nullable Address listenAddress,
            Function<Identity, LogClient> logConnector)
            throws IOException {
        restoreHostKey(hostKeyFile);
        try (Transport transport = new Transport("rejoin", 1, interceptor)) {
            List<StoredNetwork> networks = new RejoinFetcher(this, transport, Identity.load(hostKeyFile))
                    .fetchNetworks(Objects.requireNonNullElse(listenAddress, host.address()), logConnector);
            // First, because a start that finds the store does not know that it came from a rejoin.
            new SharedSettings(dataDirectory, Clock.SYSTEM)
                    .markLost(networks.stream().map(StoredNetwork::asn).toList());
            NodeStore.create(dataDirectory, networks);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while fetching the networks");
        }
    }

    /** Omits the key. */
    @Override
    public String toString() {
        return "RejoinFile[" + host + "]";
    }
}
