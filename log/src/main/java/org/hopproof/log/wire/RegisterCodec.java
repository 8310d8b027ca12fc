package org.hopproof.log.wire;

import static org.hopproof.log.wire.Messages.wrapBytes;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.log.directory.Command;
import org.hopproof.log.proto.LogProto;
import org.hopproof.log.register.CiphertextHash;
import org.hopproof.log.register.Register;
import org.hopproof.log.register.RegisterQuery;
import org.hopproof.log.register.RegisterRead;
import org.hopproof.log.register.Transaction;
import org.hopproof.log.register.Writers;
import org.hopproof.net.Binary;
import org.hopproof.net.Fingerprint;
import org.jspecify.annotations.Nullable;

/** Converts the records of the registers to and from their messages. Invalid input raises {@link BadInputException}. */
public final class RegisterCodec {
    private RegisterCodec() {}

    public static byte[] encodeTransactions(List<Transaction> transactions) {
        return LogProto.TransactionList.newBuilder()
                .addAllTransactions(transactions.stream()
                        .map(RegisterCodec::encodeTransaction)
                        .toList())
                .build()
                .toByteArray();
    }

    public static List<Transaction> decodeTransactions(byte[] payload) {
        return Messages.parseMessage(LogProto.TransactionList.parser(), payload).getTransactionsList().stream()
                .map(RegisterCodec::decodeTransaction)
                .toList();
    }

    static LogProto.Transaction encodeTransaction(Transaction transaction) {
        SessionGrant grant = transaction.grant();
        return LogProto.Transaction.newBuilder()
                .setAsn(transaction.asn())
                .setExpectedHash(encodeHash(transaction.expectedHash()))
                .addAllWriters(encodeWriters(transaction.writers()))
                .setCiphertext(wrapBytes(transaction.ciphertext()))
                .addAllCommands(encodeCommands(transaction.commands()))
                .setGrant(grant == null ? ByteString.EMPTY : wrapBytes(Binary.encode(grant::writeTo)))
                .build();
    }

    static Transaction decodeTransaction(LogProto.Transaction message) {
        return new Transaction(
                message.getAsn(),
                decodeOptionalHash(message.getExpectedHash()),
                decodeWriters(message.getWritersList()),
                message.getCiphertext().toByteArray(),
                decodeCommands(message.getCommandsList()),
                message.getGrant().isEmpty()
                        ? null
                        : Binary.decode(message.getGrant().toByteArray(), SessionGrant::readFrom));
    }

    static List<ByteString> encodeCommands(List<Command> commands) {
        return commands.stream()
                .map(command -> wrapBytes(Binary.encode(command::writeTo)))
                .toList();
    }

    static List<Command> decodeCommands(List<ByteString> commands) {
        return commands.stream()
                .map(command -> Binary.decode(command.toByteArray(), Command::readFrom))
                .toList();
    }

    static LogProto.Register encodeRegister(Register register) {
        int subscriberMask = 0;
        for (Fingerprint subscriber : register.subscribers()) {
            subscriberMask |= 1 << register.writers().fingerprints().indexOf(subscriber);
        }
        return LogProto.Register.newBuilder()
                .setAsn(register.asn())
                .setHash(encodeHash(register.hash()))
                .addAllWriters(encodeWriters(register.writers()))
                .setSubscriberMask(subscriberMask)
                .setSigningKey(wrapBytes(register.signingKey()))
                .build();
    }

    static Register decodeRegister(LogProto.Register message) {
        Writers writers = decodeWriters(message.getWritersList());
        List<Fingerprint> subscribers = IntStream.range(
                        0, writers.fingerprints().size())
                .filter(index -> (message.getSubscriberMask() >> index & 1) != 0)
                .mapToObj(writers.fingerprints()::get)
                .toList();
        return new Register(
                message.getAsn(),
                decodeHash(message.getHash()),
                writers,
                subscribers,
                message.getSigningKey().toByteArray());
    }

    public static LogProto.RegisterQuery encodeQuery(RegisterQuery query) {
        return LogProto.RegisterQuery.newBuilder()
                .setAsn(query.asn())
                .setHash(encodeHash(query.knownHash()))
                .build();
    }

    public static RegisterQuery decodeQuery(LogProto.RegisterQuery message) {
        return new RegisterQuery(message.getAsn(), decodeOptionalHash(message.getHash()));
    }

    static LogProto.RegisterRead encodeRead(int asn, RegisterRead read) {
        LogProto.RegisterRead.Builder message =
                LogProto.RegisterRead.newBuilder().setAsn(asn);
        if (read instanceof RegisterRead.Present present) {
            message.setKind(LogProto.RegisterRead.Kind.PRESENT)
                    .setHash(encodeHash(present.hash()))
                    .addAllWriters(encodeWriters(present.writers()))
                    .setCiphertext(wrapBytes(present.ciphertext()));
        } else if (read instanceof RegisterRead.Unreadable unreadable) {
            message.setKind(LogProto.RegisterRead.Kind.UNREADABLE).setHash(encodeHash(unreadable.hash()));
        } else if (read instanceof RegisterRead.Absent) {
            message.setKind(LogProto.RegisterRead.Kind.ABSENT);
        }
        return message.build();
    }

    static RegisterRead decodeRead(LogProto.RegisterRead message) {
        return switch (message.getKind()) {
            case DENIED -> new RegisterRead.Denied();
            case ABSENT -> new RegisterRead.Absent();
            case PRESENT ->
                new RegisterRead.Present(
                        decodeHash(message.getHash()),
                        decodeWriters(message.getWritersList()),
                        message.getCiphertext().toByteArray());
            case UNREADABLE -> new RegisterRead.Unreadable(decodeHash(message.getHash()));
            case UNRECOGNIZED ->
                throw new BadInputException("unknown kind " + message.getKindValue() + " of a register read");
        };
    }

    static ByteString encodeHash(@Nullable CiphertextHash hash) {
        return hash == null ? ByteString.EMPTY : wrapBytes(hash.toBytes());
    }

    static @Nullable CiphertextHash decodeOptionalHash(ByteString hash) {
        return hash.isEmpty() ? null : decodeHash(hash);
    }

    public static CiphertextHash decodeHash(ByteString hash) {
        return CiphertextHash.fromBytes(hash.toByteArray());
    }

    private static List<ByteString> encodeWriters(Writers writers) {
        return writers.fingerprints().stream()
                .map(writer -> wrapBytes(writer.toBytes()))
                .toList();
    }

    private static Writers decodeWriters(List<ByteString> writers) {
        return new Writers(writers.stream()
                .map(writer -> Fingerprint.fromBytes(writer.toByteArray()))
                .toList());
    }
}
