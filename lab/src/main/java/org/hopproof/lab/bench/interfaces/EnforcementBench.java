package org.hopproof.lab.bench.interfaces;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.UpdateParser;
import org.hopproof.formats.text.PrefixText;
import org.hopproof.lab.bench.interfaces.BirdRouter.Peer;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.lab.topology.Oracle;
import org.hopproof.net.Address;
import org.hopproof.router.synthetic.TableEncoder;

/**
 * Times leaks through a real BIRD and its node: from a leak's scheduled arrival until the router has selected its
 * rejection. Then stops and starts the node, and counts the updates that a customer of the router receives.
 */
final class EnforcementBench {
    static final int LEAKS_PER_SECOND = 500;
    static final int STEADY_UPDATES_PER_SECOND = 2000;
    static final int MAX_STEADY_SECONDS = 10;
    static final int MAX_LEAK_COUNT = 1 << 16;

    /** The timed leaks are host routes from 198.18.0.0 on. */
    private static final int FIRST_LEAK_ADDRESS = 0xC6120000;

    /** The router has converged once its customer has received nothing for this long. */
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(2);

    /** A leak that is still in use after this long counts with this latency. */
    private static final Duration LEAK_TIMEOUT = Duration.ofSeconds(60);

    private final Lab lab;
    private final TableEncoder table;
    private final TableEncoder changes;
    private final TableEncoder leaks;
    private final Consumer<String> progress;
    private final AtomicLongArray rejectionNanos = new AtomicLongArray(MAX_LEAK_COUNT);
    private final Queue<String> updatedPrefixes = new ConcurrentLinkedQueue<>();
    private volatile long lastUpdateNanos;
    private volatile boolean recordsUpdates;
    private int usedLeakCount;

    /** {@code changes} replaces routes of {@code table}. {@code leaks} supplies the paths of the timed leaks. */
    EnforcementBench(Lab lab, TableEncoder table, TableEncoder changes, TableEncoder leaks, Consumer<String> progress) {
        this.lab = lab;
        this.table = table;
        this.changes = changes;
        this.leaks = leaks;
        this.progress = progress;
    }

    InterfaceReport.Enforcement run(Address routerAddress, Address nodeAddress) throws IOException {
        TableSender tableSender = new TableSender(table.encodeUpdates(false), 0);
        TableSender changeSender = new TableSender(changes.encodeUpdates(false), STEADY_UPDATES_PER_SECOND);
        try (BirdRouter router = new BirdRouter(lab.getDirectory(), table.asn(), routerAddress, nodeAddress);
                BgpPeer tableFeed = router.connectPeer(Peer.TABLE_FEED);
                BgpPeer leakFeed = router.connectPeer(Peer.LEAK_FEED);
                BgpPeer customer = router.connectPeer(Peer.CUSTOMER);
                BgpPeer observer = router.connectPeer(Peer.OBSERVER)) {
            startReader(customer, this::handleCustomerUpdate);
            startReader(observer, this::handleObserverUpdate);
            waitForEnforcement(leakFeed);

            TableSender leakSender = createLeakSender(MAX_LEAK_COUNT / 2);
            long startNanos = System.nanoTime();
            Latencies duringTable = timeLeaks(leakSender, leakFeed, tableSender.start(tableFeed.getOutput()));
            double tableSeconds = Math.round((lastUpdateNanos - startNanos) / 1e7) / 1e2;

            progress.accept("Timing leaks in a steady stream");
            leakSender = createLeakSender(MAX_LEAK_COUNT / 4);
            Latencies steady = timeLeaks(leakSender, leakFeed, changeSender.start(tableFeed.getOutput()));

            progress.accept("Stopping and starting the node");
            recordsUpdates = true;
            lab.kill(lab.getHostName(table.asn()));
            waitForConvergence();
            lab.restart(lab.getHostName(table.asn()));
            waitForEnforcement(leakFeed);
            waitForConvergence();
            Set<String> leakedPrefixes = findLeakedPrefixes();
            long leakUpdateCount =
                    updatedPrefixes.stream().filter(leakedPrefixes::contains).count();
            return new InterfaceReport.Enforcement(
                    table.routeCount(),
                    tableSeconds,
                    duringTable,
                    steady,
                    leakUpdateCount,
                    updatedPrefixes.size() - leakUpdateCount);
        }
    }

