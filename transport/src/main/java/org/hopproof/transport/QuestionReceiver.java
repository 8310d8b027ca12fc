package org.hopproof.transport;

import static org.hopproof.core.crypto.Sha256.INT;
import static org.hopproof.core.crypto.Sha256.LONG;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.hopproof.log.directory.Directory;
import org.hopproof.relay.link.Frames;
import org.jspecify.annotations.Nullable;

/**
 * Passes on the questions whose querier the sending host runs, and returns the replies on the route that the questions
 * took. An expired message or a probe gets an empty reply. Consecutive replies to one message travel together. Confined to one event loop.
 */
final class QuestionReceiver {
    /** About a millisecond of work. */
    private static final int ANNOUNCEMENTS_PER_PASS = 256;

    private final EndpointLoop loop;
    private final PeerTable peers;
    private final Supplier<QuestionHandler> handlerSupplier;
    private final BooleanSupplier warmUpState;

    QuestionReceiver(
            EndpointLoop loop,
            PeerTable peers,
            Supplier<QuestionHandler> handlerSupplier,
            BooleanSupplier warmUpState) {
        this.warmUpState = warmUpState;
        this.loop = loop;
        this.peers = peers;
        this.handlerSupplier = handlerSupplier;
    }

    /** Handles the opened question message in the codec's buffer, and returns the number of questions. */
    int receiveQuestions(Peer peer, ByteBuf header, int messageLength) {
        Directory directory = peers.getDirectory();
        ReplyWriter writer = new ReplyWriter(
                peer,
                header.getUnsignedShort(Frames.SOURCE_SLOT),
                header.getInt(Frames.TARGET_RELAY),
                header.getInt(Frames.SOURCE_RELAY));
        // The message goes out even if it stays empty, which shows the querier that this host is up.
        writer.openMessage();
        byte[] content = loop.buffers.codec.plaintext;
        int length = messageLength - Messages.TIME_LENGTH;
        writer.echoedTime = length < 0 ? Messages.NO_TIME : Messages.readTime(content, messageLength);
        if (!Messages.hasTime(length, Messages.QUESTION_LENGTH)
                || !PeerClock.isValid(Messages.readTime(content, length), loop.readExpiryClock())) {
            flushReplies();
            return 0;
        }
        QuestionHandler handler = handlerSupplier.get();
        Question[] batch = loop.buffers.questionBatch;
        int count = 0;
        for (int offset = 0; offset + Messages.QUESTION_LENGTH <= length; offset += Messages.QUESTION_LENGTH) {
            Question question = batch[count];
            question.id = (int) INT.get(content, offset);
            question.read(content, offset + Integer.BYTES);
            int querierIndex = directory.findIndex(question.querier);
            if (querierIndex < 0 || !directory.isHostedBy(querierIndex, peer.hostIndex)) {
                writer.writeRefusal(question.id, Refusal.UNAUTHORIZED);
            } else if (++count == batch.length) {
                handler.handleQuestions(batch, count, writer);
                count = 0;
            }
        }
        handler.handleQuestions(batch, count, writer);
        flushReplies();
        return length / Messages.QUESTION_LENGTH;
    }

    /** Sends an empty reply to each of {@code queriers} that has a session, so that idle ones also get the warm-up flag. */
    void announceWarmUp(Iterator<Peer> queriers) {
        for (int count = 0; count < ANNOUNCEMENTS_PER_PASS && queriers.hasNext(); count++) {
            Peer peer = queriers.next();
            int remoteRelay = peer.findReachableRelay();
            RelayLinks.RelayLink link = loop.links.chooseProbeLink(remoteRelay);
            if (link != null && peer.findInbound() != null) {
                // All event loops of the querier share the flag, so its first slot is enough.
                new ReplyWriter(peer, 0, link.relayIndex, remoteRelay).openMessage();
            }
        }
        flushReplies();
        if (queriers.hasNext() && !loop.eventLoop.isShuttingDown()) {
            loop.eventLoop.schedule(() -> announceWarmUp(queriers), 0, TimeUnit.NANOSECONDS);
        }
    }

