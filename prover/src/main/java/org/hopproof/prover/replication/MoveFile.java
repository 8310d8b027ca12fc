package org.hopproof.prover.replication;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.hopproof.net.Binary;
import org.hopproof.net.Environment;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.hopproof.net.rpc.RpcClient;
import org.hopproof.net.rpc.RpcException;
import org.hopproof.prover.store.DataDirectoryLock;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.StoredNetwork;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The host key that a move has replaced, until the move is finished. The other hosts accept only that key, and may have
 * acknowledged changes since that the log does not hold. Secret.
 */
public final class MoveFile {
    public static final String FILE_NAME = "replaced-host.pem";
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
                DataDirectoryLock ignored = DataDirectoryLock.acquire(dataDirectory)) {
            callPartners(
                    store.loadNetworks(),
                    identity,
                    environment.interceptor(),
                    settings,
                    (client, confirmedAsns) -> fetchSettings(
                            client, identity, mergeCustomers(client, store), false, settings, confirmedAsns));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while fetching the other hosts' changes");
        }
    }

    /** Merges the enforcement settings of the hosts that the move of {@code networks} has stopped. It blocks. */
    public static void fetchFinalSettings(
            Identity identity, List<StoredNetwork> networks, Transport.Interceptor interceptor, SharedSettings settings)
            throws IOException, InterruptedException {
        callPartners(
                networks,
                identity,
                interceptor,
                settings,
                (client, confirmedAsns) -> fetchSettings(client, identity, networks, true, settings, confirmedAsns));
    }

    @FunctionalInterface
    private interface PartnerCall {
        /**
         * Returns the networks whose settings the host has failed to send, although it replies.
         *
         * @param confirmedAsns receives the networks whose current settings the host has sent
         */
        Set<Integer> callPartner(RpcClient client, Set<Integer> confirmedAsns)
                throws IOException, ExecutionException, InterruptedException;
    }

    private static void callPartners(
            List<StoredNetwork> networks,
            Identity identity,
            Transport.Interceptor interceptor,
            SharedSettings settings,
            PartnerCall call)
            throws IOException, InterruptedException {
        List<StoredNetwork> unverified = networks.stream()
                .filter(network ->
                        settings.isLost(network.asn()) && !network.history().hasCurrentPartners())
                .toList();
        Set<Integer> lostAsns = new HashSet<>();
        Set<Integer> confirmedAsns = new HashSet<>();
        try (Transport transport = new Transport("move", 1, interceptor)) {
            for (HostRecord partner : listPartners(networks, identity)) {
                try (RpcClient client = new RpcClient(transport, identity, partner, null)) {
                    lostAsns.addAll(call.callPartner(client, confirmedAsns));
                } catch (ExecutionException e) {
                    LOGGER.warn(
                            "the move cannot fetch the last changes of the host at {}: {}",
                            partner.address(),
                            RpcException.from(e).getMessage());
                    // This host may run version 0.3.0, so the reply of another one must not end an existing loss.
                    selectShared(unverified, identity, partner).forEach(network -> lostAsns.add(network.asn()));
                }
            }
        }
        settings.markLostUnlessAccepted(lostAsns);
        // Only after the last call, because no start repeats a final fetch that a stop has interrupted.
        confirmedAsns.removeAll(lostAsns);
        settings.endLoss(confirmedAsns);
    }

    private static List<StoredNetwork> selectShared(
            List<StoredNetwork> networks, Identity identity, HostRecord partner) {
        return networks.stream()
                .filter(network -> listPartners(List.of(network), identity).contains(partner))
                .toList();
    }

    static List<StoredNetwork> readNetworks(RpcClient client) throws ExecutionException, InterruptedException {
        return waitForResponse(
                client.call(HostMethod.READ_NETWORKS, new byte[] {Messages.NETWORKS_VERSION}, Messages::readNetworks));
    }

    /** Returns the stored networks of which the host of {@code client} has a copy. */
    private static List<StoredNetwork> mergeCustomers(RpcClient client, NodeStore store)
            throws IOException, ExecutionException, InterruptedException {
        Map<Integer, StoredNetwork> copies =
                readNetworks(client).stream().collect(Collectors.toMap(StoredNetwork::asn, copy -> copy));
        List<StoredNetwork> merged = store.loadNetworks().stream()
                .filter(network -> copies.containsKey(network.asn())
                        && network.secrets()
                                        .findHostPosition(client.getReplica().fingerprint())
                                >= 0)
                .map(network -> network.withCustomerEdits(network.customerEdits()
                        .merge(copies.getOrDefault(network.asn(), network).customerEdits())))
                .toList();
        store.saveNetworks(merged);
        return merged;
    }

    /** See {@link PartnerCall#callPartner} and {@link LegacySettingsFetch#fetchSettings}. */
    private static Set<Integer> fetchSettings(
            RpcClient client,
            Identity identity,
            List<StoredNetwork> networks,
            boolean isMoved,
            SharedSettings settings,
            Set<Integer> confirmedAsns)
            throws IOException, ExecutionException, InterruptedException {
        List<StoredNetwork> shared = selectShared(networks, identity, client.getReplica());
        Set<Integer> asns = shared.stream().map(StoredNetwork::asn).collect(Collectors.toSet());
        byte[] response = waitForResponse(client.call(
                HostMethod.MERGE_SETTINGS,
                SharedSettings.encodeNetworks(Map.of()),
                input -> Binary.readFixed(input, input.readableBytes())));
        confirmedAsns.addAll(
                settings.mergeKeepingLoss(response, client.getReplica().fingerprint(), asns));
        return response.length > 0
                        || shared.isEmpty()
                        || LegacySettingsFetch.fetchSettings(client, identity, shared, isMoved, settings, confirmedAsns)
                ? Set.of()
                : asns;
    }

    static <T> T waitForResponse(CompletableFuture<T> response) throws ExecutionException, InterruptedException {
        return response.orTimeout(CALL_TIMEOUT_SECONDS, TimeUnit.SECONDS).get();
    }
}
