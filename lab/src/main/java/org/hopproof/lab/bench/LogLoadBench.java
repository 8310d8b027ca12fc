package org.hopproof.lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Admission;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.log.register.CiphertextHash;
import org.hopproof.log.register.RegisterQuery;
import org.hopproof.log.register.RegisterRead;
import org.hopproof.log.register.Transaction;
import org.hopproof.log.register.Writers;
import org.hopproof.log.storage.CiphertextStore;
import org.hopproof.log.wire.SessionGrant;
import org.hopproof.net.Address;
import org.hopproof.net.Binary;
import org.hopproof.net.Environment;
import org.hopproof.net.FileTrees;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.jspecify.annotations.Nullable;

/**
 * Loads the log alone with single changes, in a directory that has one host for each network. A few real clients send
 * for all networks, open loop, and none of them syncs. The listed hosts and relays do not exist, and all networks share
 * one signing key; signing is not timed. Not thread-safe.
 */
public final class LogLoadBench implements AutoCloseable {
    /** A record of the smallest size class, with its wrapped keys. */
    private static final int CIPHERTEXT_LENGTH = 2560;

    private static final int CLIENT_COUNT = 64;
    private static final int HOSTS_PER_RELAY = 500;
    private static final int WARM_UP_SECONDS = 3;
    private static final int CREATION_BATCH_COUNT = 4096;
    private static final int READY_TIMEOUT_SECONDS = 300;

    /** Latencies count from the scheduled time, to the acknowledgement or the failure. */
    public record Load(
            double acknowledgedPerSecond,
            int failedCount,
            long blockCount,
            double p50Millis,
            double p99Millis,
            double maxMillis) {}

    /**
     * @param commits plain commits
     * @param transactions commits that also replace the network's register
     * @param catchUpSeconds until a replica on an empty disk is ready
     * @param wrongCount the registers that this replica then serves with other bytes than were acknowledged
     */
    public record Report(
            int networkCount,
            int rate,
            Load commits,
            double creationSeconds,
            Load transactions,
            double catchUpSeconds,
            double restartSeconds,
            long storeBytes,
            int wrongCount) {}

    private final LocalReplicas replicas;
    private final RemoteLogClient operator;
    private final NetworkKeys keys = NetworkKeys.generate();
    private final List<Identity> identities =
            Stream.generate(Identity::generate).limit(CLIENT_COUNT).toList();
    private final List<RemoteLogClient> clients = new ArrayList<>();

    /** By network index; the ASN is the index plus 1, and the client is the index modulo {@link #CLIENT_COUNT}. */
    private final @Nullable CiphertextHash[] hashes;

    private Directory directory;

    public LogLoadBench(Path dataDirectory, int networkCount) throws IOException {
        replicas = new LocalReplicas(dataDirectory, 3);
        operator = RemoteLogClient.createForOperator(replicas.federation, replicas.federationKey, Environment.SYSTEM);
        hashes = new CiphertextHash[networkCount];
        directory = Directory.createEmpty(replicas.federation);
    }

    /** Offers {@code rate} changes a second for {@code seconds} in each phase, after a warm-up at the same rate. */
    public Report runPhases(int rate, int seconds) throws IOException, InterruptedException {
        fillDirectory();
        offerLoad(rate, WARM_UP_SECONDS, this::prepareCommit);
        Load commits = offerLoad(rate, seconds, this::prepareCommit);
        double creationSeconds = createRegisters();
        offerLoad(rate, WARM_UP_SECONDS, this::prepareTransaction);
        Load transactions = offerLoad(rate, seconds, this::prepareTransaction);
        int follower = (replicas.findLeader() + 1) % 3;
        double catchUpSeconds = restartReplica(follower, true);
        double restartSeconds = restartReplica(follower, false);
        Path store = replicas.getDataDirectory(follower).resolve(CiphertextStore.FILE_NAME);
        return new Report(
                hashes.length,
                rate,
                commits,
                creationSeconds,
                transactions,
                catchUpSeconds,
                restartSeconds,
                Files.exists(store) ? Files.size(store) : 0,
                countWrongRegisters(follower));
    }

    private static HostRecord createUnusedHost(int number) {
        return new HostRecord(
                new Address("127.0.0.1", 1),
                Fingerprint.fromBytes(Sha256.hash(Binary.encode(output -> output.writeInt(number)))));
    }

    private void fillDirectory() {
        Admission shared = keys.createAdmission(1);
        appendAsOperator(Commands.admit(
                directory,
                replicas.federationKey,
                IntStream.rangeClosed(1, hashes.length)
                        .mapToObj(asn -> new Admission(asn, shared.signingKey(), shared.agreementKey()))
                        .toList()));
        appendAsOperator(List.of(Commands.addRelays(
                directory,
                replicas.federationKey,
                IntStream.rangeClosed(1, 1 + hashes.length / HOSTS_PER_RELAY)
                        .mapToObj(number -> createUnusedHost(-number))
                        .toList())));
        appendAsOperator(IntStream.rangeClosed(1, hashes.length)
                .parallel()
                .mapToObj(asn -> Commands.bindHost(directory, asn, keys, createUnusedHost(asn)))
                .toList());
        for (int index = 0; index < CLIENT_COUNT; index++) {
            clients.add(connectClient(replicas.federation, index));
        }
    }

    private RemoteLogClient connectClient(Federation federation, int index) {
        return RemoteLogClient.createForHost(
                federation, identities.get(index), Map.of(index + 1, keys), Environment.SYSTEM);
    }

    private void appendAsOperator(List<Command> commands) {
        operator.appendAll(commands).join();
        directory = operator.sync(directory).join();
    }

