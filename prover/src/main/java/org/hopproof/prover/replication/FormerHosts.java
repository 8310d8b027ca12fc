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
import org.hopproof.log.directory.HostRecord;
import org.hopproof.log.wire.RpcClient;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.hopproof.prover.store.StoredNetwork;
import org.jspecify.annotations.Nullable;

/** Calls the hosts that a move stops, with the key in the {@link MoveFile}. Thread-safe. */
public final class FormerHosts implements AutoCloseable {
    private final Path keyFile;
    private final Map<HostRecord, RpcClient> clients = new HashMap<>();
    private volatile @Nullable Identity replacedIdentity;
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

    /** Call it once no network is moving. */
    public synchronized void deleteKey() throws IOException {
        if (replacedIdentity != null) {
            Files.deleteIfExists(keyFile);
            DurableFiles.syncPath(Objects.requireNonNull(keyFile.getParent()));
            replacedIdentity = null;
            close();
        }
    }

    @Override
    public synchronized void close() {
        if (transport != null) {
            transport.close();
            transport = null;
        }
    }
}
