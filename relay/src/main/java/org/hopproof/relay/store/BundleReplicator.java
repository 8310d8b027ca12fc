package org.hopproof.relay.store;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.Ticker;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.relay.bundle.Bundle;
import org.hopproof.relay.bundle.BundleFrames;
import org.hopproof.relay.bundle.BundleHeader;
import org.hopproof.relay.store.Downloader.Download;
import org.jspecify.annotations.Nullable;

/**
 * Fills a {@link BundleStore} from hosts and other relays.
 *
 * <p>A relay that a host has given a bundle announces its header to all relays. A header that is signed, current or
 * ahead, and within the limits starts a fetch, which takes the first of these that it can:
 *
 * <ol>
 *   <li>Download from a peer that has offered the bundle: the host, a near relay, or a parent.
 *   <li>Try the host again after a failure, since no relay may have the bundle yet.
 *   <li>Subscribe at the parent in the {@link RelayTopology}'s tree. After a timeout, leave that parent out.
 *   <li>Without a parent, or after four have failed, download from the nearest relay that has announced the bundle.
 *   <li>Wait for the {@link QuerySchedule} to find a source.
 * </ol>
 *
 * A relay cannot forge a header, and is suspended for a body that does not match one. Confined to the thread of the
 * {@link BundleService}, and without a thread or socket of its own.
 */
final class BundleReplicator implements Downloader.Listener {
    /** For a parent to get a small bundle across an ocean, on a new connection. */
    private static final long SUBSCRIPTION_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final int MAX_DOUBLING_COUNT = 3;

    /** A fill has a fetch for each network. Checking all of them in each tick would leave no time for their frames. */
    static final int MAX_FETCHES_PER_TICK = 512;

    /** The memory of its bundle is reserved. */
    private static final class Fetch extends Download {
        /** The peers that say that they have the bundle, and those of them to use without regard to the tree. */
        final IntSet holders = new IntArraySet();

        final IntSet directHolders = new IntArraySet();

        /** The parents that timed out or refused, and the holders that failed. */
        final IntSet excludedParents = new IntArraySet();

        final IntSet failedHolders = new IntArraySet();

        /** The hosts to acknowledge, and the relays that have subscribed. */
        final IntSet subscribers = new IntArraySet();

        final long startNanos;
        int parent = RelayTopology.NONE;
        long parentDeadlineNanos;
        boolean isFromAnnouncer;

        Fetch(BundleHeader header, long startNanos) {
            super(header);
            this.startNanos = startNanos;
        }

        /** A fetch that has had a failure keeps looking, because its remaining holders may all lie. */
        boolean needsSource() {
            return holders.isEmpty() || !excludedParents.isEmpty() || (!isRunning() && parent == RelayTopology.NONE);
        }
    }

    private record Destination(int peerId, int operation) {}

    private final BundleStore store;
    private final BundlePeers peers;
    private final BundleCounters counters;
    private final Ticker ticker;
    private final RelayTopology topology;
    private final QuerySchedule queries;
    private final Downloader downloader;
    private final MissingExpiringBundles missingBundles;
    private final Map<Integer, List<Fetch>> fetchesByAsn = new ConcurrentHashMap<>();

    /** All fetches, in the order of their next check. */
    private final ObjectLinkedOpenHashSet<Fetch> fetchQueue = new ObjectLinkedOpenHashSet<>();

    private final Map<Integer, BundleHeader> announcedHeaders = new HashMap<>();
    private final Map<Integer, BundleHeader> announcedExpiringHeaders = new HashMap<>();
    private final Map<Destination, List<BundleHeader>> unsentHeaders = new LinkedHashMap<>();

    BundleReplicator(BundleStore store, BundlePeers peers, BundleCounters counters, Ticker ticker) {
        this.store = store;
        this.peers = peers;
        this.counters = counters;
        this.ticker = ticker;
        topology = new RelayTopology(peers, ticker);
        queries = new QuerySchedule(peers, topology, ticker);
        downloader = new Downloader(peers, ticker, this);
        missingBundles = new MissingExpiringBundles(store);
    }

    private @Nullable Directory findDirectory() {
        BundleStore.Snapshot snapshot = store.getSnapshot();
        return snapshot == null || peers.getOwnIndex() < 0 ? null : snapshot.directory();
    }

