package org.hopproof.log.register;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.log.register.TransactionOutcome.Status;
import org.hopproof.log.wire.SessionGrant;
import org.hopproof.net.Address;
import org.hopproof.net.Binary;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RegisterRulesTest {
    private static final int ASN = 64500;
    private static final int OTHER_ASN = 64501;
    private static final Fingerprint HOST = createKey(1);
    private static final Fingerprint STANDBY = createKey(2);
    private static final Fingerprint OTHER_HOST = createKey(3);

    private final SigningKey federationKey = SigningKey.generate();
    private final Federation federation = Federation.of(federationKey.getPublicKey(), List.of());
    private final NetworkKeys keys = NetworkKeys.generate();
    private final NetworkKeys otherKeys = NetworkKeys.generate();
    private final RegisterLog log = new RegisterLog(federation);

    @BeforeEach
    void admitNetworks() {
        admitNetwork(ASN, keys);
        admitNetwork(OTHER_ASN, otherKeys);
    }

    private static Fingerprint createKey(int index) {
        return new Fingerprint("%064x".formatted(index));
    }

    private void admitNetwork(int asn, NetworkKeys admitted) {
        log.append(Commands.admit(getDirectory(), federationKey, List.of(admitted.createAdmission(asn))));
    }

    private Directory getDirectory() {
        return log.getState().directory();
    }

    private static CiphertextHash hashText(String text) {
        return CiphertextHash.of(ASN, text.getBytes(UTF_8));
    }

    private Transaction createTransaction(
            Fingerprint sender, String expected, String text, Writers writers, Command... commands) {
        return new Transaction(
                ASN,
                expected == null ? null : hashText(expected),
                writers,
                text.getBytes(UTF_8),
                List.of(commands),
                SessionGrant.sign(federation, ASN, keys.getSigner(), sender));
    }

    private Status writeText(Fingerprint sender, String expected, String text, Writers writers, Command... commands) {
        return log.submit(sender, createTransaction(sender, expected, text, writers, commands))
                .status();
    }

    private RegisterRead readRegister(Fingerprint reader, String known) {
        return log.sync(reader, List.of(new RegisterQuery(ASN, known == null ? null : hashText(known))))
                .changes()
                .get(ASN);
    }

    private Command createCommit(int epoch) {
        return Commands.commit(getDirectory(), ASN, keys, epoch, 2, new byte[32]);
    }

    @Test
    void onlyTheExpectedHashIsReplacedAndARetryIsADuplicate() {
        Writers both = Writers.of(HOST, STANDBY);
        assertThat(readRegister(HOST, null)).isInstanceOf(RegisterRead.Absent.class);
        assertThat(writeText(HOST, "missing", "first", both)).isEqualTo(Status.CONFLICT);
        assertThat(writeText(HOST, null, "first", both)).isEqualTo(Status.APPLIED);
        assertThat(writeText(HOST, null, "first", both)).isEqualTo(Status.DUPLICATE);
        assertThat(writeText(STANDBY, null, "rival", both)).isEqualTo(Status.CONFLICT);
        assertThat(writeText(STANDBY, "first", "second", both)).isEqualTo(Status.APPLIED);
        assertThat(writeText(HOST, "first", "late", both)).isEqualTo(Status.CONFLICT);

        assertThat(readRegister(HOST, "second")).isNull();
        assertThat(((RegisterRead.Present) readRegister(HOST, "first")).ciphertext())
                .isEqualTo("second".getBytes(UTF_8));
    }

    @Test
    void creationNeedsAGrantOfTheNetworksOwnKey() {
        SessionGrant foreign = SessionGrant.sign(federation, OTHER_ASN, otherKeys.getSigner(), OTHER_HOST);
        for (SessionGrant grant : Arrays.asList(null, foreign)) {
            Transaction transaction = new Transaction(ASN, null, Writers.of(OTHER_HOST), new byte[1], List.of(), grant);
            assertThat(log.submit(OTHER_HOST, transaction).status()).isEqualTo(Status.DENIED);
        }
    }

    @Test
    void removedHostCanNeitherReadNorWriteNorCommitAlthoughItHasTheSigningKey() {
        writeText(HOST, null, "first", Writers.of(HOST, STANDBY));
        writeText(STANDBY, "first", "second", Writers.of(STANDBY));

        assertThat(readRegister(HOST, "second")).isInstanceOf(RegisterRead.Denied.class);
        assertThat(writeText(HOST, "second", "third", Writers.of(HOST))).isEqualTo(Status.DENIED);
        assertThat(writeText(HOST, "first", "second", Writers.of(HOST))).isEqualTo(Status.DENIED);
        assertThat(log.append(List.of(
                        createCommit(1),
                        Commands.bindHost(getDirectory(), ASN, keys, HOST, null),
                        Commands.rotateKeys(getDirectory(), ASN, keys, NetworkKeys.generate()))))
                .allSatisfy(outcome -> assertThat(outcome.message()).contains("has a register"));
    }

    @Test
    void transactionMayHoldNeitherAnotherNetworksCommandNorAnotherHostsBinding() {
        Command foreign = Commands.commit(getDirectory(), OTHER_ASN, otherKeys, 1, 2, new byte[32]);
        Command binding = Commands.bindHost(getDirectory(), ASN, keys, OTHER_HOST, null);

        assertThat(writeText(HOST, null, "first", Writers.of(HOST), foreign)).isEqualTo(Status.REJECTED);
        assertThat(writeText(HOST, null, "first", Writers.of(HOST), binding)).isEqualTo(Status.REJECTED);
    }

    @Test
    void onlyPublicCommandsRaiseTheHeight() {
        Directory before = getDirectory();
        writeText(HOST, null, "first", Writers.of(HOST));
        assertThat(getDirectory()).isSameAs(before);

        assertThat(writeText(HOST, "first", "second", Writers.of(HOST), createCommit(1)))
                .isEqualTo(Status.APPLIED);
        assertThat(getDirectory().getHeight()).isEqualTo(before.getHeight() + 1);
        assertThat(getDirectory().getEpoch(getDirectory().findIndex(ASN))).isEqualTo(1);
    }

    /** With {@code isTableCopied}, an earlier request of the entry has changed the hosts and the relays. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectedTransactionLeavesNoTraceInItsEntry(boolean isTableCopied) {
        Address address = new Address("127.0.0.1", 1);
        log.append(List.of(Commands.bindHost(getDirectory(), ASN, keys, HOST, address)));
        log.append(List.of(Commands.addUnsharedRelay(getDirectory(), ASN, keys, new HostRecord(address, HOST))));
        LogState base = log.getState();
        Command otherBinding = Commands.bindHost(getDirectory(), OTHER_ASN, otherKeys, OTHER_HOST, null);
        Command otherRelay = Commands.addUnsharedRelay(
                getDirectory().applyCommands(List.of(otherBinding)),
                OTHER_ASN,
                otherKeys,
                new HostRecord(address, OTHER_HOST));
        LogRequest other = new LogRequest.Append(List.of(otherBinding, otherRelay));
        // The binding adds a host, and removes the former host's relay.
        LogRequest failing = new LogRequest.Write(
                STANDBY,
                createTransaction(
                        STANDBY,
                        null,
                        "first",
                        Writers.of(STANDBY),
                        createCommit(1),
                        Commands.bindHost(getDirectory(), ASN, keys, STANDBY, null),
                        createCommit(3)));

        LogEditor.Execution execution =
                log.executeEntry(isTableCopied ? List.of(other, failing) : List.of(failing, other));
        LogState actual = log.getState();
        log.rollBack(base);
        log.executeEntry(List.of(other));

        assertThat(((LogRequest.WriteResult) execution.results().get(isTableCopied ? 1 : 0))
                        .outcome()
                        .message())
                .contains("its fence is 1");
        assertThat(actual.registers().findRegister(ASN)).isNull();
        assertThat(Binary.encode(actual.directory()::writeTo)).isEqualTo(Binary.encode(getDirectory()::writeTo));
        assertThat(actual.directory().findHostIndex(STANDBY)).isEqualTo(-1);
        assertThat(actual.directory().getHostedCount(actual.directory().findHostIndex(HOST)))
                .isEqualTo(1);
    }

    @Test
    void hostIsReplacedInOneTransactionWhateverItsSlot() {
        writeText(
                HOST,
                null,
                "first",
                Writers.of(HOST, STANDBY),
                Commands.addHost(getDirectory(), ASN, keys, HOST, null));
        writeText(
                STANDBY,
                "first",
                "second",
                Writers.of(STANDBY, OTHER_HOST),
                Commands.addHost(getDirectory(), ASN, keys, STANDBY, null));
        Directory planned = getDirectory();
        List<Command> commands = new ArrayList<>();
        for (Fingerprint host : List.of(HOST, STANDBY)) {
            commands.add(Commands.unbindHost(planned, ASN, keys, host));
            planned = getDirectory().applyCommands(commands);
        }
        commands.add(Commands.addHost(planned, ASN, keys, OTHER_HOST, null));

        assertThat(writeText(OTHER_HOST, "second", "third", Writers.of(OTHER_HOST), commands.toArray(Command[]::new)))
                .isEqualTo(Status.APPLIED);
        Directory directory = getDirectory();
        assertThat(directory.getCommitterIndex(directory.findIndex(ASN)))
                .isEqualTo(directory.findHostIndex(OTHER_HOST));
        assertThat(directory.getHostedCount(directory.findHostIndex(STANDBY))).isZero();
    }

    @Test
    void registerSurvivesAReadmissionOnlyWithItsLatestSigningKey() {
        NetworkKeys rotated = NetworkKeys.generate();
        writeText(HOST, null, "first", Writers.of(HOST), Commands.rotateKeys(getDirectory(), ASN, keys, rotated));
        log.append(List.of(Commands.revoke(getDirectory(), federationKey, ASN)));
        assertThat(readRegister(HOST, "first")).isInstanceOf(RegisterRead.Denied.class);
        assertThat(log.getState().registers().getDigest(HOST)).isNotEqualTo(hashText("first"));
        assertThat(writeText(HOST, "first", "second", Writers.of(HOST))).isEqualTo(Status.DENIED);
        LogState revoked = log.getState();

        admitNetwork(ASN, rotated);
        assertThat(readRegister(HOST, null)).isInstanceOf(RegisterRead.Present.class);

        log.rollBack(revoked);
        admitNetwork(ASN, keys);
        assertThat(readRegister(HOST, "first")).isInstanceOf(RegisterRead.Absent.class);
    }

    @Test
    void digestCoversOnlyRegistersThatTheHostHasWrittenOrIsBoundTo() {
        log.append(List.of(Commands.bindHost(getDirectory(), ASN, keys, STANDBY, null)));
        writeText(HOST, null, "first", Writers.of(HOST, STANDBY, OTHER_HOST));
        writeText(STANDBY, "first", "second", Writers.of(HOST, STANDBY, OTHER_HOST));
        RegisterTable registers = log.getState().registers();
        assertThat(List.of(registers.getDigest(HOST), registers.getDigest(STANDBY), registers.getDigest(OTHER_HOST)))
                .containsExactly(hashText("second"), hashText("second"), CiphertextHash.ZERO);

        writeText(STANDBY, "second", "third", Writers.of(STANDBY));
        assertThat(log.getState().registers().getDigest(HOST)).isEqualTo(CiphertextHash.ZERO);
    }

    @Test
    void repeatedTransactionRestoresALostCiphertext() {
        writeText(HOST, null, "first", Writers.of(HOST));
        log.loseCiphertext(hashText("first"));
        assertThat(readRegister(HOST, null)).isEqualTo(new RegisterRead.Unreadable(hashText("first")));

        assertThat(writeText(HOST, null, "first", Writers.of(HOST))).isEqualTo(Status.DUPLICATE);
        assertThat(readRegister(HOST, null)).isInstanceOf(RegisterRead.Present.class);
    }
}
