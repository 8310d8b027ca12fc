package org.hopproof.log.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.List;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Outcome;
import org.hopproof.log.proto.LogProto;
import org.hopproof.log.register.LogRequest;
import org.hopproof.log.register.TransactionOutcome;
import org.hopproof.net.Binary;
import org.hopproof.net.Fingerprint;

/**
 * The encoding of a Raft entry and of its results. An entry is {@link #MARKER} and a {@code RequestList}. One of release
 * 0.4.0 or earlier is a list of commands, whose count cannot begin with that byte.
 */
public final class EntryCodec {
    private static final byte MARKER = -1;

    private EntryCodec() {}

    /** Returns a part of an entry, for {@link #joinRequests}. */
    public static byte[] encodeRequests(List<LogRequest> requests) {
        LogProto.RequestList.Builder list = LogProto.RequestList.newBuilder();
        for (LogRequest request : requests) {
            list.addRequests(
                    request instanceof LogRequest.Write write
                            ? LogProto.Request.newBuilder()
                                    .setTransaction(RegisterCodec.encodeTransaction(write.transaction()))
                                    .setSender(Messages.wrapBytes(write.sender().toBytes()))
                            : LogProto.Request.newBuilder()
                                    .addAllCommands(RegisterCodec.encodeCommands(request.getCommands())));
        }
        return list.build().toByteArray();
    }

    public static byte[] joinRequests(List<byte[]> parts) {
        ByteBuffer entry = ByteBuffer.allocate(
                        1 + parts.stream().mapToInt(part -> part.length).sum())
                .put(MARKER);
        parts.forEach(entry::put);
        return entry.array();
    }

    /** Returns an entry with one request. */
    public static byte[] encodeEntry(List<Command> commands) {
        return joinRequests(List.of(encodeRequests(List.of(new LogRequest.Append(commands)))));
    }

    public static List<LogRequest> decodeEntry(byte[] entry) {
        if (entry[0] != MARKER) {
            return List.of(new LogRequest.Append(decodeCommands(entry)));
        }
        return Messages.parseMessage(
                        LogProto.RequestList.parser(),
                        Unpooled.wrappedBuffer(entry).skipBytes(1))
                .getRequestsList()
                .stream()
                .map(EntryCodec::decodeRequest)
                .toList();
    }

    /** Decodes the payload of {@link Method#APPEND}. */
    public static List<Command> decodeCommands(byte[] payload) {
        return Binary.decode(payload, input -> Binary.readList(input, Command::readFrom));
    }

    private static LogRequest decodeRequest(LogProto.Request message) {
        return message.hasTransaction()
                ? new LogRequest.Write(
                        Fingerprint.fromBytes(message.getSender().toByteArray()),
                        RegisterCodec.decodeTransaction(message.getTransaction()))
                : new LogRequest.Append(RegisterCodec.decodeCommands(message.getCommandsList()));
    }

    public static void writeResults(List<LogRequest.Result> results, ByteBuf output) {
        LogProto.ResultList.Builder list = LogProto.ResultList.newBuilder();
        for (LogRequest.Result result : results) {
            LogProto.Result.Builder message = LogProto.Result.newBuilder();
            if (result instanceof LogRequest.WriteResult write) {
                message.setTransaction(
                        encodeOutcome(write.outcome().status(), write.outcome().message()));
            } else if (result instanceof LogRequest.AppendResult append) {
                append.outcomes()
                        .forEach(outcome -> message.addCommands(encodeOutcome(outcome.status(), outcome.message())));
            }
            list.addResults(message);
        }
        output.writeBytes(list.build().toByteArray());
    }

    private static LogProto.Outcome encodeOutcome(Enum<?> status, String message) {
        return LogProto.Outcome.newBuilder()
                .setStatus(status.ordinal())
                .setMessage(message)
                .build();
    }

    public static List<LogRequest.Result> readResults(ByteBuf input) {
        return Messages.parseMessage(LogProto.ResultList.parser(), input).getResultsList().stream()
                .map(EntryCodec::decodeResult)
                .toList();
    }

    private static LogRequest.Result decodeResult(LogProto.Result message) {
        if (message.hasTransaction()) {
            LogProto.Outcome outcome = message.getTransaction();
            return new LogRequest.WriteResult(new TransactionOutcome(
                    Messages.getConstant(TransactionOutcome.Status.class, outcome.getStatus()), outcome.getMessage()));
        }
        return new LogRequest.AppendResult(message.getCommandsList().stream()
                .map(outcome -> new Outcome(
                        Messages.getConstant(Outcome.Status.class, outcome.getStatus()), outcome.getMessage()))
                .toList());
    }
}