    /** Handles any operation but {@link BundleFrames#READ}. Call {@link #flushHeaders} afterwards. */
    void handleFrame(int peerId, ByteBuf frame) {
        Directory directory = findDirectory();
        try {
            if (directory != null) {
                dispatchFrame(directory, peerId, frame);
            }
        } catch (IOException malformed) {
            counters.sourceFaults.increment();
            topology.suspendPeer(peerId);
        }
    }

    private void dispatchFrame(Directory directory, int peerId, ByteBuf frame) throws IOException {
        int operation = BundleFrames.getOperation(frame);
        if (operation == BundleFrames.DATA) {
            BundleFrames.Chunk chunk = BundleFrames.readChunk(frame);
            (BundlePeers.isHost(peerId) ? counters.hostBytes : counters.relayBytes).add(chunk.getLength());
            downloader.handleReply(peerId, chunk.header(), chunk.offset(), frame);
        } else if (operation == BundleFrames.QUERY) {
            int[] asns = BundleFrames.readQuery(frame);
            if (asns.length == 1 && asns[0] == BundleFrames.ALL_EXPIRING_PROVER) {
                store.expiringBundles.listHeaders().forEach(header -> sendHeader(peerId, BundleFrames.OFFER, header));
            }
            for (int asn : asns) {
                Bundle bundle = store.findCurrent(asn);
                if (bundle != null) {
                    sendHeader(peerId, BundleFrames.OFFER, bundle.getHeader());
                }
                for (Bundle expiring : store.expiringBundles.findBundles(asn)) {
                    if (expiring.getHeader().isCurrent(directory)) {
                        sendHeader(peerId, BundleFrames.OFFER, expiring.getHeader());
                    }
                }
            }
        } else {
            for (BundleHeader header : BundleFrames.readHeaders(frame)) {
                switch (operation) {
                    case BundleFrames.OFFER, BundleFrames.ANNOUNCE -> handleOffer(directory, peerId, operation, header);
                    case BundleFrames.SUBSCRIBE -> handleSubscription(directory, peerId, header);
                    case BundleFrames.ABSENT -> downloader.handleReply(peerId, header, 0, null);
                    case BundleFrames.DECLINED -> handleDecline(peerId, header);
                    default -> throw new IOException("unexpected bundle operation " + operation);
                }
            }
        }
    }

    private void handleOffer(Directory directory, int peerId, int operation, BundleHeader header) throws IOException {
        boolean isHost = BundlePeers.isHost(peerId);
        if (isHost && !isHomeOf(directory, header.getProver(), BundlePeers.getHostId(peerId))) {
            return;
        }
        Bundle stored = findStored(header);
        Fetch fetch = stored == null ? findOrStartFetch(directory, header, isHost) : null;
        if (stored != null && isHost) {
            sendHeader(peerId, BundleFrames.STORED, header);
            announceBundle(stored.getHeader());
        } else if (fetch != null) {
            fetch.holders.add(peerId);
            if (isHost) {
                fetch.subscribers.add(peerId);
            }
            if (isHost || (operation == BundleFrames.OFFER && topology.isNear(peerId))) {
                fetch.directHolders.add(peerId);
            }
            if (!fetch.isRunning() || (fetch.isFromAnnouncer && !fetch.hasStarted())) {
                chooseSource(fetch);
            }
        } else if (isHost && !header.isExpiring() && store.quota.isOversized(header)) {
            sendHeader(peerId, BundleFrames.OVERSIZED, header);
        }
    }

    /** A relay takes a network's bundles only from its own hosts, and only if they have chosen this relay. */
    private boolean isHomeOf(Directory directory, int asn, int hostIndex) {
        int index = directory.findIndex(asn);
        HostRoute route =
                index >= 0 && directory.isHostedBy(index, hostIndex) ? directory.findHostRoute(hostIndex) : null;
        return route != null && route.hasRelay(peers.getOwnIndex());
    }

    private void handleSubscription(Directory directory, int peerId, BundleHeader header) throws IOException {
        Bundle stored = findStored(header);
        Fetch fetch = stored == null ? findOrStartFetch(directory, header, false) : null;
        if (fetch != null) {
            fetch.subscribers.add(peerId);
            if (!fetch.isRunning()) {
                chooseSource(fetch);
            }
        } else {
            boolean isStored = stored != null && stored.getHeader().equals(header);
            sendHeader(peerId, isStored ? BundleFrames.OFFER : BundleFrames.DECLINED, header);
        }
    }

