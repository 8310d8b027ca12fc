package org.hopproof.log.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.log.directory.DirectoryEditorTest.createHost;

import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.log.directory.HostOperation.Binding;
import org.hopproof.net.Binary;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HostsAndRelaysTest {
    private static final int ASN = 64500;
    private static final int OTHER_ASN = 64501;

    private final InMemoryLog log = new InMemoryLog();
    private final NetworkKeys keys = NetworkKeys.generate();
    private final NetworkKeys otherKeys = NetworkKeys.generate();

    @BeforeEach
    void admitMembers() {
        log.admit(List.of(keys.createAdmission(ASN), otherKeys.createAdmission(OTHER_ASN)));
    }

    @AfterEach
    void checkThatBlocksAndSnapshotReproduceTheDirectory() {
        DirectoryEditor editor = new DirectoryEditor(Directory.createEmpty(log.getFederation()));
        log.getBlocks().forEach(block -> editor.applyBlock(block.toDelta()));

        assertThat(List.of(editor.build(), Binary.decode(Binary.encode(getDirectory()::writeTo), Directory::readFrom)))
                .allSatisfy(copy -> assertThat(copy)
                        .usingRecursiveComparison()
                        .ignoringFieldsMatchingRegexes(".*indexBy.*", ".*isIndexShared", "hostsVersion")
                        .isEqualTo(getDirectory()));
    }

    private Directory getDirectory() {
        return log.getDirectory();
    }

    private static Fingerprint getKey(int number) {
        return createHost(number).fingerprint();
    }

    private static HostRoute createRoute(int keyByte, int... relayIndexes) {
        byte[] key = new byte[HostRoute.MESSAGE_KEY_LENGTH];
        key[0] = (byte) keyByte;
        return new HostRoute(key, relayIndexes);
    }

    private Outcome append(Command command) {
        return log.append(List.of(command)).join().get(0);
    }

    private Command apply(Command command) {
        assertThat(append(command)).isEqualTo(Outcome.APPLIED);
        assertThat(append(command)).isEqualTo(Outcome.DUPLICATE);
        return command;
    }

    private void assertRejected(Command command, String cause) {
        assertThat(append(command).message()).contains(cause);
    }

    private Command addHost(int number) {
        return apply(Commands.addHost(getDirectory(), ASN, keys, getKey(number), null));
    }

    private Command addRelays(int... numbers) {
        List<HostRecord> relays =
                IntStream.of(numbers).mapToObj(DirectoryEditorTest::createHost).toList();
        return apply(Commands.addRelays(getDirectory(), log.getFederationKey(), relays));
    }

    private Command createCommit() {
        return Commands.commit(getDirectory(), ASN, keys, getDirectory().getLastEpoch(0) + 1, 2, new byte[32]);
    }

    private Command createTakeover(int number) {
        return OldCommands.takeOver(getDirectory(), ASN, keys, getKey(number));
    }

    private int[] getSlots() {
        return IntStream.range(0, Directory.SLOT_COUNT)
                .map(slot -> getDirectory().getHostIndex(0, slot))
                .toArray();
    }

    @Test
    void hostsKeepTheirSlotsAndNoChangeCanBeReplayed() {
        addHost(1);
        Command addition = addHost(2);
        addHost(3);
        assertThatThrownBy(() -> addHost(4)).hasMessageContaining("limit of 3 hosts");
        assertRejected(OldCommands.removeStandby(getDirectory(), ASN, keys, getKey(1)), "is the committer");
        Command removal = apply(OldCommands.removeStandby(getDirectory(), ASN, keys, getKey(2)));
        assertThat(getSlots()).containsExactly(0, -1, 2);
        assertThat(List.of(-1, 0, 1, 2))
                .map(host -> getDirectory().isHostedBy(0, host))
                .containsExactly(false, true, false, true);
        assertRejected(addition, "follows revision");

        addHost(2);
        assertRejected(removal, "follows revision");
        assertThat(getSlots()).containsExactly(0, 1, 2);
        assertThat(getDirectory().findHostAddress(1)).isNull();
        apply(OldCommands.checkpointLedger(getDirectory(), ASN, keys, getKey(3), 7));
        assertThat(List.of(0, 1, 2)).map(getDirectory()::getLedgerSequence).containsExactly(0L, 0L, 7L);
    }

    @Test
    void oneCommandBindsAllSlotsAndAMoveReplacesThem() {
        List<Binding> bindings = IntStream.range(0, 3)
                .mapToObj(slot -> new Binding(slot, getKey(slot + 1), null))
                .toList();
        assertRejected(Commands.bindHosts(getDirectory(), ASN, keys, bindings.subList(1, 2)), "no committer yet");
        apply(Commands.bindHosts(getDirectory(), ASN, keys, bindings));
        assertRejected(
                Commands.bindHosts(getDirectory(), ASN, keys, List.of(new Binding(2, getKey(1), null))),
                "already in slot 0");
        Command beforeFirstMove = createCommit();
        apply(Commands.bindHost(getDirectory(), ASN, keys, getKey(3), null));
        assertThat(getSlots()).containsExactly(-1, -1, 2);
        assertRejected(beforeFirstMove, "committer of AS64500 has changed");

        Command beforeSecondMove = createCommit();
        apply(Commands.bindHost(getDirectory(), ASN, keys, getKey(4), null));
        assertRejected(beforeSecondMove, "committer of AS64500 has changed");
        assertThat(List.of(0, 1, 2, 3)).map(getDirectory()::getHostedCount).containsExactly(0, 0, 0, 1);
    }

    @Test
    void takeoverFencesTheOldCommitter() {
        addHost(1);
        addHost(2);
        Command commit = createCommit();
        Command raise = Commands.raiseSecuritySequence(getDirectory(), ASN, keys, 0, 1);
        Command rotation = Commands.rotateKeys(getDirectory(), ASN, keys, otherKeys);
        assertRejected(createTakeover(3), "not bound");
        Directory before = getDirectory();
        Command takeover = apply(createTakeover(2));

        assertThat(getDirectory().getCommitterSlot(0)).isEqualTo(1);
        assertThat(getDirectory().sharesNetworks(before)).isFalse();
        assertRejected(commit, "has changed");
        assertRejected(raise, "has changed");
        assertRejected(rotation, "follows revision");
        apply(createTakeover(1));
        assertRejected(takeover, "follows revision");
        assertRejected(commit, "has changed");
        apply(createCommit());
    }

    @Test
    void takeoverFailsAfterAChangeThatTheStandbyHasNotSeen() {
        addHost(1);
        addHost(2);
        Command beforeCommit = createTakeover(2);
        apply(createCommit());
        assertRejected(beforeCommit, "is at epoch 1");
        Command beforeRaise = createTakeover(2);
        apply(Commands.raiseSecuritySequence(getDirectory(), ASN, keys, 0, 9));
        assertRejected(beforeRaise, "security sequence number 9");
    }

    @Test
    void takeoversAndRoutesDoNotCountAgainstTheLimitOnChanges() {
        addRelays(9);
        addHost(1);
        addHost(2);
        for (int round = 0; round <= Directory.MAX_CHANGES_PER_ADMISSION; round++) {
            log.appendAll(List.of(
                            createTakeover(2 - round % 2),
                            Commands.setHostRoute(getDirectory(), ASN, keys, getKey(1), createRoute(round, 0))))
                    .join();
        }
        addHost(3);
    }

    @Test
    void securitySequenceIsACompareAndSetThatNoLaterAdmissionReplays() {
        addHost(1);
        Command first = apply(Commands.raiseSecuritySequence(getDirectory(), ASN, keys, 0, 70));
        assertRejected(Commands.raiseSecuritySequence(getDirectory(), ASN, keys, 0, 80), "is 70");
        assertRejected(Commands.raiseSecuritySequence(getDirectory(), ASN, keys, 70, 60), "cannot rise");
        assertThat(getDirectory().getSecuritySequence(0)).isEqualTo(70);

        apply(Commands.revoke(getDirectory(), log.getFederationKey(), ASN));
        log.admit(List.of(keys.createAdmission(ASN)));
        assertRejected(first, "no committer");
        addHost(1);
        assertRejected(first, "has changed");
        assertThat(getDirectory().getSecuritySequence(0)).isZero();
    }

    @Test
    void routeChangesNoNetworkAndCannotBeReplayedOrSetByAnotherMember() {
        addRelays(8, 9);
        addHost(1);
        addHost(2);
        Directory before = getDirectory();
        Command first = apply(Commands.setHostRoute(before, ASN, keys, getKey(2), createRoute(1, 0, 1)));
        apply(Commands.setHostRoute(getDirectory(), ASN, keys, getKey(2), createRoute(2, 1)));

        assertRejected(first, "at revision 2");
        assertRejected(
                Commands.setHostRoute(getDirectory(), OTHER_ASN, otherKeys, getKey(2), createRoute(3, 0)), "not bound");
        assertRejected(
                Commands.setHostRoute(getDirectory(), ASN, keys, getKey(2), createRoute(3, 2)),
                "relay 2 is not listed");
        Directory routed = getDirectory();
        assertThat(List.of(routed.sharesNetworks(before), routed.sharesHosts(before)))
                .containsExactly(true, false);
        assertThat(routed.findHostRoute(0)).isNull();
        assertThat(routed.findHostRoute(1)).isEqualTo(createRoute(2, 1));

        apply(OldCommands.checkpointLedger(routed, ASN, keys, getKey(2), 1));
        assertThat(getDirectory().sharesHosts(routed)).isTrue();
        Directory fromSnapshot = Binary.decode(Binary.encode(getDirectory()::writeTo), routed::readSuccessor);
        assertThat(fromSnapshot.findHostRoute(1))
                .isSameAs(getDirectory().findHostRoute(1))
                .isSameAs(routed.findHostRoute(1));
    }

    @Test
    void relayIndexesAreNeverReused() {
        Command addition = addRelays(7, 8);
        HostRecord moved = new HostRecord(createHost(9).address(), getKey(8));
        apply(Commands.addRelays(getDirectory(), log.getFederationKey(), List.of(moved)));
        Directory before = getDirectory();
        Command removal = apply(Commands.removeRelay(before, log.getFederationKey(), getKey(7)));
        assertRejected(addition, "at revision 3");
        addRelays(7);
        assertRejected(removal, "at revision 4");

        assertThat(getDirectory().findRelay(0)).isNull();
        assertThat(before.findRelay(0)).isNotNull();
        assertThat(getDirectory().findRelay(1)).isEqualTo(new RelayRecord(moved.address(), getKey(8), true));
        assertThat(List.of(7, 8, 9))
                .map(number -> getDirectory().findRelayIndex(getKey(number)))
                .containsExactly(2, 1, -1);
        assertRejected(Commands.addRelays(getDirectory(), keys.getSigner(), List.of(createHost(6))), "the federation");
    }

    @Test
    void memberListsOnlyItsOwnHostsAsRelays() {
        addHost(1);
        addHost(2);
        addRelays(2);
        assertRejected(Commands.addUnsharedRelay(getDirectory(), OTHER_ASN, otherKeys, createHost(1)), "not bound");
        assertRejected(Commands.addUnsharedRelay(getDirectory(), ASN, keys, createHost(2)), "is shared");
        assertRejected(Commands.removeUnsharedRelay(getDirectory(), ASN, keys, getKey(2)), "is shared");
        Command addition = apply(Commands.addUnsharedRelay(getDirectory(), ASN, keys, createHost(1)));
        assertThat(getDirectory().findRelay(1)).isEqualTo(RelayRecord.of(createHost(1), false));
        assertRejected(Commands.removeUnsharedRelay(getDirectory(), OTHER_ASN, otherKeys, getKey(1)), "not bound");
        apply(Commands.removeUnsharedRelay(getDirectory(), ASN, keys, getKey(1)));
        assertRejected(addition, "follows revision");

        apply(Commands.addUnsharedRelay(getDirectory(), ASN, keys, createHost(1)));
        apply(Commands.revoke(getDirectory(), log.getFederationKey(), ASN));
        assertThat(List.of(1, 2))
                .map(number -> getDirectory().findRelayIndex(getKey(number)))
                .containsExactly(-1, 0);
    }
}
