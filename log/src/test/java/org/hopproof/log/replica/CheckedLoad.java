package org.hopproof.log.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.hopproof.log.audit.LogHistory;
import org.hopproof.log.client.ForkException;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Directory;

/** Appends one listing after another, and checks that each read holds all that were acknowledged before it. */
final class CheckedLoad implements AutoCloseable {
    private final TestGroup group;
    private final AtomicBoolean isDone = new AtomicBoolean();
    private final AtomicInteger acknowledgedCount = new AtomicInteger();
    private final List<CompletableFuture<Void>> clients = new ArrayList<>();

    CheckedLoad(TestGroup group, RemoteLogClient writer) {
        this.group = group;
        startThread(() -> appendUntilDone(writer));
    }

    int getAcknowledgedCount() {
        return acknowledgedCount.get();
    }

    void startReader(RemoteLogClient reader) {
        startThread(() -> readUntilDone(reader));
    }

    private void startThread(Runnable client) {
        clients.add(CompletableFuture.runAsync(client, task -> new Thread(task).start()));
    }

    private void appendUntilDone(RemoteLogClient writer) {
        while (!isDone.get()) {
            writer.appendAll(group.createListing(acknowledgedCount.get() + 1))
                    .thenRun(acknowledgedCount::incrementAndGet)
                    .exceptionally(failure -> null)
                    .join();
        }
    }

    private void readUntilDone(RemoteLogClient reader) {
        Directory directory = Directory.createEmpty(reader.getFederation());
        while (!isDone.get()) {
            int expectedCount = acknowledgedCount.get();
            try {
                directory = reader.sync(directory).join();
                assertThat(directory.getSize()).isGreaterThanOrEqualTo(expectedCount);
            } catch (CompletionException e) {
                assertThat(e.getCause()).isNotInstanceOf(ForkException.class).hasMessageContaining("unavailable");
            }
        }
    }

    /** After {@link #close()}, checks that a replica serves every acknowledged listing and that its history passes an audit. */
    void assertComplete(int index) throws IOException {
        Directory directory = group.readFrom(index);
        assertThat(directory.getSize()).isGreaterThanOrEqualTo(acknowledgedCount.get());
        TestGroup.waitUntil(
                "the history is complete",
                () -> group.getReplica(index).getStatus().historyHeight() >= directory.getHeight());
        assertThat(LogHistory.load(group.getConfig(index).dataDirectory(), group.federation)
                        .getDirectory()
                        .getHead())
                .isEqualTo(directory.getHead());
    }

    /** Stops the clients, and fails if a read has broken the rule. */
    @Override
    public void close() {
        isDone.set(true);
        clients.forEach(CompletableFuture::join);
    }
}