    private void handleDecline(int peerId, BundleHeader header) {
        for (Fetch fetch : getFetches(header.getProver())) {
            if (fetch.header.equals(header) && fetch.parent == peerId) {
                fetch.excludedParents.add(peerId);
                if (!fetch.isRunning()) {
                    chooseSource(fetch);
                }
            }
        }
    }

    private @Nullable Bundle findStored(BundleHeader header) {
        return store.findCandidates(header).stream()
                .filter(bundle -> bundle.getHeader().hasSameName(header))
                .findFirst()
                .orElse(null);
    }

    private List<Fetch> getFetches(int asn) {
        return fetchesByAsn.getOrDefault(asn, List.of());
    }

    private List<Fetch> getMainFetches(int asn) {
        return getFetches(asn).stream()
                .filter(fetch -> !fetch.header.isExpiring())
                .toList();
    }

    /**
     * Returns null for a bundle that is outdated or over a limit. The signature, which costs most, is checked last.
     *
     * @param isFromHost whether the network's own host offers it. Such a bundle displaces one that is ahead, since the trees
     *     of lost races never commit. A relay may replay those, so its offers displace none
     */
    private @Nullable Fetch findOrStartFetch(Directory directory, BundleHeader header, boolean isFromHost)
            throws IOException {
        int asn = header.getProver();
        Fetch conflicting = null;
        for (Fetch fetch : getFetches(asn)) {
            if (fetch.header.equals(header)) {
                return fetch;
            }
            conflicting = fetch.header.hasSameName(header) ? fetch : conflicting;
        }
        boolean isCurrent = header.isCurrent(directory);
        boolean lacksCapacity = !isCurrent && !hasCapacityAhead(directory, header);
        boolean mayDisplace = isFromHost && !header.isExpiring() && BundleStore.isAhead(header, directory);
        if ((lacksCapacity && !mayDisplace) || (conflicting != null && conflicting.isRunning())) {
            return null;
        }
        if (store.quota.isRateExceeded(header, isCurrent)) {
            counters.refusedBundles.increment();
            missingBundles.addHeader(header);
            return null;
        }
        if (!header.verifySignature(directory.getFederation().publicKey())) {
            throw new IOException(header + " has an invalid signature");
        }
        store.quota.chargeRate(header, isCurrent);
        if (conflicting != null) {
            cancelFetch(conflicting);
        } else if (lacksCapacity) {
            removeOldestAhead(directory, asn);
        }
        boolean isCurrentMain = isCurrent && !header.isExpiring();
        if (!store.reserveMemory(header, isCurrent)) {
            counters.refusedBundles.increment();
            missingBundles.addHeader(header);
            if (isCurrentMain) {
                store.endAwaiting(asn, header.getEpoch());
                queries.addNetwork(directory.findIndex(asn));
            }
            return null;
        }
        evictExpiringBundles();
        Fetch fetch = new Fetch(header, ticker.nanoTime());
        List<Fetch> fetches = new ArrayList<>(getFetches(asn));
        fetches.add(fetch);
        fetchesByAsn.put(asn, fetches);
        fetchQueue.add(fetch);
        if (isCurrentMain) {
            updateAwaiting(header);
            queries.resetNetwork(directory.findIndex(asn));
        }
        return fetch;
    }

    /** Frees the spare memory that a main bundle has just reserved. */
    private void evictExpiringBundles() {
        while (store.quota.isOverCapacity()) {
            BundleHeader evicted = store.expiringBundles.evictBundle();
            if (evicted == null) {
                fetchQueue.stream()
                        .filter(fetch -> fetch.header.isExpiring())
                        .toList()
                        .forEach(this::cancelFetch);
                return;
            }
            missingBundles.addHeader(evicted);
        }
    }

    private void updateAwaiting(BundleHeader header) {
        if (header.getEntryCount() > 0) {
            store.startAwaiting(header.getProver(), header.getEpoch());
        } else {
            store.endAwaiting(header.getProver(), header.getEpoch());
        }
    }

    /** A fetch that does not run goes first, since its host may have withdrawn the offer. */
    private void removeOldestAhead(Directory directory, int asn) {
        Optional<Fetch> fetch = getMainFetches(asn).stream()
                .filter(other -> BundleStore.isAhead(other.header, directory))
                .min(Comparator.comparing(Fetch::isRunning));
        if (fetch.filter(other -> !other.isRunning()).isPresent() || !store.removeOldestAhead(asn)) {
            fetch.ifPresent(this::cancelFetch);
        }
    }

