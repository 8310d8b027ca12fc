package org.hopproof.lab.bench.interfaces;

import io.netty.util.NetUtil;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.formats.bgp.Family;
import org.hopproof.formats.text.PrefixText;
import org.hopproof.http.api.ApiClient;
import org.hopproof.lab.bench.ResourceMeter;
import org.hopproof.lab.bench.ResourceUsage;
import org.hopproof.lab.bench.interfaces.SessionSender.Feed;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.lab.cluster.PortBlock;
import org.hopproof.lab.cluster.ProcessStatus;
import org.hopproof.lab.topology.InternetTable;
import org.hopproof.lab.topology.Oracle;
import org.hopproof.lab.topology.RoutePlanner;
import org.hopproof.lab.topology.Shuffles;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.lab.workload.LinkTokenSource;
import org.hopproof.lab.workload.StoredLinkTokens;
import org.hopproof.net.Address;
import org.hopproof.router.bgp.BgpSettings;
import org.hopproof.router.bmp.BmpSettings;
import org.hopproof.router.session.RouteVerdict;
import org.hopproof.router.synthetic.EncodedTable;
import org.hopproof.router.synthetic.TableEncoder;
import org.hopproof.verifier.VerifierStatistics;

/**
 * Loads one network's node over thousands of BGP or BMP sessions that start at once, beside a small router. A further session
 * then sends valid routes, and a customer's leak of the same prefixes. Leak events are checked one by one in the first phase,
 * and all verdicts by their totals. Not thread-safe.
 */
public final class LargeRouterBench {
    /**
     * {@code protocol} is BGP or BMP. With {@code isShuffled}, each route of a session has an UPDATE of its own. Without {@code
     * isSortedByNeighbor}, a session has routes of every neighbor, and over BMP a peer for each.
     */
    public record Load(
            InterfaceBench.Interface protocol,
            int sessionCount,
            int routeCount,
            int routesPerSecond,
            boolean isShuffled,
            boolean isSortedByNeighbor) {}

    /** {@code verdicts} are the oracle's. */
    private record Table(TableEncoder encoder, EncodedTable encoded, byte[] verdicts) {}

    private record Session(String address, Table table, Feed feed) {}

    private static final double LEAK_SHARE = 0.002;
    private static final int MAX_LEAK_ROUTE_COUNT = 180_000;
    private static final int SMALL_ROUTER_RATE = 50;
    private static final int UNLIMITED_RATE = Integer.MAX_VALUE;

    /** The status of thousands of routers costs the node 40 ms, so a long wait asks for it less and less often. */
    private static final Duration STATUS_INTERVAL = Duration.ofSeconds(1);

    private static final long QUIET_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The sessions come from 127.1.0.1 on. */
    private static final int FIRST_SOURCE_ADDRESS = 0x7F01_0001;

    private final Topology topology;
    private final long seed;
    private final Load load;
    private final RoutePlanner planner;
    private final Oracle oracle;

    /** Network indices. The leaker is a customer of the verifier, and has another provider. */
    private final int leaker;

    private final int verifier;

    public LargeRouterBench(Topology topology, long seed, Load load) {
        this.topology = topology;
        this.seed = seed;
        this.load = load;
        planner = new RoutePlanner(topology, seed, LEAK_SHARE);
        oracle = new Oracle(topology);
        int[] members = topology.getMemberIndices().clone();
        Shuffles.shufflePrefix(members, members.length, planner.createRandom(-1, 1));
        leaker = IntStream.of(members)
                .filter(network -> planner.getGraph().getProviders(network).length > 1)
                .findFirst()
                .orElseThrow(() -> new BadInputException("the topology has no member with two providers"));
        verifier = planner.getGraph().getProviders(leaker)[0];
    }

