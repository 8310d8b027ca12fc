package org.hopproof.relay;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.GlobalEventExecutor;
import io.netty.util.concurrent.Ticker;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.log.directory.RelayRecord;
import org.hopproof.net.Address;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Identity;
import org.hopproof.net.PinnedTls;
import org.hopproof.net.TaskGuard;
import org.hopproof.net.Transport;
import org.hopproof.relay.bandwidth.SharedWindow;
import org.hopproof.relay.bundle.BundleFrames;
import org.hopproof.relay.datagram.DatagramCounters;
import org.hopproof.relay.datagram.DatagramRoute;
import org.hopproof.relay.link.Frames;
import org.hopproof.relay.link.Link;
import org.hopproof.relay.link.QueueBudget;
import org.hopproof.relay.link.RelayReport;
import org.hopproof.relay.link.RequestQueue;
import org.hopproof.relay.link.Timing;
import org.hopproof.relay.log.ConnectionDispatcher;
import org.hopproof.relay.log.LogServer;
import org.hopproof.relay.store.BundlePeers;
import org.hopproof.relay.store.BundleService;
import org.hopproof.relay.store.BundleSettings;
import org.hopproof.relay.store.BundleStatistics;
import org.jspecify.annotations.Nullable;

/**
 * Carries encrypted messages between hosts: from a host to the target's relay, and from there to the target. It reads
 * only their headers, and passes lookups and bundles to its {@link BundleService}. It vouches for the source of a message, so that queues can be fair; the hosts
 * authenticate each other themselves. It works on however old a directory. Thread-safe.
 */
public final class Relay implements AutoCloseable {
    /** Past this number of connections without a hello, the oldest is closed. */
    private static final int MAX_HANDSHAKE_COUNT = 2048;

