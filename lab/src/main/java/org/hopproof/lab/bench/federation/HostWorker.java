package org.hopproof.lab.bench.federation;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.lab.bench.WorkerProcesses;
import org.hopproof.lab.bench.relays.Hierarchy;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.log.register.TransactionOutcome;
import org.hopproof.net.Environment;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;

/** A process that runs many {@link SyncingHost}s on a few event loops. */
public final class HostWorker {
    /** More handshakes at once would time out in this process's own queues, which separate hosts do not share. */
    private static final int MAX_STARTING_COUNT = 256;

    private static final int WRITE_BATCH_COUNT = 1024;
    private static final int PROGRESS_HOST_COUNT = 2000;
    private static final int START_TIMEOUT_SECONDS = 600;

    /** The worker runs the ASNs from {@code firstAsn} to before {@code endAsn}, of {@code hostCount} in all workers. */
    record Assignment(
            String federationFile, String federationKeyFile, int firstAsn, int endAsn, int hostCount, int coldCount) {}

    enum Step {
        ENROLL,
        /** Reads the directory that warm hosts start from, and that {@link #COUNT} compares with. */
        READ_DIRECTORY,
        START,
        COMMIT,
        COUNT
    }

    /** {@code rate}, in commits per second of all workers, and {@code seconds} apply to {@link Step#COMMIT}. */
    record Request(Step step, int rate, int seconds) {}

    private final Assignment assignment;
    private final Federation federation;
    private final SigningKey federationKey;
    private final RemoteLogClient operator;
    private final List<SyncingHost> hosts;
    private final TrafficCounter traffic;
    private Directory directory;

    private HostWorker(Assignment assignment) throws IOException {
        this.assignment = assignment;
        federationKey = SigningKey.load(Path.of(assignment.federationKeyFile));
        federation = Federation.load(Path.of(assignment.federationFile));
        traffic = new TrafficCounter(federation);
        operator = RemoteLogClient.createForOperator(federation, federationKey, Environment.SYSTEM);
        Directory listing = operator.sync().join();
        directory = listing;
        List<Transport> transports = Stream.generate(() -> new Transport("simulated-host", 1, traffic))
                .limit(WorkerProcesses.CORES_PER_WORKER)
                .toList();
        hosts = IntStream.range(assignment.firstAsn, assignment.endAsn)
                .parallel()
                .mapToObj(asn -> new SyncingHost(asn, listing, transports.get(asn % transports.size())))
                .toList();
    }

    public static void main(String[] arguments) {
        WorkerProcesses.serveRequests(
                arguments[0], Assignment.class, Request.class, assignment -> new HostWorker(assignment)::runStep);
    }

    private SyncCounts runStep(Request request) {
        switch (request.step) {
            case ENROLL -> enrollHosts();
            case READ_DIRECTORY -> syncDirectory();
            case START -> startHosts();
            case COMMIT -> offerCommits((double) request.rate * hosts.size() / assignment.hostCount, request.seconds);
            case COUNT -> {
                return takeCounts();
            }
        }
        return SyncCounts.ZERO;
    }

    private Directory syncDirectory() {
        directory = operator.sync(directory).join();
        return directory;
    }

    private void enrollHosts() {
        operator.appendAll(Commands.admit(
                        syncDirectory(),
                        federationKey,
                        hosts.parallelStream()
                                .map(host -> host.keys.createAdmission(host.asn))
                                .toList()))
                .join();
        appendForEachHost(SyncingHost::createBinding);
        appendForEachHost(SyncingHost::createRoute);
        // The operator is exempt from the limit on all members' commands.
        appendForEachHost((host, known) -> host.createCommit(known, 1));
        Directory current = syncDirectory();
        Identity sender = Identity.generate();
        SyncingHost first = hosts.get(0);
        try (RemoteLogClient client =
                RemoteLogClient.createForHost(federation, sender, Map.of(first.asn, first.keys), Environment.SYSTEM)) {
            for (int start = 0; start < hosts.size(); start += WRITE_BATCH_COUNT) {
                hosts.subList(start, Math.min(hosts.size(), start + WRITE_BATCH_COUNT)).parallelStream()
                        .map(host -> client.submit(host.createFirstWrite(current, sender.getFingerprint())))
                        .toList()
                        .forEach(outcome -> requireAccepted(outcome.join()));
            }
        }
    }

    private static void requireAccepted(TransactionOutcome outcome) {
        if (!outcome.isAccepted()) {
            throw new IllegalStateException("the log refused a first write: " + outcome.message());
        }
    }

    private void appendForEachHost(BiFunction<SyncingHost, Directory, Command> createCommand) {
        Directory current = syncDirectory();
        operator.appendAll(hosts.parallelStream()
                        .map(host -> createCommand.apply(host, current))
                        .toList())
                .join();
    }

    private void startHosts() {
        SharedDirectories builder = new SharedDirectories();
        Semaphore slots = new Semaphore(MAX_STARTING_COUNT);
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(START_TIMEOUT_SECONDS);
        for (SyncingHost host : hosts) {
            acquireSlots(slots, 1, deadlineNanos);
            if (assignment.firstAsn == Hierarchy.ROOT_ASN && host.asn % PROGRESS_HOST_COUNT == 0) {
                System.err.println("The first worker has begun " + (host.asn - assignment.firstAsn) + " of its "
                        + hosts.size() + " hosts");
            }
            boolean isCold = ThreadLocalRandom.current().nextInt(assignment.hostCount) < assignment.coldCount;
            host.start(isCold ? Directory.createEmpty(federation) : directory, builder, assignment.hostCount)
                    .thenRun(slots::release);
        }
        acquireSlots(slots, MAX_STARTING_COUNT, deadlineNanos);
    }

    private static void acquireSlots(Semaphore slots, int count, long deadlineNanos) {
        try {
            if (!slots.tryAcquire(count, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
                throw new IllegalStateException("some hosts have not synced after " + START_TIMEOUT_SECONDS + " s");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while hosts were starting", e);
        }
    }

    /** Open loop, with exponential gaps. */
    private void offerCommits(double rate, int seconds) {
        long startNanos = System.nanoTime();
        for (double dueSeconds = 0; dueSeconds < seconds; ) {
            commitAtRandomHost();
            dueSeconds += ThreadLocalRandom.current().nextExponential() / rate;
            long dueNanos = startNanos + (long) (1e9 * Math.min(seconds, dueSeconds));
            while (System.nanoTime() - dueNanos < 0) {
                LockSupport.parkNanos(dueNanos - System.nanoTime());
            }
        }
    }

    private void commitAtRandomHost() {
        SyncingHost host = hosts.get(ThreadLocalRandom.current().nextInt(hosts.size()));
        host.eventLoop.execute(() -> {
            if (!host.tryCommit()) {
                host.eventLoop.schedule(this::commitAtRandomHost, 1, TimeUnit.MILLISECONDS);
            }
        });
    }

    private SyncCounts takeCounts() {
        long height = directory.getHeight();
        return hosts.stream()
                .map(host -> CompletableFuture.supplyAsync(() -> host.takeCounts(height), host.eventLoop))
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .reduce(
                        new SyncCounts(
                                0,
                                0,
                                0,
                                0,
                                0,
                                0,
                                0,
                                0,
                                traffic.bytesFromRelays.sumThenReset(),
                                traffic.bytesFromReplicas.sumThenReset(),
                                traffic.replicaConnectionCount.sumThenReset()),
                        SyncCounts::add);
    }
}
