package org.hopproof.prover.replication;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.TaskGuard;
import org.hopproof.net.Transport;
import org.hopproof.net.rpc.RpcClient;
import org.hopproof.prover.store.StoredNetwork;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls the hosts that a move stops, with the key in the {@link MoveFile}. Thread-safe. */
public final class FormerHosts implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(FormerHosts.class);

    private final Path keyFile;
    private final Map<HostRecord, RpcClient> clients = new HashMap<>();
    private final CompletableFuture<Identity> moveEnd = new CompletableFuture<>();
    private volatile @Nullable Identity replacedIdentity;
    private @Nullable Thread settingsThread;
    private @Nullable Transport transport;

    public FormerHosts(Path dataDirectory) throws IOException {
        keyFile = dataDirectory.resolve(MoveFile.FILE_NAME);
        replacedIdentity = Files.exists(keyFile) ? Identity.load(keyFile) : null;
    }

    /** Returns the hosts of {@code network} that accept the replaced key; none unless a move is in progress. */
    public List<HostRecord> listHosts(StoredNetwork network) {
        Identity identity = replacedIdentity;
        return identity == null ? List.of() : MoveFile.listPartners(List.of(network), identity);
    }

    /** Returns whether the host whose key was replaced was the only one in sync. */
    public boolean wasOnlyHostInSync(StoredNetwork network) {
        Identity identity = replacedIdentity;
        return identity != null && network.inSyncSet().hosts().equals(Set.of(identity.getFingerprint()));
    }

    /** {@code host} must be one of {@link #listHosts}. */
    public synchronized CompletableFuture<StoredNetwork> fetchCopy(HostRecord host, int asn) {
        Transport open = transport == null ? new Transport("move", 1, Transport.Interceptor.NONE) : transport;
        transport = open;
        RpcClient client = clients.computeIfAbsent(
                host, key -> new RpcClient(open, Objects.requireNonNull(replacedIdentity), key, null));
        return PartnerLink.fetchCopy(client, asn).orTimeout(MoveFile.CALL_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    /**
     * Once the move has ended, fetches the former hosts' enforcement settings again, in the background. Those hosts took
     * changes until then, and may have been unreachable at the start. Call it once.
     *
     * @param movedNetworks returns them as they were before the move, with their hosts
     */
    public void scheduleSettingsFetch(Replicator.Settings replication, Supplier<List<StoredNetwork>> movedNetworks) {
        moveEnd.thenAccept(identity -> startSettingsThread(() -> {
            replication.sharedSettings().clearAcceptedLosses();
            try {
                MoveFile.fetchFinalSettings(
                        identity, movedNetworks.get(), replication.interceptor(), replication.sharedSettings());
            } catch (IOException | RuntimeException e) {
                LOGGER.warn("cannot merge the enforcement settings of the former hosts: {}", e.getMessage());
            } catch (InterruptedException e) {
                LOGGER.debug("the host stops before it has the enforcement settings of the former hosts");
            }
        }));
    }

    private synchronized void startSettingsThread(Runnable task) {
        settingsThread = TaskGuard.createThread("move-settings", task);
        settingsThread.start();
    }

    /** Call it once no network is moving. */
    public synchronized void deleteKey() throws IOException {
        if (replacedIdentity != null) {
            Files.deleteIfExists(keyFile);
            DurableFiles.syncPath(Objects.requireNonNull(keyFile.getParent()));
            moveEnd.complete(replacedIdentity);
            replacedIdentity = null;
            closeTransport();
        }
    }

    @Override
    public synchronized void close() {
        closeTransport();
        if (settingsThread != null) {
            settingsThread.interrupt();
            try {
                settingsThread.join();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private void closeTransport() {
        if (transport != null) {
            transport.close();
            transport = null;
        }
    }
}