    private final Transport transport;
    private final Fingerprint ownKey;
    private final Supplier<Directory> directorySupplier;
    private final QueueBudget budget;
    private final SslContext clientTls;
    private final DatagramCounters datagramCounters = new DatagramCounters();
    private final DatagramRoute.Context datagramContext;
    private final Forwarder forwarder = new Forwarder(relayIndex -> connectIfNeeded(relayIndex, 1));
    private final HostReporter reporter = new HostReporter(forwarder);
    private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);
    private final ObjectLinkedOpenHashSet<Channel> handshakes = new ObjectLinkedOpenHashSet<>();
    private final AtomicInteger connectionCounter = new AtomicInteger();
    private final Ticker ticker;
    private final BundleLinks bundleLinks;
    private final BundleService bundles;
    private final SharedWindow sharedWindow;
    private final Channel serverChannel;
    private final Future<?> connectTicks;
    private volatile @Nullable LogServer logServer;

    /** Keeps its bundles in memory, and takes its threads and its time from {@code transport} alone. */
    public Relay(
            Transport transport,
            Address listenAddress,
            Identity identity,
            Supplier<Directory> directorySupplier,
            QueueBudget budget)
            throws IOException {
        this(
                transport,
                listenAddress,
                identity,
                directorySupplier,
                budget,
                BundleSettings.createEmbedded(null, transport.getNextEventLoop()));
    }

    public Relay(
            Transport transport,
            Address listenAddress,
            Identity identity,
            Supplier<Directory> directorySupplier,
            QueueBudget budget,
            BundleSettings bundleSettings)
            throws IOException {
        this(
                transport,
                listenAddress,
                identity,
                directorySupplier,
                budget,
                bundleSettings,
                DatagramRoute.MIN_ROUND_TRIP_MILLIS);
    }

    Relay(
            Transport transport,
            Address listenAddress,
            Identity identity,
            Supplier<Directory> directorySupplier,
            QueueBudget budget,
            BundleSettings bundleSettings,
            int minDatagramRoundTripMillis)
            throws IOException {
        datagramContext = new DatagramRoute.Context(transport, minDatagramRoundTripMillis, datagramCounters);
        this.transport = transport;
        this.directorySupplier = directorySupplier;
        this.budget = budget;
        ownKey = identity.getFingerprint();
        clientTls = PinnedTls.createClientContext(
                identity, key -> directorySupplier.get().findRelayIndex(key) >= 0);
        SslContext serverTls = PinnedTls.createServerContext(identity, key -> {
            Directory directory = directorySupplier.get();
            return isStoreReady() && (directory.findHostIndex(key) >= 0 || directory.findRelayIndex(key) >= 0);
        });
        ticker = bundleSettings.eventLoop().ticker();
        sharedWindow = new SharedWindow(TimeUnit.NANOSECONDS.toMillis(
                transport.getEventLoops().get(0).ticker().nanoTime()));
        bundleLinks = new BundleLinks(
                forwarder, () -> directorySupplier.get().findRelayIndex(ownKey), bundleSettings.eventLoop());
        bundles = new BundleService(bundleSettings, bundleLinks, directorySupplier, transport.getEventLoops());
        try {
            serverChannel = transport.listen(listenAddress, channel -> acceptConnection(channel, serverTls));
        } catch (IOException e) {
            bundles.close();
            throw e;
        }
        bundles.start();
        channels.add(serverChannel);
        EventLoop tickLoop = transport.getNextEventLoop();
        connectTicks = tickLoop.scheduleWithFixedDelay(
                TaskGuard.guardTask(() -> runTick(tickLoop)), 0, Timing.TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** A host that connected earlier would miss the bundles that are on disk. */
    private boolean isStoreReady() {
        return bundles.isReady();
    }

    /** Passes the later connections of log clients to {@code server}. */
    public void setLogServer(LogServer server) {
        logServer = server;
    }

    /** Returns the total time in which lookups waited for this relay's bandwidth. */
    public long getCongestedMillis() {
        return sharedWindow.getCongestedMillis();
    }

    public Address getAddress() {
        return Address.of((InetSocketAddress) serverChannel.localAddress());
    }

    /** Returns whether the directory lists this relay, without which it refuses every connection. */
    public boolean isListed() {
        return directorySupplier.get().findRelayIndex(ownKey) >= 0;
    }

    public RelayStatistics getStatistics() {
        int[] others = listPeerRelays(directorySupplier.get());
        return new RelayStatistics(
                forwarder.forwardedCount.sum(),
                forwarder.forwardedBytes.sum(),
                budget.getDroppedCount(),
                forwarder.bouncedCount.sum(),
                budget.getUsedBytes(),
                forwarder.countHostLinks(),
                (int) IntStream.of(others)
                        .filter(index -> forwarder.getPeer(index).selectLink(0) != null)
                        .count(),
                others.length,
                datagramCounters.sentCount.sum(),
                datagramCounters.repairedCount.sum(),
                datagramCounters.rejectedCount.sum(),
                datagramCounters.fallbackCount.sum(),
                sharedWindow.getCongestedMillis());
    }

    /** Takes time linear in the size of the directory. */
    public BundleStatistics getBundleStatistics() {
        return bundles.getStatistics();
    }

    /** Has hosts and relays send new questions elsewhere. It forwards as before; close it after {@link Frames#waitForDrain}. */
    public void startDrain() {
        connectTicks.cancel(false);
        serverChannel.close().awaitUninterruptibly();
        for (Channel channel : channels) {
            Link link = channel.pipeline().get(Link.class);
            if (link != null) {
                channel.eventLoop().execute(link::startDrain);
            }
        }
    }

    @Override
    public void close() {
        connectTicks.cancel(false);
        channels.close().awaitUninterruptibly();
        bundles.close();
    }

    private void runTick(EventLoop currentLoop) {
        connectPeerRelays();
        Directory directory = directorySupplier.get();
        int ownIndex = directory.findRelayIndex(ownKey);
        int[] roundTrips = new int[directory.getRelayCount()];
        Arrays.setAll(roundTrips, index -> index == ownIndex ? 0 : bundleLinks.getRoundTripMillis(index));
        reporter.updateReport(currentLoop, new RelayReport(roundTrips, bundles.lacksMemory()));
    }

    private void acceptConnection(Channel channel, SslContext tls) {
        channels.add(channel);
        channel.closeFuture().addListener(closed -> removeHandshake(channel));
        channel.pipeline()
                .addLast(
                        new ConnectionDispatcher(logServer, () -> new Connection(channel, -1, null).attach(tls), () -> {
                            removeHandshake(channel);
                            channels.remove(channel);
                        }));
        Channel oldest;
        synchronized (handshakes) {
            handshakes.add(channel);
            oldest = handshakes.size() > MAX_HANDSHAKE_COUNT ? handshakes.removeFirst() : null;
        }
        if (oldest != null) {
            oldest.close();
        }
    }

    private void removeHandshake(Channel channel) {
        synchronized (handshakes) {
            handshakes.remove(channel);
        }
    }

    /** Returns the relays with which this one keeps links: the other shared ones, or the unshared ones in use. */
    private int[] listPeerRelays(Directory directory) {
        int ownIndex = directory.findRelayIndex(ownKey);
        return IntStream.range(0, directory.getRelayCount())
                .filter(index -> {
                    RelayRecord relay = index == ownIndex ? null : findLinkableRelay(directory, index);
                    return relay != null
                            && (relay.isShared()
                                    || isRelayOf(directory, index, directory.findHostIndex(relay.fingerprint())));
                })
                .toArray();
    }

    private static boolean isRelayOf(Directory directory, int relayIndex, int hostIndex) {
        HostRoute route =
                hostIndex >= 0 && hostIndex < directory.getHostCount() ? directory.findHostRoute(hostIndex) : null;
        return route != null && route.hasRelay(relayIndex);
    }

    /**
     * Of two relays, the one with the higher index opens the links in advance. One link makes the largest batches, so
     * there are more only where the shared relays are too few to give each event loop a link.
     */
    private void connectPeerRelays() {
        Directory directory = directorySupplier.get();
        int ownIndex = directory.findRelayIndex(ownKey);
        RelayRecord own = directory.findRelay(ownIndex);
        int[] others = listPeerRelays(directory);
        int linkCount = own != null && own.isShared()
                ? Math.max(1, transport.getEventLoops().size() / Math.max(1, others.length))
                : 1;
        IntStream.of(others)
                .filter(index -> index < ownIndex)
                .forEach(index -> connectIfNeeded(index, Math.min(linkCount, PeerRelay.MAX_LINK_COUNT / 2)));
    }

    /**
     * Returns the relay if it and this one are both shared or both unshared, or null. Any member can list an unshared
     * relay at any address, so a shared relay neither connects to one nor accepts one.
     */
    private @Nullable RelayRecord findLinkableRelay(Directory directory, int relayIndex) {
        RelayRecord own = directory.findRelay(directory.findRelayIndex(ownKey));
        RelayRecord other = directory.findRelay(relayIndex);
        return own != null && other != null && own.isShared() == other.isShared() ? other : null;
    }

    private void connectIfNeeded(int relayIndex, int linkCount) {
        RelayRecord relay = findLinkableRelay(directorySupplier.get(), relayIndex);
        if (relay != null && forwarder.getPeer(relayIndex).beginConnect(linkCount, ticker.nanoTime())) {
            transport
                    .connect(
                            transport.getNextEventLoop(),
                            relay.address(),
                            channel -> new Connection(channel, relayIndex, relay.address()).attach(clientTls))
                    .addListener(attempt -> {
                        if (!attempt.isSuccess()) {
                            endConnect(forwarder.getPeer(relayIndex));
                        }
                    });
        }
    }

    private void endConnect(PeerRelay peer) {
        peer.endConnect(ticker.nanoTime(), directorySupplier.get().getRelayCount());
    }

    /** A link with a host or with another relay. */
    private final class Connection extends Link {
        private final int selector = connectionCounter.getAndIncrement();
        private int ownIndex = -1;
        private int hostIndex = -1;
        private int relayIndex;
        private @Nullable PeerRelay connectingPeer;
        private final DatagramRoute datagrams;

        /** A host's lookups, or a relay's reads of bundles. */
        private RequestQueue requests = new RequestQueue(budget, bundles::createReadReply);

        private @Nullable LookupResponder responder;

        /** The last two are of the relay that this one dialed, or -1 and null for an accepted connection. */
        Connection(Channel channel, int relayIndex, @Nullable Address dialedAddress) {
            super(channel, relayIndex >= 0, budget);
            datagrams = new DatagramRoute(datagramContext, channel, dialedAddress, this::handleDatagramFrame);
            this.relayIndex = relayIndex;
            connectingPeer = relayIndex >= 0 ? forwarder.getPeer(relayIndex) : null;
            channels.add(channel);
        }

        @Override
        protected void handleHello(Fingerprint peerKey, ByteBuf hello) throws IOException {
            Directory directory = directorySupplier.get();
            ownIndex = directory.findRelayIndex(ownKey);
            int slot = hello.getUnsignedShort(Frames.SOURCE_SLOT);
            int slotCount = hello.getUnsignedShort(Frames.TARGET_SLOT);
            if (slotCount > 0 && relayIndex < 0) {
                hostIndex = directory.findHostIndex(peerKey);
                if (slot >= slotCount || slotCount > Frames.MAX_SLOT_COUNT || !isAuthorized()) {
                    throw new IOException("the host " + peerKey + " may not open slot " + slot + " of " + slotCount);
                }
                if (slot == 0) {
                    // The reads on a link that this one replaces get no reply.
                    bundles.handleDisconnect(getPeerId());
                }
                responder = new LookupResponder(channel, bundles, sharedWindow, slotCount);
                requests = new RequestQueue(budget, responder);
                sendPing();
                forwarder.addHostLink(hostIndex, slot, slotCount, this);
                if (slot == 0) {
                    reporter.sendReport(channel.eventLoop(), this);
                }
            } else {
                int provenIndex = directory.findRelayIndex(peerKey);
                if (relayIndex >= 0 && provenIndex != relayIndex) {
                    throw new IOException("the key " + peerKey + " is not that of relay " + relayIndex);
                }
                relayIndex = provenIndex;
                if (!isAuthorized() || !forwarder.getPeer(relayIndex).addLink(this)) {
                    throw new IOException(
                            "the relay " + peerKey + " may not link with this one, or has too many links");
                }
            }
            endHandshake();
        }

        @Override
        public void sendFrame(EventExecutor currentLoop, int flowId, ByteBuf frame) {
            if (!datagrams.offerFrame(flowId, frame)) {
                super.sendFrame(currentLoop, flowId, frame);
            }
        }

        @Override
        protected boolean needsRoundTrip() {
            return hostIndex < 0;
        }

        private int getPeerId() {
            return hostIndex >= 0 ? BundlePeers.getHostId(hostIndex) : relayIndex;
        }

        /** Only a host may look up, and only a relay may read a whole bundle. */
        @Override
        protected void handleBundleFrame(ByteBuf frame) throws IOException {
            int type = frame.getByte(Frames.TYPE);
            int operation = BundleFrames.getOperation(frame);
            boolean isHost = hostIndex >= 0;
            if (type == Frames.BUNDLES
                    ? isHost && !BundleFrames.isHostOperation(operation)
                    : type != Frames.LOOKUPS || !isHost) {
                throw new IOException(
                        "peer " + getPeerId() + " may not send frame type " + type + " with code " + operation);
            } else if (type == Frames.BUNDLES && operation != BundleFrames.READ) {
                bundles.handleFrame(getPeerId(), frame);
            } else if ((responder == null || responder.acceptFrame(frame)) && !requests.offerRequest(frame)) {
                throw new IOException("peer " + getPeerId() + " has too many unanswered requests");
            }
        }

        @Override
        protected void handleReadComplete() {
            if (!requests.isEmpty()) {
                sendReplies(requests);
            }
        }

        @Override
        protected void handleRoundTrip(int millis) {
            if (responder != null) {
                responder.setRoundTrip(millis);
                return;
            }
            ByteBuf decision = datagrams.recordRoundTrip(millis);
            if (decision != null) {
                sendControl(decision);
            }
        }

        @Override
        protected void handleDatagramKeys(ByteBuf frame) throws IOException {
            if (hostIndex >= 0) {
                throw new IOException("host " + hostIndex + " sent datagram keys");
            }
            datagrams.acceptDecision(frame);
        }

        private void handleDatagramFrame(ByteBuf frame) throws IOException {
            int type = frame.getByte(Frames.TYPE);
            if (!Frames.isMessage(type)) {
                throw new IOException("relay " + relayIndex + " sent frame type " + type + " in a datagram");
            }
            handleMessage(frame);
        }

        @Override
        protected boolean isAuthorized() {
            Directory directory = directorySupplier.get();
            RelayRecord own = directory.findRelay(ownIndex);
            if (own == null || hostIndex < 0) {
                return own != null && findLinkableRelay(directory, relayIndex) != null;
            }
            return directory.getHostedCount(hostIndex) > 0
                    && (own.isShared()
                            || directory.getHostFingerprint(hostIndex).equals(ownKey));
        }

        @Override
        protected void handleMessage(ByteBuf frame) throws IOException {
            boolean isBounce = frame.getByte(Frames.TYPE) == Frames.BOUNCE;
            if (hostIndex >= 0) {
                if (isBounce) {
                    throw new IOException("host " + hostIndex + " sent a bounce");
                }
                frame.setInt(Frames.SOURCE_HOST, hostIndex).setInt(Frames.SOURCE_RELAY, ownIndex);
            } else if (frame.getInt(Frames.SOURCE_RELAY) != relayIndex
                    || frame.getInt(Frames.TARGET_RELAY) != ownIndex) {
                return;
            }
            int flowId = frame.getInt(Frames.SOURCE_HOST);
            if (hostIndex < 0 && (isBounce || !isRelayOf(directorySupplier.get(), relayIndex, flowId))) {
                // A host may use a shared relay before its route says so. Only the other relay vouches for such a
                // source, or for both hosts of a bounce, so the message counts to that relay's own flow.
                RelayRecord source = directorySupplier.get().findRelay(relayIndex);
                if (!isBounce && (source == null || !source.isShared())) {
                    return;
                }
                flowId = Frames.getRelayFlowId(relayIndex);
            }
            forwarder.forwardMessage(channel.eventLoop(), ownIndex, selector, flowId, frame);
        }

        @Override
        protected void handleClose() {
            endHandshake();
            requests.clear();
            if (responder != null) {
                responder.close();
            }
            boolean hasCarriedBundles = equals(bundleLinks.findLink(getPeerId()));
            if (hostIndex >= 0) {
                forwarder.removeHostLink(hostIndex, this);
            } else if (relayIndex >= 0) {
                forwarder.getPeer(relayIndex).removeLink(this);
            }
            if (hasCarriedBundles) {
                bundles.handleDisconnect(getPeerId());
            }
        }

        private void endHandshake() {
            if (connectingPeer != null) {
                endConnect(connectingPeer);
                connectingPeer = null;
            }
            removeHandshake(channel);
        }
    }
}
