package org.hopproof.transport;

import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.hopproof.relay.bundle.Bundle;
import org.hopproof.relay.bundle.BundleFrames;
import org.hopproof.relay.bundle.BundleFrames.Chunk;
import org.hopproof.relay.bundle.BundleHeader;
import org.hopproof.relay.link.Timing;
import org.hopproof.transport.RelayLinks.RelayLink;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/*
 * An offer is built once for its header, which goes to the relays, and again whenever a relay reads it after it has left
 * the cache. A bundle leaves the cache once every relay has stored it, or none has read it for a while. New offers are
 * built only while the cache has room, so the relays' reads set the pace and a bundle is usually built once.
 */
/** The {@link BundlePublisher} of an endpoint. Its interfaces are thread-safe; all else runs on the first event loop. */
final class BundleOffers implements BundlePublisher {
    /** No new offer is built above this size of the cache. Reads may fill twice as much, and then evict. */
    static final int CACHE_BYTES = 16 << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(BundleOffers.class);
    private static final int FLOW_ID = -3;

    /** Of one link, for a bundle that is being built. A relay's window has fewer chunks. */
    private static final int MAX_WAITING_READ_COUNT = 64;

    private static final int REPEAT_INTERVAL_MILLIS = 4_000;

    /** Limited, because a full relay charges each offer that it refuses to the network's quota. */
    private static final int MAX_REPEAT_COUNT = 5;

    private record Read(RelayLink link, Chunk chunk) {}

    private final EndpointLoop loop;
    private final int maxBuildCount;
    private final List<RelayLink> links = new ArrayList<>();
    private final Map<Integer, List<BundleOffer>> offersByAsn = new HashMap<>();

    /** The offers that wait for a build: those without a header, and those with waiting reads. */
    private final ObjectLinkedOpenHashSet<BundleOffer> newOffers = new ObjectLinkedOpenHashSet<>(0);

    private final ObjectLinkedOpenHashSet<BundleOffer> readOffers = new ObjectLinkedOpenHashSet<>(0);

    /** The offers that have their bundle, the least recently used first. */
    private final ObjectLinkedOpenHashSet<BundleOffer> cache = new ObjectLinkedOpenHashSet<>(0);

    private int lastRepeatMillis;
    private long cachedBytes;
    private int buildCount;
    private boolean isReadTurn;

    /** Each tick admits one new offer, even if a relay keeps the cache full. */
    private boolean isNewOfferDue;

    BundleOffers(EndpointLoop loop, int maxBuildCount) {
        this.loop = loop;
        this.maxBuildCount = maxBuildCount;
    }

    private final class BundleOffer implements Offer {
        final int asn;
        final byte[] root;
        final Supplier<byte @Nullable []> builder;
        final CompletableFuture<Void> sent = new CompletableFuture<>();
        final CompletableFuture<Void> settled = new CompletableFuture<>();
        final List<RelayLink> refusingLinks = new ArrayList<>(0);
        final List<Read> reads = new ArrayList<>(0);
        volatile List<RelayLink> storingLinks = List.of();

        @Nullable
        BundleHeader header;

        @Nullable
        Bundle bundle;

        int useMillis;
        int repeatCount;
        boolean isBuilding;
        boolean isWithdrawn;

        BundleOffer(int asn, byte[] root, Supplier<byte @Nullable []> builder) {
            this.asn = asn;
            this.root = root;
            this.builder = builder;
        }

        @Override
        public CompletableFuture<Void> whenSent() {
            return sent.copy();
        }

        @Override
        public CompletableFuture<Void> whenSettled() {
            return settled.copy();
        }

        @Override
        public int getStoredRelayCount() {
            return storingLinks.size();
        }

        @Override
        public void withdraw() {
            loop.execute(() -> removeOffer(this));
        }

        void setStored(RelayLink link, boolean isStored) {
            List<RelayLink> changed = new ArrayList<>(storingLinks);
            changed.remove(link);
            if (isStored) {
                changed.add(link);
            }
            storingLinks = List.copyOf(changed);
        }
    }

    @Override
    public Offer offerBundle(int asn, byte[] root, Supplier<byte @Nullable []> builder) {
        BundleOffer offer = new BundleOffer(asn, root.clone(), builder);
        loop.execute(() -> {
            offersByAsn.computeIfAbsent(asn, unused -> new ArrayList<>(1)).add(offer);
            if (links.isEmpty()) {
                offer.sent.complete(null);
            }
            newOffers.add(offer);
            startBuilds();
        });
        return offer;
    }

