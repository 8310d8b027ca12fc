package org.hopproof.lab.bench.interfaces;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.http.api.ApiClient;
import org.hopproof.lab.bench.ResourceMeter;
import org.hopproof.lab.bench.ResourceUsage;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.cluster.PortBlock;
import org.hopproof.lab.cluster.ProcessStatus;
import org.hopproof.lab.topology.InternetTable;
import org.hopproof.lab.topology.Oracle;
import org.hopproof.lab.topology.RoutePlanner;
import org.hopproof.lab.topology.Shuffles;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TrafficPatterns;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.lab.workload.LinkTokenSource;
import org.hopproof.lab.workload.StoredLinkTokens;
import org.hopproof.net.Address;
import org.hopproof.router.bgp.BgpSettings;
import org.hopproof.router.bmp.BmpSettings;
import org.hopproof.router.session.RouteVerdict;
import org.hopproof.router.synthetic.TableEncoder;

/**
 * Times a full table through each interface of a node, with link tokens. Each interface has a verifier of its own, or a
 * dedicated node that is restarted for it, so the cache is cold. Not thread-safe.
 */
public final class InterfaceBench {
    /** The ways into a node. */
    public enum Interface {
        BGP,
        BMP,
        HTTP,
        MRT,
        /** A real router in front of the BGP interface. */
        BIRD,
        STREAM
    }

    /** The stream protocol has no back pressure, so it always has a rate. */
    public static final int DEFAULT_STREAM_RATE = 300_000;

    private static final String LOOPBACK = "127.0.0.1";

    private final Topology topology;
    private final long seed;
    private final boolean isShuffled;
    private final int routesPerSecond;
    private final List<String> hopproofCommand;
    private final RoutePlanner planner;
    private int delaySeconds;

    /** Network indices; an interface uses the one at its ordinal. */
    private final int[] verifiers;

    /** {@code routesPerSecond} paces BGP and BMP unless it is 0. {@code hopproofCommand} starts the command line in a new process, which reads the MRT file. */
    public InterfaceBench(
            Topology topology, long seed, boolean isShuffled, int routesPerSecond, List<String> hopproofCommand) {
        this.topology = topology;
        this.seed = seed;
        this.isShuffled = isShuffled;
        this.routesPerSecond = routesPerSecond;
        this.hopproofCommand = hopproofCommand;
        planner = new RoutePlanner(topology, seed, RoutePlanner.DEFAULT_LEAK_SHARE);
        verifiers = topology.getMemberIndices().clone();
        if (verifiers.length < Interface.values().length) {
            throw new BadInputException("the topology has " + verifiers.length + " members; each interface needs one");
        }
        Shuffles.shufflePrefix(verifiers, Interface.values().length, planner.createRandom(-1, 1));
    }

    /** Makes each table wait for {@code seconds} after its node is ready. */
    public InterfaceBench withDelay(int seconds) {
        delaySeconds = seconds;
        return this;
    }

