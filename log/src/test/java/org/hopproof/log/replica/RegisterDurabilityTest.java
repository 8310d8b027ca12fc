package org.hopproof.log.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.log.register.CiphertextHash;
import org.hopproof.log.register.LogRequest;
import org.hopproof.log.register.RegisterQuery;
import org.hopproof.log.register.RegisterRead;
import org.hopproof.log.register.Transaction;
import org.hopproof.log.register.Writers;
import org.hopproof.log.storage.CiphertextStore;
import org.hopproof.log.storage.RaftFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Snapshots are frequent, so most ciphertexts are only in the stores, and the latest only in the Raft logs. */
@Execution(ExecutionMode.CONCURRENT)
class RegisterDurabilityTest {
    private static final int NETWORK_COUNT = 50;

    private TestGroup group;
    private TestHost host;

    @BeforeEach
    void writeRegisters(@TempDir Path root) throws IOException {
        group = new TestGroup(
                root, 3, new LogReplica.Internals(16, RecoveryRule::decideSafely, RaftFile.Syncer.FDATASYNC));
        host = new TestHost(group, NETWORK_COUNT);
        host.writeRegisters(1, NETWORK_COUNT);
    }

    @AfterEach
    void stopGroup() {
        group.close();
    }

    private void stopAll() {
        IntStream.range(0, 3).forEach(group::readFrom);
        group.stop(0, 1, 2);
    }

    private Path getStoreFile(int index) {
        return group.getConfig(index).dataDirectory().resolve(CiphertextStore.FILE_NAME);
    }

    /** Completes with the count of the ciphertexts that the replica lacks when it reaches {@code index}. */
    private static CompletableFuture<Integer> countMissingAtIndex(LogReplica replica, long index) {
        return replica.feed
                .waitForIndex(index)
                .thenApply(ignored -> replica.ciphertexts.listMissing().size());
    }

    @Test
    void registersSurviveARebootOfAllReplicas() throws IOException {
        stopAll();
        group.reboot(0, 1, 2);
        group.start(0, 1, 2);

        IntStream.range(0, 3)
                .forEach(index -> assertThat(host.findMismatches(index)).isEmpty());
    }