    @Override
    public int getRelayCount() {
        return loop.links.getStatuses().size();
    }

    private void removeOffer(BundleOffer offer) {
        offersByAsn.computeIfPresent(
                offer.asn, (unused, offers) -> offers.remove(offer) && offers.isEmpty() ? null : offers);
        offer.isWithdrawn = true;
        offer.storingLinks = List.of();
        newOffers.remove(offer);
        readOffers.remove(offer);
        evictBundle(offer);
        answerReads(offer);
        offer.sent.complete(null);
        startBuilds();
    }

    private List<BundleOffer> listOffers() {
        return offersByAsn.values().stream().flatMap(List::stream).toList();
    }

    private @Nullable BundleOffer findOffer(BundleHeader header) {
        for (BundleOffer offer : offersByAsn.getOrDefault(header.getProver(), List.of())) {
            if (Objects.equals(header, offer.header)) {
                return offer;
            }
        }
        return null;
    }

    void addLink(RelayLink link) {
        links.add(link);
        listOffers().forEach(offer -> offer.repeatCount = 0);
        sendOffers(link, listOffers());
        startBuilds();
    }

    void removeLink(RelayLink link) {
        if (links.remove(link)) {
            for (BundleOffer offer : listOffers()) {
                offer.setStored(link, false);
                if (links.isEmpty()) {
                    offer.sent.complete(null);
                }
            }
        }
    }

    /** An offer whose first build has failed is built again. */
    private void sendOffers(RelayLink link, List<BundleOffer> offers) {
        List<BundleHeader> headers = new ArrayList<>();
        for (BundleOffer offer : offers) {
            offer.setStored(link, false);
            if (offer.header != null) {
                headers.add(offer.header);
            } else if (!offer.isBuilding) {
                newOffers.add(offer);
            }
        }
        BundleFrames.writeHeaders(BundleFrames.OFFER, headers, frame -> sendFrame(link, frame));
    }

    /** A relay drops an offer without a reply while its directory lacks this host, and when its inbox is full. */
    private void repeatUnconfirmedOffers() {
        List<BundleOffer> unconfirmed = listOffers().stream()
                .filter(offer -> offer.header != null
                        && offer.storingLinks.size() < links.size()
                        && offer.repeatCount < MAX_REPEAT_COUNT)
                .toList();
        unconfirmed.forEach(offer -> offer.repeatCount++);
        for (RelayLink link : links) {
            sendOffers(
                    link,
                    unconfirmed.stream()
                            .filter(offer -> !offer.storingLinks.contains(link))
                            .toList());
        }
    }

    private void sendFrame(RelayLink link, ByteBuf frame) {
        link.sendFrame(loop.eventLoop, FLOW_ID, frame);
    }

    /** Ignores the operations that are not for a host. Throws if the frame is malformed, which closes the link. */
    void receiveFrame(RelayLink link, ByteBuf frame) throws IOException {
        if (!links.contains(link)) {
            return;
        }
        switch (BundleFrames.getOperation(frame)) {
            case BundleFrames.QUERY -> {
                List<BundleOffer> offers = new ArrayList<>();
                for (int asn : BundleFrames.readQuery(frame)) {
                    offers.addAll(offersByAsn.getOrDefault(asn, List.of()));
                }
                sendOffers(link, offers);
            }
            case BundleFrames.READ -> receiveRead(new Read(link, BundleFrames.readChunk(frame)));
            case BundleFrames.STORED -> BundleFrames.readHeaders(frame).forEach(header -> recordStored(link, header));
            case BundleFrames.OVERSIZED ->
                BundleFrames.readHeaders(frame).forEach(header -> recordOversized(link, header));
            default -> {}
        }
        startBuilds();
    }

    private void receiveRead(Read read) {
        BundleOffer offer = findOffer(read.chunk.header());
        if (offer == null) {
            sendFrame(read.link, BundleFrames.createReadReply(read.chunk, List.of()));
        } else if (offer.reads.stream()
                        .filter(other -> other.link.equals(read.link))
                        .count()
                < MAX_WAITING_READ_COUNT) {
            offer.reads.add(read);
            if (offer.bundle != null) {
                markUsed(offer);
                answerReads(offer);
            } else if (!offer.isBuilding) {
                readOffers.add(offer);
            }
        }
    }

