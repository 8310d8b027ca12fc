package org.hopproof.log.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.message.RaftMessage;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import org.hopproof.core.BadInputException;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.DirectoryEditor;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.log.directory.OldCommands;
import org.hopproof.log.head.DirectoryBuilder;
import org.hopproof.log.register.CiphertextHash;
import org.hopproof.log.register.LogEditor;
import org.hopproof.log.register.LogRequest;
import org.hopproof.log.register.LogState;
import org.hopproof.log.register.RegisterRead;
import org.hopproof.log.register.RegisterTable;
import org.hopproof.log.register.Transaction;
import org.hopproof.log.register.Writers;
import org.hopproof.log.storage.Peer;
import org.hopproof.log.storage.RaftCodec;
import org.hopproof.log.storage.RaftImage;
import org.hopproof.net.Address;
import org.hopproof.net.Binary;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A mutated input is either decoded or refused with {@link BadInputException}. */
class DecoderFuzzTest {
    private static final HostRecord HOST = new HostRecord(new Address("::1", 1), new Fingerprint("a".repeat(64)));

    private final InMemoryLog log = new InMemoryLog();
    private final NetworkKeys keys = NetworkKeys.fromBytes(new byte[NetworkKeys.LENGTH]);
    private Directory admitted;
    private List<Command> commands;

    @BeforeEach
    void appendEveryKindOfCommand() {
        log.admit(List.of(keys.createAdmission(1), keys.createAdmission(2), keys.createAdmission(3)));
        admitted = log.getDirectory();
        commands = new ArrayList<>(List.of(
                Commands.listAsns(admitted, log.getFederationKey(), 4, 5).get(0),
                Commands.admit(admitted, log.getFederationKey(), List.of(keys.createAdmission(6)))
                        .get(0),
                Commands.bindHost(admitted, 1, keys, HOST),
                Commands.commit(admitted, 1, keys, 1, 3, new byte[32]),
                OldCommands.checkpointLedger(admitted, 1, keys, HOST.fingerprint(), 1),
                Commands.rotateKeys(admitted, 2, keys, NetworkKeys.generate()),
                Commands.revoke(admitted, log.getFederationKey(), 3),
                Commands.setReplicas(admitted, log.getFederationKey(), List.of(HOST))));
        log.appendAll(commands).join();
        Fingerprint standby = new Fingerprint("b".repeat(64));
        List<Function<Directory, Command>> factories = List.of(
                current -> Commands.addHost(current, 1, keys, standby, null),
                current -> Commands.addUnsharedRelay(current, 1, keys, HOST),
                current -> Commands.setHostRoute(current, 1, keys, standby, new HostRoute(new byte[32], new int[] {0})),
                current -> Commands.removeUnsharedRelay(current, 1, keys, HOST.fingerprint()),
                current -> OldCommands.takeOver(current, 1, keys, standby),
                current -> Commands.commit(current, 1, keys, 2, 3, new byte[32]),
                current -> Commands.raiseSecuritySequence(current, 1, keys, 0, 5),
                current -> OldCommands.removeStandby(current, 1, keys, HOST.fingerprint()),
                current -> Commands.unbindHost(current, 1, keys, standby),
                current -> Commands.addRelays(current, log.getFederationKey(), List.of(HOST)),
                current -> Commands.removeRelay(current, log.getFederationKey(), HOST.fingerprint()));
        for (Function<Directory, Command> factory : factories) {
            Command command = factory.apply(log.getDirectory());
            commands.add(command);
            log.appendAll(List.of(command)).join();
        }
    }

    private static void fuzzDecoder(byte[] valid, Function<ByteBuf, ?> reader) {
        Binary.decode(valid, reader);
        Random random = new Random(1);
        int refusedCount = 0;
        for (int round = 0; round < 10_000; round++) {
            byte[] mutated =
                    Arrays.copyOf(valid, random.nextInt(8) == 0 ? 1 + random.nextInt(valid.length + 4) : valid.length);
            for (int count = random.nextInt(4); count >= 0; count--) {
                mutated[random.nextInt(mutated.length)] =
                        (byte) (random.nextBoolean() ? random.nextInt() : random.nextInt(3) - 1);
            }
            try {
                Binary.decode(mutated, reader);
            } catch (BadInputException e) {
                refusedCount++;
            }
        }
        assertThat(refusedCount).isPositive();
    }

