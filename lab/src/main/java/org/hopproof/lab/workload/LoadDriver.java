package org.hopproof.lab.workload;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.net.Transport;

/**
 * An open-loop load generator for the stream protocol. Each verifier belongs to one driver thread, so its updates keep
 * their order. Sessions and watched routes outlive a run, and runs may overlap. A host that is down or paused delays no
 * other: its updates are refused, and the driver reconnects in the background. Thread-safe.
 */
public final class LoadDriver implements AutoCloseable {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(2);
    private static final long START_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final Transport transport;
    private final List<DriverThread> threads;
    private final Int2IntOpenHashMap threadIndicesByAsn = new Int2IntOpenHashMap();

    private LoadDriver(int threadCount, Duration timeout) {
        transport = new Transport("load", threadCount, Transport.Interceptor.NONE);
        threads = transport.getEventLoops().stream()
                .map(loop -> new DriverThread(transport, loop, timeout))
                .toList();
    }

    /** Opens a session for each profile. An update with no result after 2 s is refused as {@code timeout}. */
    public static LoadDriver connect(Collection<ClientProfile> profiles, int threadCount) {
        return connect(profiles, threadCount, DEFAULT_TIMEOUT);
    }

    /** Returns when each host has opened its sessions or has been found unreachable. */
    public static LoadDriver connect(Collection<ClientProfile> profiles, int threadCount, Duration timeout) {
        LoadDriver driver = new LoadDriver(threadCount, timeout);
        List<List<ClientProfile>> shares = new ArrayList<>();
        driver.threads.forEach(thread -> shares.add(new ArrayList<>()));
        for (ClientProfile profile : profiles) {
            if (!driver.threadIndicesByAsn.containsKey(profile.asn())) {
                int threadIndex = driver.threadIndicesByAsn.size() % threadCount;
                driver.threadIndicesByAsn.put(profile.asn(), threadIndex);
                shares.get(threadIndex).add(profile);
            }
        }
        List<CompletableFuture<Void>> connected = new ArrayList<>();
        for (int index = 0; index < threadCount; index++) {
            DriverThread thread = driver.threads.get(index);
            connected.add(CompletableFuture.completedFuture(shares.get(index))
                    .thenComposeAsync(thread::connectHosts, thread.eventLoop));
        }
        connected.forEach(CompletableFuture::join);
        return driver;
    }

    /** Installs one inspector on each driver thread. {@code inspectors} is called on the caller's thread. */
    public void setChangeInspectors(Supplier<ChangeInspector> inspectors) {
        for (DriverThread thread : threads) {
            ChangeInspector inspector = inspectors.get();
            thread.eventLoop.submit(() -> thread.changeInspector = inspector).awaitUninterruptibly();
        }
    }

    /** Sends {@code workload} and waits for its results. */
    public LoadReport run(Workload workload, Supplier<? extends ResultInspector> inspectors) {
        return start(workload, inspectors).awaitReport();
    }

    /** Starts {@code workload} now. {@code inspectors} is called on the caller's thread, once for each driver thread. */
    public LoadRun start(Workload workload, Supplier<? extends ResultInspector> inspectors) {
        List<Sender> senders = createSenders(workload, inspectors);
        return startSenders(senders, System.nanoTime() + START_DELAY_NANOS);
    }

    /** Starts {@code workload} at a {@link System#nanoTime}. Allow about 20 ms for each million updates to prepare. */
    public LoadRun start(Workload workload, Supplier<? extends ResultInspector> inspectors, long startNanos) {
        return startSenders(createSenders(workload, inspectors), startNanos);
    }

    private List<Sender> createSenders(Workload workload, Supplier<? extends ResultInspector> inspectors) {
        IntArrayList[] shares =
                threads.stream().map(thread -> new IntArrayList()).toArray(IntArrayList[]::new);
        for (int index = 0, size = workload.getSize(); index < size; index++) {
            // A verifier with no profile maps to thread 0, which refuses its updates.
            shares[threadIndicesByAsn.get(workload.getVerifier(index))].add(index);
        }
        List<Sender> senders = new ArrayList<>();
        for (int index = 0; index < shares.length; index++) {
            senders.add(new Sender(threads.get(index), workload, shares[index], inspectors.get()));
        }
        return senders;
    }

    private static LoadRun startSenders(List<Sender> senders, long startNanos) {
        senders.forEach(sender -> sender.start(startNanos));
        return new LoadRun(startNanos, senders);
    }

    /** Closes the connections, which drops the watched routes. A run in progress fails. */
    @Override
    public void close() {
        for (DriverThread thread : threads) {
            if (!thread.eventLoop.isShuttingDown()) {
                thread.eventLoop.submit(thread::close).awaitUninterruptibly();
            }
        }
        transport.close();
    }
}