    void flushReplies() {
        ReplyWriter writer = loop.buffers.replyWriter;
        if (writer != null) {
            loop.buffers.replyWriter = null;
            writer.sendMessage();
        }
    }

    /** The reply side of one question message. */
    final class ReplyWriter implements AnswerWriter {
        private final Session session;
        private final int hostIndex;
        private final int querierSlot;
        private final int localRelay;
        private final int remoteRelay;
        private int replyLength;
        private int length;
        private int echoedTime = Messages.NO_TIME;

        ReplyWriter(Peer peer, int querierSlot, int localRelay, int remoteRelay) {
            replyLength = Messages.getReplyLength(peers.getDirectory().getSize());
            session = Objects.requireNonNull(peer.findInbound());
            hostIndex = peer.hostIndex;
            this.querierSlot = querierSlot;
            this.localRelay = localRelay;
            this.remoteRelay = remoteRelay;
        }

        @Override
        public EventLoop getEventLoop() {
            return loop.eventLoop;
        }

        @Override
        public void writeAnswer(
                int questionId, long answerToken, byte[] peerFields, byte[] opening, int offset, int openingLength) {
            // The directory may have grown since the question arrived.
            if (Messages.OPENING + openingLength > replyLength) {
                flushReplies();
                replyLength = Messages.OPENING + openingLength;
            }
            byte[] content = loop.buffers.replies;
            int start = addReply(questionId, openingLength);
            LONG.set(content, start + Messages.ANSWER_TOKEN, answerToken);
            System.arraycopy(peerFields, 0, content, start + Messages.PEER_FIELDS, AnswerListener.PEER_FIELDS_LENGTH);
            System.arraycopy(opening, offset, content, start + Messages.OPENING, openingLength);
            Arrays.fill(content, start + Messages.OPENING + openingLength, length, (byte) 0);
        }

        @Override
        public void writeRefusal(int questionId, Refusal refusal) {
            int start = addReply(questionId, refusal.ordinal());
            Arrays.fill(loop.buffers.replies, start + Messages.ANSWER_TOKEN, length, (byte) 0);
        }

        /** Returns the offset of the reply. The buffer holds older replies to others, so the caller overwrites it all. */
        private int addReply(int questionId, int outcome) {
            if (loop.buffers.replyWriter != this
                    || length + replyLength + Messages.TIME_LENGTH > MessageCodec.MAX_PLAINTEXT_LENGTH) {
                openMessage();
            }
            int start = length;
            length += replyLength;
            INT.set(loop.buffers.replies, start, questionId);
            Messages.writeShort(loop.buffers.replies, start + Messages.OUTCOME, outcome);
            return start;
        }

        private void openMessage() {
            flushReplies();
            loop.buffers.replyWriter = this;
            length = Messages.REPLY_HEADER_LENGTH;
            loop.scheduleFlush();
        }

        /** If the link has closed, the querier asks again on another. */
        private void sendMessage() {
            RelayLinks.@Nullable RelayLink link = loop.links.findLinkTo(localRelay);
            if (link != null) {
                byte[] content = loop.buffers.replies;
                Messages.writeShort(content, 0, replyLength);
                content[Messages.ACCESS_MILLIS] =
                        (byte) Math.min(link.getRoundTripMillis(), Messages.MAX_ACCESS_MILLIS);
                content[Messages.IS_WARMING_UP] = (byte) (warmUpState.getAsBoolean() ? 1 : 0);
                INT.set(content, Messages.ECHOED_TIME, echoedTime);
                echoedTime = Messages.NO_TIME;
                ByteBuf frame = loop.buffers.codec.sealReplies(
                        session, querierSlot, content, Messages.appendTime(content, length, loop.readExpiryClock()));
                Frames.setTarget(frame, Frames.REPLIES, loop.slot, hostIndex, querierSlot, remoteRelay);
                link.sendFrame(loop.eventLoop, hostIndex, frame);
            }
        }
    }
}
