package org.hopproof.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.net.ConnectException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.log.directory.RelayRecord;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Transport;
import org.hopproof.relay.link.ConnectBackoff;
import org.hopproof.relay.link.Frames;
import org.hopproof.relay.link.Link;
import org.hopproof.relay.link.QueueBudget;
import org.hopproof.relay.link.RelayReport;
import org.hopproof.relay.link.RoundTripEstimator;
import org.hopproof.relay.link.Timing;
import org.jspecify.annotations.Nullable;

/** One event loop's links to this host's relays, and which relays it suspects. Confined to that event loop. */
final class RelayLinks {
    /** What the links of all event loops share. */
    record Context(Transport transport, SslContext tls, PeerTable peers, QueueBudget budget, int slotCount) {}

    /** Gets the events of every link, under the contracts of {@link Link}'s methods. */
    interface LinkListener {
        /** {@code isPreferred} holds for the first relay of the host's route. */
        void onLinkOpen(RelayLink link, boolean isPreferred);

        void onMessage(ByteBuf frame);

        void onBundleFrame(RelayLink link, ByteBuf frame) throws IOException;

        void onReadComplete();

        void onLinkClose(RelayLink link);
    }

    /**
     * Like {@link Frames#NO_HOST}, for a probe that only compares routes. Such probes follow each other closely, so they may
     * measure a queue, which the expected round trip must leave out.
     */
    static final int COMPARISON_HOST = -2;

    /** A relay that was heard this recently is not the cause of a timeout. */
    private static final int RECENT_MILLIS = Timing.RETRY_MILLIS / 2;

    /** In each direction, the longest poll intervals of two relays and a host. */
    private static final int BATCHING_MILLIS = 48;

    private static final int LOOKUP_FLOW_ID = -2;

    private final Context context;
    private final EventLoop eventLoop;
    private final int slot;
    private final LinkListener listener;
    private final Int2IntOpenHashMap lastReceiveMillisByRelay = new Int2IntOpenHashMap();
    private final IntSet suspectRemoteRelays = new IntOpenHashSet();
    private final IntSet comparedRelays = new IntOpenHashSet(0);
    private int[] relayIndexes = new int[0];
    private final @Nullable RelayLink[] links = new RelayLink[HostRoute.MAX_RELAY_COUNT];
    private final IntSet connectingRelays = new IntOpenHashSet(0);
    private final IntSet refusingRelays = new IntOpenHashSet(0);
    private final ConnectBackoff[] backoffs = new ConnectBackoff[HostRoute.MAX_RELAY_COUNT];
    private volatile List<TransportStatus.RelayStatus> statuses = List.of();
    private boolean isDraining;
    private boolean isClosed;

    RelayLinks(Context context, EventLoop eventLoop, int slot, LinkListener listener) {
        this.context = context;
        this.eventLoop = eventLoop;
        this.slot = slot;
        this.listener = listener;
    }

    int getRelayCount() {
        return relayIndexes.length;
    }

    /** Returns the link to the relay at {@code position} in this host's route, or null if it is not open. */
    @Nullable
    RelayLink findReadyLink(int position) {
        RelayLink link = links[position];
        return link != null && link.isReady() ? link : null;
    }

    /** Returns whether the link at {@code position} has a much longer round trip than the other one. */
    private boolean isSlow(int position) {
        RelayLink link = findReadyLink(position);
        RelayLink other = findReadyLink(position ^ 1);
        return link != null
                && other != null
                && other.hasRoundTrip()
                && link.getRoundTripMillis() > other.getRoundTripMillis() + Timing.RETRY_MILLIS;
    }

    /**
     * Returns the position of the link to avoid for {@code remoteRelay}, or -1. That is the only link whose relay cannot
     * reach it. Otherwise it is a slow link, unless the probes show that the whole route over the other link is longer.
     * Without one, it is the link of a much longer route.
     */
    int findSlowPosition(int remoteRelay) {
        int firstMillis = findRouteMillis(0, remoteRelay);
        int secondMillis = findRouteMillis(1, remoteRelay);
        if ((firstMillis < 0) != (secondMillis < 0)) {
            int unknownPosition = firstMillis < 0 ? 0 : 1;
            RelayLink link = findReadyLink(unknownPosition);
            if (link != null && isRouteUnreachable(link.relayIndex, remoteRelay)) {
                return unknownPosition;
            }
        }
        int excessMillis = firstMillis < 0 || secondMillis < 0 ? 0 : firstMillis - secondMillis;
        if (isSlow(0)) {
            return excessMillis < -Timing.NEAR_MILLIS ? 1 : 0;
        } else if (isSlow(1)) {
            return excessMillis > Timing.NEAR_MILLIS ? 0 : 1;
        }
        return excessMillis > Timing.RETRY_MILLIS ? 0 : excessMillis < -Timing.RETRY_MILLIS ? 1 : -1;
    }

