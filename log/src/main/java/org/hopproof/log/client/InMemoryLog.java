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
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.Outcome;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.log.directory.VerifiedBatch;
import org.hopproof.log.register.LogEditor;
import org.hopproof.log.register.LogRequest;
import org.hopproof.log.register.LogState;
import org.hopproof.log.register.RegisterLog;
import org.hopproof.log.register.RegisterQuery;
import org.hopproof.log.register.RegisterSync;
import org.hopproof.log.register.Transaction;
import org.hopproof.log.register.TransactionOutcome;
import org.hopproof.net.Fingerprint;

/**
 * The log's state machine with its own federation key and without replication, for unit tests and JIT warm-up.
 * Thread-safe; its futures are complete when they are returned. Closing it has no effect, so hosts can share one.
 */
public final class InMemoryLog implements LogClient {
    private final SigningKey federationKey = SigningKey.generate();
    private final Federation federation = Federation.of(federationKey.getPublicKey(), List.of());
    private final List<Block> blocks = new ArrayList<>();
    private final RegisterLog log = new RegisterLog(federation);
    private volatile boolean isAvailable = true;

    public SigningKey getFederationKey() {
        return federationKey;
    }

    @Override
    public Federation getFederation() {
        return federation;
    }

    public Directory getDirectory() {
        return getState().directory();
    }

    public synchronized LogState getState() {
        return log.getState();
    }

    public synchronized List<Block> getBlocks() {
        return List.copyOf(blocks);
    }

    /** While {@code available} is false, every append and sync fails. */
    public void setAvailable(boolean available) {
        isAvailable = available;
    }

    /** Drops the blocks after {@code earlier}, as a forced recovery does. The registers stay. */
    public synchronized void rollBack(Directory earlier) {
        rollBack(new LogState(earlier, log.getState().registers()));
    }

    public synchronized void rollBack(LogState earlier) {
        blocks.subList((int) earlier.directory().getHeight(), blocks.size()).clear();
        log.rollBack(earlier);
    }

    public void listAsns(int... asns) {
        appendAll(Commands.listAsns(getDirectory(), federationKey, asns)).join();
    }

    public void admit(List<Admission> admissions) {
        appendAll(Commands.admit(getDirectory(), federationKey, admissions)).join();
    }

    @Override
    public CompletableFuture<List<Outcome>> append(List<Command> commands) {
        if (!isAvailable) {
            return createUnavailable();
        }
        VerifiedBatch batch = VerifiedBatch.verifyCommands(federation, commands, command -> null);
        return CompletableFuture.completedFuture(batch.mergeOutcomes(executeCommands(batch.getValidCommands())));
    }

    private List<Outcome> executeCommands(List<Command> commands) {
        return ((LogRequest.AppendResult) executeRequest(new LogRequest.Append(commands))).outcomes();
    }

    private synchronized LogRequest.Result executeRequest(LogRequest request) {
        LogEditor.Execution execution = log.executeEntry(List.of(request));
        if (execution.block() != null) {
            blocks.add(execution.block());
        }
        return execution.results().get(0);
    }

    /** Returns the access to the registers that a connection with the TLS key {@code key} has. */
    public RegisterClient connect(Fingerprint key) {
        return new RegisterClient() {
            @Override
            public CompletableFuture<TransactionOutcome> submit(Transaction transaction) {
                return isAvailable
                        ? CompletableFuture.completedFuture(executeTransaction(key, transaction))
                        : createUnavailable();
            }

            @Override
            public CompletableFuture<RegisterSync> sync(Directory known, List<RegisterQuery> queries) {
                return isAvailable
                        ? CompletableFuture.completedFuture(readRegisters(key, queries))
                        : createUnavailable();
            }
        };
    }

    @Override
    public RegisterClient getRegisterClient(Fingerprint key) {
        return connect(key);
    }

    private TransactionOutcome executeTransaction(Fingerprint sender, Transaction transaction) {
        return transaction.hasValidSignatures(federation, sender)
                ? ((LogRequest.WriteResult) executeRequest(new LogRequest.Write(sender, transaction))).outcome()
                : TransactionOutcome.BAD_SIGNATURE;
    }

    private synchronized RegisterSync readRegisters(Fingerprint reader, List<RegisterQuery> queries) {
        return log.sync(reader, queries);
    }

    @Override
    public CompletableFuture<Directory> sync(Directory known) {
        return isAvailable ? CompletableFuture.completedFuture(getDirectory()) : createUnavailable();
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