    /** Starts a lab with {@code options}, whose host configurer is replaced, runs {@code interfaces} and stops it. */
    public InterfaceReport runInNewLab(List<Interface> interfaces, LabOptions options) throws IOException {
        try (PortBlock ports = PortBlock.reserve(4)) {
            Address bgpAddress = new Address(LOOPBACK, ports.takePort());
            Address bmpAddress = new Address(LOOPBACK, ports.takePort());
            Address birdNodeAddress = new Address(LOOPBACK, ports.takePort());
            Address birdAddress = new Address(LOOPBACK, ports.takePort());
            boolean isDedicated = options.dedicatedCoreCount > 0;
            if (isDedicated) {
                Arrays.fill(verifiers, verifiers[0]);
            }
            options.hostConfigurer = (host, config) -> {
                IntPredicate isHosted = asn -> IntStream.of(host.asns()).anyMatch(hosted -> hosted == asn);
                config.bgp = Stream.of(
                                BgpSettings.of(getAsn(Interface.BGP), List.of(bgpAddress), List.of(LOOPBACK)),
                                BgpSettings.of(getAsn(Interface.BIRD), List.of(birdNodeAddress), List.of(LOOPBACK)))
                        .filter(settings -> isHosted.test((int) settings.asn()))
                        .limit(isDedicated ? 1 : 2)
                        .toList();
                if (isHosted.test(getAsn(Interface.BMP))) {
                    config.bmp = List.of(BmpSettings.of(getAsn(Interface.BMP), List.of(bmpAddress), List.of(LOOPBACK)));
                }
            };
            try (Lab lab = Lab.createTemporary(
                    isDedicated ? topology.withDedicatedHost(getAsn(Interface.BGP)) : topology, options)) {
                List<InterfaceReport.Row> rows = new ArrayList<>();
                InterfaceReport.Enforcement enforcement = null;
                for (Interface kind : interfaces.stream().distinct().toList()) {
                    options.progress.accept("Sending a table through " + kind);
                    if (kind == Interface.BIRD) {
                        enforcement = createEnforcementBench(lab, options)
                                .run(birdAddress, isDedicated ? bgpAddress : birdNodeAddress);
                    } else {
                        rows.add(measureInterface(
                                lab, kind, kind == Interface.BGP ? bgpAddress : bmpAddress, isDedicated));
                    }
                }
                return new InterfaceReport(
                        InterfaceReport.FORMAT_VERSION,
                        topology.getSize(),
                        seed,
                        lab.getHostCount(),
                        Runtime.getRuntime().availableProcessors(),
                        isShuffled ? "shuffled" : "grouped",
                        routesPerSecond,
                        rows,
                        enforcement);
            }
        }
    }

    private UpdatePlan planTable(RoutePlanner source, Interface kind) {
        return new TrafficPatterns(source).planFullTable(verifiers[kind.ordinal()], isShuffled);
    }

    /** Returns an encoder of the first {@code routeCount} routes of {@code plan}, with their link tokens. */
    private TableEncoder createEncoder(Lab lab, Interface kind, UpdatePlan plan, int routeCount) {
        LinkTokenSource source = new StoredLinkTokens(lab);
        return new TableEncoder(getAsn(kind), routeCount, (index, route) -> {
            plan.readUpdate(index, route);
            source.attachTokens(getAsn(kind), route);
        });
    }

    /** The changes and the timed leaks come from planners with other seeds, so most of their paths are new. */
    private EnforcementBench createEnforcementBench(Lab lab, LabOptions options) {
        Interface kind = Interface.BIRD;
        UpdatePlan table = planTable(planner, kind);
        UpdatePlan changes = planTable(new RoutePlanner(topology, seed + 1, RoutePlanner.DEFAULT_LEAK_SHARE), kind);
        UpdatePlan candidates = planTable(new RoutePlanner(topology, seed + 2, 1), kind);
        byte[] verdicts = computeVerdicts(candidates, kind);
        UpdatePlan leaks = candidates.filterUpdates(index -> verdicts[index] == RouteVerdict.LEAK);
        if (leaks.getSize() == 0) {
            throw new BadInputException("no leak can reach " + Asn.format(getAsn(kind)) + "; choose another seed");
        }
        int changeCount = EnforcementBench.MAX_STEADY_SECONDS * EnforcementBench.STEADY_UPDATES_PER_SECOND;
        return new EnforcementBench(
                lab,
                createEncoder(lab, kind, table, table.getSize()),
                createEncoder(lab, kind, changes, Math.min(changeCount, changes.getSize())),
                createEncoder(lab, kind, leaks, leaks.getSize()),
                options.progress);
    }

    private int getAsn(Interface kind) {
        return topology.getAsn(verifiers[kind.ordinal()]);
    }