    private boolean hasCapacityAhead(Directory directory, BundleHeader header) {
        long aheadCount = Stream.concat(
                        getFetches(header.getProver()).stream().map(fetch -> fetch.header),
                        store.findCandidates(header).stream().map(Bundle::getHeader))
                .filter(other -> other.isExpiring() == header.isExpiring() && BundleStore.isAhead(other, directory))
                .count();
        return BundleStore.isAhead(header, directory) && aheadCount < BundleStore.MAX_AHEAD_COUNT;
    }

    private void chooseSource(Fetch fetch) {
        int source = findNearest(fetch.directHolders, fetch.failedHolders);
        if (source != RelayTopology.NONE) {
            fetch.isFromAnnouncer = false;
            downloader.startDownload(fetch, source);
        } else if (!fetch.isRunning()) {
            source = findNearest(fetch.holders, fetch.failedHolders);
            source = source != RelayTopology.NONE ? source : findNearest(fetch.holders, IntSet.of());
            boolean skipsTree = source != RelayTopology.NONE
                    && (BundlePeers.isHost(source) || fetch.excludedParents.size() > MAX_DOUBLING_COUNT);
            if ((skipsTree || !subscribeAtParent(fetch)) && source != RelayTopology.NONE) {
                fetch.isFromAnnouncer = true;
                downloader.startDownload(fetch, source);
            }
        }
    }

    private int findNearest(IntSet candidates, IntSet excluded) {
        return candidates
                .intStream()
                .filter(peerId -> !excluded.contains(peerId) && topology.isUsable(peerId))
                .boxed()
                .min(Comparator.comparingInt(peers::getRoundTripMillis))
                .orElse(RelayTopology.NONE);
    }

    /** Returns false if this relay is the root. */
    private boolean subscribeAtParent(Fetch fetch) {
        long nowNanos = ticker.nanoTime();
        if (fetch.parent != RelayTopology.NONE) {
            if (fetch.parentDeadlineNanos - nowNanos > 0
                    && !fetch.excludedParents.contains(fetch.parent)
                    && topology.isUsable(fetch.parent)) {
                return true;
            }
            fetch.excludedParents.add(fetch.parent);
        }
        fetch.parent = topology.findParent(fetch.header.getProver(), fetch.excludedParents);
        if (fetch.parent != RelayTopology.NONE) {
            long timeoutNanos = SUBSCRIPTION_NANOS + fetch.header.getBodyLength() * Downloader.MAX_NANOS_PER_BYTE;
            fetch.parentDeadlineNanos =
                    nowNanos + (timeoutNanos << Math.min(fetch.excludedParents.size(), MAX_DOUBLING_COUNT));
            sendHeader(fetch.parent, BundleFrames.SUBSCRIBE, fetch.header);
        }
        return fetch.parent != RelayTopology.NONE;
    }

    @Override
    public void onDownloaded(Download download, Bundle bundle) {
        Fetch fetch = (Fetch) download;
        removeFetch(fetch);
        store.addBundle(bundle);
        for (int peerId : fetch.subscribers.toIntArray()) {
            sendHeader(peerId, BundlePeers.isHost(peerId) ? BundleFrames.STORED : BundleFrames.OFFER, fetch.header);
            if (BundlePeers.isHost(peerId)) {
                announceBundle(fetch.header);
            }
        }
    }

    @Override
    public void onFailed(Download download, int sourceId, boolean isFault) {
        Fetch fetch = (Fetch) download;
        fetch.failedHolders.add(sourceId);
        fetch.excludedParents.add(sourceId);
        if (isFault) {
            counters.sourceFaults.increment();
            topology.suspendPeer(sourceId);
        } else {
            fetch.holders.remove(sourceId);
            fetch.directHolders.remove(sourceId);
        }
        chooseSource(fetch);
    }

    private void announceBundle(BundleHeader header) {
        Map<Integer, BundleHeader> announced = header.isExpiring() ? announcedExpiringHeaders : announcedHeaders;
        if (!header.equals(announced.put(header.getProver(), header))) {
            // A relay relies on announcements once its own end of the link is ready, which may precede this end's first
            // pong.
            for (int index = 0; index < topology.getRelayCount(); index++) {
                sendHeader(index, BundleFrames.ANNOUNCE, header);
            }
        }
    }