    private void answerReads(BundleOffer offer) {
        List<Bundle> candidates = offer.bundle == null ? List.of() : List.of(offer.bundle);
        offer.reads.forEach(read -> sendFrame(read.link, BundleFrames.createReadReply(read.chunk, candidates)));
        offer.reads.clear();
    }

    private void recordStored(RelayLink link, BundleHeader header) {
        for (BundleOffer offer : List.copyOf(offersByAsn.getOrDefault(header.getProver(), List.of()))) {
            if (Objects.equals(header, offer.header)) {
                offer.setStored(link, true);
                if (offer.storingLinks.size() == links.size()) {
                    evictBundle(offer);
                }
                offer.sent.complete(null);
                offer.settled.complete(null);
            }
        }
    }

    private void recordOversized(RelayLink link, BundleHeader header) {
        BundleOffer offer = findOffer(header);
        if (offer != null) {
            offer.refusingLinks.removeIf(other -> other.equals(link) || !links.contains(other));
            offer.refusingLinks.add(link);
            if (offer.refusingLinks.size() == links.size()) {
                offer.settled.complete(null);
            }
        }
    }

    /** Reads and new offers take turns, so that a relay that reads everything again and again delays no commit. */
    private void startBuilds() {
        while (buildCount < maxBuildCount && !links.isEmpty()) {
            boolean hasNewOffer = !newOffers.isEmpty() && (cachedBytes < CACHE_BYTES || isNewOfferDue);
            if (!hasNewOffer && readOffers.isEmpty()) {
                return;
            }
            isReadTurn = !readOffers.isEmpty() && !(isReadTurn && hasNewOffer);
            BundleOffer offer = (isReadTurn ? readOffers : newOffers).removeFirst();
            isNewOfferDue &= isReadTurn;
            offer.isBuilding = true;
            buildCount++;
            loop.transport.executeInBackground(() -> {
                Bundle bundle = buildBundle(offer);
                loop.execute(() -> completeBuild(offer, bundle));
            });
        }
    }

    private static @Nullable Bundle buildBundle(BundleOffer offer) {
        try {
            byte[] bytes = offer.builder.get();
            Bundle bundle = bytes == null ? null : Bundle.fromBytes(bytes);
            if (bundle != null
                    && (bundle.getHeader().getProver() != offer.asn
                            || !bundle.getHeader().hasRoot(offer.root))) {
                throw new IOException(bundle.getHeader() + " is for another network or root than its offer");
            }
            return bundle;
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            LOGGER.error("cannot build the bundle of AS{}", Integer.toUnsignedString(offer.asn), e);
            return null;
        }
    }

    private void completeBuild(BundleOffer offer, @Nullable Bundle bundle) {
        buildCount--;
        offer.isBuilding = false;
        if (bundle == null) {
            offer.sent.complete(null);
        } else if (!offer.isWithdrawn) {
            offer.bundle = bundle;
            cachedBytes += bundle.getHeader().getBodyLength();
            while (cachedBytes > 2 * CACHE_BYTES && !cache.isEmpty()) {
                evictBundle(cache.first());
            }
            markUsed(offer);
            if (!Objects.equals(bundle.getHeader(), offer.header)) {
                offer.header = bundle.getHeader();
                links.forEach(link -> sendOffers(link, List.of(offer)));
            }
        }
        answerReads(offer);
        startBuilds();
    }

    private void markUsed(BundleOffer offer) {
        offer.useMillis = loop.readMillis();
        cache.addAndMoveToLast(offer);
    }

    private void evictBundle(BundleOffer offer) {
        if (offer.bundle != null) {
            cachedBytes -= offer.bundle.getHeader().getBodyLength();
            offer.bundle = null;
            cache.remove(offer);
        }
    }

    void runTick(int nowMillis) {
        while (!cache.isEmpty() && nowMillis - cache.first().useMillis > Timing.REPLY_TIMEOUT_MILLIS) {
            evictBundle(cache.first());
        }
        if (Integer.compareUnsigned(nowMillis - lastRepeatMillis, REPEAT_INTERVAL_MILLIS) >= 0) {
            lastRepeatMillis = nowMillis;
            repeatUnconfirmedOffers();
        }
        isNewOfferDue = true;
        startBuilds();
    }
}
