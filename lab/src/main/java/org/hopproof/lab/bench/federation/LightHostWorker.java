package org.hopproof.lab.bench.federation;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.core.crypto.VectorSupport;
import org.hopproof.core.policy.Policy;
import org.hopproof.lab.bench.WorkerProcesses;
import org.hopproof.lab.bench.federation.Figures.Sum;
import org.hopproof.lab.bench.federation.LightHost.Installation;
import org.hopproof.lab.cluster.ProcessDirectory;
import org.hopproof.lab.cluster.ProcessKind;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.net.Environment;
import org.hopproof.net.Transport;

/** A process that runs many {@link LightHost}s. The first of all workers also acts as the federation operator. */
public final class LightHostWorker {
    /** As 6,000 of 100,000. */
    private static final double TABLE_HOST_SHARE = 0.06;

    /** A table has about 1.2 answers for each network, and a host lacks a twentieth of them. */
    private static final double LOOKUPS_PER_NETWORK = 0.06;

    private static final int MAX_LINK_COUNT = 20_000;
    private static final int LISTING_COUNT = 20;

    /** The first ASN for private use, which no generated topology has. */
    private static final int FIRST_LISTED_ASN = (int) 4_200_000_000L;

    private static final int BACKGROUND_THREAD_COUNT = 32;
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** {@code provisionedDirectory} has the directories of all of the lab's processes. */
    record Assignment(
            FederationPlan.Size size,
            int workerIndex,
            int workerCount,
            String provisionedDirectory,
            String dataDirectory) {}

    enum Step {
        ADMIT,

        /** Starts the hosts, from their last directories if they have run, and waits for them for {@code seconds}. */
        START,
        STOP,

        /** Offers {@code changeRate} changes a second in all workers for {@code seconds}. */
        CHANGE,

        /** The same, with the listings. */
        CHANGE_AND_LIST,

        /** Begins the lookups of tables that take {@code seconds}. The next {@link #COUNT} waits for them. */
        LOOK_UP,

        /** Discards the bytes and connections since the last {@link #COUNT}. */
        BEGIN,
        COUNT
    }

    record Request(Step step, int seconds, int changeRate) {}

    private final Assignment assignment;
    private final Figures figures = new Figures();
    private final LightHost.Context context;
    private final SigningKey federationKey;
    private final TrafficCounter traffic;
    private final ExecutorService background =
            Executors.newFixedThreadPool(BACKGROUND_THREAD_COUNT, new DefaultThreadFactory("light-background", true));
    private final List<Installation> installations;
    private final List<TableLookups.Link> links;
    private final List<CompletableFuture<?>> pendingTasks = new ArrayList<>();
    private List<LightHost> hosts = List.of();
    private long countedHeight;

    private LightHostWorker(Assignment assignment) throws IOException {
        this.assignment = assignment;
        FederationPlan plan = new FederationPlan(assignment.size);
        Path directory = Path.of(assignment.provisionedDirectory);
        ProcessDirectory replica = new ProcessDirectory(directory.resolve(ProcessKind.LOG.formatName(0)));
        federationKey = SigningKey.load(replica.getFederationKeyFile());
        FederationSecrets secrets = new FederationSecrets(plan, directory);
        Federation federation = Federation.load(replica.getFederationFile());
        context = new LightHost.Context(
                federation, secrets, new SharedDirectories(), new ConcurrentSkipListMap<>(), figures);
        traffic = new TrafficCounter(federation);
        List<Transport> logTransports = createTransports("light-log");
        List<Transport> linkTransports = createTransports("light-links");
        List<Policy> policies = plan.listLightPolicies(assignment.workerIndex, assignment.workerCount);
        installations = mapInParallel(
                policies.size(),
                index -> Installation.create(
                        Path.of(assignment.dataDirectory, Integer.toString(index)),
                        policies.get(index),
                        secrets.getSpec(policies.get(index).asn()),
                        logTransports.get(index % logTransports.size()),
                        linkTransports.get(index % linkTransports.size())));
        List<Policy> customers = new ArrayList<>(plan.topology.getMemberPolicies());
        Collections.shuffle(customers);
        links = customers.stream()
                .filter(policy -> policy.providers().length > 0)
                .limit(MAX_LINK_COUNT)
                .map(policy -> new TableLookups.Link(
                        policy.asn(),
                        policy.providers()[0],
                        secrets.findLinkToken(policy.asn(), policy.providers()[0])))
                .toList();
    }

    public static void main(String[] arguments) {
        VectorSupport.startWarmUp();
        WorkerProcesses.serveRequests(
                arguments[0], Assignment.class, Request.class, assignment -> new LightHostWorker(assignment)::runStep);
    }

    /** Separate hosts do not wait for each other's blocking tasks, so these have more threads than a host's own. */
    private List<Transport> createTransports(String threadName) {
        return Stream.<Transport>generate(() -> new Transport(threadName, 1, traffic) {
                    @Override
                    public void executeInBackground(Runnable task) {
                        background.execute(task);
                    }
                })
                .limit(WorkerProcesses.CORES_PER_WORKER)
                .toList();
    }

    /** Most of the time is spent waiting for the disk. */
    private <T> List<T> mapInParallel(int count, WorkerProcesses.Step<Integer, T> function) {
        ExecutorService threads = Executors.newFixedThreadPool(BACKGROUND_THREAD_COUNT);
        try {
            return IntStream.range(0, count)
                    .mapToObj(index -> CompletableFuture.supplyAsync(
                            () -> {
                                try {
                                    return function.run(index);
                                } catch (IOException e) {
                                    throw new UncheckedIOException(e);
                                }
                            },
                            threads))
                    .toList()
                    .stream()
                    .map(CompletableFuture::join)
                    .toList();
        } finally {
            threads.shutdown();
        }
    }

