package org.hopproof.log.head;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.Objects;
import javax.crypto.SecretKey;
import org.hopproof.core.BadInputException;
import org.hopproof.log.directory.ChainHead;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.proto.HeadProto;
import org.hopproof.log.register.CiphertextHash;
import org.hopproof.log.register.LostRegisters;
import org.hopproof.log.wire.DirectoryUpdate;
import org.hopproof.log.wire.Messages;
import org.hopproof.net.Fingerprint;
import org.jspecify.annotations.Nullable;

/** A replica's replies to one batch of head reads, all from one view that the caller took after a read barrier. Not thread-safe. */
public final class HeadResponder {
    /** The stored chain, for a height below the recent deltas. */
    @FunctionalInterface
    public interface History {
        @Nullable
        ChainHead findHead(long height) throws IOException;
    }

    /** The {@code delta_length} that tells a host to start from a snapshot. */
    static final int NEEDS_SNAPSHOT = -1;

    private final HeadCipher cipher = new HeadCipher();
    private final ReadKeys keys;
    private final FeedView view;
    private final LostRegisters lostRegisters;
    private final History history;
    private final HeadProto.HeadReply commonReply;

    public HeadResponder(
            ReadKeys keys, FeedView view, LostRegisters lostRegisters, History history, boolean areVotersPublished) {
        this.keys = keys;
        this.view = view;
        this.lostRegisters = lostRegisters;
        this.history = history;
        Directory directory = view.state().directory();
        commonReply = HeadProto.HeadReply.newBuilder()
                .setHead(Heads.encodeHead(directory.getHead()))
                .setDirectoryDigest(Messages.wrapBytes(view.directoryDigest()))
                .setRowCount(directory.getSize() + directory.getHostCount() + directory.getRelayCount())
                .setAreVotersPublished(areVotersPublished)
                .build();
    }

    /**
     * Returns an encoded {@code HeadBatchReply} with the deltas after the relay's head, or all recent ones if that is not among
     * them. It does not copy them: in a general start every relay asks for up to 32 MiB at once.
     */
    public ByteBuf answerBatch(HeadProto.HeadBatch batch) throws IOException {
        RecentDeltas deltas = view.deltas();
        ChainHead known = Heads.decodeHead(batch.getKnown());
        DirectoryUpdate update = Objects.requireNonNull(deltas.findUpdate(
                deltas.containsHead(known) ? known.height() : deltas.getFirstHeight(), Long.MAX_VALUE));
        HeadProto.HeadBatchReply.Builder reply =
                HeadProto.HeadBatchReply.newBuilder().setStart(Heads.encodeHead(update.ancestor()));
        for (HeadProto.HeadBatch.Read read : batch.getReadsList()) {
            reply.addSealedReplies(answerRead(
                    read.getHost().toByteArray(), read.getSealedRequest().toByteArray()));
        }
        return Messages.encodeWithField(reply.build(), HeadProto.HeadBatchReply.DELTAS_FIELD_NUMBER, update.deltas());
    }

    /** One host's invalid request must not fail the batch. */
    private ByteString answerRead(byte[] host, byte[] sealedRequest) throws IOException {
        SecretKey key = keys.deriveKey(host);
        byte[] request = cipher.openRequest(key, sealedRequest);
        try {
            HeadProto.HeadReply reply = request == null
                    ? null
                    : createReply(
                            Fingerprint.fromBytes(host),
                            Messages.parseMessage(HeadProto.HeadRequest.parser(), request));
            return reply == null
                    ? ByteString.EMPTY
                    : Messages.wrapBytes(cipher.sealReply(key, sealedRequest, reply.toByteArray()));
        } catch (BadInputException e) {
            return ByteString.EMPTY;
        }
    }

    /** Returns null if the history does not reach the host's height. An unbound host gets the head too, which its relay knows. */
    private HeadProto.@Nullable HeadReply createReply(Fingerprint host, HeadProto.HeadRequest request)
            throws IOException {
        Directory directory = view.state().directory();
        int hostIndex = directory.findHostIndex(host);
        boolean isBound = hostIndex >= 0 && directory.getHostedCount(hostIndex) > 0;
        DirectoryUpdate update = view.findUpdate(request.getKnownHeight(), 1);
        ChainHead ancestor = update == null ? history.findHead(request.getKnownHeight()) : update.ancestor();
        if (ancestor == null) {
            return null;
        }
        boolean isDigestEqual = lostRegisters.confirmsDigest(
                view.state().registers(),
                host,
                CiphertextHash.fromBytes(request.getRegisterDigest().toByteArray()));
        return commonReply.toBuilder()
                .setIsDenied(!isBound)
                .setAncestor(Heads.encodeHead(ancestor))
                .setIsConfirmed(isBound && (isDigestEqual || !request.getAsksAboutRegisters()))
                .setDeltaLength(
                        update == null ? NEEDS_SNAPSHOT : update.deltas().readableBytes())
                .build();
    }
}