    /** Starts a lab with {@code options}, which must have a dedicated host, runs the phases and stops it. */
    public LargeRouterReport runInNewLab(LabOptions options) throws IOException {
        int asn = topology.getAsn(verifier);
        try (PortBlock ports = PortBlock.reserve(1)) {
            Address address = new Address("127.0.0.1", ports.takePort());
            List<String> routers = List.of("127.1.0.0/16");
            options.hostConfigurer = (host, config) -> {
                if (IntStream.of(host.asns()).anyMatch(hosted -> hosted == asn)) {
                    config.bgp = isBgp() ? List.of(BgpSettings.of(asn, List.of(address), routers)) : List.of();
                    config.bmp = isBgp() ? List.of() : List.of(BmpSettings.of(asn, List.of(address), routers));
                }
            };
            try (Lab lab = Lab.createTemporary(topology.withDedicatedHost(asn), options);
                    SessionSender sender = new SessionSender()) {
                options.progress.accept(
                        "Sending " + load.routeCount + " routes over " + load.sessionCount + " sessions");
                return new Run(lab, sender, address, asn).runPhases();
            }
        }
    }

    private boolean isBgp() {
        return load.protocol == InterfaceBench.Interface.BGP;
    }

    private byte computeVerdict(Update route) {
        int asn = topology.getAsn(verifier);
        if (oracle.isLeakExpected(asn, route)) {
            return RouteVerdict.LEAK;
        }
        return oracle.getExpectedVerdict(asn, route) == Verdict.VALID ? RouteVerdict.VALID : RouteVerdict.UNKNOWN;
    }

    /** Returns the leaker's own table as it announces that to the verifier, without the routes that are no leaks. */
    private UpdatePlan planLeak() {
        UpdatePlan announced = new InternetTable(new RoutePlanner(topology, seed, 0), leaker)
                .planRoutes(load.isShuffled)
                .editUpdates((index, route) -> {
                    route.addAsn(0);
                    System.arraycopy(route.path, 0, route.path, 1, route.pathLength - 1);
                    route.path[0] = topology.getAsn(leaker);
                    route.role = Role.CUSTOMER;
                });
        byte[] verdicts = announced.classifyUpdates((asn, route) -> computeVerdict(route));
        UpdatePlan leaks = announced.filterUpdates(index -> verdicts[index] == RouteVerdict.LEAK);
        if (leaks.getSize() == 0) {
            throw new BadInputException("the chosen customer has no route to leak; choose another seed");
        }
        return leaks;
    }

    /** The phases on one lab. */
    private final class Run {
        private final Lab lab;
        private final SessionSender sender;
        private final Address address;
        private final int asn;
        private final ApiClient client;
        private final LinkTokenSource tokens;
        private final List<LargeRouterReport.Phase> phases = new ArrayList<>();
        private int sessionCount;

        Run(Lab lab, SessionSender sender, Address address, int asn) throws IOException {
            this.lab = lab;
            this.sender = sender;
            this.address = address;
            this.asn = asn;
            client = new ApiClient(lab.getRouterProfile(asn), Transfer.TIMEOUT);
            tokens = new StoredLinkTokens(lab);
        }

        LargeRouterReport runPhases() throws IOException {
            UpdatePlan routes = new InternetTable(planner, verifier).planRoutes(false);
            UpdatePlan leaks = planLeak();
            int sessionSize = load.routeCount / load.sessionCount;
            List<Table> tables = encodeSlices(routes, sessionSize);
            Table smallTable = encodeTable(Math.min(leaks.getSize(), 600 * SMALL_ROUTER_RATE), leaks::readUpdate);
            int leakSize = Math.min(MAX_LEAK_ROUTE_COUNT, leaks.getSize());
            Table incident = encodeIncident(routes, leaks, leakSize);

            long idleBytes = readResidentBytes();
            List<Session> sessions = new ArrayList<>();
            for (int number = 0; number < load.sessionCount; number++) {
                Table table = tables.get(number % tables.size());
                sessions.add(connect(table, sessionSize, (double) load.routesPerSecond / load.sessionCount));
            }
            Session small = connect(smallTable, smallTable.verdicts.length, SMALL_ROUTER_RATE);
            LeakEvents events = new LeakEvents();
            events.start(client);
            long startNanos = runPhase("tables", sessions, List.of(small));
            long loadedBytes = readResidentBytes();
            events.stop();
            // Only now, since an idle session sends no KEEPALIVE.
            Session valid = connect(incident, leakSize, UNLIMITED_RATE);
            Feed leakFeed = new Feed(valid.feed.channel, incident.encoded, leakSize, 2 * leakSize, UNLIMITED_RATE);
            runPhase("valid", List.of(valid), List.of());
            runPhase("leak", List.of(new Session(valid.address, incident, leakFeed)), List.of());

            Map<String, Long> leakTimes = events.findLeakTimes(
                    fields -> fields.path("session").asText().replaceFirst(".* ", "") + " "
                            + fields.path("prefix").asText());
            return new LargeRouterReport(
                    LargeRouterReport.FORMAT_VERSION,
                    topology.getSize(),
                    seed,
                    Labels.format(load.protocol),
                    load.sessionCount,
                    load.routesPerSecond,
                    phases,
                    measureLatencies(sessions, leakTimes, startNanos + TimeUnit.SECONDS.toNanos(1)),
                    measureLatencies(sessions, leakTimes, System.nanoTime()),
                    measureLatencies(List.of(small), leakTimes, System.nanoTime()),
                    (loadedBytes - idleBytes) / phases.get(0).routeCount());
        }

