package org.hopproof.log.client;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.StateHasher;
import org.hopproof.log.wire.Method;
import org.hopproof.net.Binary;
import org.hopproof.net.HostRecord;
import org.hopproof.net.rpc.RpcClient;
import org.jspecify.annotations.Nullable;

/**
 * Binds a snapshot to its chain head, which covers only blocks: a second replica must have the same state digest at
 * that height. If no other replica responds, the snapshot is used. It is then checked again before the client uses
 * another replica, and beside each sync, which an unreachable replica must not delay. Once a replica has contradicted it, every sync fails until one confirms. Confined to the client's thread.
 */
final class SnapshotCheck {
    private final Function<HostRecord, RpcClient> connector;
    private @Nullable HostRecord unconfirmedSource;
    private @Nullable HostRecord lastServer;
    private boolean isContradicted;
    private int snapshotCount;
    private StateHasher hasher = new StateHasher();

    /** Whether the last check has ended and lacks the digest of a replica. */
    private boolean needsRetry;

    /** {@code connector} opens a new connection, whose futures complete on the client's thread. */
    SnapshotCheck(Function<HostRecord, RpcClient> connector) {
        this.connector = connector;
    }

    /** Returns whether a replica has contradicted the last snapshot, or none has confirmed it. */
    boolean isPending() {
        return unconfirmedSource != null;
    }

    boolean isContradicted() {
        return isContradicted;
    }

    /** Fails if {@code directory}, which results from a response of {@code server}, must not be used. */
    CompletableFuture<Void> checkDirectory(
            Directory directory, HostRecord server, boolean hasSnapshot, List<HostRecord> replicas) {
        boolean isDue = hasSnapshot || isContradicted || !server.equals(lastServer);
        lastServer = server;
        if (hasSnapshot) {
            unconfirmedSource = server;
            snapshotCount++;
        }
        HostRecord source = unconfirmedSource;
        if (source == null || !(isDue || needsRetry)) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> check = compareDigests(directory, source, replicas);
        return isDue ? check : CompletableFuture.completedFuture(null);
    }

    private CompletableFuture<Void> compareDigests(Directory directory, HostRecord source, List<HostRecord> replicas) {
        needsRetry = false;
        int snapshotNumber = snapshotCount;
        List<RpcClient> witnesses = replicas.stream()
                .filter(replica -> !replica.equals(source))
                .map(connector)
                .toList();
        byte[] expectedDigest = hasher.computeDigest(directory);
        byte[] request = Binary.encode(output -> output.writeLong(directory.getHeight()));
        CompletableFuture<Void> result = new CompletableFuture<>();
        CompletableFuture<?>[] responses = witnesses.stream()
                .map(witness -> witness.call(Method.READ_DIGEST, request, SnapshotCheck::readDigest)
                        .thenAccept(digest ->
                                recordResponse(snapshotNumber, Arrays.equals(digest, expectedDigest), result)))
                .toArray(CompletableFuture[]::new);
        CompletableFuture.allOf(responses).whenComplete((ignored, failure) -> {
            needsRetry = failure != null;
            if (isContradicted) {
                result.completeExceptionally(new IOException("the snapshot from replica " + source.address()
                        + " differs from the other replicas' state at " + directory.getHead()
                        + "; tell the federation operator, and restart this process if the failure persists"));
            } else {
                result.complete(null);
            }
        });
        return result.whenComplete((ignored, failure) -> witnesses.forEach(RpcClient::close));
    }

    private void recordResponse(int snapshotNumber, boolean isEqual, CompletableFuture<Void> result) {
        if (!result.isDone() && snapshotNumber == snapshotCount) {
            isContradicted = !isEqual;
            if (isEqual) {
                unconfirmedSource = null;
                hasher = new StateHasher();
                result.complete(null);
            }
        }
    }

    private static byte[] readDigest(ByteBuf input) {
        return Binary.readFixed(input, Sha256.LENGTH);
    }
}