    /** The thread ends when the session is closed. */
    private static void startReader(BgpPeer peer, Consumer<UpdateParser> handler) {
        new Thread(
                        () -> {
                            try {
                                while (true) {
                                    handler.accept(peer.readUpdate());
                                }
                            } catch (IOException sessionEnded) {
                                // The results then show that nothing more arrived.
                            }
                        },
                        "bgp-reader")
                .start();
    }

    private void handleCustomerUpdate(UpdateParser parser) {
        lastUpdateNanos = System.nanoTime();
        while (recordsUpdates && (parser.nextWithdrawal() || parser.nextAnnouncement())) {
            updatedPrefixes.add(PrefixText.format(parser.getRoute()));
        }
    }

    private void handleObserverUpdate(UpdateParser parser) {
        while (parser.nextAnnouncement()) {
            int leakIndex = (int) (parser.getRoute().prefixHigh >>> 32) - FIRST_LEAK_ADDRESS;
            rejectionNanos.compareAndSet(leakIndex, 0, System.nanoTime());
        }
    }

    /** Returns a sender of up to {@code count} leaks from {@link #usedLeakCount} on. */
    private TableSender createLeakSender(int count) {
        int firstIndex = usedLeakCount;
        TableEncoder encoder = new TableEncoder(table.asn(), count, (index, route) -> {
            leaks.source().readRoute((firstIndex + index) % leaks.routeCount(), route);
            route.ipVersion = 4;
            route.prefixLength = 32;
            route.prefixHigh = (long) (FIRST_LEAK_ADDRESS + firstIndex + index) << 32;
            route.prefixLow = 0;
        });
        return new TableSender(encoder.encodeUpdates(false), LEAKS_PER_SECOND);
    }

    private void waitForEnforcement(BgpPeer leakFeed) throws IOException {
        createLeakSender(1).start(leakFeed.getOutput()).join();
        int leakIndex = usedLeakCount++;
        Polling.waitUntil("the router to reject a leak", Transfer.TIMEOUT, () -> rejectionNanos.get(leakIndex) != 0);
    }

    private void waitForConvergence() throws IOException {
        long startNanos = System.nanoTime();
        Polling.waitUntil(
                "the router to converge",
                Transfer.TIMEOUT,
                () -> System.nanoTime() - Math.max(startNanos, lastUpdateNanos) > IDLE_TIMEOUT.toNanos());
    }

    /** Returns the latencies of the leaks that were due before the customer's last update from {@code transfer}. */
    private Latencies timeLeaks(TableSender sender, BgpPeer leakFeed, CompletableFuture<Void> transfer)
            throws IOException {
        CompletableFuture<Void> sending = sender.start(leakFeed.getOutput());
        transfer.join();
        waitForConvergence();
        sender.stop();
        sending.join();
        int firstIndex = usedLeakCount;
        usedLeakCount += sender.getStartedCount();
        int[] timedLeaks = IntStream.range(0, sender.getStartedCount())
                .filter(index -> sender.getStartNanos(index) <= lastUpdateNanos)
                .toArray();
        long stopNanos = System.nanoTime();
        Polling.waitUntil(
                "the rejections",
                Transfer.TIMEOUT,
                () -> System.nanoTime() - stopNanos > LEAK_TIMEOUT.toNanos()
                        || Arrays.stream(timedLeaks).allMatch(index -> rejectionNanos.get(firstIndex + index) != 0));
        return Latencies.summarize(Arrays.stream(timedLeaks)
                .mapToLong(index -> rejectionNanos.get(firstIndex + index) == 0
                        ? LEAK_TIMEOUT.toNanos()
                        : rejectionNanos.get(firstIndex + index) - sender.getStartNanos(index))
                .toArray());
    }

    private Set<String> findLeakedPrefixes() {
        Oracle oracle = new Oracle(lab.getTopology());
        Set<String> prefixes = new HashSet<>();
        Update route = new Update();
        for (TableEncoder routes : new TableEncoder[] {table, changes}) {
            for (int index = 0; index < routes.routeCount(); index++) {
                routes.source().readRoute(index, route);
                if (oracle.isLeakExpected(table.asn(), route)) {
                    prefixes.add(PrefixText.format(route));
                } else if (routes.equals(changes)) {
                    prefixes.remove(PrefixText.format(route));
                }
            }
        }
        return prefixes;
    }
}