        /** A session has consecutive paths of the table, so eight routes a path on average. The sessions repeat the slices. */
        private List<Table> encodeSlices(UpdatePlan routes, int sliceSize) {
            if (sliceSize > routes.getSize()) {
                throw new BadInputException("a session would have " + sliceSize + " routes, but the table has only "
                        + routes.getSize() + "; raise --sessions or --networks");
            }
            int[] order = IntStream.range(0, routes.getSize()).toArray();
            if (load.isSortedByNeighbor) {
                Update update = new Update();
                int[] neighbors = IntStream.of(order)
                        .map(index -> {
                            routes.readUpdate(index, update);
                            return update.path[0];
                        })
                        .toArray();
                IntArrays.stableSort(order, (first, second) -> Integer.compare(neighbors[first], neighbors[second]));
            }
            return IntStream.range(0, Math.min(load.sessionCount, routes.getSize() / sliceSize))
                    .mapToObj(slice -> {
                        int[] indices = Arrays.copyOfRange(order, slice * sliceSize, (slice + 1) * sliceSize);
                        Shuffles.shufflePrefix(
                                indices, load.isShuffled ? sliceSize : 0, planner.createRandom(slice, 2));
                        return encodeTable(sliceSize, (index, route) -> routes.readUpdate(indices[index], route));
                    })
                    .toList();
        }

        /** Returns {@code size} routes of the verifier's table, followed by as many leaks of the same prefixes. */
        private Table encodeIncident(UpdatePlan routes, UpdatePlan leaks, int size) {
            IntUnaryOperator findPosition = index -> leaks.getPrefix(index) % routes.getSize();
            Update leak = new Update();
            return encodeTable(2 * size, (index, route) -> {
                if (index >= size) {
                    leaks.readUpdate(index - size, route);
                } else {
                    routes.readUpdate(findPosition.applyAsInt(index), route);
                    leaks.readUpdate(index, leak);
                    route.copyPrefix(leak);
                }
            });
        }

        private Table encodeTable(int routeCount, TableEncoder.RouteSource source) {
            TableEncoder encoder = new TableEncoder(asn, routeCount, (index, route) -> {
                source.readRoute(index, route);
                tokens.attachTokens(asn, route);
            });
            byte[] verdicts = new byte[routeCount];
            Update route = new Update();
            for (int index = 0; index < routeCount; index++) {
                source.readRoute(index, route);
                verdicts[index] = computeVerdict(route);
            }
            return new Table(encoder, isBgp() ? encoder.encodeUpdates(true) : encoder.encodeBmp(), verdicts);
        }

        private Session connect(Table table, int routeCount, double routesPerSecond) throws IOException {
            String source = NetUtil.intToIpAddress(FIRST_SOURCE_ADDRESS + sessionCount++);
            byte[] greeting = isBgp()
                    ? TableEncoder.encodeSessionStart(
                            table.encoder.createInternalOpen(Family.ALL_MASK, Family.ALL_MASK))
                    : new byte[0];
            SocketChannel channel = sender.connect(source, address, greeting);
            return new Session(source, table, new Feed(channel, table.encoded, 0, routeCount, routesPerSecond));
        }

