package org.hopproof.prover.replication;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.hopproof.core.BadInputException;
import org.hopproof.log.directory.Binary;
import org.hopproof.log.directory.HostRecord;
import org.hopproof.log.wire.Method;
import org.hopproof.log.wire.RpcClient;
import org.hopproof.log.wire.RpcException;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Identity;
import org.hopproof.net.Json;
import org.hopproof.net.Transport;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.StoredNetwork;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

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

    private static final Logger LOGGER = LoggerFactory.getLogger(RejoinFile.class);
    private static final int FORMAT_VERSION = 1;
    private static final long RETRY_DELAY_MILLIS = 500;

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
     */
    public static void restoreIfEmpty(
            Path file, Path dataDirectory, Path hostKeyFile, Transport.Interceptor interceptor) throws IOException {
        if (!Files.exists(file) || Files.exists(dataDirectory.resolve(NodeStore.FILE_NAME))) {
            return;
        }
        NodeStore.checkRestoreFinished(dataDirectory);
        RejoinFile rejoin = load(file);
        rejoin.restoreHostKey(hostKeyFile);
        try (Transport transport = new Transport("rejoin", 1, interceptor)) {
            NodeStore.create(dataDirectory, rejoin.fetchNetworks(transport, Identity.load(hostKeyFile)));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while fetching the networks");
        }
    }

    private List<StoredNetwork> fetchNetworks(Transport transport, Identity identity) throws InterruptedException {
        List<RpcClient> clients = new ArrayList<>();
        partners.forEach(partner -> clients.add(new RpcClient(transport, identity, partner, null)));
        Map<Integer, StoredNetwork> networks = new HashMap<>();
        Set<RpcClient> answered = new HashSet<>();
        for (int attempt = 0;
                networks.size() < networkCount && (networks.isEmpty() || answered.size() < clients.size());
                attempt++) {
            RpcClient client = clients.get(attempt % clients.size());
            if (attempt >= clients.size()) {
                Thread.sleep(RETRY_DELAY_MILLIS);
            }
            try {
                client.call(Method.READ_NETWORKS, new byte[] {Messages.NETWORKS_VERSION}, Messages::readNetworks)
                        .get()
                        .forEach(network -> networks.putIfAbsent(
                                network.asn(),
                                // As the committer, this host may have forgotten the partner's pending change, and
                                // acknowledged a later one. As a standby, it gets that change again.
                                network.withPendingFence(StoredNetwork.VOID_FENCE)));
                answered.add(client);
            } catch (ExecutionException e) {
                if (attempt < clients.size()) {
                    LOGGER.warn(
                            "the data directory is empty, so this host waits for the host at {}: {}",
                            client.getReplica().address(),
                            RpcException.from(e).getMessage());
                }
            }
        }
        LOGGER.info(
                "fetched {} networks from the other hosts; a network without a standby must be restored from a backup",
                networks.size());
        return List.copyOf(networks.values());
    }

    /** Omits the key. */
    @Override
    public String toString() {
        return "RejoinFile[" + host + "]";
    }
}
