package org.hopproof.node.transport;

import static org.hopproof.core.crypto.Sha256.INT;
import static org.hopproof.core.crypto.Sha256.LONG;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.hopproof.core.verdict.Reason;
import org.hopproof.log.directory.HostRecord;
import org.hopproof.net.PinnedTls;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's pipelined connection to one host, opened again whenever it fails. Confined to that event loop.
 *
 * <p>A host that owes a reply and stays silent is marked unresponsive. Its questions then fail at once until it
 * sends anything, so that a dead host costs the paths that cross it neither time nor memory.
 */
public final class HostLink {
    private static final int SILENCE_TIMEOUT_MILLIS = 250;
    private static final int QUESTION_TIMEOUT_MILLIS = 1_000;
    private static final int RECONNECT_TIMEOUT_MILLIS = 3_000;
    private static final int HANDSHAKE_TIMEOUT_MILLIS = 10_000;
    private static final int HEARTBEAT_INTERVAL_MILLIS = 10_000;
    private static final int FIRST_PING_INTERVAL_MILLIS = 150;
    private static final int MIN_RETRY_MILLIS = 20;

    /** Enough for full batches, and a few milliseconds of work for the prover's thread. */
    private static final int WINDOW_SIZE = 512;

    /** Lets a long link carry 50,000 questions a second. */
    private static final int WINDOW_SIZE_PER_MILLI = 50;

    private static final int MAX_QUEUE_DELAY_MILLIS = 80;
    private static final Refusal[] REFUSALS = Refusal.values();

    private final HostLinks links;
    private final int hostIndex;
    private final HostRecord host;
    private final ConnectBackoff backoff = new ConnectBackoff();
    private final OutstandingQuestions outstanding = new OutstandingQuestions();

    /** Questions accepted before the server proved its key. They hold tokens, so they are not written yet. */
    private final List<Question> unsent = new ArrayList<>();

    private @Nullable Channel channel;
    private @Nullable Connection connection;
    private boolean isReady;
    private boolean isUnresponsive;
    private boolean isPingOutstanding;
    private int pingMillis;

    /** Starts short, because the first round trip of a connection is often slowed by other handshakes. */
    private int pingIntervalMillis;

    /** The later of the last receipt and the time at which a reply became due. */
    private int silenceStartMillis;

    private final RoundTripEstimator roundTrip = new RoundTripEstimator();

    HostLink(HostLinks links, int hostIndex, HostRecord host) {
        this.links = links;
        this.hostIndex = hostIndex;
        this.host = host;
    }

    int getRoundTripMillis() {
        return roundTrip.getMillis();
    }

    /** Returns whether new work should wait, because the window is full or the host is answering slowly. */
    public boolean isCongested(int nowMillis) {
        int roundTripMillis = getRoundTripMillis();
        return outstanding.getSize() >= WINDOW_SIZE + WINDOW_SIZE_PER_MILLI * roundTripMillis
                || getDelayMillis(nowMillis) > roundTripMillis + MAX_QUEUE_DELAY_MILLIS;
    }

    /** Returns the age of the oldest question that the host may not have read, or 0 when there is none. */
    public int getDelayMillis(int nowMillis) {
        return outstanding.getQueuedAgeMillis(nowMillis);
    }

    /**
     * Sends {@code question}, which is not retained. Returns {@link Reason#NONE} when the listener will get the
     * outcome under {@code tag}, and otherwise why the question was not sent.
     */
    public Reason ask(Question question, int tag, int nowMillis) {
        if (channel == null && backoff.isAttemptPostponed(nowMillis)) {
            // The host may have returned during the backoff.
            isUnresponsive = false;
        }
        if (isUnresponsive || (channel == null && !backoff.hasElapsed(MIN_RETRY_MILLIS, nowMillis))) {
            return Reason.UNREACHABLE;
        }
        if (channel == null) {
            connect(nowMillis);
        } else if (isReady && !channel.isWritable()) {
            return Reason.OVERLOADED;
        }
        if (!isReplyDue()) {
            silenceStartMillis = nowMillis;
            links.activateLink(hostIndex);
        }

        int id = outstanding.add(tag, nowMillis);
        if (connection != null) {
            connection.sendQuestion(id, question);
        } else {
            Question copy = question.copy();
            copy.id = id;
            unsent.add(copy);
        }
        return Reason.NONE;
    }

    HostRecord getHost() {
        return host;
    }

    boolean isReady() {
        return isReady;
    }

    boolean isConnecting() {
        return channel != null && !isReady;
    }

    boolean isConnectDue(int nowMillis) {
        return channel == null && backoff.isBackgroundAttemptDue(nowMillis);
    }

    /** Returns whether the link needs no check until its next heartbeat. */
    boolean isIdle() {
        return !isReplyDue() && pingIntervalMillis == HEARTBEAT_INTERVAL_MILLIS;
    }

    void resetBackoff() {
        backoff.reset();
    }

    void connect(int nowMillis) {
        backoff.recordAttempt(nowMillis, links.getHostCount());
        pingIntervalMillis = FIRST_PING_INTERVAL_MILLIS;
        silenceStartMillis = nowMillis;
        ChannelFuture attempt = links.openChannel(host.address(), Connection::new);
        Channel opened = attempt.channel();
        channel = opened;
        // A separate task, because a close can happen inside a write that the listener's own call made.
        opened.closeFuture().addListener(ignored -> links.execute(() -> handleClose(opened)));
    }

