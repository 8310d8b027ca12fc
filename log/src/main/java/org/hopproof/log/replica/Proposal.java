package org.hopproof.log.replica;

import java.util.List;
import org.hopproof.log.proto.LogProto;
import org.hopproof.log.register.LogRequest;
import org.hopproof.log.wire.EntryCodec;
import org.hopproof.log.wire.Messages;
import org.hopproof.net.Binary;

/**
 * One client's verified requests on their way into an entry.
 *
 * @param account the client's account in {@link ClientLimits}
 * @param publicLength the bytes that every host receives if all of its commands apply
 * @param requests the result of {@link EntryCodec#encodeRequests}
 */
record Proposal(int account, int publicLength, int requestCount, byte[] requests) {
    static Proposal of(int account, List<LogRequest> requests) {
        int publicLength = Binary.encode(output -> requests.forEach(request -> request.getCommands()
                        .forEach(command -> command.operation().writeTo(output))))
                .length;
        return new Proposal(account, publicLength, requests.size(), EntryCodec.encodeRequests(requests));
    }

    byte[] toBytes() {
        return LogProto.Proposal.newBuilder()
                .setAccount(account)
                .setPublicLength(publicLength)
                .setRequestCount(requestCount)
                .setRequests(Messages.wrapBytes(requests))
                .build()
                .toByteArray();
    }

    static Proposal fromBytes(byte[] payload) {
        LogProto.Proposal message = Messages.parseMessage(LogProto.Proposal.parser(), payload);
        return new Proposal(
                message.getAccount(),
                message.getPublicLength(),
                message.getRequestCount(),
                message.getRequests().toByteArray());
    }
}