    private void removeFetch(Fetch fetch) {
        fetchQueue.remove(fetch);
        fetchesByAsn.compute(fetch.header.getProver(), (asn, fetches) -> {
            List<Fetch> others =
                    fetches.stream().filter(other -> !other.equals(fetch)).toList();
            return others.isEmpty() ? null : others;
        });
    }

    private void cancelFetch(Fetch fetch) {
        removeFetch(fetch);
        downloader.cancelDownload(fetch);
        store.quota.releaseMemory(fetch.header);
        missingBundles.addHeader(fetch.header);
    }

    /** Follows the end of the connection that carries a peer's chunks. */
    void handleDisconnect(int peerId) {
        topology.recordDisconnect(peerId);
        downloader.failSource(peerId);
    }

    /** Follows the log, and acts on every timeout. */
    void runTick(Directory latest, boolean isDirectoryCurrent) {
        IntSet changedAsns = store.update(latest, isDirectoryCurrent);
        Directory directory = findDirectory();
        if (directory == null) {
            cancelFetches();
            return;
        }
        IntSet newRelays = topology.update(directory.getRelayCount());
        newRelays.forEach(index -> BundleFrames.writeQuery(
                List.of(BundleFrames.ALL_EXPIRING_PROVER), frame -> peers.sendFrame(index, frame)));
        changedAsns.forEach(asn -> handleChange(directory, asn));
        downloader.failStalledSources();
        for (int remaining = Math.min(fetchQueue.size(), MAX_FETCHES_PER_TICK); remaining > 0; remaining--) {
            Fetch fetch = fetchQueue.first();
            fetchQueue.addAndMoveToLast(fetch);
            if (ticker.nanoTime() - fetch.startNanos > BundleStore.RETENTION_NANOS
                    && (!fetch.header.isCurrent(directory) || (fetch.header.isExpiring() && !fetch.isRunning()))) {
                cancelFetch(fetch);
            } else if (!fetch.isRunning()) {
                chooseSource(fetch);
            }
            if (fetch.needsSource() && !fetch.header.isExpiring()) {
                queries.addNetwork(directory.findIndex(fetch.header.getProver()));
            }
        }
        missingBundles.scanHeaders(directory, queries::addNetwork);
        queries.sendQueries(directory, newRelays, index -> needsSource(directory, index));
    }

    private void handleChange(Directory directory, int asn) {
        int index = directory.findIndex(asn);
        queries.resetNetwork(index);
        boolean isFetched = false;
        for (Fetch fetch : getMainFetches(asn)) {
            if (fetch.header.isCurrent(directory)) {
                isFetched = true;
                updateAwaiting(fetch.header);
            } else if (!BundleStore.isAhead(fetch.header, directory)) {
                cancelFetch(fetch);
            }
        }
        if (!isFetched && store.quota.isCurrentRateExceeded(asn)) {
            store.endAwaiting(asn, directory.getEpoch(index));
        }
    }

    private boolean needsSource(Directory directory, int index) {
        int asn = directory.getAsn(index);
        if (missingBundles.isFetchDue(directory, asn)) {
            return true;
        }
        if (directory.getEpoch(index) == 0 || store.findCurrent(asn) != null) {
            return false;
        }
        for (Fetch fetch : getMainFetches(asn)) {
            if (fetch.header.getEpoch() == directory.getEpoch(index)) {
                return fetch.needsSource();
            }
        }
        return true;
    }

    void cancelFetches() {
        List.copyOf(fetchQueue).forEach(this::cancelFetch);
    }

    /** Returns whether a header shows that the network seals its current epoch, and the bundle has yet to arrive. Thread-safe. */
    boolean isFetching(int asn, int epoch) {
        for (Fetch fetch : getFetches(asn)) {
            if (!fetch.header.isExpiring() && fetch.header.getEpoch() == epoch) {
                return true;
            }
        }
        return false;
    }

    private void sendHeader(int peerId, int operation, BundleHeader header) {
        unsentHeaders
                .computeIfAbsent(new Destination(peerId, operation), unused -> new ArrayList<>())
                .add(header);
    }

    void flushHeaders() {
        unsentHeaders.forEach((destination, headers) -> BundleFrames.writeHeaders(
                destination.operation, headers, frame -> peers.sendFrame(destination.peerId, frame)));
        unsentHeaders.clear();
    }
}
