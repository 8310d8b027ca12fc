package org.hopproof.lab.workload;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.BadInputException;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Asn;
import org.hopproof.formats.text.PolicyChange;
import org.hopproof.formats.text.PolicyList;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.http.api.ApiClient;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.ProcessKind;
import org.hopproof.lab.workload.ReplayEvent.Change;
import org.hopproof.lab.workload.ReplayEvent.Fault;

/**
 * Applies a replay's events at their times, each on its own thread, so that a change that waits for the log delays no
 * other event. Changes to one network keep their order. Used by one thread.
 */
final class EventPlayer implements AutoCloseable {
    /** How long after the last event has ended a change is still retried. */
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);

    /** How long a change waits for one host before it is sent to the network's next. */
    private static final Duration HOST_TIMEOUT = Duration.ofSeconds(10);

    private static final long RETRY_INTERVAL_MILLIS = 100;

    record Acknowledgement(int eventIndex, long submittedNanos, long acknowledgedNanos, int asn, int epoch) {}

    @FunctionalInterface
    private interface Action {
        void run() throws IOException, InterruptedException;
    }

    private final ReplayTarget target;
    private final List<ReplayEvent> events;
    private final ExecutorService executor = Executors.newCachedThreadPool(new DefaultThreadFactory("event", true));
    private final Map<Integer, CompletableFuture<Void>> lastChangeByAsn = new HashMap<>();

    /** Holds a network only while a batch is its last queued change. */
    private final Map<Integer, CustomerBatch> lastBatchByAsn = new HashMap<>();

    private final List<CompletableFuture<Void>> tasks = new ArrayList<>();
    private final Queue<Acknowledgement> acknowledgements = new ConcurrentLinkedQueue<>();
    private final Queue<String> failures = new ConcurrentLinkedQueue<>();
    private final ActiveFaults faults;
    private long retryUntilNanos;
    private long startNanos;

    /** @throws BadInputException if {@code target} cannot apply one of the events */
    EventPlayer(ReplayTarget target, List<ReplayEvent> events) {
        this.target = target;
        this.events = events.stream()
                .sorted(Comparator.comparingLong(ReplayEvent::timeNanos))
                .toList();
        for (ReplayEvent event : events) {
            long endNanos = event.timeNanos();
            if (event instanceof Fault fault) {
                Lab lab = target.requireLab("a " + Labels.format(fault.type()) + " event");
                endNanos += fault.durationNanos();
                if (fault.target() == ReplayEvent.Target.HOST_OF_ASN) {
                    checkNode(event, fault.asn());
                }
                String relayName = ProcessKind.RELAY.formatName(fault.relayIndex());
                if (fault.target() == ReplayEvent.Target.RELAY && !lab.hasProcess(relayName)) {
                    throw new BadInputException("event " + event.index() + ": the lab has no " + relayName);
                }
            } else if (event instanceof Change change) {
                checkNode(event, change.asn());
            }
            retryUntilNanos = Math.max(retryUntilNanos, endNanos + RETRY_TIMEOUT.toNanos());
        }
        faults = new ActiveFaults(target);
    }

    private void checkNode(ReplayEvent event, int asn) {
        if (target.findProfiles(asn).isEmpty()) {
            throw new BadInputException("event " + event.index() + ": " + Asn.format(asn) + " has no node here");
        }
    }

    /** Plays the events from the {@link System#nanoTime} {@code runStartNanos}, and returns when all have ended. */
    void playEvents(long runStartNanos) throws InterruptedException {
        startNanos = runStartNanos;
        for (ReplayEvent event : events) {
            sleepUntil(event.timeNanos());
            if (event instanceof Change change) {
                submitChange(change);
            } else if (event instanceof Fault fault) {
                tasks.add(CompletableFuture.runAsync(() -> runAction(fault, () -> playFault(fault)), executor));
            }
        }
        tasks.forEach(CompletableFuture::join);
    }

    private long getElapsedNanos() {
        return System.nanoTime() - startNanos;
    }

    private void sleepUntil(long timeNanos) throws InterruptedException {
        while (getElapsedNanos() < timeNanos) {
            TimeUnit.NANOSECONDS.sleep(timeNanos - getElapsedNanos());
        }
    }

    private void playFault(Fault fault) throws IOException, InterruptedException {
        ActiveFaults.Key key = faults.injectFault(fault);
        sleepUntil(fault.timeNanos() + fault.durationNanos());
        faults.undoFault(key);
    }

    private void submitChange(Change event) {
        lastBatchByAsn.remove(event.asn());
        enqueueAction(event, event.asn(), () -> {
            long submittedNanos = getElapsedNanos();
            int epoch = retryChange(event.asn(), event.change());
            acknowledgements.add(
                    new Acknowledgement(event.index(), submittedNanos, getElapsedNanos(), event.asn(), epoch));
        });
        for (int provider : event.change().getRemoved(PolicyList.PROVIDERS)) {
            submitCustomerChange(event, provider, false);
        }
        for (int provider : event.change().getAdded(PolicyList.PROVIDERS)) {
            submitCustomerChange(event, provider, true);
        }
    }

    private void submitCustomerChange(Change event, int provider, boolean isAdded) {
        CustomerBatch last = lastBatchByAsn.get(provider);
        if (!target.findProfiles(provider).isEmpty() && (last == null || !last.offerChange(event.asn(), isAdded))) {
            CustomerBatch batch = new CustomerBatch();
            batch.offerChange(event.asn(), isAdded);
            lastBatchByAsn.put(provider, batch);
            enqueueAction(event, provider, () -> retryChange(provider, batch.takeChange()));
        }
    }

    private void enqueueAction(Change event, int asn, Action action) {
        CompletableFuture<Void> task = lastChangeByAsn
                .getOrDefault(asn, CompletableFuture.completedFuture(null))
                .thenRunAsync(() -> runAction(event, action), executor);
        lastChangeByAsn.put(asn, task);
        tasks.add(task);
    }

    private int retryChange(int asn, PolicyChange change) throws IOException, InterruptedException {
        List<ClientProfile> profiles = target.findProfiles(asn);
        for (int attempt = 0; ; attempt++) {
            try {
                ClientProfile profile = profiles.get(attempt % profiles.size());
                return (profiles.size() > 1 ? new ApiClient(profile, HOST_TIMEOUT) : new ApiClient(profile))
                        .changePolicy(change);
            } catch (IOException e) {
                if (getElapsedNanos() > retryUntilNanos) {
                    throw e;
                }
                Thread.sleep(RETRY_INTERVAL_MILLIS);
            }
        }
    }

    private void runAction(ReplayEvent event, Action action) {
        try {
            action.run();
        } catch (IOException | BadInputException | InterruptedException e) {
            failures.add("event " + event.index() + " failed: " + e.getMessage());
        }
    }

    List<Acknowledgement> getAcknowledgements() {
        return acknowledgements.stream()
                .sorted(Comparator.comparingInt(Acknowledgement::eventIndex))
                .toList();
    }

    List<String> getFailures() {
        return List.copyOf(failures);
    }

    /** Undoes the faults that are still in force and waits until restarted processes are ready. */
    @Override
    public void close() throws IOException {
        executor.shutdownNow();
        faults.close();
    }
}