    @Test
    void laggingFollowerStoresTheCiphertextsBeforeItInstallsASnapshot() throws Exception {
        group.readFrom(2);
        group.cutLinks(2, 0, 1);
        host.writeRegisters(1, NETWORK_COUNT);
        LogReplica follower = group.getReplica(2);
        CompletableFuture<Integer> missingCount = countMissingAtIndex(follower, follower.feed.getAppliedIndex() + 20);
        group.healLinks();

        assertThat(missingCount.get(90, TimeUnit.SECONDS)).isZero();
        assertThat(host.findMismatches(2)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oldOrEmptyDiskStoresTheCiphertextsBeforeItVotes(boolean isEmpty) throws Exception {
        group.stop(2);
        group.saveDisk(2);
        group.start(2);
        host.writeRegisters(1, NETWORK_COUNT);
        group.readFrom(2);
        group.stop(2);
        if (isEmpty) {
            group.eraseDisk(2);
        } else {
            group.restoreDisk(2);
        }
        group.cutLinks(2, 0, 1);
        group.start(2);
        CompletableFuture<Integer> missingCount = countMissingAtIndex(group.getReplica(2), 1);
        group.healLinks();

        assertThat(missingCount.get(90, TimeUnit.SECONDS)).isZero();
        assertThat(host.findMismatches(2)).isEmpty();
    }

    @Test
    void lostStoreIsFetchedAgainFromTheOtherReplicas() throws IOException {
        stopAll();
        Files.delete(getStoreFile(0));
        Files.writeString(getStoreFile(1), "not a database, but long enough for a header");
        group.start(0, 1, 2);

        for (int index : List.of(0, 1)) {
            TestGroup.waitUntil(
                    "replica " + index + " has every ciphertext",
                    () -> host.findMismatches(index).isEmpty());
        }
    }

    @Test
    void ciphertextThatEveryReplicaHasLostFailsOnlyItsRegisterUntilAWriterRestoresIt() throws IOException {
        stopAll();
        byte[] lost = host.acknowledged.get(1);
        for (int index = 0; index < 3; index++) {
            byte[] content = Files.readAllBytes(getStoreFile(index));
            content[ByteBufUtil.indexOf(Unpooled.wrappedBuffer(lost, 0, 32), Unpooled.wrappedBuffer(content))] ^= 1;
            Files.write(getStoreFile(index), content);
        }
        group.start(0, 1, 2);
        CiphertextHash hash = CiphertextHash.of(1, lost);
        for (int index = 0; index < 3; index++) {
            assertThat(host.findMismatches(index)).containsExactly(1);
            assertThat(host.readRegistersFrom(index)).containsEntry(1, new RegisterRead.Unreadable(hash));
            assertThat(group.getReplica(index).ciphertextFetcher.listMissing()).hasSize(1);
        }
        List<RegisterQuery> current =
                host.acknowledged.keySet().stream().map(host::createQuery).toList();
        Directory known = group.readFrom(0);
        TestGroup.waitUntil(
                "a host with the current hashes is told",
                () -> host.client
                        .sync(known, current)
                        .join()
                        .changes()
                        .equals(Map.of(1, new RegisterRead.Unreadable(hash))));

        host.submitAll(
                List.of(new Transaction(1, hash, Writers.of(host.identity.getFingerprint()), lost, List.of(), null)));

        IntStream.range(0, 3)
                .forEach(index -> assertThat(host.findMismatches(index)).isEmpty());
    }

    @Test
    void replacedCiphertextIsDeletedByLaterSnapshotsAndNoOtherIs() {
        CiphertextHash replaced = host.createQuery(1).knownHash();

        TestGroup.waitUntil("every replica has deleted it", () -> {
            host.writeRegisters(1, 5);
            return IntStream.range(0, 3)
                    .allMatch(index -> group.getReplica(index).ciphertexts.findCiphertext(1, replaced) == null);
        });

        IntStream.range(0, 3)
                .forEach(index -> assertThat(host.findMismatches(index)).isEmpty());
    }

    @Test
    void forcedRecoveryKeepsTheRegistersOfTheSnapshotAndOfTheEntries() throws IOException {
        stopAll();
        group.eraseDisk(1);
        group.eraseDisk(2);
        // Its ciphertext is only in the Raft log, as after a crash before the store's flush.
        Transaction last = host.createTransaction(1, 2048, Writers.of(host.identity.getFingerprint()));
        host.acknowledged.put(1, last.ciphertext());
        group.editImage(
                0,
                image -> RaftImages.appendRequest(image, new LogRequest.Write(host.identity.getFingerprint(), last)));

        ForcedRecovery.forceRecovery(group.getConfig(0), group.federationKey);
        group.start(0, 1, 2);

        IntStream.range(0, 3)
                .forEach(index -> assertThat(host.findMismatches(index)).isEmpty());
    }

    /** The history has the rotation but not its ciphertext, so the register stays at the previous one. */
    @Test
    void forcedRecoveryFromALongerHistoryKeepsTheRegistersOfTheRaftLog() throws IOException {
        group.readFrom(0);
        group.stop(0);
        Path raftFile = group.getConfig(0).dataDirectory().resolve(RaftFile.FILE_NAME);
        byte[] earlierRaftFile = Files.readAllBytes(raftFile);
        group.start(0);
        NetworkKeys rotated = NetworkKeys.generate();
        Command rotation = Commands.rotateKeys(group.readFrom(0), 2, host.keys, rotated);
        assertThat(host.client
                        .submit(host.createTransaction(2, 2048, Writers.of(host.identity.getFingerprint()), rotation))
                        .join()
                        .isAccepted())
                .isTrue();
        stopAll();
        Files.write(raftFile, earlierRaftFile);
        group.eraseDisk(1);
        group.eraseDisk(2);

        ForcedRecovery.forceRecovery(group.getConfig(0), group.federationKey);
        group.start(0, 1, 2);

        assertThat(group.readFrom(1).isCurrentKey(2, rotated.getSigningKey())).isTrue();
        assertThat(host.findMismatches(1)).isEmpty();
        assertThat(group.getReplica(1)
                        .feed
                        .getState()
                        .registers()
                        .findRegister(2)
                        .signingKey())
                .isEqualTo(rotated.getSigningKey());
    }
}