    /** Returns whether {@code localRelay} bounced the last probe of {@code remoteRelay}, for lack of a link to it. */
    boolean isRouteUnreachable(int localRelay, int remoteRelay) {
        return context.peers.getRouteRoundTrip(localRelay, remoteRelay).isUnreachable();
    }

    /** Returns the round trip of the shorter route to {@code remoteRelay}, or -1 if neither is known. */
    int findShortestRouteMillis(int remoteRelay) {
        int firstMillis = findRouteMillis(0, remoteRelay);
        int secondMillis = findRouteMillis(1, remoteRelay);
        return firstMillis < 0 || secondMillis < 0
                ? Math.max(firstMillis, secondMillis)
                : Math.min(firstMillis, secondMillis);
    }

    /** Returns the round trip to {@code remoteRelay} over the link at {@code position}, or -1 if it is not known. */
    private int findRouteMillis(int position, int remoteRelay) {
        RelayLink link = findReadyLink(position);
        if (link == null) {
            return -1;
        }
        RoundTripEstimator route = context.peers.getRouteRoundTrip(link.relayIndex, remoteRelay);
        // The link's pings may have seen a longer delay before any probe.
        return route.isCurrent() ? Math.max(route.getMillis(), link.getRoundTripMillis()) : -1;
    }

    @Nullable
    RelayLink findLinkTo(int relayIndex) {
        for (RelayLink link : links) {
            if (link != null && link.relayIndex == relayIndex && link.isReady()) {
                return link;
            }
        }
        return null;
    }

    /** Returns how long a question and its reply may wait for batches on their way, before any delay has been measured. */
    int getBatchingMillis() {
        RelayLink link = links[0] != null && !isSlow(0) ? links[0] : links[1];
        return link != null && link.getRoundTripMillis() > 0 ? BATCHING_MILLIS : 0;
    }

    /** Returns whether {@code relayIndex} has sent anything between the last two ticks. */
    boolean wasHeard(int relayIndex) {
        RelayLink link = findLinkTo(relayIndex);
        return link != null && link.silentTickCount == 0;
    }

    /** Returns whether the last attempt to connect to {@code relayIndex} found its port closed. */
    boolean hasRefused(int relayIndex) {
        return refusingRelays.contains(relayIndex);
    }

    boolean hasSharedRelay() {
        return Arrays.stream(links).anyMatch(link -> link != null && link.relay.isShared());
    }

    boolean hasReadyLink() {
        return findReadyLink(0) != null || findReadyLink(1) != null;
    }

    /** Returns the state of the links at the last tick. Thread-safe. */
    List<TransportStatus.RelayStatus> getStatuses() {
        return statuses;
    }

    /** Returns whether {@code relayIndex} is one of this host's relays and is about to stop. */
    boolean isDraining(int relayIndex) {
        RelayLink link = findLinkTo(relayIndex);
        return link != null && link.isPeerDraining();
    }

    /** A relay can be local on one route and remote on another, and a suspicion in either role holds for both. */
    boolean isSuspect(int relayIndex) {
        RelayLink link = findLinkTo(relayIndex);
        return (link != null && link.isSuspect())
                || (!suspectRemoteRelays.isEmpty() && suspectRemoteRelays.contains(relayIndex));
    }

    /** Notes that a message came from {@code remoteRelay} through {@code localRelay}. */
    void recordReceipt(int localRelay, int remoteRelay, int nowMillis) {
        lastReceiveMillisByRelay.put(remoteRelay, nowMillis);
        RelayLink link = findLinkTo(localRelay);
        if (link != null) {
            link.lastReceiveMillis = nowMillis;
        }
        if (!suspectRemoteRelays.isEmpty()) {
            suspectRemoteRelays.remove(remoteRelay);
        }
    }

    /** Suspects and probes each relay of a silent route, unless it was heard lately, until it is heard again. */
    void suspectRoute(int localRelay, int remoteRelay, int nowMillis) {
        RelayLink link = findLinkTo(localRelay);
        if (link != null && nowMillis - link.lastReceiveMillis > RECENT_MILLIS) {
            link.markSuspect();
        }
        if (nowMillis - lastReceiveMillisByRelay.getOrDefault(remoteRelay, nowMillis - 2 * RECENT_MILLIS)
                > RECENT_MILLIS) {
            suspectRemote(remoteRelay, nowMillis);
        }
    }

    void suspectRemote(int relayIndex, int nowMillis) {
        if (suspectRemoteRelays.add(relayIndex)) {
            probeRelay(relayIndex, nowMillis);
        }
    }