    void checkTimeouts(int nowMillis) {
        Channel current = channel;
        if (current == null) {
            return;
        }
        int silenceMillis = nowMillis - silenceStartMillis;
        if (!isReplyDue()) {
            if (nowMillis - pingMillis >= pingIntervalMillis) {
                pingIntervalMillis = Math.min(4 * pingIntervalMillis, HEARTBEAT_INTERVAL_MILLIS);
                sendPing(nowMillis);
            }
        } else if (silenceMillis
                > (!isReady && current.isActive() ? HANDSHAKE_TIMEOUT_MILLIS : RECONNECT_TIMEOUT_MILLIS)) {
            // A new connection avoids the retransmission backoff that a partition leaves behind.
            isUnresponsive = true;
            current.close();
        } else if (silenceMillis > SILENCE_TIMEOUT_MILLIS + 2 * getRoundTripMillis()
                && !isUnresponsive
                && outstanding.getSize() > 0) {
            isUnresponsive = true;
            sendPing(nowMillis);
            failQuestions(Reason.UNREACHABLE);
        }
        while (outstanding.getOldestAgeMillis(nowMillis) > QUESTION_TIMEOUT_MILLIS) {
            links.listener.onFailure(outstanding.removeOldest(), Reason.TIMEOUT);
        }
    }

    void close() {
        if (channel != null) {
            channel.close();
        }
    }

    private boolean isReplyDue() {
        return !isReady || isPingOutstanding || outstanding.getSize() > 0;
    }

    private void sendPing(int nowMillis) {
        if (connection != null && !isPingOutstanding) {
            if (!isReplyDue()) {
                silenceStartMillis = nowMillis;
            }
            isPingOutstanding = true;
            pingMillis = nowMillis;
            connection.sendHello();
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private void handleClose(Channel closed) {
        if (closed == channel) {
            channel = null;
            connection = null;
            isReady = false;
            links.activateLink(hostIndex);
            isPingOutstanding = false;
            roundTrip.reset();
            failQuestions(Reason.UNREACHABLE);
        }
    }

    private void failQuestions(Reason reason) {
        unsent.clear();
        // The listener may ask again, and those questions belong to the next connection.
        for (int count = outstanding.getSize(); count > 0; count--) {
            links.listener.onFailure(outstanding.removeOldest(), reason);
        }
    }

    /** The handler of one connection attempt. */
    final class Connection extends FrameHandler {
        private final WritePacer pacer = new WritePacer(System.nanoTime());

        Connection(Channel channel) {
            super(channel);
        }

        @Override
        long reserveFlushDelayNanos(int type) {
            // A ping measures the round trip, so it never waits.
            return type == Frames.HELLO
                    ? 0
                    : pacer.reserveDelayNanos(System.nanoTime(), getRoundTripMillis(), links.getBatchPeriodMillis());
        }

        void sendQuestion(int id, Question question) {
            links.countSentQuestion();
            Frames.writeQuestion(startFrame(Frames.QUESTION, Frames.QUESTION_LENGTH), id, question);
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) throws SSLPeerUnverifiedException {
            if (!(event instanceof SslHandshakeCompletionEvent handshake) || !handshake.isSuccess()) {
                return;
            }
            if (!PinnedTls.getPeerFingerprint(channel).equals(host.fingerprint())) {
                throw new SSLPeerUnverifiedException(host.address() + " does not hold the key " + host.fingerprint());
            }
            connection = this;
            silenceStartMillis = links.getNowMillis();
            sendPing(silenceStartMillis);
            unsent.forEach(question -> sendQuestion(question.id, question));
            unsent.clear();
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            silenceStartMillis = links.getNowMillis();
            isUnresponsive = false;
            super.channelRead(context, message);
        }

        @Override
        void handleFrame(int type, byte[] bytes, int offset, int length) {
            if (type == Frames.ANSWER && length > Frames.OPENING_OFFSET) {
                int tag = outstanding.remove((int) INT.get(bytes, offset));
                if (tag != OutstandingQuestions.ABSENT) {
                    links.listener.onAnswer(
                            tag,
                            (long) LONG.get(bytes, offset + 4),
                            bytes,
                            offset + Frames.PEER_FIELDS_OFFSET,
                            length - Frames.OPENING_OFFSET);
                }
            } else if (type == Frames.REFUSAL) {
                Frames.checkLength(type, length, Frames.REFUSAL_LENGTH);
                Reason reason = getReason(bytes[offset + 4]);
                int tag = outstanding.remove((int) INT.get(bytes, offset));
                if (tag != OutstandingQuestions.ABSENT) {
                    links.listener.onFailure(tag, reason);
                }
            } else if (type == Frames.HELLO) {
                Frames.checkHello(bytes, offset, length);
                roundTrip.addSample(silenceStartMillis - pingMillis);
                isPingOutstanding = false;
                isReady = true;
                backoff.reset();
            } else {
                throw new IllegalArgumentException("unexpected frame of type " + type + " and length " + length);
            }
        }

        private static Reason getReason(int refusalCode) {
            if (refusalCode < 0 || refusalCode >= REFUSALS.length) {
                throw new IllegalArgumentException("unknown refusal code " + refusalCode);
            }
            return switch (REFUSALS[refusalCode]) {
                case UNAVAILABLE, UNAUTHORIZED -> Reason.UNREACHABLE;
                case BUDGET_EXCEEDED -> Reason.BUDGET_EXCEEDED;
                case OVERLOADED -> Reason.OVERLOADED;
            };
        }
    }
}