        /** Returns the time of the start. {@code others} stop when {@code awaited} are written. */
        private long runPhase(String name, List<Session> awaited, List<Session> others) throws IOException {
            VerifierStatistics before = readCounts();
            ResourceMeter meter = new ResourceMeter(lab);
            meter.start();
            long startNanos = sender.sendFeeds(
                    awaited.stream().map(Session::feed).toList(),
                    others.stream().map(Session::feed).toList());
            long[] expectedCounts = new long[RouteVerdict.MALFORMED];
            for (Session session :
                    Stream.concat(awaited.stream(), others.stream()).toList()) {
                int endIndex = session.feed.startIndex + SessionSender.countWrittenRoutes(session.feed);
                for (int index = session.feed.startIndex; index < endIndex; index++) {
                    expectedCounts[session.table.verdicts[index]]++;
                }
            }
            long routeCount = LongStream.of(expectedCounts).sum();
            long endNanos = waitForVerdicts(BmpTransfer.sumCounts(before) + routeCount);
            ResourceUsage usage = meter.stop(endNanos - startNanos);
            VerifierStatistics after = readCounts();
            long leakCount = after.provenLeaks() - before.provenLeaks();
            long excessLeaks = leakCount - expectedCounts[RouteVerdict.LEAK];
            long excessValid = BmpTransfer.getValidCount(after)
                    - BmpTransfer.getValidCount(before)
                    - expectedCounts[RouteVerdict.VALID];
            phases.add(new LargeRouterReport.Phase(
                    name,
                    routeCount,
                    Math.round((endNanos - startNanos) / 1e7) / 1e2,
                    Math.round(1e5 * usage.hostCpuMillis() / routeCount) / 1e2,
                    readResidentBytes() >> 20,
                    leakCount,
                    Math.max(0, -excessLeaks) + Math.max(0, -excessValid),
                    Math.max(0, excessLeaks) + Math.max(0, excessValid)));
            return startNanos;
        }

        /** Returns when the node had {@code verdictCount} verdicts and had returned its last route, once it is quiet. */
        private long waitForVerdicts(long verdictCount) throws IOException {
            long decidedNanos = Polling.waitForValue("the verdicts", Transfer.TIMEOUT, STATUS_INTERVAL, () -> {
                if (isBgp()) {
                    sender.sendKeepalives();
                }
                sender.discardInput();
                return BmpTransfer.sumCounts(readCounts()) >= verdictCount
                        ? Optional.of(System.nanoTime())
                        : Optional.empty();
            });
            return Polling.waitForValue("the returned routes", Transfer.TIMEOUT, Duration.ofMillis(1), () -> {
                sender.discardInput();
                long endNanos = isBgp() ? Math.max(decidedNanos, sender.getLastReadNanos()) : decidedNanos;
                return System.nanoTime() - endNanos > QUIET_NANOS ? Optional.of(endNanos) : Optional.empty();
            });
        }

        /** Covers the written leaks that were due before {@code endNanos}. One without an event counts as a timeout. */
        private Latencies measureLatencies(List<Session> sessions, Map<String, Long> leakTimes, long endNanos) {
            LongStream.Builder latencies = LongStream.builder();
            Map<TableEncoder, int[]> leakIndices = new HashMap<>();
            Update route = new Update();
            for (Session session : sessions) {
                byte[] verdicts = session.table.verdicts;
                int writtenCount = SessionSender.countWrittenRoutes(session.feed);
                for (int index : leakIndices.computeIfAbsent(
                        session.table.encoder,
                        encoder -> IntStream.range(0, verdicts.length)
                                .filter(position -> verdicts[position] == RouteVerdict.LEAK)
                                .toArray())) {
                    long dueNanos = session.feed.getDueNanos(index);
                    if (index < writtenCount && dueNanos - endNanos < 0) {
                        session.table.encoder.source().readRoute(index, route);
                        Long receivedNanos = leakTimes.get(session.address + " " + PrefixText.format(route));
                        latencies.add(receivedNanos == null ? Transfer.TIMEOUT.toNanos() : receivedNanos - dueNanos);
                    }
                }
            }
            return Latencies.summarize(latencies.build().toArray());
        }

        private VerifierStatistics readCounts() throws IOException {
            return client.getHostStatus().statistics().verifier();
        }

        private long readResidentBytes() throws IOException {
            return lab.getProcesses().stream()
                    .filter(process -> process.name().equals(lab.getHostName(asn)))
                    .mapToLong(ProcessStatus::residentBytes)
                    .sum();
        }
    }
}