    private Figures runStep(Request request) {
        switch (request.step) {
            case ADMIT -> admitNetworks();
            case START -> startHosts(request.seconds);
            case STOP -> {
                mapInParallel(hosts.size(), index -> {
                    hosts.get(index).stop();
                    return index;
                });
                // A host that has joined after the start's timeout does not count in the next phase.
                figures.takeFigures();
            }
            case CHANGE -> offerChanges(request);
            case CHANGE_AND_LIST -> {
                if (assignment.workerIndex == 0) {
                    pendingTasks.add(CompletableFuture.runAsync(() -> listAsns(request.seconds), background));
                }
                offerChanges(request);
            }
            case LOOK_UP -> startTables(request.seconds);
            case BEGIN -> addTraffic(new Figures());
            case COUNT -> {
                pendingTasks.forEach(CompletableFuture::join);
                pendingTasks.clear();
                hosts.forEach(LightHost::flushFigures);
                addTraffic(figures);
                return figures.takeFigures();
            }
        }
        return new Figures();
    }

    private RemoteLogClient connectOperator() {
        return RemoteLogClient.createForOperator(context.federation(), federationKey, Environment.SYSTEM);
    }

    private void admitNetworks() {
        try (RemoteLogClient operator = connectOperator()) {
            operator.appendAll(Commands.admit(
                            operator.sync().join(),
                            federationKey,
                            installations.stream()
                                    .map(Installation::asn)
                                    .map(asn -> context.secrets()
                                            .getSpec(asn)
                                            .deriveKeys(asn)
                                            .createAdmission(asn))
                                    .toList()))
                    .join();
        }
    }

    private void listAsns(int seconds) {
        long startNanos = System.nanoTime();
        try (RemoteLogClient operator = connectOperator()) {
            for (int index = 0; index < LISTING_COUNT; index++) {
                sleepUntil(startNanos + TimeUnit.SECONDS.toNanos(seconds) * index / LISTING_COUNT);
                operator.appendAll(
                                Commands.listAsns(hosts.get(0).getDirectory(), federationKey, FIRST_LISTED_ASN + index))
                        .join();
            }
        }
    }

    private void startHosts(int timeoutSeconds) {
        long startNanos = System.nanoTime();
        List<Directory> saved = hosts.stream().map(LightHost::getDirectory).toList();
        hosts = mapInParallel(
                installations.size(),
                index -> new LightHost(
                        context, installations.get(index), saved.isEmpty() ? null : saved.get(index), startNanos));
        List<LightHost> starting = new ArrayList<>(hosts);
        while (!starting.isEmpty() && System.nanoTime() - startNanos < TimeUnit.SECONDS.toNanos(timeoutSeconds)) {
            LockSupport.parkNanos(POLL_INTERVAL_NANOS);
            starting.removeIf(LightHost::checkReady);
        }
    }

    private double getHostShare() {
        return (double) hosts.size() / assignment.size.getLightCount();
    }

    /** Open loop, with exponential gaps. */
    private void offerChanges(Request request) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(request.seconds);
        double meanGapNanos = 1e9 / (request.changeRate * getHostShare());
        for (long dueNanos = System.nanoTime() + (long) (random.nextExponential() * meanGapNanos);
                dueNanos - endNanos < 0;
                dueNanos += (long) (random.nextExponential() * meanGapNanos)) {
            sleepUntil(dueNanos);
            pendingTasks.add(hosts.get(random.nextInt(hosts.size())).submitChange(dueNanos));
        }
        sleepUntil(endNanos);
    }

    private static void sleepUntil(long nanos) {
        while (System.nanoTime() - nanos < 0) {
            LockSupport.parkNanos(nanos - System.nanoTime());
        }
    }

    private void startTables(int seconds) {
        int lookupCount = (int) Math.ceil(LOOKUPS_PER_NETWORK * assignment.size.hostCount());
        List<LightHost> shuffled = new ArrayList<>(hosts);
        Collections.shuffle(shuffled);
        for (LightHost host : shuffled.subList(0, (int) Math.ceil(TABLE_HOST_SHARE * hosts.size()))) {
            pendingTasks.add(
                    TableLookups.start(host, links, lookupCount, seconds).thenAccept(timelyCount -> {
                        figures.addCount(Sum.TABLE_HOSTS, 1);
                        figures.addCount(Sum.LOOKUPS, lookupCount);
                        figures.addCount(Sum.TIMELY_LOOKUPS, timelyCount);
                    }));
        }
    }

    private void addTraffic(Figures target) {
        target.addCount(Sum.BYTES_FROM_RELAYS, traffic.bytesFromRelays.sumThenReset());
        target.addCount(Sum.BYTES_FROM_REPLICAS, traffic.bytesFromReplicas.sumThenReset());
        target.addCount(Sum.RELAY_CONNECTIONS, traffic.relayConnectionCount.sumThenReset());
        target.addCount(Sum.REPLICA_CONNECTIONS, traffic.replicaConnectionCount.sumThenReset());
        if (assignment.workerIndex == 0 && !context.firstSightNanos().isEmpty()) {
            target.addCount(Sum.BLOCKS, context.firstSightNanos().lastKey() - countedHeight);
            countedHeight = context.firstSightNanos().lastKey();
        }
    }
}
