package org.hopproof.log.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.log.register.RegisterQuery;
import org.hopproof.log.register.RegisterRead;
import org.hopproof.log.register.RegisterSync;
import org.hopproof.log.register.Transaction;
import org.hopproof.log.register.TransactionOutcome;
import org.hopproof.log.register.TransactionOutcome.Status;
import org.hopproof.log.register.Writers;
import org.hopproof.log.wire.ReplicaStatus;
import org.hopproof.net.Address;
import org.hopproof.net.Environment;
import org.hopproof.net.Identity;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class RegisterServiceTest {
    private static final int NETWORK_COUNT = 200;

    private TestGroup group;
    private TestHost host;
    private Writers onlyHost;

    @BeforeEach
    void startGroup(@TempDir Path root) throws IOException {
        group = new TestGroup(root, 3);
        host = new TestHost(group, NETWORK_COUNT);
        onlyHost = Writers.of(host.identity.getFingerprint());
    }

    @AfterEach
    void stopGroup() {
        group.close();
    }

    private RemoteLogClient connectOtherMember(int replica) {
        NetworkKeys keys = NetworkKeys.generate();
        group.getOperator()
                .appendAll(Commands.admit(
                        group.readFrom(replica), group.federationKey, List.of(keys.createAdmission(64500))))
                .join();
        return group.registerClient(RemoteLogClient.createForHost(
                Federation.of(group.federation.publicKey(), group.getRecords(replica)),
                Identity.generate(),
                Map.of(64500, keys),
                Environment.SYSTEM));
    }

    @Test
    void everyReplicaServesAnAcknowledgedPrivateWriteAtOnce() {
        List<RemoteLogClient> readers =
                IntStream.range(0, 3).mapToObj(host::connectTo).toList();
        Directory directory = host.client.sync().join();
        for (int round = 0; round < 30; round++) {
            RegisterQuery previous = host.createQuery(1);
            host.writeRegisters(1, 1);
            RemoteLogClient reader = readers.get(round % 3);

            RegisterSync sync = reader.sync(directory, List.of(previous)).join();
            assertThat(sync.directory()).isSameAs(directory);
            assertThat(((RegisterRead.Present) sync.changes().get(1)).ciphertext())
                    .isEqualTo(host.acknowledged.get(1));
            assertThat(reader.sync(directory, List.of(host.createQuery(1)))
                            .join()
                            .changes())
                    .isEmpty();
        }
    }

    @Test
    void readOfMoreThanOneResponseReturnsEveryRegister() {
        host.submitAll(IntStream.rangeClosed(1, 20)
                .mapToObj(asn -> host.createTransaction(asn, Transaction.MAX_CIPHERTEXT_LENGTH, onlyHost))
                .toList());

        assertThat(host.findMismatches(0)).isEmpty();
    }

    @Test
    void listedKeyNeedsNoGrantOrBindingAndLosesAccessWithItsRemoval() {
        Identity recovery = Identity.generate();
        RemoteLogClient client = group.registerClient(
                RemoteLogClient.createForWriter(group.federation, recovery, 1, Environment.SYSTEM));
        assertThatThrownBy(client.sync()::join).hasMessageContaining("AS1 is not admitted with this key");
        host.submitAll(List.of(host.createTransaction(
                1, 2048, Writers.of(host.identity.getFingerprint(), recovery.getFingerprint()))));
        RegisterQuery known = host.createQuery(1);

        RegisterSync sync = client.sync(Directory.createEmpty(group.federation), List.of(new RegisterQuery(1, null)))
                .join();
        assertThat(sync.changes().get(1)).isInstanceOf(RegisterRead.Present.class);
        assertThat(client.submit(host.createTransaction(1, 2048, Writers.of(recovery.getFingerprint())))
                        .join()
                        .isAccepted())
                .isTrue();

        assertThat(host.client.sync(sync.directory(), List.of(known)).join().changes())
                .containsEntry(1, new RegisterRead.Denied());
        assertThat(host.client
                        .submit(host.createTransaction(1, 2048, onlyHost))
                        .join()
                        .status())
                .isEqualTo(Status.DENIED);
    }

    @Test
    void grantForAnotherKeyAndAnAlteredCommandAreRejected() {
        assertThat(connectOtherMember(0)
                        .submit(host.createTransaction(1, 2048, onlyHost))
                        .join())
                .isEqualTo(TransactionOutcome.BAD_SIGNATURE);
        Command commit = createCommit(host.client.sync().join(), 1);
        Command altered = new Command(commit.operation(), commit.signer(), new byte[SigningKey.SIGNATURE_LENGTH]);

        assertThat(host.client
                        .submit(host.createTransaction(1, 2048, onlyHost, altered))
                        .join())
                .isEqualTo(TransactionOutcome.BAD_SIGNATURE);
    }

    private Command createCommit(Directory directory, int asn) {
        return Commands.commit(directory, asn, host.keys, 1, NETWORK_COUNT, new byte[32]);
    }

    @Test
    void concurrentRequestsEachGetTheirOwnOutcome() {
        Directory directory = host.client.sync().join();
        List<RemoteLogClient> clients =
                IntStream.range(0, 3).mapToObj(host::connectTo).toList();
        clients.forEach(client -> client.sync(directory).join());
        // The commit of each odd ASN skips an epoch, and every fifth is part of a transaction.
        List<Command> commits = IntStream.rangeClosed(1, NETWORK_COUNT)
                .mapToObj(asn -> Commands.commit(directory, asn, host.keys, asn % 2 + 1, NETWORK_COUNT, new byte[32]))
                .toList();

        List<CompletableFuture<Boolean>> outcomes = IntStream.rangeClosed(1, NETWORK_COUNT)
                .mapToObj(asn -> asn % 5 == 0
                        ? clients.get(asn % 3)
                                .submit(host.createTransaction(asn, 2048, onlyHost, commits.get(asn - 1)))
                                .thenApply(TransactionOutcome::isAccepted)
                        : clients.get(asn % 3)
                                .append(List.of(commits.get(asn - 1)))
                                .thenApply(list -> list.get(0).isAccepted()))
                .toList();

        assertThat(outcomes.stream().map(CompletableFuture::join))
                .isEqualTo(IntStream.rangeClosed(1, NETWORK_COUNT)
                        .mapToObj(asn -> asn % 2 == 0)
                        .toList());
    }

    @Test
    void privateWritesChangeNothingThatAnotherMemberCanRead() throws IOException {
        Address metrics = group.enableMetrics(0);
        group.stop(0);
        group.start(0);
        RemoteLogClient other = connectOtherMember(0);
        RemoteLogClient writer = host.connectTo(0);
        host.writeRegisters(1, 1);
        RegisterQuery first = host.createQuery(1);
        Supplier<List<?>> observe = () -> {
            ReplicaStatus status = other.readStatus(group.records.get(0)).join();
            RegisterSync sync = other.sync(Directory.createEmpty(group.federation), List.of(first))
                    .join();
            return List.of(
                    status.lastLogIndex(),
                    sync.directory().getHead(),
                    sync.changes(),
                    other.submit(host.createTransaction(1, 2048, onlyHost)).join(),
                    ReplicaMetricsTest.readMetrics(metrics)
                            .lines()
                            .filter(line -> line.contains("replica_commands"))
                            .toList());
        };
        List<?> before = observe.get();

        TransactionOutcome outcome;
        do {
            Transaction transaction = host.createTransaction(1, Transaction.MAX_CIPHERTEXT_LENGTH, onlyHost);
            outcome = writer.submit(transaction).join();
            host.acknowledged.put(1, transaction.ciphertext());
        } while (outcome.isAccepted());

        assertThat(outcome.status()).isEqualTo(Status.LIMITED);
        assertThat(outcome.message()).contains("AS1 exceeds 1024 KiB per second");
        assertThat(observe.get()).isEqualTo(before);
        assertThat(group.getOperator().readStatus(group.records.get(0)).join().lastLogIndex())
                .isGreaterThan(30);
    }
}
