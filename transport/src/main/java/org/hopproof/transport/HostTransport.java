package org.hopproof.transport;

import static org.hopproof.transport.HealthMonitor.streamServingHosts;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.client.LogView;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Address;
import org.hopproof.net.Identity;
import org.hopproof.net.TaskGuard;
import org.hopproof.net.Transport;
import org.hopproof.relay.link.Frames;
import org.hopproof.relay.link.QueueBudget;
import org.hopproof.relay.link.Timing;
import org.hopproof.transport.TransportStatus.RelayStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A host's {@link Endpoint}, with one thread that publishes its route. Thread-safe. */
public final class HostTransport implements AutoCloseable {
    /** A network that is bound to this host, and may therefore sign its route. */
    public record Signer(int asn, NetworkKeys keys) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(HostTransport.class);

    private final LogMirror mirror;
    private final List<Address> configuredRelays;
    private final Endpoint endpoint;
    private final RoutePublisher publisher;
    private final Semaphore wakeups = new Semaphore(0);
    private final Consumer<LogView> syncListener = this::handleSync;
    private final List<Waiter> waiters = new CopyOnWriteArrayList<>();
    private final Thread thread = TaskGuard.createThread("host-transport", this::runSteps);

    private static final class Waiter {
        final CompletableFuture<Void> future = new CompletableFuture<>();
        long startNanos = System.nanoTime();
        boolean wasConnected;
    }

    /** {@code signerSource} returns a network that the directory binds to this host, and is called on another thread. */
    public HostTransport(
            Transport transport,
            Identity identity,
            LogMirror mirror,
            RelaySettings settings,
            Function<Directory, Optional<Signer>> signerSource) {
        this.mirror = mirror;
        configuredRelays = settings.addresses();
        QueueBudget budget = QueueBudget.createDefault();
        endpoint = new Endpoint(
                transport,
                transport.getEventLoops(),
                identity,
                () -> mirror.getView().directory(),
                budget);
        endpoint.alignClock(System.currentTimeMillis());
        endpoint.setWarmingUp(true);
        endpoint.startMonitor();
        RelayFailover failover = settings.addresses().isEmpty() ? endpoint.startFailover() : null;
        publisher = new RoutePublisher(
                transport, identity, mirror, settings, endpoint.peers, failover, budget, signerSource);
        mirror.addListener(syncListener);
        thread.start();
    }

    public Endpoint getEndpoint() {
        return endpoint;
    }

    /** Completes once this host has its relays and the other hosts know its key, or has tried for some seconds. */
    public CompletableFuture<Void> whenSettled() {
        Waiter waiter = new Waiter();
        waiters.add(waiter);
        wakeups.release();
        return waiter.future;
    }

    /** Completes if a copy of this host starts elsewhere. This one then has no links until it is restarted. */
    public CompletableFuture<Void> whenReplaced() {
        return publisher.replacement.copy();
    }

    /** Takes time linear in the number of hosts. */
    public int countReachableHosts() {
        return countReachableHosts(Integer.MAX_VALUE);
    }

    /** Stops counting at {@code maxCount}. */
    public int countReachableHosts(int maxCount) {
        Directory directory = mirror.getView().directory();
        return endpoint.isConnected()
                ? (int) streamServingHosts(directory)
                        .filter(hostIndex -> endpoint.peers.isReachable(directory, hostIndex))
                        .limit(maxCount)
                        .count()
                : 0;
    }

    /** Takes time linear in the size of the directory. */
    public TransportStatus getStatus() {
        Directory directory = mirror.getView().directory();
        boolean[] isReachable = new boolean[directory.getHostCount()];
        if (endpoint.isConnected()) {
            streamServingHosts(directory)
                    .forEach(hostIndex -> isReachable[hostIndex] = endpoint.peers.isReachable(directory, hostIndex));
        }
        long unreachableCount = IntStream.range(0, directory.getSize())
                .filter(index -> directory.getCommitterIndex(index) >= 0
                        && IntStream.range(0, Directory.SLOT_COUNT)
                                .map(slot -> directory.getHostIndex(index, slot))
                                .noneMatch(hostIndex -> hostIndex >= 0 && isReachable[hostIndex]))
                .count();
        return new TransportStatus(
                listRelayStatuses(),
                (int) IntStream.range(0, isReachable.length)
                        .filter(index -> isReachable[index])
                        .count(),
                (int) streamServingHosts(directory).count(),
                (int) unreachableCount,
                endpoint.getRejectedMessageCount());
    }

    /** The route omits a configured relay that the directory does not list, which the host has lost all the same. */
    private List<RelayStatus> listRelayStatuses() {
        List<RelayStatus> statuses = new ArrayList<>(endpoint.getRelayStatuses());
        for (Address address : configuredRelays) {
            if (!statuses.isEmpty()
                    && statuses.stream().noneMatch(status -> status.address().equals(address))) {
                statuses.add(new RelayStatus(address, false, 0, false));
            }
        }
        return statuses;
    }

    private void handleSync(LogView unused) {
        wakeups.release();
    }

    private void runSteps() {
        try (publisher) {
            while (!Thread.currentThread().isInterrupted()) {
                wakeups.tryAcquire(waiters.isEmpty() ? Timing.TICK_MILLIS : Timing.RETRY_MILLIS, TimeUnit.MILLISECONDS);
                wakeups.drainPermits();
                runStep();
            }
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        }
    }

    private void runStep() throws InterruptedException {
        try {
            if (publisher.runStep(mirror.getView().directory())) {
                endpoint.refreshLinks();
                waiters.forEach(waiter -> waiter.startNanos = System.nanoTime());
            }
            waiters.forEach(this::checkSettled);
        } catch (RuntimeException e) {
            LOGGER.error("a step of the host's transport failed", e);
        }
    }

    /** A relay refuses a new host until its own mirror has synced. */
    private void checkSettled(Waiter waiter) {
        if (!waiter.wasConnected && endpoint.isConnected()) {
            waiter.wasConnected = true;
            waiter.startNanos = System.nanoTime();
        }
        int hostCount = mirror.getView().directory().getHostCount();
        long limitMillis = Timing.LINK_TIMEOUT_MILLIS + LogMirror.getIntervalMillis(hostCount);
        if (endpoint.isSettled()
                || System.nanoTime() - waiter.startNanos > TimeUnit.MILLISECONDS.toNanos(limitMillis)) {
            waiters.remove(waiter);
            waiter.future.complete(null);
        }
    }

    /** Has other hosts ask the standbys, and blocks until the questions that were in flight have had their time. */
    public void drainLinks() {
        drainLinks(Frames::waitForDrain);
    }

    /** {@code pause} lasts the longest round trip. */
    void drainLinks(Runnable pause) {
        // A bounce costs a distant querier a round trip, so the replies first tell it to prefer a standby.
        endpoint.setWarmingUp(true);
        pause.run();
        endpoint.startDrain();
        publisher.startDrain();
        pause.run();
    }

    /** Call it before the event loops are shut down. */
    @Override
    public void close() {
        mirror.removeListener(syncListener);
        thread.interrupt();
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        endpoint.close();
    }
}
