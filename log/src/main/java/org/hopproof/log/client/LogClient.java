package org.hopproof.log.client;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.log.directory.Outcome;
import org.hopproof.net.Fingerprint;

/** Access to the log. Thread-safe. Futures may complete on an I/O thread, so their callbacks must not block. */
public interface LogClient extends AutoCloseable {
    Federation getFederation();

    /**
     * Appends any number of commands, in order, and returns one outcome for each. An accepted command is on the disks
     * of a majority of the replicas and is visible to every later {@link #sync}. If the future fails (with an {@link
     * IOException}), each command may or may not take effect, now or later; appending it again is safe.
     */
    CompletableFuture<List<Outcome>> append(List<Command> commands);

    /**
     * Reads the directory linearizably: the result holds every command that was acknowledged before this call. Only
     * the changes since {@code known} are transferred, and {@code known} itself is returned if there are none. The
     * future fails with an {@link IOException} if the log is unavailable or does not extend {@code known}.
     */
    CompletableFuture<Directory> sync(Directory known);

    /**
     * Like {@link #sync(Directory)}, for the syncs of a fixed schedule. Relays and the replicas' metrics see these, so
     * their times must not depend on writes.
     */
    default CompletableFuture<Directory> poll(Directory known) {
        return sync(known);
    }

    /**
     * Returns some of the blocks from {@code height} on, with their signatures. Fails with a {@link
     * MissingBlockException} only if every replica replies that it lacks that block.
     */
    CompletableFuture<List<Block>> readBlocks(long height);

    /** Returns this client's access to the registers. {@code key} must be the fingerprint of its TLS key, if it has one. */
    default RegisterClient getRegisterClient(Fingerprint key) {
        throw new UnsupportedOperationException("this log client has no registers");
    }

    /** Replaces the keys with which an unbound host asks for access. An ASN has several during a key rotation. */
    default void setHostedKeys(List<Map.Entry<Integer, NetworkKeys>> hostedKeys) {}

    /** Reads the whole directory linearizably. */
    default CompletableFuture<Directory> sync() {
        return sync(Directory.createEmpty(getFederation()));
    }

    /** Like {@link #append}, but fails with an {@link IOException} that gives the cause of the first rejection. */
    default CompletableFuture<Void> appendAll(List<Command> commands) {
        return append(commands)
                .thenCompose(outcomes -> outcomes.stream()
                        .filter(outcome -> !outcome.isAccepted())
                        .findFirst()
                        .map(outcome -> CompletableFuture.<Void>failedFuture(
                                new IOException("the log rejected a command: " + outcome.message())))
                        .orElseGet(() -> CompletableFuture.completedFuture(null)));
    }

    @Override
    void close();
}
