package org.hopproof.transport;

import static org.hopproof.core.crypto.Sha256.INT;

import io.netty.buffer.ByteBuf;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.relay.link.RoundTripEstimator;
import org.jspecify.annotations.Nullable;

/**
 * What all event loops know of one host, for as long as both ends keep their message keys. Each direction has one
 * session, which is never replaced, so a message that was accepted once is rejected ever after. Thread-safe.
 */
final class Peer {
    /** In the order of preference among a network's hosts. */
    enum Health {
        HEALTHY,
        /** It has restarted, and has not replied since. */
        UNCONFIRMED,
        /** A reply is overdue, so its standby is asked. */
        SUSPECT,
        /** Its questions fail at once, until it replies to a probe. */
        DOWN
    }

    final int hostIndex;
    final int ownIndex;
    final MessageKeys ownKeys;

    /** Lets the receiver skip the derivation for a message under other keys than its directory shows. */
    final int keyHint;

    final PeerClock clock = new PeerClock();

    volatile HostRoute route;

    /** From this host to the peer's relays, in the order of its route. */
    volatile RoundTripEstimator[] relayRoundTrips;

    /** Whether a {@link HealthMonitor} has this peer in its queue. */
    final AtomicBoolean isProbed = new AtomicBoolean();

    private final Queue<Peer> probeRequests;
    private volatile @Nullable Session outbound;
    private volatile @Nullable Session inbound;
    private volatile Health health;
    private volatile boolean hasReplied;
    private volatile boolean isProbeOutstanding;
    private volatile int accessMillis;

    /** The position in {@link #route} of the relay to which {@link #accessMillis} refers. */
    private volatile int replyPosition;

    private volatile boolean isWarmingUp;
    private boolean isKeyUnusable;

    Peer(
            int hostIndex,
            HostRoute route,
            RoundTripEstimator[] relayRoundTrips,
            int ownIndex,
            MessageKeys ownKeys,
            Health health,
            Queue<Peer> probeRequests) {
        this.health = health;
        this.hostIndex = hostIndex;
        this.route = route;
        this.relayRoundTrips = relayRoundTrips;
        this.ownIndex = ownIndex;
        this.ownKeys = ownKeys;
        this.probeRequests = probeRequests;
        keyHint = (int) INT.get(route.messageKey(), 0) + (int) INT.get(ownKeys.getPublicKey(), 0);
    }

    /** Returns the session for this host's questions, or null if the peer's key is unusable. The first call is slow. */
    @Nullable
    Session deriveOutbound() {
        Session session = outbound;
        if (session != null) {
            return session;
        }
        synchronized (this) {
            if (outbound == null && !isKeyUnusable) {
                outbound = ownKeys.createSession(ownIndex, hostIndex, route.messageKey());
                isKeyUnusable = outbound == null;
            }
            return outbound;
        }
    }

    @Nullable
    Session findOutbound() {
        return outbound;
    }

    @Nullable
    Session findInbound() {
        return inbound;
    }

    /** Returns the session that a message with {@code encapsulation} claims, or null if a key is unusable. It is slow. */
    @Nullable
    Session deriveInbound(byte[] encapsulation) {
        return ownKeys.acceptSession(ownIndex, hostIndex, route.messageKey(), encapsulation);
    }

    /** Opens {@code frame}, which holds questions. If it opens under {@code candidate}, that becomes the inbound session. */
    synchronized int openFirstQuestions(MessageCodec codec, @Nullable Session candidate, ByteBuf frame) {
        Session session = inbound != null ? inbound : candidate;
        int length = session == null ? MessageCodec.REJECTED : codec.openQuestions(session, frame);
        if (length != MessageCodec.REJECTED) {
            inbound = session;
        }
        return length;
    }

    Health getHealth() {
        return health;
    }

    boolean hasReplied() {
        return hasReplied;
    }

    /** Returns whether its last reply said that it is not ready. It then answers, but more slowly. */
    boolean isWarmingUp() {
        return isWarmingUp;
    }

    /** Returns that of the relay of the last reply, or else of the first one that can be reached. */
    RoundTripEstimator getRelayRoundTrip() {
        RoundTripEstimator[] roundTrips = relayRoundTrips;
        int position = replyPosition;
        if (position < roundTrips.length && roundTrips[position].isCurrent()) {
            return roundTrips[position];
        }
        for (RoundTripEstimator roundTrip : roundTrips) {
            if (roundTrip.isCurrent()) {
                return roundTrip;
            }
        }
        return roundTrips[0];
    }

    /** Returns the index of the first of the peer's relays that has answered a probe, or else of its first relay. */
    int findReachableRelay() {
        int[] relayIndexes = route.relayIndexes();
        RoundTripEstimator[] roundTrips = relayRoundTrips;
        boolean prefersSecond = roundTrips.length == 2 && !roundTrips[0].isCurrent() && roundTrips[1].isCurrent();
        return relayIndexes[prefersSecond ? relayIndexes.length - 1 : 0];
    }

    int getRoundTripMillis() {
        return getRelayRoundTrip().getMillis() + accessMillis;
    }

    /** Writes nothing in the usual case, since every event loop calls it for every message. */
    void recordReply(boolean isNowWarmingUp) {
        if (health != Health.HEALTHY || !hasReplied || isProbeOutstanding || isWarmingUp != isNowWarmingUp) {
            isWarmingUp = isNowWarmingUp;
            health = Health.HEALTHY;
            hasReplied = true;
            isProbeOutstanding = false;
        }
    }

    /** Records the peer's round trip to the relay at {@code position} in its route, through which it has replied. */
    void recordAccess(int position, int newAccessMillis) {
        if (replyPosition != position || accessMillis != newAccessMillis) {
            replyPosition = position;
            accessMillis = newAccessMillis;
        }
    }

    /** Lowers the health to {@code limit}, and has the peer probed until it replies. */
    void degradeHealth(Health limit) {
        if (health.compareTo(limit) < 0) {
            health = limit;
        }
        requestProbe();
    }

    void requestProbe() {
        isProbeOutstanding = true;
        if (isProbed.compareAndSet(false, true)) {
            probeRequests.add(this);
        }
    }

    boolean isProbeOutstanding() {
        return isProbeOutstanding || health != Health.HEALTHY;
    }
}
