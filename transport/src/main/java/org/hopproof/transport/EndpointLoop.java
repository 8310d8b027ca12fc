package org.hopproof.transport;

import static org.hopproof.relay.link.Timing.TICK_MILLIS;
import static org.hopproof.relay.link.Timing.TIMER_MILLIS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.io.IOException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.hopproof.net.TaskGuard;
import org.hopproof.net.Transport;
import org.hopproof.relay.link.FairQueue;
import org.hopproof.relay.link.Frames;
import org.hopproof.relay.link.RoundTripEstimator;
import org.hopproof.transport.Peer.Health;
import org.hopproof.transport.RelayLinks.RelayLink;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One event loop's part of an {@link Endpoint}: it authenticates what arrives on its links, and passes that to its
 * sender, its receiver, its lookups or its bundle offers. In one pass each source host gets a bounded amount of work. Its further messages wait in a
 * fair queue, so a flood does not keep the loop from reading the others. Confined to that event loop.
 */
final class EndpointLoop implements RelayLinks.LinkListener {

    private static final Logger LOGGER = LoggerFactory.getLogger(EndpointLoop.class);

    /** Work is counted in questions. This is a few milliseconds of it. */
    static final int WORK_PER_PASS = 1024;

    private static final int WORK_PER_MESSAGE = 2;
    private static final int WORK_PER_NOTICE = 16;
    private static final int BYTES_PER_WORK = 4096;

    final EventLoop eventLoop;
    final int slot;
    final LoopBuffers buffers;
    final RelayLinks links;
    final RelayedSender sender;
    final QuestionReceiver receiver;
    final RelayedLookups lookups;

    /** Only those of the first event loop are used. */
    final BundleOffers offers;

    /** At most the first event loop has one. */
    volatile @Nullable HealthMonitor monitor;

    /** The first event loop has one if the host chooses its relays itself. */
    volatile @Nullable RelayFailover failover;

    final Transport transport;
    private final PeerTable peers;
    private final NoticeChannel notices;
    private final FairQueue deferred;
    private final SessionAcceptor acceptor;
    private final LongAdder rejectedCount;
    private final Int2IntOpenHashMap workBySource = new Int2IntOpenHashMap(4);
    private final Runnable flushTask = this::endPass;
    private final Runnable deferredTask = this::handleDeferred;
    private final Runnable timerTask = this::runTimer;
    private final Future<?> ticks;
    private boolean isTimerScheduled;
    private int timerMillis;
    private boolean isFlushScheduled;
    private boolean isDeferredScheduled;
    private int passMillis;

    /** Limits the log to one failed message in each tick. */
    private boolean isFailureLogged;

