package org.hopproof.prover.replication;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.hopproof.log.directory.Binary;
import org.hopproof.log.directory.HostRecord;
import org.hopproof.log.wire.Method;
import org.hopproof.log.wire.RpcClient;
import org.hopproof.log.wire.RpcException;
import org.hopproof.net.Environment;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.StoredNetwork;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The host key that a move has replaced, until the move is finished. The other hosts accept only that key, and may have
 * acknowledged changes since that the log does not hold. Secret.
 */
public final class MoveFile {
    static final String FILE_NAME = "replaced-host.pem";
    private static final Logger LOGGER = LoggerFactory.getLogger(MoveFile.class);
    static final long CALL_TIMEOUT_SECONDS = 10;

    private MoveFile() {}

    /** Keeps {@code replacedIdentity} if any of {@code networks} lists it beside other hosts. */
    public static void saveKey(Path dataDirectory, Identity replacedIdentity, List<StoredNetwork> networks)
            throws IOException {
        if (!listPartners(networks, replacedIdentity).isEmpty()) {
            replacedIdentity.save(dataDirectory.resolve(FILE_NAME));
        }
    }

    static List<HostRecord> listPartners(List<StoredNetwork> networks, Identity identity) {
        return networks.stream()
                .filter(network -> network.secrets().findHostPosition(identity.getFingerprint()) >= 0)
                .flatMap(network -> network.secrets().hosts().stream())
                .filter(host -> !host.fingerprint().equals(identity.getFingerprint()))
                .distinct()
                .toList();
    }

    /**
     * Merges the customers and enforcement settings of the hosts that the move is about to stop, as far as they reply.
     * Call it before the node opens {@code dataDirectory}. It blocks.
     */
    public static void fetchLastChanges(Path dataDirectory, Environment environment) throws IOException {
        Path file = dataDirectory.resolve(FILE_NAME);
        if (!Files.exists(file)) {
            return;
        }
        Identity identity = Identity.load(file);
        SharedSettings settings = new SharedSettings(dataDirectory, environment.clock());
        try (NodeStore store = NodeStore.open(dataDirectory);
                Transport transport = new Transport("move", 1, environment.interceptor())) {
            for (HostRecord partner : listPartners(store.loadNetworks(), identity)) {
                try (RpcClient client = new RpcClient(transport, identity, partner, null)) {
                    mergeChanges(client, identity, store, settings);
                } catch (ExecutionException e) {
                    LOGGER.warn(
                            "the move cannot fetch the last changes of the host at {}: {}",
                            partner.address(),
                            RpcException.from(e).getMessage());
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while fetching the other hosts' changes");
        }
    }

    private static void mergeChanges(RpcClient client, Identity identity, NodeStore store, SharedSettings settings)
            throws IOException, ExecutionException, InterruptedException {
        Map<Integer, StoredNetwork> copies = waitForResponse(client.call(
                        Method.READ_NETWORKS, new byte[] {Messages.NETWORKS_VERSION}, Messages::readNetworks))
                .stream()
                .collect(Collectors.toMap(StoredNetwork::asn, copy -> copy));
        List<StoredNetwork> merged = store.loadNetworks().stream()
                .filter(network -> copies.containsKey(network.asn())
                        && network.secrets()
                                        .findHostPosition(client.getReplica().fingerprint())
                                >= 0)
                .map(network -> network.withCustomerEdits(network.customerEdits()
                        .merge(copies.getOrDefault(network.asn(), network).customerEdits())))
                .toList();
        store.saveNetworks(merged);
        Set<Integer> asns = merged.stream().map(StoredNetwork::asn).collect(Collectors.toSet());
        byte[] fetchedSettings = waitForResponse(client.call(
                Method.MERGE_SETTINGS,
                SharedSettings.encodeNetworks(Map.of()),
                response -> Binary.readFixed(response, response.readableBytes())));
        if (fetchedSettings.length == 0) {
            Optional<HostRecord> replacedHost = merged.stream()
                    .flatMap(network -> network.secrets().hosts().stream())
                    .filter(host -> host.fingerprint().equals(identity.getFingerprint()))
                    .findFirst();
            if (replacedHost.isPresent()) {
                LegacySettingsFetch.fetchSettings(client, identity, replacedHost.get(), asns, settings);
            }
        } else {
            settings.mergeFetched(fetchedSettings, client.getReplica().fingerprint(), asns);
        }
    }

    private static <T> T waitForResponse(CompletableFuture<T> response)
            throws ExecutionException, InterruptedException {
        return response.orTimeout(CALL_TIMEOUT_SECONDS, TimeUnit.SECONDS).get();
    }
}
