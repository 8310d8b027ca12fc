package org.hopproof.transport;

import static org.hopproof.net.Polling.waitUntil;

import io.netty.channel.EventLoop;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.hopproof.relay.Relay;
import org.hopproof.relay.RelayNetwork;
import org.hopproof.relay.bundle.Bundle;
import org.hopproof.relay.bundle.BundleHeader;
import org.hopproof.relay.bundle.BundleWriter;
import org.hopproof.relay.link.QueueBudget;

/**
 * Prints the CPU time of a lookup on a host's and a relay's event loop, with TLS and a loopback socket. The lookups are
 * uniform over the networks of a relay with 1 GB of bundles, one batch at a time. Needs 4 GB of heap.
 */
public final class LookupMeasurement implements SealedAnswerSource.Listener {
    private static final int NETWORK_COUNT = 40_000;
    private static final int SEALED_LENGTH = 608;
    private static final int ROUND_COUNT = 5;
    private static final int BATCHES_PER_ROUND = 2_000;
    private static final int DISTINCT_LOOKUP_COUNT = 1 << 21;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final Semaphore completedRounds = new Semaphore(0);
    private final int[] provers = new int[DISTINCT_LOOKUP_COUNT];
    private final long[] ids = new long[2 * DISTINCT_LOOKUP_COUNT];
    private final EventLoop hostLoop;
    private final EventLoop relayLoop;
    private final SealedAnswerSource source;
    private int nextIndex;
    private int batchSize;
    private int remainingBatchCount;
    private int pendingCount;
    private int missCount;

    private LookupMeasurement(List<Bundle> bundles, Endpoint endpoint, EventLoop hostLoop, EventLoop relayLoop) {
        SplittableRandom random = new SplittableRandom();
        for (int index = 0; index < DISTINCT_LOOKUP_COUNT; index++) {
            Bundle bundle = bundles.get(random.nextInt(NETWORK_COUNT));
            int entry = random.nextInt(bundle.getEntryCount());
            provers[index] = bundle.getHeader().getProver();
            ids[2 * index] = bundle.getIdHigh(entry);
            ids[2 * index + 1] = bundle.getIdLow(entry);
        }
        this.hostLoop = hostLoop;
        this.relayLoop = relayLoop;
        source = endpoint.createSource(hostLoop, this);
    }

    public static void main(String[] arguments) throws Exception {
        try (Transport host = new Transport("host", 1, Transport.Interceptor.NONE);
                Transport relayTransport = new Transport("relay", 1, Transport.Interceptor.NONE);
                RelayNetwork network = new RelayNetwork()) {
            InMemoryLog log = network.log;
            Relay relay = network.addRelay(relayTransport, QueueBudget.createDefault());
            Identity identity = Identity.generate();
            Endpoint endpoint =
                    new Endpoint(host, host.getEventLoops(), identity, log::getDirectory, QueueBudget.createDefault());
            List<NetworkKeys> keys = mapAsns(asn -> NetworkKeys.generate());
            log.admit(mapAsns(asn -> keys.get(asn - 1).createAdmission(asn)));
            log.appendAll(mapAsns(asn -> Commands.addHost(
                            log.getDirectory(), asn, keys.get(asn - 1), identity.getFingerprint(), null)))
                    .join();
            network.addHost(1, keys.get(0), identity, new HostRoute(endpoint.getMessageKey(), new int[] {0}));
            byte[] root = keys.get(0).getSigningKey();
            log.appendAll(mapAsns(
                            asn -> Commands.commit(log.getDirectory(), asn, keys.get(asn - 1), 1, NETWORK_COUNT, root)))
                    .join();
            List<Bundle> bundles =
                    mapAsns(asn -> new BundleWriter(asn, 1, root, SEALED_LENGTH, asn % 60 == 0 ? 512 : 32)
                            .buildBundle(
                                    root,
                                    keys.get(asn - 1).getSigner(),
                                    log.getFederation().publicKey()));
            bundles.forEach(bundle ->
                    endpoint.getBundlePublisher().offerBundle(bundle.getHeader().getProver(), root, bundle::toBytes));
            waitUntil(relay::getBundleStatistics, statistics -> statistics.currentBundles() == NETWORK_COUNT);

            LookupMeasurement measurement = new LookupMeasurement(
                    bundles, endpoint, host.getNextEventLoop(), relayTransport.getNextEventLoop());
            // The first two rows are the warm-up.
            IntStream.of(16, 256, 16, 64, 256).forEach(measurement::printCpuTime);
            endpoint.close();
        }
    }

    private static <T> List<T> mapAsns(IntFunction<T> mapper) {
        return IntStream.rangeClosed(1, NETWORK_COUNT)
                .parallel()
                .mapToObj(mapper)
                .toList();
    }

    /** Prints the median of the rounds. */
    private void printCpuTime(int newBatchSize) {
        batchSize = newBatchSize;
        long[] hostNanos = new long[ROUND_COUNT];
        long[] relayNanos = new long[ROUND_COUNT];
        for (int round = 0; round < ROUND_COUNT; round++) {
            long hostStartNanos = readCpuNanos(hostLoop);
            long relayStartNanos = readCpuNanos(relayLoop);
            remainingBatchCount = BATCHES_PER_ROUND;
            hostLoop.execute(this::sendBatch);
            completedRounds.acquireUninterruptibly();
            hostNanos[round] = (readCpuNanos(hostLoop) - hostStartNanos) / BATCHES_PER_ROUND / batchSize;
            relayNanos[round] = (readCpuNanos(relayLoop) - relayStartNanos) / BATCHES_PER_ROUND / batchSize;
        }
        Arrays.sort(hostNanos);
        Arrays.sort(relayNanos);
        System.out.printf(
                "batches of %d: host %d ns, relay %d ns, %d misses%n",
                batchSize, hostNanos[ROUND_COUNT / 2], relayNanos[ROUND_COUNT / 2], missCount);
    }

    private static long readCpuNanos(EventLoop eventLoop) {
        return eventLoop
                .submit(THREADS::getCurrentThreadCpuTime)
                .syncUninterruptibly()
                .getNow();
    }

    private void sendBatch() {
        if (remainingBatchCount-- == 0) {
            completedRounds.release();
            return;
        }
        for (pendingCount = 0; pendingCount < batchSize; pendingCount++) {
            int index = nextIndex++ & (DISTINCT_LOOKUP_COUNT - 1);
            if (!source.requestSealedAnswer(
                    provers[index], 1, ids[2 * index], ids[2 * index + 1], BundleHeader.MAX_SEALED_LENGTH, index)) {
                hostLoop.execute(() -> onSealedMiss(index, false));
            }
        }
    }

    @Override
    public void onSealedAnswer(int tag, byte[] bytes, int offset, int length) {
        completeLookup();
    }

    @Override
    public void onSealedMiss(int tag, boolean isAwaited) {
        missCount++;
        completeLookup();
    }

    private void completeLookup() {
        if (--pendingCount == 0) {
            sendBatch();
        }
    }

    @Override
    public void onSealedBatchEnd() {}
}
