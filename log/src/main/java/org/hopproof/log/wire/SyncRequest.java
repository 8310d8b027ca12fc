package org.hopproof.log.wire;

import java.util.List;
import org.hopproof.log.proto.LogProto;
import org.hopproof.log.register.CiphertextHash;
import org.hopproof.log.register.RegisterQuery;
import org.jspecify.annotations.Nullable;

/**
 * A linearizable read of the log. Without {@code queries} it is a head read, whose length is constant.
 *
 * @param registerDigest the XOR of the hashes that the client knows, or null if it asks about none by a digest
 * @param queries the registers to read, after the digest was not confirmed
 * @param isPeriodic whether the client would have sent it at this time without any write
 * @param acceptsRedirect whether a busy replica may send the client to relays for the blocks that it lacks
 */
public record SyncRequest(
        long knownHeight,
        @Nullable CiphertextHash registerDigest,
        List<RegisterQuery> queries,
        boolean isPeriodic,
        boolean acceptsRedirect) {
    public SyncRequest(
            long knownHeight,
            @Nullable CiphertextHash registerDigest,
            List<RegisterQuery> queries,
            boolean isPeriodic) {
        this(knownHeight, registerDigest, queries, isPeriodic, false);
    }

    public SyncRequest(long knownHeight, @Nullable CiphertextHash registerDigest, List<RegisterQuery> queries) {
        this(knownHeight, registerDigest, queries, false);
    }

    public SyncRequest withRedirect() {
        return new SyncRequest(knownHeight, registerDigest, queries, isPeriodic, true);
    }

    public SyncRequest withHeight(long height) {
        return new SyncRequest(height, registerDigest, queries, isPeriodic, acceptsRedirect);
    }

    public byte[] toBytes() {
        return LogProto.SyncRequest.newBuilder()
                .setKnownHeight(knownHeight)
                .setRegisterDigest(RegisterCodec.encodeHash(registerDigest))
                .addAllQueries(queries.stream().map(RegisterCodec::encodeQuery).toList())
                .setIsPeriodic(isPeriodic)
                .setAcceptsRedirect(acceptsRedirect)
                .build()
                .toByteArray();
    }

    public static SyncRequest fromBytes(byte[] payload) {
        LogProto.SyncRequest message = Messages.parseMessage(LogProto.SyncRequest.parser(), payload);
        return new SyncRequest(
                message.getKnownHeight(),
                RegisterCodec.decodeOptionalHash(message.getRegisterDigest()),
                message.getQueriesList().stream()
                        .map(RegisterCodec::decodeQuery)
                        .toList(),
                message.getIsPeriodic(),
                message.getAcceptsRedirect());
    }
}
