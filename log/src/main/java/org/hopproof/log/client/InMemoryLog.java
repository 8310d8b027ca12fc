package org.hopproof.log.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.hopproof.log.directory.Admission;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.DirectoryEditor;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.Outcome;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.log.directory.VerifiedBatch;

/**
 * The log's state machine with its own federation key and without replication, for unit tests and JIT warm-up.
 * Thread-safe; its futures are complete when they are returned. Closing it has no effect, so hosts can share one.
 */
public final class InMemoryLog implements LogClient {
    private final SigningKey federationKey = SigningKey.generate();
    private final Federation federation = Federation.of(federationKey.getPublicKey(), List.of());
    private final List<Block> blocks = new ArrayList<>();
    private volatile Directory directory = Directory.createEmpty(federation);
    private volatile boolean isAvailable = true;

    public SigningKey getFederationKey() {
        return federationKey;
    }

    @Override
    public Federation getFederation() {
        return federation;
    }

    public Directory getDirectory() {
        return directory;
    }

    public synchronized List<Block> getBlocks() {
        return List.copyOf(blocks);
    }

    /** While {@code available} is false, every append and sync fails. */
    public void setAvailable(boolean available) {
        isAvailable = available;
    }

    /** Drops the blocks after {@code earlier}, as a forced recovery does. */
    public synchronized void rollBack(Directory earlier) {
        blocks.subList((int) earlier.getHeight(), blocks.size()).clear();
        directory = earlier;
    }

    public void listAsns(int... asns) {
        appendAll(Commands.listAsns(directory, federationKey, asns)).join();
    }

    public void admit(List<Admission> admissions) {
        appendAll(Commands.admit(directory, federationKey, admissions)).join();
    }

    @Override
    public CompletableFuture<List<Outcome>> append(List<Command> commands) {
        if (!isAvailable) {
            return createUnavailable();
        }
        VerifiedBatch batch = VerifiedBatch.verifyCommands(federation, commands, command -> null);
        return CompletableFuture.completedFuture(batch.mergeOutcomes(executeCommands(batch.getValidCommands())));
    }

    private synchronized List<Outcome> executeCommands(List<Command> commands) {
        DirectoryEditor editor = new DirectoryEditor(directory);
        DirectoryEditor.Execution execution = editor.executeCommands(commands);
        if (execution.block() != null) {
            blocks.add(execution.block());
        }
        directory = editor.build();
        return execution.outcomes();
    }

    @Override
    public CompletableFuture<Directory> sync(Directory known) {
        return isAvailable ? CompletableFuture.completedFuture(directory) : createUnavailable();
    }

    @Override
    public synchronized CompletableFuture<List<Block>> readBlocks(long height) {
        return isAvailable && height <= blocks.size()
                ? CompletableFuture.completedFuture(List.copyOf(blocks.subList((int) height - 1, blocks.size())))
                : createUnavailable();
    }

    private static <T> CompletableFuture<T> createUnavailable() {
        return CompletableFuture.failedFuture(new IOException("the log is unavailable"));
    }

    @Override
    public void close() {}
}