    private InterfaceReport.Row measureInterface(Lab lab, Interface kind, Address routerListener, boolean isDedicated)
            throws IOException {
        String hostName = lab.getHostName(getAsn(kind));
        UpdatePlan table = new InternetTable(planner, verifiers[kind.ordinal()]).planRoutes(isShuffled);
        TableEncoder encoder = createEncoder(lab, kind, table, table.getSize());
        ApiClient client = new ApiClient(lab.getRouterProfile(encoder.asn()), Transfer.TIMEOUT);
        Transfer transfer = switch (kind) {
            case BGP -> new BgpTransfer(encoder, routerListener, routesPerSecond);
            case BMP -> new BmpTransfer(encoder, routerListener, routesPerSecond, client);
            case HTTP -> createBatchTransfer(encoder, client);
            case MRT -> createFileTransfer(encoder, lab);
            case STREAM ->
                new StreamTransfer(
                        encoder,
                        lab.getRouterProfile(encoder.asn()),
                        routesPerSecond == 0 ? DEFAULT_STREAM_RATE : routesPerSecond);
            case BIRD -> throw new IllegalArgumentException("the interface bird is no single transfer");
        };
        long restartNanos = System.nanoTime();
        if (isDedicated) {
            lab.restart(hostName);
        }
        double readySeconds = isDedicated ? Math.round((System.nanoTime() - restartNanos) / 1e7) / 1e2 : 0;
        new CompletableFuture<>()
                .completeOnTimeout(kind, delaySeconds, TimeUnit.SECONDS)
                .join();
        transfer.connect();
        ResourceMeter meter = new ResourceMeter(lab);
        meter.start();
        long startNanos = System.nanoTime();
        transfer.sendTable();
        long elapsedNanos = transfer.getEndNanos() - startNanos - transfer.getStartupNanos();
        ResourceUsage usage = meter.stop(elapsedNanos);
        long residentBytes = lab.getProcesses().stream()
                .filter(process -> process.name().equals(hostName))
                .mapToLong(ProcessStatus::residentBytes)
                .sum();
        VerdictCounts counts = transfer.checkVerdicts(computeVerdicts(table, kind));
        return new InterfaceReport.Row(
                Labels.format(kind),
                table.getSize(),
                Math.round(transfer.getStartupNanos() / 1e6) / 1e3,
                usage.elapsedMillis() / 1e3,
                Math.round(1e9 * table.getSize() / elapsedNanos),
                usage.questionCount(),
                usage.hostCpuMillis() / 1e3,
                readySeconds,
                residentBytes >> 20,
                transfer.getLatencies(),
                counts.leakCount(),
                counts.missedCount(),
                counts.wrongCount());
    }

    private static Transfer createBatchTransfer(TableEncoder encoder, ApiClient client) throws IOException {
        byte[] lines = encoder.encodeJsonLines();
        return new ResultLineTransfer(encoder.routeCount(), false, () -> client.postBatch(lines));
    }

    private Transfer createFileTransfer(TableEncoder encoder, Lab lab) throws IOException {
        Path file = Files.write(
                lab.getDirectory().resolve("table.mrt"), encoder.encodeMrt().bytes());
        List<String> command = new ArrayList<>(hopproofCommand);
        command.addAll(List.of("verify", "--lab", lab.getDirectory().toString(), "--input", file.toString()));
        command.addAll(List.of("--as", Integer.toUnsignedString(encoder.asn()), "--role", "policy", "--json"));
        ProcessBuilder process = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
        return new ResultLineTransfer(
                encoder.routeCount(), true, () -> process.start().getInputStream());
    }

    /** An MRT file states no roles. */
    private byte[] computeVerdicts(UpdatePlan table, Interface kind) {
        Oracle oracle = new Oracle(topology);
        byte[] verdicts = new byte[table.getSize()];
        Update route = new Update();
        for (int index = 0; index < verdicts.length; index++) {
            table.readUpdate(index, route);
            route.role = kind == Interface.MRT ? Role.UNSPECIFIED : route.role;
            if (oracle.isLeakExpected(getAsn(kind), route)) {
                verdicts[index] = RouteVerdict.LEAK;
            } else {
                boolean isValid = oracle.getExpectedVerdict(getAsn(kind), route) == Verdict.VALID;
                verdicts[index] = isValid ? RouteVerdict.VALID : RouteVerdict.UNKNOWN;
            }
        }
        return verdicts;
    }
}