    EndpointLoop(
            RelayLinks.Context context,
            EventLoop eventLoop,
            int slot,
            Supplier<QuestionHandler> handlerSupplier,
            BooleanSupplier warmUpState,
            NoticeChannel notices,
            LongAdder rejectedCount) {
        this.eventLoop = eventLoop;
        this.slot = slot;
        this.notices = notices;
        this.rejectedCount = rejectedCount;
        transport = context.transport();
        peers = context.peers();
        buffers = LoopBuffers.of(eventLoop);
        deferred = new FairQueue(context.budget());
        acceptor = new SessionAcceptor(this, peers, context.budget());
        sender = new RelayedSender(this, peers);
        receiver = new QuestionReceiver(this, peers, handlerSupplier, warmUpState);
        lookups = new RelayedLookups(
                () -> {
                    scheduleFlush();
                    scheduleTimer();
                },
                buffers.lookupResults);
        offers = new BundleOffers(this, context.slotCount());
        links = new RelayLinks(context, eventLoop, slot, this);
        ticks = eventLoop.scheduleWithFixedDelay(
                TaskGuard.guardTask(this::runTick), TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Returns the time of the event loop's ticker in milliseconds. It wraps, so only differences have a meaning. */
    int readMillis() {
        return (int) (eventLoop.ticker().nanoTime() / 1_000_000);
    }

    /** Returns the time on the clock that {@link PeerClock} describes. */
    int readExpiryClock() {
        return readMillis() + peers.clockOffsetMillis;
    }

    /** Returns the time of the first {@link #scheduleFlush} in this pass. */
    int getPassMillis() {
        return passMillis;
    }

    /** Drops the task if the event loop is shutting down. Thread-safe. */
    void execute(Runnable task) {
        if (!eventLoop.isShuttingDown()) {
            eventLoop.execute(task);
        }
    }

    void scheduleFlush() {
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            passMillis = readMillis();
            eventLoop.execute(flushTask);
        }
    }

    void scheduleTimer() {
        if (!isTimerScheduled) {
            isTimerScheduled = true;
            timerMillis = readMillis();
            eventLoop.schedule(timerTask, TIMER_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void runTimer() {
        int nowMillis = readMillis();
        // Replies may wait unread after a stall of this loop, so the stall does not count against any host or relay.
        int elapsedMillis = Math.min(nowMillis - timerMillis, 2 * TIMER_MILLIS);
        isTimerScheduled = false;
        boolean isNeeded = true;
        try {
            boolean hasLookups = lookups.checkTimeouts(elapsedMillis);
            isNeeded = sender.checkTimeouts(elapsedMillis, nowMillis) || hasLookups;
        } finally {
            if (isNeeded) {
                scheduleTimer();
            }
        }
    }

    void runTick() {
        isFailureLogged = false;
        links.runTick(readMillis());
        lookups.runTick();
        offers.runTick(readMillis());
        RelayFailover currentFailover = failover;
        if (currentFailover != null) {
            currentFailover.runTick(readMillis());
        }
        HealthMonitor current = monitor;
        if (current != null) {
            current.runTick(readMillis());
        }
    }

    void close() {
        ticks.cancel(false);
        links.close();
        deferred.clear();
        acceptor.clear();
    }

    private void endPass() {
        isFlushScheduled = false;
        workBySource.clear();
        receiver.flushReplies();
        sender.endBatch();
        sender.flushQuestions();
        lookups.flushLookups();
    }

    @Override
    public void onLinkOpen(RelayLink link, boolean isPreferred) {
        lookups.addLink(link, isPreferred);
        if (slot == 0) {
            offers.addLink(link);
        }
    }

    @Override
    public void onLinkClose(RelayLink link) {
        offers.removeLink(link);
        lookups.removeLink(link);
        sender.handleLinkClose(link.relayIndex);
    }

    @Override
    public void onBundleFrame(RelayLink link, ByteBuf frame) throws IOException {
        if (frame.getByte(Frames.TYPE) == Frames.LOOKUP_RESULTS) {
            lookups.receiveResults(link, frame);
        } else if (frame.getByte(Frames.TYPE) == Frames.BUNDLES) {
            offers.receiveFrame(link, frame);
        }
    }

    @Override
    public void onReadComplete() {
        lookups.endBatch();
    }

    @Override
    public void onMessage(ByteBuf frame) {
        scheduleFlush();
        if (frame.getByte(Frames.TYPE) == Frames.BOUNCE) {
            receiveBounce(frame);
            return;
        }
        int flowId = peers.getFlowId(frame);
        if (workBySource.get(flowId) < WORK_PER_PASS && !deferred.hasFlow(flowId)) {
            workBySource.addTo(flowId, handleMessage(frame));
        } else {
            deferred.offerFrame(flowId, ByteBufUtil.getBytes(frame));
            scheduleDeferred();
        }
    }

    /** Returns the source of {@code message} if that holds questions under the current keys and needs a key agreement. */
    @Nullable
    Peer findPeerWithoutSession(ByteBuf message) {
        Peer peer = findSource(message);
        return peer != null && message.getByte(Frames.TYPE) == Frames.QUESTIONS && peer.findInbound() == null
                ? peer
                : null;
    }

    /** Returns null for a message that is truncated, or under other keys than the directory shows. */
    private @Nullable Peer findSource(ByteBuf message) {
        Peer peer = MessageCodec.isComplete(message) ? peers.findPeer(message.getInt(Frames.SOURCE_HOST)) : null;
        boolean isQuestions = message.getByte(Frames.TYPE) == Frames.QUESTIONS;
        return peer != null && (!isQuestions || MessageCodec.getKeyHint(message) == peer.keyHint) ? peer : null;
    }

    /** A scheduled task, unlike a plain one, lets the loop read its sockets first. */
    private void scheduleDeferred() {
        if (!isDeferredScheduled && !deferred.isEmpty()) {
            isDeferredScheduled = true;
            eventLoop.schedule(deferredTask, 0, TimeUnit.NANOSECONDS);
        }
    }

    private void handleDeferred() {
        scheduleFlush();
        try {
            for (int work = 0; work < 2 * WORK_PER_PASS; ) {
                byte[] frame = deferred.pollFrame();
                if (frame == null) {
                    break;
                }
                work += handleMessage(Unpooled.wrappedBuffer(frame));
            }
        } finally {
            isDeferredScheduled = false;
            scheduleDeferred();
        }
    }

    /** Returns the work that the message took. */
    private int handleMessage(ByteBuf frame) {
        int work = WORK_PER_MESSAGE + frame.readableBytes() / BYTES_PER_WORK;
        Peer peer = findSource(frame);
        boolean isQuestions = frame.getByte(Frames.TYPE) == Frames.QUESTIONS;
        Session session = peer == null ? null : isQuestions ? peer.findInbound() : peer.findOutbound();
        if (peer != null && session != null) {
            MessageCodec codec = buffers.codec;
            int length = isQuestions ? codec.openQuestions(session, frame) : codec.openReplies(session, slot, frame);
            return work + handleContent(peer, frame, length);
        } else if (peer != null && isQuestions) {
            acceptor.addMessage(frame);
        } else {
            rejectedCount.increment();
        }
        return work;
    }

    /** Follows the derivation of the {@code candidate} that {@code message} claims. */
    void handleFirstMessage(Peer peer, @Nullable Session candidate, ByteBuf message) {
        if (peer.equals(findSource(message))) {
            int length = peer.openFirstQuestions(buffers.codec, candidate, message);
            workBySource.addTo(peers.getFlowId(message), handleContent(peer, message, length));
        } else {
            rejectedCount.increment();
        }
    }

    /** Handles the {@code length} bytes that the codec has opened, and returns the work that they took. */
    private int handleContent(Peer peer, ByteBuf frame, int length) {
        if (length == MessageCodec.REJECTED) {
            rejectedCount.increment();
            return 0;
        }
        int work;
        int nowMillis = readMillis();
        recordReceipt(frame, nowMillis);
        try {
            if (frame.getByte(Frames.TYPE) != Frames.QUESTIONS) {
                return sender.receiveReplies(peer, frame, length, nowMillis);
            }
            work = notices.receiveNotice(peer, buffers.codec.plaintext, length)
                    ? WORK_PER_NOTICE
                    : receiver.receiveQuestions(peer, frame, length);
        } catch (RuntimeException e) {
            // The link carries the messages of all hosts, so the content of one must not close it.
            rejectedCount.increment();
            if (!isFailureLogged) {
                isFailureLogged = true;
                LOGGER.error("cannot handle a message of host {}", peer.hostIndex, e);
            }
            return WORK_PER_PASS;
        }
        if (peer.getHealth() == Health.DOWN) {
            sender.probePeer(peer);
        }
        return work;
    }

    private void recordReceipt(ByteBuf frame, int nowMillis) {
        int remoteRelay = frame.getInt(Frames.SOURCE_RELAY);
        if (peers.getDirectory().findRelay(remoteRelay) != null) {
            links.recordReceipt(frame.getInt(Frames.TARGET_RELAY), remoteRelay, nowMillis);
        }
    }

    private void receiveBounce(ByteBuf frame) {
        int nowMillis = readMillis();
        int source = frame.getInt(Frames.SOURCE_HOST);
        int remoteRelay = frame.getInt(Frames.SOURCE_RELAY);
        boolean isHostAbsent = frame.getByte(Frames.CODE) == Frames.CAUSE_HOST_ABSENT;
        int localRelay = frame.getInt(Frames.TARGET_RELAY);
        int probeMillis = (nowMillis - frame.getShort(Frames.SOURCE_SLOT)) & 0xFFFF;
        boolean isComparison = source == RelayLinks.COMPARISON_HOST;
        if ((source == Frames.NO_HOST || isComparison) && peers.getDirectory().findRelay(remoteRelay) != null) {
            if (isHostAbsent) {
                links.recordRouteSample(localRelay, remoteRelay, probeMillis, nowMillis);
            } else {
                peers.getRouteRoundTrip(localRelay, remoteRelay).markUnreachable();
            }
        }
        if (isComparison) {
            return;
        }
        if (isHostAbsent) {
            recordReceipt(frame, nowMillis);
        } else if (peers.getDirectory().findRelay(remoteRelay) != null) {
            links.suspectRemote(remoteRelay, nowMillis);
        }
        RoundTripEstimator roundTrip = peers.relayRoundTrips.get(remoteRelay);
        if (!isHostAbsent && roundTrip != null) {
            roundTrip.markUnreachable();
        }
        if (source != Frames.NO_HOST) {
            sender.receiveBounce(source, localRelay, remoteRelay, isHostAbsent, nowMillis);
        } else if (isHostAbsent && roundTrip != null) {
            roundTrip.addSample(probeMillis);
        }
    }
}