    /** Sends a message that {@code relayIndex} bounces over each link. Only that on the preferred link sets the expected round trip. */
    void probeRelay(int relayIndex, int nowMillis) {
        RelayLink best = chooseProbeLink(relayIndex);
        for (RelayLink link : links) {
            if (link != null && link.isReady()) {
                sendProbe(link, link.equals(best) ? Frames.NO_HOST : COMPARISON_HOST, relayIndex, nowMillis);
            }
        }
    }

    /** Measures the routes to {@code remoteRelay} over each link, at most once in a tick. */
    void compareRoutes(int remoteRelay, int nowMillis) {
        boolean isDue = comparedRelays.add(remoteRelay) && !context.peers.unlinkedRelays.contains(remoteRelay);
        for (RelayLink link : links) {
            if (isDue && link != null && link.isReady()) {
                sendProbe(link, COMPARISON_HOST, remoteRelay, nowMillis);
            }
        }
    }

    /** Records the round trip of a probe. A much longer one is repeated at once, until the estimate has followed or it was an outlier. */
    void recordRouteSample(int localRelay, int remoteRelay, int sampleMillis, int nowMillis) {
        RoundTripEstimator route = context.peers.getRouteRoundTrip(localRelay, remoteRelay);
        route.addSample(sampleMillis);
        RelayLink link = findLinkTo(localRelay);
        if (link != null && sampleMillis > route.getMillis() + Timing.RETRY_MILLIS) {
            sendProbe(link, COMPARISON_HOST, remoteRelay, nowMillis);
        }
    }

    /** The target slot, which returns as the source slot, holds the time. */
    private void sendProbe(RelayLink link, int targetHost, int relayIndex, int nowMillis) {
        ByteBuf probe = Frames.createHeader(Frames.QUESTIONS);
        Frames.setTarget(probe, Frames.QUESTIONS, slot, targetHost, nowMillis, relayIndex);
        link.sendFrame(eventLoop, Frames.NO_HOST, probe);
    }

    /** Returns the link whose probes determine the round trip to {@code relayIndex} and whether it is reachable. */
    @Nullable
    RelayLink chooseProbeLink(int relayIndex) {
        RelayLink best = findLinkTo(relayIndex);
        int slowPosition = findSlowPosition(relayIndex);
        // A direct link that questions avoid still counts while its relay cannot be reached through the other one.
        if (best != null
                && slowPosition >= 0
                && best.equals(links[slowPosition])
                && context.peers.getRelayRoundTrip(relayIndex).isCurrent()) {
            best = null;
        }
        int firstPosition = slowPosition == 0 ? 1 : 0;
        for (int step = 0; step < relayIndexes.length && (best == null || best.isSuspect()); step++) {
            RelayLink link = findReadyLink(firstPosition ^ step);
            best = link != null ? link : best;
        }
        return best;
    }

    /** Follows this host's route in the directory, opens missing links and probes the suspects. */
    void runTick(int nowMillis) {
        Directory directory = context.peers.getDirectory();
        HostRoute route = isClosed ? null : context.peers.findOwnRoute(directory);
        int[] expected = route == null
                ? new int[0]
                : Objects.requireNonNullElse(context.peers.substituteRelays, route.relayIndexes());
        if (!Arrays.equals(expected, relayIndexes)) {
            adoptRelays(expected);
        }
        List<TransportStatus.RelayStatus> newStatuses = new ArrayList<>();
        for (int position = 0; position < relayIndexes.length; position++) {
            RelayRecord relay = directory.findRelay(relayIndexes[position]);
            RelayLink link = findReadyLink(position);
            if (relay == null) {
                continue;
            }
            long nowNanos = eventLoop.ticker().nanoTime();
            if (links[position] == null
                    && !connectingRelays.contains(relayIndexes[position])
                    && !isDraining
                    && backoffs[position].isDue(nowNanos)) {
                backoffs[position].recordAttempt(nowNanos, directory.getHostCount() / directory.getRelayCount());
                openLink(position, relay);
            }
            boolean isConnected = link != null && link.checkResponsive();
            newStatuses.add(new TransportStatus.RelayStatus(
                    relay.address(),
                    isConnected,
                    link == null ? 0 : link.getRoundTripMillis(),
                    link != null && link.report != null && link.report.lacksMemory()));
        }
        statuses = newStatuses;
        comparedRelays.clear();
        suspectRemoteRelays.removeIf(relayIndex -> directory.findRelay(relayIndex) == null);
        for (int relayIndex : suspectRemoteRelays.toIntArray()) {
            if (!context.peers.unlinkedRelays.contains(relayIndex)) {
                probeRelay(relayIndex, nowMillis);
            }
        }
    }

