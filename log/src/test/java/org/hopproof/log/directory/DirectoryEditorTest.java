package org.hopproof.log.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.net.Address;
import org.hopproof.net.Binary;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DirectoryEditorTest {
    private static final int ASN = (int) 4_200_000_000L;
    private static final int OTHER_ASN = 64501;
    private static final HostRecord HOST = createHost(1);
    private static final HostRecord OTHER_HOST = createHost(2);

    private final InMemoryLog log = new InMemoryLog();
    private final NetworkKeys keys = NetworkKeys.generate();
    private final NetworkKeys otherKeys = NetworkKeys.generate();

    static HostRecord createHost(int number) {
        return new HostRecord(new Address("127.0.0.1", number), new Fingerprint("%064x".formatted(number)));
    }

    private static byte[] createRoot(int value) {
        byte[] root = new byte[32];
        Arrays.fill(root, (byte) value);
        return root;
    }

    @BeforeEach
    void admitMembers() {
        log.listAsns(64500, ASN, 64500);
        log.admit(List.of(keys.createAdmission(ASN), otherKeys.createAdmission(OTHER_ASN)));
    }

    private Outcome append(Command command) {
        return log.append(List.of(command)).join().get(0);
    }

    private Command createCommit(NetworkKeys signer, int epoch, int rootValue) {
        return Commands.commit(log.getDirectory(), ASN, signer, epoch, 3, createRoot(rootValue));
    }

    private Command createBinding(HostRecord host) {
        return Commands.bindHost(log.getDirectory(), ASN, keys, host);
    }

    private Command createRevocation() {
        return Commands.revoke(log.getDirectory(), log.getFederationKey(), ASN);
    }

    @Test
    void listingThatExceedsTheLimitIsRefusedBeforeAnyPartOfIt() {
        int[] asns =
                IntStream.rangeClosed(100_000, 100_000 + Directory.MAX_SIZE - 3).toArray();

        assertThatThrownBy(() -> Commands.listAsns(log.getDirectory(), log.getFederationKey(), asns))
                .hasMessageContaining("1048577 listed ASNs would exceed the limit");
    }

    @Test
    void indicesFollowTheOrderOfFirstListing() {
        Directory directory = log.getDirectory();

        assertThat(List.of(64500, ASN, OTHER_ASN, 1)).map(directory::findIndex).containsExactly(0, 1, 2, -1);
        assertThat(directory.getMemberCount()).isEqualTo(2);
        assertThat(directory.getCommitterIndex(0)).isEqualTo(-1);
        assertThatThrownBy(() -> log.listAsns(0)).isInstanceOf(BadInputException.class);
    }

    @Test
    void commitIsACompareAndSetThatCanBeRetried() {
        assertThat(append(createCommit(keys, 2, 1)).message()).contains("next epoch of AS4200000000 is 1");
        assertThat(append(createCommit(keys, 1, 1))).isEqualTo(Outcome.APPLIED);
        long height = log.getDirectory().getHeight();
        assertThat(append(createCommit(keys, 1, 1))).isEqualTo(Outcome.DUPLICATE);
        assertThat(append(createCommit(keys, 1, 2)).isAccepted()).isFalse();

        assertThat(log.getDirectory().getHeight()).isEqualTo(height);
        assertThat(log.getDirectory().getRoot(1)).isEqualTo(createRoot(1));
    }

    @Test
    void leafCountCannotExceedTheDirectory() {
        assertThat(append(Commands.commit(log.getDirectory(), ASN, keys, 1, 4, createRoot(1)))
                        .message())
                .contains("leaf count 4");
    }

    @Test
    void earlierDirectoriesDoNotChange() {
        Directory before = log.getDirectory();
        byte[] encoded = Binary.encode(before::writeTo);
        append(createBinding(HOST));
        append(createCommit(keys, 1, 1));
        log.listAsns(7);

        assertThat(Binary.encode(before::writeTo)).isEqualTo(encoded);
        assertThat(List.of(
                        before.getEpoch(1),
                        before.getCommitterIndex(1),
                        before.findIndex(7),
                        before.findHostIndex(HOST.fingerprint())))
                .containsExactly(0, -1, -1, -1);
    }

    @Test
    void changedAsnsAreTheNewOnesAndThoseWithAnotherEpochOrHost() {
        Directory initial = log.getDirectory();
        append(createCommit(keys, 1, 1));
        Directory committed = log.getDirectory();
        append(Commands.bindHost(committed, OTHER_ASN, otherKeys, HOST));
        Directory bound = log.getDirectory();
        log.listAsns(7, 8);
        Directory listed = log.getDirectory();

        assertThat(initial.findChangedAsns(initial).toIntArray()).isEmpty();
        assertThat(committed.findChangedAsns(initial).toIntArray()).containsExactly(ASN);
        assertThat(bound.findChangedAsns(committed).toIntArray()).containsExactly(OTHER_ASN);
        assertThat(listed.findChangedAsns(bound).toIntArray()).containsExactlyInAnyOrder(7, 8);
        assertThat(listed.findChangedAsns(initial).toIntArray()).containsExactlyInAnyOrder(ASN, OTHER_ASN, 7, 8);
    }

    @Test
    void onlyTheNetworksOwnKeyCommitsOrMovesIt() {
        Directory directory = log.getDirectory();
        Operation commit = createCommit(keys, 1, 1).operation();
        List<Command> forged = List.of(
                createCommit(otherKeys, 1, 1),
                Commands.bindHost(directory, ASN, otherKeys, HOST),
                Commands.rotateKeys(directory, ASN, otherKeys, otherKeys),
                Commands.revoke(directory, keys.getSigner(), OTHER_ASN),
                Commands.commit(directory, 64500, keys, 1, 3, createRoot(1)),
                Command.sign(directory.getFederation(), log.getFederationKey(), commit),
                new Command(
                        commit, keys.getSigningKey(), createCommit(keys, 1, 2).signature()),
                Command.sign(new InMemoryLog().getFederation(), keys.getSigner(), commit));

        assertThat(log.append(forged).join()).hasSameSizeAs(forged).noneMatch(Outcome::isAccepted);
        assertThat(log.getDirectory()).isSameAs(directory);
    }

    @Test
    void oldBindingCannotBeReplayed() {
        Command first = createBinding(HOST);
        append(first);
        assertThat(append(first)).isEqualTo(Outcome.DUPLICATE);
        append(createBinding(OTHER_HOST));

        assertThat(append(first).isAccepted()).isFalse();
        Directory directory = log.getDirectory();
        assertThat(directory.getHostFingerprint(directory.getCommitterIndex(1))).isEqualTo(OTHER_HOST.fingerprint());
        assertThat(List.of(directory.getHostedCount(0), directory.getHostedCount(1)))
                .containsExactly(0, 1);
    }

    @Test
    void rotationRetiresTheOldKeyAndCannotBeReplayed() {
        NetworkKeys next = NetworkKeys.generate();
        Command rotation = Commands.rotateKeys(log.getDirectory(), ASN, keys, next);
        assertThat(append(rotation)).isEqualTo(Outcome.APPLIED);
        assertThat(append(rotation)).isEqualTo(Outcome.DUPLICATE);
        assertThat(append(createCommit(keys, 1, 1)).isAccepted()).isFalse();
        assertThat(append(createCommit(next, 1, 1))).isEqualTo(Outcome.APPLIED);

        append(Commands.rotateKeys(log.getDirectory(), ASN, next, keys));
        assertThat(append(rotation).isAccepted()).isFalse();
    }

    @Test
    void revocationHidesTheCommitmentAndNeitherItNorTheAdmissionCanBeReplayed() {
        Command admission = Commands.admit(
                        Directory.createEmpty(log.getFederation()),
                        log.getFederationKey(),
                        List.of(keys.createAdmission(ASN)))
                .get(0);
        append(createCommit(keys, 1, 1));
        Command revocation = createRevocation();
        append(createBinding(HOST));
        assertThat(append(revocation)).isEqualTo(Outcome.APPLIED);
        assertThat(List.of(log.getDirectory().getEpoch(1), log.getDirectory().getCommitterIndex(1)))
                .containsExactly(0, -1);
        assertThat(append(admission).isAccepted()).isFalse();

        log.admit(List.of(keys.createAdmission(ASN)));
        assertThat(append(revocation).isAccepted()).isFalse();
        assertThat(append(createCommit(keys, 1, 1)).isAccepted()).isFalse();
        assertThat(append(createCommit(keys, 2, 1))).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void admissionWithOtherKeysChangesNothing() {
        List<Admission> admissions = List.of(keys.createAdmission(9), otherKeys.createAdmission(ASN));

        assertThatThrownBy(() -> log.admit(admissions)).hasMessageContaining("revoke it first");
        assertThat(log.getDirectory().findIndex(9)).isEqualTo(-1);
    }

    @Test
    void ledgerSequenceOnlyRisesAndOnlyThroughAHostedNetwork() {
        append(createBinding(HOST));
        Directory directory = log.getDirectory();
        append(OldCommands.checkpointLedger(directory, ASN, keys, HOST.fingerprint(), 7));
        append(OldCommands.checkpointLedger(directory, ASN, keys, HOST.fingerprint(), 5));

        assertThat(append(OldCommands.checkpointLedger(directory, OTHER_ASN, otherKeys, HOST.fingerprint(), 9))
                        .isAccepted())
                .isFalse();
        assertThat(log.getDirectory().getLedgerSequence(0)).isEqualTo(7);
    }

    @Test
    void oneMemberCannotFillTheHostTable() {
        for (int number = 1; number <= Directory.MAX_CHANGES_PER_ADMISSION; number++) {
            assertThat(append(createBinding(createHost(number)))).isEqualTo(Outcome.APPLIED);
        }

        assertThat(append(createBinding(createHost(9999))).message()).contains("revoke and admit it again");
    }

    @Test
    void blocksAndSnapshotsReproduceTheDirectory() {
        append(createBinding(HOST));
        append(createCommit(keys, 1, 1));
        append(OldCommands.checkpointLedger(log.getDirectory(), ASN, keys, HOST.fingerprint(), 7));
        append(Commands.revoke(log.getDirectory(), log.getFederationKey(), OTHER_ASN));
        append(Commands.setReplicas(log.getDirectory(), log.getFederationKey(), List.of(OTHER_HOST)));
        DirectoryEditor editor = new DirectoryEditor(Directory.createEmpty(log.getFederation()));
        log.getBlocks().forEach(block -> editor.applyBlock(block.toDelta()));

        assertThat(List.of(
                        editor.build(), Binary.decode(Binary.encode(log.getDirectory()::writeTo), Directory::readFrom)))
                .allSatisfy(copy -> assertThat(copy)
                        .usingRecursiveComparison()
                        .ignoringFields("indexByAsn", "hosts.indexByFingerprint", "hosts.isIndexShared", "hostsVersion")
                        .isEqualTo(log.getDirectory()));
    }

    @Test
    void peersDeriveTheSameSecret() {
        assertThat(keys.computeSharedSecret(otherKeys.getAgreementKey()))
                .isEqualTo(NetworkKeys.fromBytes(otherKeys.toBytes()).computeSharedSecret(keys.getAgreementKey()))
                .isNotEqualTo(new byte[32]);
    }
}
