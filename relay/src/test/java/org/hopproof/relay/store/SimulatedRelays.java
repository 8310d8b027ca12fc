package org.hopproof.relay.store;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.net.Address;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.relay.RelayNetwork;
import org.hopproof.relay.bundle.Bundle;
import org.hopproof.relay.bundle.BundleFrames;
import org.hopproof.relay.bundle.BundleHeader;
import org.hopproof.relay.link.Timing;

/** Replicators in virtual time. Each sends and receives 300 Mbit/s; round trips are 2 ms in a site and 200 ms between sites. */
final class SimulatedRelays implements AutoCloseable {
    static final double NANOS_PER_BYTE = 8 / 0.3;
    private static final long NANOS_PER_MILLI = 1_000_000;

    private record Event(long nanos, long sequence, Runnable task) {}

    private final RelayNetwork network = new RelayNetwork();
    final InMemoryLog log = network.log;
    final List<Node> nodes = new ArrayList<>();
    private final MockTicker ticker = Ticker.newMockTicker();
    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::nanos).thenComparingLong(Event::sequence));
    private final Map<BundleHeader, Bundle> offeredBundles = new HashMap<>();
    private long eventCount;
    int oversizedCount;
    long totalBytes;
    long distantDataBytes;

    boolean areHostsSilent;

    /** Limits each connection between two sites, as packet loss does. */
    double distantNanosPerByte;

    final class Node implements BundlePeers {
        final int index = nodes.size();
        final int site;
        final BundleCounters counters = new BundleCounters();
        final BundleStore store;
        final BundleReplicator replicator;

        /** May alter a frame that this relay sends, and drops it by returning false. */
        Predicate<ByteBuf> filter = frame -> true;

        /** If false, the links to other relays carry frames, but have no round trip yet. */
        boolean hasPongs = true;

        private final Map<Integer, Long> connectionEndNanos = new HashMap<>();
        private long sendEndNanos;
        private long receiveEndNanos;

        Node(int site, long capacityBytes) {
            this.site = site;
            store = new BundleStore(null, new BundleCapacity(capacityBytes, null), ticker);
            replicator = new BundleReplicator(store, this, counters, ticker);
        }

        /** The directory of a relay that has lost the log, or null. */
        Directory frozenDirectory;

        void runTick() {
            replicator.runTick(frozenDirectory == null ? log.getDirectory() : frozenDirectory, frozenDirectory == null);
            replicator.flushHeaders();
            store.takeRemovedBundles().forEach(bundle -> bundle.getBody().release());
            scheduleTask(ticker.nanoTime() + Timing.PROBE_INTERVAL_MILLIS * NANOS_PER_MILLI, this::runTick);
        }

        @Override
        public int getOwnIndex() {
            return index;
        }

        @Override
        public int getRoundTripMillis(int peerId) {
            return hasPongs || peerId < 0 ? getTrueRoundTripMillis(peerId) : -1;
        }

        private int getTrueRoundTripMillis(int peerId) {
            return peerId == index ? -1 : peerId < 0 || nodes.get(peerId).site == site ? 2 : 200;
        }

        @Override
        public void sendFrame(int peerId, ByteBuf frame) {
            int operation = BundleFrames.getOperation(frame);
            if (peerId < 0 && operation == BundleFrames.READ && !areHostsSilent) {
                queueFrame(peerId, createReply(frame, header -> List.of(offeredBundles.get(header))));
            } else if (peerId < 0 && operation == BundleFrames.OVERSIZED) {
                oversizedCount++;
            } else if (peerId >= 0 && peerId != index && filter.test(frame)) {
                Node target = nodes.get(peerId);
                totalBytes += frame.writerIndex();
                distantDataBytes += target.site != site && operation == BundleFrames.DATA ? frame.writerIndex() : 0;
                sendEndNanos = computeEndNanos(sendEndNanos, frame);
                long endNanos = Math.max(sendEndNanos, connectionEndNanos.getOrDefault(peerId, 0L))
                        + (target.site == site ? 0 : (long) (frame.writerIndex() * distantNanosPerByte));
                connectionEndNanos.put(peerId, endNanos);
                scheduleTask(
                        endNanos + getTrueRoundTripMillis(peerId) * NANOS_PER_MILLI / 2,
                        () -> target.queueFrame(index, frame));
            }
        }

        void queueFrame(int peerId, ByteBuf frame) {
            receiveEndNanos = computeEndNanos(receiveEndNanos, frame);
            scheduleTask(receiveEndNanos, () -> {
                if (BundleFrames.getOperation(frame) == BundleFrames.READ) {
                    sendFrame(peerId, createReply(frame, store::findCandidates));
                } else {
                    replicator.handleFrame(peerId, frame);
                    replicator.flushHeaders();
                }
            });
        }
    }

    private long computeEndNanos(long busyUntilNanos, ByteBuf frame) {
        return Math.max(busyUntilNanos, ticker.nanoTime()) + (long) (frame.writerIndex() * NANOS_PER_BYTE);
    }

    private static ByteBuf createReply(ByteBuf read, Function<BundleHeader, List<Bundle>> finder) {
        try {
            BundleFrames.Chunk chunk = BundleFrames.readChunk(read);
            return BundleFrames.createReadReply(chunk, finder.apply(chunk.header()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void scheduleTask(long nanos, Runnable task) {
        events.add(new Event(nanos, eventCount++, task));
    }

    Node addRelay(int site, long capacityBytes) {
        HostRecord record = new HostRecord(
                new Address("127.0.0.1", nodes.size() + 1), Identity.generate().getFingerprint());
        log.appendAll(List.of(Commands.addRelays(log.getDirectory(), log.getFederationKey(), List.of(record))))
                .join();
        Node node = new Node(site, capacityBytes);
        nodes.add(node);
        node.runTick();
        return node;
    }

    /** The ASNs count from 1, and the host indexes from 0. */
    Member addMember(int relayIndex) {
        int asn = log.getDirectory().getSize() + 1;
        return new Member(
                log,
                asn,
                network.addMember(
                        asn,
                        Identity.generate(),
                        new HostRoute(new byte[HostRoute.MESSAGE_KEY_LENGTH], new int[] {relayIndex})));
    }

    void offerBundle(int relayIndex, Bundle bundle) {
        int asn = bundle.getHeader().getProver();
        offeredBundles.put(bundle.getHeader(), bundle);
        BundleFrames.writeHeaders(
                BundleFrames.OFFER,
                List.of(bundle.getHeader()),
                frame -> nodes.get(relayIndex).queueFrame(BundlePeers.getHostId(asn - 1), frame));
    }

    void advanceMillis(long millis) {
        long endNanos = ticker.nanoTime() + millis * NANOS_PER_MILLI;
        while (events.element().nanos <= endNanos) {
            Event event = events.remove();
            ticker.advance(event.nanos - ticker.nanoTime(), TimeUnit.NANOSECONDS);
            event.task.run();
        }
        ticker.advance(endNanos - ticker.nanoTime(), TimeUnit.NANOSECONDS);
    }

    /** Returns the milliseconds that passed. */
    long advanceUntil(BooleanSupplier condition) {
        for (long millis = 0; millis < 300_000; millis += 10) {
            if (condition.getAsBoolean()) {
                return millis;
            }
            advanceMillis(10);
        }
        throw new AssertionError("the condition did not hold after 300 s");
    }

    @Override
    public void close() {
        for (Node node : nodes) {
            node.replicator.cancelFetches();
            node.store.close();
            node.store.takeRemovedBundles().forEach(bundle -> bundle.getBody().release());
        }
    }
}