    /** Has the relays bounce further questions for this host. */
    void startDrain() {
        isDraining = true;
        for (RelayLink link : links) {
            if (link != null) {
                link.startDrain();
            }
        }
    }

    void close() {
        isClosed = true;
        adoptRelays(new int[0]);
    }

    /** Keeps the links to the relays that stay. */
    private void adoptRelays(int[] expected) {
        @Nullable RelayLink[] previous = links.clone();
        Arrays.fill(links, null);
        Arrays.setAll(backoffs, position -> new ConnectBackoff());
        relayIndexes = expected;
        for (RelayLink link : previous) {
            if (link != null && !storeLink(link)) {
                link.close();
            }
        }
    }

    private boolean storeLink(RelayLink link) {
        for (int position = 0; position < relayIndexes.length; position++) {
            if (relayIndexes[position] == link.relayIndex && links[position] == null) {
                links[position] = link;
                return true;
            }
        }
        return false;
    }

    private void openLink(int position, RelayRecord relay) {
        int relayIndex = relayIndexes[position];
        connectingRelays.add(relayIndex);
        context.transport
                .connect(eventLoop, relay.address(), channel -> {
                    RelayLink link = new RelayLink(channel, relayIndex, relay);
                    link.attach(context.tls);
                    if (!storeLink(link)) {
                        link.close();
                    }
                })
                .addListener(attempt -> {
                    connectingRelays.remove(relayIndex);
                    if (attempt.cause() instanceof ConnectException
                            && !(attempt.cause() instanceof ConnectTimeoutException)) {
                        refusingRelays.add(relayIndex);
                    } else {
                        refusingRelays.remove(relayIndex);
                    }
                });
    }

    final class RelayLink extends Link implements LookupLink {
        final int relayIndex;
        private final RelayRecord relay;

        /** Only the links of the first event loop get one. */
        @Nullable
        RelayReport report;

        private int lastReceiveMillis;
        private boolean isSuspect;
        private int suspectFrameCount;
        private int tickFrameCount;
        private int silentTickCount;

        RelayLink(Channel channel, int relayIndex, RelayRecord relay) {
            super(channel, true, context.budget);
            this.relayIndex = relayIndex;
            this.relay = relay;
        }

        @Override
        public int getRelayIndex() {
            return relayIndex;
        }

        @Override
        public void sendLookups(ByteBuf frame) {
            sendFrame(eventLoop, LOOKUP_FLOW_ID, frame);
        }

        boolean isSuspect() {
            return isSuspect && suspectFrameCount == getReceivedFrameCount();
        }

        private void markSuspect() {
            if (!isSuspect()) {
                isSuspect = true;
                suspectFrameCount = getReceivedFrameCount();
                sendPing();
            }
        }

        /** Only the first event loop pings this often. It notifies the routers when their host is cut off. */
        private boolean checkResponsive() {
            silentTickCount = tickFrameCount == getReceivedFrameCount() ? silentTickCount + 1 : 0;
            tickFrameCount = getReceivedFrameCount();
            if (slot == 0 && silentTickCount == 1) {
                sendPing();
            }
            return slot != 0 || silentTickCount * Timing.TICK_MILLIS <= Timing.MAX_ROUND_TRIP_MILLIS;
        }

        @Override
        protected ByteBuf createHello() {
            return super.createHello()
                    .setShort(Frames.SOURCE_SLOT, slot)
                    .setShort(Frames.TARGET_SLOT, context.slotCount);
        }

        @Override
        protected void handleHello(Fingerprint peerKey, ByteBuf hello) throws IOException {
            if (!peerKey.equals(relay.fingerprint())) {
                throw new IOException(relay.address() + " does not hold the key " + relay.fingerprint());
            }
            listener.onLinkOpen(this, equals(links[0]));
        }

        @Override
        protected void handleBundleFrame(ByteBuf frame) throws IOException {
            listener.onBundleFrame(this, frame);
        }

        @Override
        protected void handleReport(RelayReport newReport) {
            report = newReport;
        }

        @Override
        protected void handleReadComplete() {
            listener.onReadComplete();
        }

        @Override
        protected boolean isAuthorized() {
            return relay.equals(context.peers.getDirectory().findRelay(relayIndex));
        }

        @Override
        protected void handleMessage(ByteBuf frame) {
            listener.onMessage(frame.setInt(Frames.TARGET_RELAY, relayIndex));
        }

        @Override
        protected void handleClose() {
            Arrays.setAll(links, position -> equals(links[position]) ? null : links[position]);
            listener.onLinkClose(this);
        }
    }
}
