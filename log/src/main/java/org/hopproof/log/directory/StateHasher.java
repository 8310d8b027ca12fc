package org.hopproof.log.directory;

import org.hopproof.core.crypto.Sha256;
import org.hopproof.net.Binary;
import org.hopproof.net.HostRecord;
import org.jspecify.annotations.Nullable;

/**
 * Computes the state digest of a directory, which covers its chain head and all that the blocks have set. It keeps a
 * hash tree of the hosts and one of the networks, so a call hashes only what has changed since the last. Not thread-safe.
 */
public final class StateHasher {
    private final RowTree<HostTable.Row> hostTree = new RowTree<>(HostTable.Row::writeTo);
    private final RowTree<NetworkRecord> networkTree = new RowTree<>(NetworkRecord::writeTo);

    private @Nullable HostTable previousHosts;
    private HostTable.Row[] hostRows = {};

    @SuppressWarnings("ReferenceEquality")
    public byte[] computeDigest(Directory directory) {
        if (directory.hosts != previousHosts) {
            previousHosts = directory.hosts;
            hostRows = directory.hosts.copyRows();
        }
        return Sha256.hash(Binary.encode(output -> {
            directory.head.writeTo(output.writeInt(directory.replicaRevision));
            // Before its first change, the replica list comes from each process's own federation file.
            if (directory.replicaRevision > 0) {
                Binary.writeList(output, directory.federation.replicas(), HostRecord::writeTo);
            }
            hostTree.writeRoot(hostRows, output);
            directory.relays.writeTo(output);
            directory.shapes.writeTo(output);
            networkTree.writeRoot(directory.networks, output);
        }));
    }
}