    private Command createCommit(int index) {
        return Commands.commit(
                directory, index + 1, keys, directory.getLastEpoch(index) + 1, hashes.length, new byte[32]);
    }

    private Supplier<CompletableFuture<?>> prepareCommit(int index) {
        List<Command> commands = List.of(createCommit(index));
        return () -> clients.get(index % CLIENT_COUNT).appendAll(commands);
    }

    private Supplier<CompletableFuture<?>> prepareTransaction(int index) {
        List<Command> commands = List.of(createCommit(index));
        return () -> writeRegister(index, commands, null);
    }

    private CompletableFuture<?> writeRegister(int index, List<Command> commands, @Nullable SessionGrant grant) {
        byte[] ciphertext = new byte[CIPHERTEXT_LENGTH];
        ThreadLocalRandom.current().nextBytes(ciphertext);
        Writers writers = Writers.of(identities.get(index % CLIENT_COUNT).getFingerprint());
        Transaction transaction = new Transaction(index + 1, hashes[index], writers, ciphertext, commands, grant);
        return clients.get(index % CLIENT_COUNT).submit(transaction).thenAccept(outcome -> {
            if (!outcome.isAccepted()) {
                throw new IllegalStateException(outcome.message());
            }
            hashes[index] = transaction.computeHash();
        });
    }

    /** Each change is of another network, in random order. */
    private Load offerLoad(int rate, int seconds, IntFunction<Supplier<CompletableFuture<?>>> prepareChange) {
        List<Integer> indexes =
                new ArrayList<>(IntStream.range(0, hashes.length).boxed().toList());
        Collections.shuffle(indexes);
        List<Supplier<CompletableFuture<?>>> changes =
                indexes.subList(0, Math.min(hashes.length, rate * seconds)).parallelStream()
                        .map(prepareChange::apply)
                        .toList();
        AtomicInteger failedCount = new AtomicInteger();
        List<CompletableFuture<Double>> latencies = new ArrayList<>();
        long startNanos = System.nanoTime();
        for (Supplier<CompletableFuture<?>> change : changes) {
            long dueNanos = startNanos + TimeUnit.SECONDS.toNanos(latencies.size()) / rate;
            while (System.nanoTime() - dueNanos < 0) {
                LockSupport.parkNanos(dueNanos - System.nanoTime());
            }
            latencies.add(change.get().handle((ignored, failure) -> {
                if (failure != null) {
                    failedCount.incrementAndGet();
                }
                return (System.nanoTime() - dueNanos) / 1e6;
            }));
        }
        double[] millis =
                latencies.stream().mapToDouble(CompletableFuture::join).sorted().toArray();
        double elapsedSeconds = getSecondsSince(startNanos);

        long previousHeight = directory.getHeight();
        directory = operator.sync(directory).join();
        return new Load(
                (millis.length - failedCount.get()) / elapsedSeconds,
                failedCount.get(),
                directory.getHeight() - previousHeight,
                millis[millis.length / 2],
                millis[millis.length * 99 / 100],
                millis[millis.length - 1]);
    }

    private static double getSecondsSince(long startNanos) {
        return (System.nanoTime() - startNanos) / 1e9;
    }

    /** Writes in batches, which bounds the memory of the waiting ciphertexts. */
    private double createRegisters() {
        List<SessionGrant> grants = identities.stream()
                .map(identity -> SessionGrant.sign(replicas.federation, 1, keys.getSigner(), identity.getFingerprint()))
                .toList();
        long startNanos = System.nanoTime();
        for (int start = 0; start < hashes.length; start += CREATION_BATCH_COUNT) {
            IntStream.range(start, Math.min(hashes.length, start + CREATION_BATCH_COUNT))
                    .mapToObj(index -> writeRegister(index, List.of(), grants.get(index % CLIENT_COUNT)))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        return getSecondsSince(startNanos);
    }

    private double restartReplica(int index, boolean isDiskEmpty) throws IOException, InterruptedException {
        replicas.getReplica(index).close();
        if (isDiskEmpty) {
            FileTrees.delete(replicas.getDataDirectory(index));
        }
        long startNanos = System.nanoTime();
        replicas.restartReplica(index);
        while (!replicas.getReplica(index).isReady()) {
            if (replicas.getReplica(index).whenStopped().isDone()
                    || getSecondsSince(startNanos) > READY_TIMEOUT_SECONDS) {
                throw new IOException(
                        "replica " + index + " has stopped, or is not ready after " + READY_TIMEOUT_SECONDS + " s");
            }
            TimeUnit.MILLISECONDS.sleep(20);
        }
        return getSecondsSince(startNanos);
    }

    private int countWrongRegisters(int replica) {
        int wrongCount = 0;
        for (int clientIndex = 0; clientIndex < CLIENT_COUNT; clientIndex++) {
            List<RegisterQuery> queries = IntStream.iterate(
                            clientIndex, index -> index < hashes.length, index -> index + CLIENT_COUNT)
                    .mapToObj(index -> new RegisterQuery(index + 1, null))
                    .toList();
            try (RemoteLogClient client = connectClient(replicas.getFederationWith(replica), clientIndex)) {
                Map<Integer, RegisterRead> reads =
                        client.sync(directory, queries).join().changes();
                for (RegisterQuery query : queries) {
                    boolean isRight = reads.get(query.asn()) instanceof RegisterRead.Present present
                            && CiphertextHash.of(query.asn(), present.ciphertext())
                                    .equals(hashes[query.asn() - 1]);
                    wrongCount += isRight ? 0 : 1;
                }
            }
        }
        return wrongCount;
    }

    @Override
    public void close() {
        clients.forEach(RemoteLogClient::close);
        operator.close();
        replicas.close();
    }
}