    @Test
    void everyDecodedCommandIsExecutedWithoutAnExceptionAndEncodesStably() {
        fuzzDecoder(Binary.encode(output -> Binary.writeList(output, commands, Command::writeTo)), input -> {
            List<Command> decoded = Binary.readList(input, Command::readFrom);
            // An entry that the leader cannot decode or execute would stop every replica.
            byte[] entry = Binary.encode(output -> Binary.writeList(output, decoded, Command::writeTo));
            try {
                DirectoryEditor editor = new DirectoryEditor(admitted);
                editor.executeCommands(Binary.decode(entry, buffer -> Binary.readList(buffer, Command::readFrom)));
                return Binary.decode(Binary.encode(editor.build()::writeTo), Directory::readFrom);
            } catch (RuntimeException e) {
                throw new AssertionError("a decoded command failed later", e);
            }
        });
    }

    @Test
    void everyDecodedTransactionIsExecutedWithoutAnExceptionAndEncodesStably() {
        Fingerprint sender = HOST.fingerprint();
        Transaction transaction = new Transaction(
                1,
                null,
                Writers.of(sender),
                new byte[8],
                commands.subList(2, 5),
                SessionGrant.sign(log.getFederation(), 1, keys.getSigner(), sender));
        fuzzDecoder(RegisterCodec.encodeTransactions(List.of(transaction)), input -> {
            List<LogRequest> requests =
                    RegisterCodec.decodeTransactions(Binary.readFixed(input, input.readableBytes())).stream()
                            .<LogRequest>map(decoded -> new LogRequest.Write(sender, decoded))
                            .toList();
            try {
                LogEditor editor = new LogEditor(new LogState(admitted, RegisterTable.EMPTY));
                editor.executeEntry(
                        EntryCodec.decodeEntry(EntryCodec.joinRequests(List.of(EntryCodec.encodeRequests(requests)))));
                return SnapshotCodec.decodeState(SnapshotCodec.encodeState(editor.build()));
            } catch (RuntimeException e) {
                throw new AssertionError("a decoded transaction failed later", e);
            }
        });
    }

    @Test
    void syncResponses() {
        ByteBuf deltas = Unpooled.buffer();
        log.getBlocks().stream().skip(1).forEach(block -> block.toDelta().writeTo(deltas));
        SyncResponse response = new SyncResponse(
                new DirectoryUpdate(
                        admitted.getHead(), log.getDirectory().getHead(), Binary.encode(admitted::writeTo), deltas),
                true,
                Map.of(1, new RegisterRead.Present(CiphertextHash.ZERO, Writers.of(HOST.fingerprint()), new byte[4])));

        fuzzDecoder(
                ByteBufUtil.getBytes(response.toBuffer()),
                input -> new DirectoryBuilder()
                        .applyUpdate(admitted, SyncResponse.readFrom(input).update()));
        fuzzDecoder(Binary.encode(log.getDirectory()::writeTo), Directory::readFrom);
    }

    @Test
    void raftMessagesAndImages() {
        Peer peer = new Peer(HOST);
        RaftMessage message = new DefaultRaftModelFactory()
                .createAppendEntriesRequestBuilder()
                .setGroupId(RaftCodec.GROUP_ID)
                .setSender(peer)
                .setLogEntries(List.of(RaftCodec.createEntry(1, 1, new byte[8])))
                .build();
        fuzzDecoder(
                Binary.encode(output -> RaftCodec.writeMessage(output, message)),
                input -> RaftCodec.readMessage(input, peer));
        fuzzDecoder(
                Binary.encode(RaftImage.createForced(1, 1, List.of(HOST), new byte[8], List.of())::writeTo),
                RaftImage::readFrom);
    }
}
