package org.hopproof.lab.bench.federation;

import io.netty.channel.EventLoop;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.client.LogView;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.log.head.DirectoryBuilder;
import org.hopproof.log.register.CiphertextHash;
import org.hopproof.log.register.RegisterQuery;
import org.hopproof.log.register.RegisterRead;
import org.hopproof.log.register.RegisterSync;
import org.hopproof.log.register.Transaction;
import org.hopproof.log.register.Writers;
import org.hopproof.log.wire.SessionGrant;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The host of one network, as far as the log can tell: its own keys, register and log client, and a mirror's schedule. It has
 * no links, prover or verifier. After {@link #start} it is confined to its event loop.
 */
final class SyncingHost {
    private static final Logger LOGGER = LoggerFactory.getLogger(SyncingHost.class);

    /** A record of the smallest size class, with its wrapped keys. */
    private static final int CIPHERTEXT_LENGTH = 2560;

    final int asn;
    final NetworkKeys keys = NetworkKeys.generate();
    final EventLoop eventLoop;

    private final Identity identity = Identity.generate();
    private final Transport transport;
    private final CompletableFuture<Void> firstSync = new CompletableFuture<>();
    private @Nullable RemoteLogClient client;
    private Directory directory;

    /** The register's hash in the log, and the one that this host has fetched or written. */
    private @Nullable CiphertextHash writtenHash;

    private @Nullable CiphertextHash knownHash;
    private int writtenEpoch = 1;
    private boolean isBusy;
    private boolean isPollDue;
    private long freshNanos;
    private long syncCount;
    private long failedSyncCount;
    private long writeCount;
    private long failedWriteCount;
    private long wrongCount;
    private long maxAgeNanos;

    /** {@code transport} has one event loop. */
    SyncingHost(int asn, Directory listing, Transport transport) {
        this.asn = asn;
        this.transport = transport;
        directory = listing;
        eventLoop = transport.getNextEventLoop();
    }

    Command createBinding(Directory current) {
        return Commands.bindHost(current, asn, keys, identity.getFingerprint(), null);
    }

    /** Spreads the hosts evenly over all pairs of relays. */
    Command createRoute(Directory current) {
        int relayCount = current.getRelayCount();
        int first = asn % relayCount;
        int second = (first + 1 + asn / relayCount % (relayCount - 1)) % relayCount;
        HostRoute route = new HostRoute(createRandomBytes(HostRoute.MESSAGE_KEY_LENGTH), new int[] {first, second});
        return Commands.setHostRoute(current, asn, keys, identity.getFingerprint(), route);
    }

    /** Returns the first register, for {@code sender} to submit, so that this host has not yet connected. */
    Transaction createFirstWrite(Directory current, Fingerprint sender) {
        Transaction transaction = new Transaction(
                asn,
                null,
                Writers.of(identity.getFingerprint(), sender),
                createRandomBytes(CIPHERTEXT_LENGTH),
                List.of(),
                SessionGrant.sign(current.getFederation(), asn, keys.getSigner(), sender));
        writtenHash = transaction.computeHash();
        return transaction;
    }

    Command createCommit(Directory current, int epoch) {
        return Commands.commit(current, asn, keys, epoch, current.getSize(), createRandomBytes(32));
    }

    private static byte[] createRandomBytes(int length) {
        byte[] bytes = new byte[length];
        ThreadLocalRandom.current().nextBytes(bytes);
        return bytes;
    }

    /** Fetches the register and the changes since {@code saved}, and then polls. The future completes with the first sync. */
    CompletableFuture<Void> start(Directory saved, DirectoryBuilder builder, int hostCount) {
        eventLoop.execute(() -> {
            directory = saved;
            client = RemoteLogClient.createOnTransport(saved.getFederation(), identity, asn, keys, transport, builder);
            long intervalMillis = LogMirror.getIntervalMillis(hostCount);
            sendSync(true);
            eventLoop.scheduleAtFixedRate(
                    () -> sendSync(true),
                    intervalMillis / 2 + ThreadLocalRandom.current().nextLong(intervalMillis),
                    intervalMillis,
                    TimeUnit.MILLISECONDS);
        });
        return firstSync;
    }

    private void sendSync(boolean isPeriodic) {
        if (isBusy) {
            isPollDue = true;
            return;
        }
        isBusy = true;
        long sendNanos = System.nanoTime();
        List<RegisterQuery> queries = List.of(new RegisterQuery(asn, knownHash));
        RemoteLogClient log = Objects.requireNonNull(client);
        (isPeriodic ? log.poll(directory, queries) : log.sync(directory, queries))
                .whenCompleteAsync(
                        (sync, failure) -> {
                            if (failure == null) {
                                recordSync(sync, sendNanos);
                            } else {
                                failedSyncCount++;
                                LOGGER.warn("a sync failed: {}", failure.getMessage());
                            }
                            endRequest();
                        },
                        eventLoop);
    }

    private void endRequest() {
        isBusy = false;
        if (isPollDue) {
            isPollDue = false;
            sendSync(true);
        }
    }

    private void recordSync(RegisterSync sync, long sendNanos) {
        directory = sync.directory();
        if (sync.changes().get(asn) instanceof RegisterRead.Present present) {
            knownHash = CiphertextHash.of(asn, present.ciphertext());
        }
        // A write without an acknowledgement may or may not have taken effect.
        boolean isRight = directory.getLastEpoch(directory.findIndex(asn)) >= writtenEpoch
                && (writtenHash == null || writtenHash.equals(knownHash));
        wrongCount += isRight ? 0 : 1;
        syncCount++;
        updateMaxAge();
        freshNanos = sendNanos;
        firstSync.complete(null);
    }

    private void updateMaxAge() {
        maxAgeNanos = firstSync.isDone() ? Math.max(maxAgeNanos, System.nanoTime() - freshNanos) : 0;
    }

    /** Commits the next epoch and syncs. Returns false if the host is in another request. */
    boolean tryCommit() {
        if (isBusy) {
            return false;
        }
        isBusy = true;
        int epoch = directory.getLastEpoch(directory.findIndex(asn)) + 1;
        Transaction transaction = new Transaction(
                asn,
                knownHash,
                Writers.of(identity.getFingerprint()),
                createRandomBytes(CIPHERTEXT_LENGTH),
                List.of(createCommit(directory, epoch)),
                null);
        Objects.requireNonNull(client)
                .submit(transaction)
                .whenCompleteAsync(
                        (outcome, failure) -> {
                            if (failure == null && outcome.isAccepted()) {
                                writeCount++;
                                writtenEpoch = epoch;
                                knownHash = transaction.computeHash();
                                writtenHash = knownHash;
                            } else {
                                failedWriteCount++;
                                writtenHash = null;
                            }
                            isBusy = false;
                            sendSync(false);
                        },
                        eventLoop);
        return true;
    }

    /** Returns the counts since the last call, without bytes. */
    SyncCounts takeCounts(long expectedHeight) {
        updateMaxAge();
        long maxAgeMillis = TimeUnit.NANOSECONDS.toMillis(maxAgeNanos);
        SyncCounts counts = new SyncCounts(
                syncCount,
                failedSyncCount,
                writeCount,
                failedWriteCount,
                maxAgeMillis,
                maxAgeMillis >= LogView.USABLE_MILLIS ? 1 : 0,
                wrongCount,
                directory.getHeight() < expectedHeight ? 1 : 0,
                0,
                0,
                0);
        syncCount = 0;
        failedSyncCount = 0;
        writeCount = 0;
        failedWriteCount = 0;
        wrongCount = 0;
        maxAgeNanos = 0;
        return counts;
    }
}
