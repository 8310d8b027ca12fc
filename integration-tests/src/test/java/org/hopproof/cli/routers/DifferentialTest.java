package org.hopproof.cli.routers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.net.KnownIssue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Runs each kind of {@link BorderNetwork} twice through the same seeded announcements, withdrawals and session resets:
 * with hopproof, and without it and with the leaks never announced. After each step the kernels' routes and the routes
 * that the neighbors received must be equal: all with a healthy node, and with a failed one those of each prefix without
 * a leak. {@code -Dhopproof.seed=N} selects another seed.
 */
@Execution(ExecutionMode.CONCURRENT)
class DifferentialTest {
    private static final long SEED = Long.getLong("hopproof.seed", 1);
    private static final int PREFIX_COUNT = 80;
    private static final int CHANGES_PER_STEP = 150;

    /** Further prefixes with one neighbor AS for each local preference, so that every route can have a MED. */
    private static final int TIE_FREE_PREFIX_COUNT = 20;

    private static final List<String> NODE_FAULT_STEPS =
            List.of("", "", "pause", "", "resume", "kill", "restart", "", "");

    /** How long a rejection waits for another router's valid route. */
    private static final Duration DEFERRAL_TIMEOUT = Duration.ofSeconds(2);

    private static final int MAX_MODE_CHANGE_COUNT = 3;

    private static final String SUMMARY_PREFIX = "10.0.0.0/18";
    private static final String RESTART_ROUTER = "restart router";
    private static final String KILL_ROUTER = "kill router";

    /** Keeps {@link #SUMMARY_PREFIX} a customer's route, whatever the others inside it are. */
    private static final Announcement AGGREGATED_ROUTE =
            new Announcement(0, Neighbor.CUSTOMER, "10.0.63.0/24", "64502 64520");

    /** Forwards port 1793 to the loopback listener. A router at 192.0.2.N gets the source address 127.0.1.N. */
    private static final String FORWARDER = """
            import asyncio

            async def copy_stream(reader, writer):
                try:
                    while data := await reader.read(65536):
                        writer.write(data)
                finally:
                    writer.close()

            async def forward_connection(reader, writer):
                source = writer.get_extra_info("peername")[0].replace("192.0.2.", "127.0.1.")
                node_reader, node_writer = await asyncio.open_connection("127.0.0.1", 1790, local_addr=(source, 0))
                await asyncio.gather(copy_stream(reader, node_writer), copy_stream(node_reader, writer))

            async def run_server():
                await (await asyncio.start_server(forward_connection, "192.0.2.2", 1793)).serve_forever()

            asyncio.run(run_server())
            """;

    @SuppressWarnings("ImmutableEnumChecker") // No field is modified after construction.
    enum Scenario {
        NODE_FAULTS(Topology.FULL_MESH, "--hosts 2", false, false, NODE_FAULT_STEPS),
        TWO_NODES(
                Topology.FULL_MESH,
                "--hosts 2 --standbys 1",
                true,
                false,
                List.of("", "pause", "resume", "kill", "restart")),

        /** Each router also has a session with a standby that does not exist. */
        GRACEFUL_RESTART(Topology.FULL_MESH, "--hosts 1", true, true, List.of("", RESTART_ROUTER, RESTART_ROUTER)),
        REFLECTOR_ON_PATH(Topology.REFLECTOR_ON_PATH),
        REFLECTOR_OFF_PATH(Topology.REFLECTOR_OFF_PATH),
        REFLECTOR_WITH_PEER(Topology.REFLECTOR_WITH_PEER),
        SHARED_CLUSTER(Topology.SHARED_CLUSTER),

        /** Before its steps, the mode changes from report-only to enforce while another member has the valid routes. */
        CONFEDERATION(Topology.CONFEDERATION),

        /** Router 0 has a leak of its node's subnet, whose rejection does not arrive. */
        NODE_SUBNET_LEAK(Topology.FULL_MESH),

        /** FRR's iBGP session is over IPv6, and has a next hop alias for its IPv4 routes. */
        INTERNAL_ALIAS(Topology.FULL_MESH),

        /** FRR's router 0 has "bgp graceful-shutdown". */
        GRACEFUL_SHUTDOWN(Topology.FULL_MESH),

        /** One session's route of each prefix has LLGR_STALE. Among several, FRR selects by the order of arrival. */
        STALE_ROUTES(Topology.FULL_MESH),

        /** FRR suppresses the prefixes of {@link #SUMMARY_PREFIX}. */
        SUMMARY_ONLY_AGGREGATE(Topology.FULL_MESH),

        /** FRR aggregates them with "as-set". Its path also lists the ASNs of leaks, so only its presence is compared. */
        AS_SET_AGGREGATE(Topology.FULL_MESH),

        /** That aggregate has its own route map, which replaces its large communities. */
        AGGREGATE_WITH_OWN_MAP(Topology.FULL_MESH),

        /** FRR queues its iBGP updates, so a leak and its rejection arrive while a valid route's withdrawal waits. */
        QUEUED_WITHDRAWALS(Topology.FULL_MESH),

        /** BIRD's router 0 cannot resolve the next hop of the other router's IPv6 routes. */
        UNRESOLVABLE_NEXT_HOP(Topology.FULL_MESH),

        /** BIRD's router 0 has a leak that is more specific than its route to the other router's IPv6 next hop. */
        NEXT_HOP_LEAK(Topology.FULL_MESH),

        /** FRR resolves only the link-local half of one neighbor's next hop. That neighbor has an alias. */
        OFF_LINK_NEXT_HOP(Topology.FULL_MESH),

        /** FRR's router 0 reaches a loopback listener through a forwarder, and has no route to the dummy address. */
        TCP_FORWARDER(
                Topology.FULL_MESH,
                "--hosts 1 --router 127.0.1.10 --router 127.0.1.12 --router 127.0.1.11 --router 127.0.1.13",
                false,
                false,
                List.of("", "", "")),

        /** The routers deny leaks on import, and the node restarts. */
        IMPORT_FILTERS(Topology.FULL_MESH, "--hosts 1", false, false, List.of("", "", "restart", "")),

        /** Unlike {@link #GRACEFUL_RESTART}, it kills FRR's bgpd without suspending it first. */
        RESTART_WITHOUT_PAUSE(Topology.FULL_MESH, "--hosts 1", false, true, List.of("", KILL_ROUTER));

        final NetworkSpec spec;
        final String labOptions;

        /** What happens before each step: nothing, a lab command for the network's first host, or a router's restart. */
        final List<String> faults;

        Scenario(Topology topology) {
            this(topology, "--hosts 1", false, false, List.of("", "", ""));
        }

        Scenario(
                Topology topology,
                String labOptions,
                boolean hasStandbySession,
                boolean hasGracefulRestart,
                List<String> faults) {
            spec = new NetworkSpec(NetworkSpec.Source.SHIPPED, topology, hasStandbySession, hasGracefulRestart);
            this.labOptions = labOptions;
            this.faults = faults;
        }

        boolean hasAsSetAggregate() {
            return this == AS_SET_AGGREGATE || this == AGGREGATE_WITH_OWN_MAP;
        }

        boolean appliesTo(RouterKind kind) {
            return switch (this) {
                case UNRESOLVABLE_NEXT_HOP, NEXT_HOP_LEAK -> kind.isBird();
                case AS_SET_AGGREGATE,
                        AGGREGATE_WITH_OWN_MAP,
                        QUEUED_WITHDRAWALS,
                        INTERNAL_ALIAS,
                        GRACEFUL_SHUTDOWN,
                        OFF_LINK_NEXT_HOP,
                        TCP_FORWARDER,
                        RESTART_WITHOUT_PAUSE -> !kind.isBird();
                default -> true;
            };
        }
    }

    private RouterLab lab;
    private int routerCount;
    private Scenario scenario;
    private Duration timeout = Namespace.TIMEOUT;
    private final Random random = new Random(SEED);
    private final Random tieFreeRandom = new Random(~SEED);
    private final List<AutoCloseable> resources = new ArrayList<>();
    private final Map<RouterKind, BorderNetwork> networks = new LinkedHashMap<>();
    private final Map<RouterKind, BorderNetwork> references = new HashMap<>();

    /** By router, neighbor and prefix. */
    private final Map<String, Announcement> announcements = new LinkedHashMap<>();

    private final Set<Announcement> leaks = new HashSet<>();

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    private <T extends AutoCloseable> T addResource(T resource) {
        resources.add(resource);
        return resource;
    }

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"IMPORT_FILTERS", "RESTART_WITHOUT_PAUSE"})
    void routesAsIfTheLeaksWereNeverAnnounced(Scenario selectedScenario, @TempDir Path directory) throws Exception {
        runScenario(selectedScenario, selectedScenario.spec, directory);
    }

    /** The scenarios whose guards both ways to enforce need. */
    @ParameterizedTest
    @EnumSource(
            names = {
                "IMPORT_FILTERS",
                "GRACEFUL_RESTART",
                "NODE_SUBNET_LEAK",
                "NEXT_HOP_LEAK",
                "STALE_ROUTES",
                "SUMMARY_ONLY_AGGREGATE"
            })
    void filtersAsIfTheLeaksWereNeverAnnounced(Scenario selectedScenario, @TempDir Path directory) throws Exception {
        runScenario(selectedScenario, selectedScenario.spec.withSource(NetworkSpec.Source.FILTERING), directory);
    }

    @Test
    @KnownIssue
    void aLeakFromBgpdsLastSecondLeavesTheKernelAfterAGracefulRestart(@TempDir Path directory) throws Exception {
        runScenario(Scenario.RESTART_WITHOUT_PAUSE, Scenario.RESTART_WITHOUT_PAUSE.spec, directory);
    }

    private void runScenario(Scenario selectedScenario, NetworkSpec spec, Path directory) throws Exception {
        scenario = selectedScenario;
        List<RouterKind> kinds = RouterKind.listAvailableKinds().stream()
                .filter(scenario::appliesTo)
                .toList();
        routerCount = spec.topology().routerCount;
        lab = addResource(new RouterLab(
                directory, scenario.labOptions + (spec.isFiltering() ? RouterLab.FILTERING_OPTIONS : "")));
        List<String> hostNames = lab.findHostNames(64510);
        boolean hasStandby = hostNames.size() > 1;
        if (hasStandby) {
            lab.addStandbyListener(hostNames.get(1), config -> {});
        }
        NetworkSpec plainSpec = spec.withSource(NetworkSpec.Source.PLAIN);
        for (RouterKind kind : kinds) {
            networks.put(kind, addResource(new BorderNetwork(directory, kind, spec)));
            references.put(kind, addResource(new BorderNetwork(directory, kind, plainSpec)));
        }
        if (scenario == Scenario.TCP_FORWARDER) {
            lab.namespace.writeFile("forwarder.py", FORWARDER);
            lab.namespace.startProgram("forwarder", "python3 forwarder.py");
        }
        if (scenario.hasAsSetAggregate()) {
            announcements.put("aggregated", AGGREGATED_ROUTE);
        }
        if (scenario == Scenario.NODE_SUBNET_LEAK) {
            // The exemption stands for a rejection that loses the race with the leak's installation.
            String prefix = "192.0.2.0/30";
            lab.runHopproof("enforcement exempt --prefix " + prefix + " --comment pending --as 64510");
            Announcement leak =
                    new Announcement(0, Neighbor.CUSTOMER, prefix, "64502 64501 64500", Announcement.NO_ADVERTISE);
            leaks.add(leak);
            announcements.put("leak", leak);
        }
        if (scenario == Scenario.NEXT_HOP_LEAK) {
            Announcement leak = new Announcement(0, Neighbor.CUSTOMER, "2001:db8:b::/64", "64502 64501 64500");
            leaks.add(leak);
            announcements.put("leak", leak);
        }
        if (scenario == Scenario.UNRESOLVABLE_NEXT_HOP) {
            // The unresolvable route has the lower MED. Random changes rarely give such a pair a leak.
            String prefix = "2001:db8:ff::/48";
            Announcement leak = new Announcement(0, Neighbor.CUSTOMER, prefix, "64502 64501 64500");
            leaks.add(leak);
            announcements.put("leak", leak);
            announcements.put("resolvable", new Announcement(0, Neighbor.PEER, prefix, "64501 64520", "bgp_med = 10;"));
            announcements.put("unresolvable", new Announcement(1, Neighbor.PEER, prefix, "64501 64520"));
        }
        Parallel.runForEach(listAllNetworks(), network -> {
            network.neighbors.hasOffLinkNextHop = scenario == Scenario.OFF_LINK_NEXT_HOP;
            network.start(lab);
            configureNetwork(network);
        });
        Set<RouterKind> uncheckedKinds = Set.of();
        if (scenario == Scenario.CONFEDERATION) {
            lab.setMemberListeners(hostNames.get(0), networks.values());
            uncheckedKinds = checkStartOfEnforcement(kinds, hostNames.get(0));
        }
        boolean isHealthy = true;
        for (int step = 0; step < scenario.faults.size(); step++) {
            String fault = scenario.faults.get(step);
            if (fault.equals(RESTART_ROUTER)) {
                int routerIndex = step % routerCount;
                Parallel.runForEach(
                        listAllNetworks(),
                        network -> network.routers.get(routerIndex).restartGracefully());
            } else if (fault.equals(KILL_ROUTER)) {
                restartAfterLeak();
            } else if (!fault.isEmpty()) {
                lab.runHopproof("lab " + fault + " " + hostNames.get(0));
                isHealthy = hasStandby || fault.equals("resume") || fault.equals("restart");
            }
            for (int change = 0; change < CHANGES_PER_STEP; change++) {
                changeRoute(random, random.nextInt(PREFIX_COUNT));
                if (change % 3 == 0) {
                    changeRoute(tieFreeRandom, PREFIX_COUNT + tieFreeRandom.nextInt(TIE_FREE_PREFIX_COUNT));
                }
            }
            List<Announcement> markers = createMarkers(step);
            applyChanges(markers, step > 0);
            Set<String> leakedPrefixes = announcements.values().stream()
                    .filter(leaks::contains)
                    .map(Announcement::prefix)
                    .collect(Collectors.toSet());
            assertThat(leakedPrefixes).hasSizeBetween(PREFIX_COUNT / 8, PREFIX_COUNT - PREFIX_COUNT / 8);
            Set<String> ignoredPrefixes = isHealthy ? Set.of() : leakedPrefixes;
            String stepName = scenario + ", step " + step;
            assertAll(kinds.stream().map(kind -> () -> waitForEqualStates(kind, markers, ignoredPrefixes, stepName)));
            for (RouterKind kind : kinds) {
                if (fault.equals("kill") && !hasStandby) {
                    assertThat(networks.get(kind).readState())
                            .as("the leaks without a node")
                            .isNotEqualTo(references.get(kind).readState());
                }
            }
        }
        assumeTrue(uncheckedKinds.isEmpty(), "each start of enforcement reached a timeout for " + uncheckedKinds);
    }

    private void configureNetwork(BorderNetwork network) throws IOException {
        if (!(network.routers.get(0) instanceof FrrRouter router)) {
            if (scenario == Scenario.UNRESOLVABLE_NEXT_HOP) {
                ((BirdRouter) network.routers.get(0)).deleteIpv6LoopbackRoute(1);
            } else if (scenario == Scenario.NEXT_HOP_LEAK) {
                ((BirdRouter) network.routers.get(0)).shortenIpv6LoopbackRoute(1);
            }
            return;
        }
        boolean isPlain = network.spec.isPlain();
        switch (scenario) {
            case SUMMARY_ONLY_AGGREGATE -> addAggregate(router, "summary-only");
            case AS_SET_AGGREGATE -> addAggregate(router, isPlain ? "as-set" : "as-set route-map HOPPROOF-AGGREGATE");
            case AGGREGATE_WITH_OWN_MAP -> {
                router.applyCommands(
                        "route-map OWN-AGGREGATE permit 10",
                        "set large-community " + (isPlain ? "64510:1:3" : "64510:9234:3"));
                if (!isPlain) {
                    router.applyCommands("route-map OWN-AGGREGATE permit 10", "call HOPPROOF-AGGREGATE");
                }
                addAggregate(router, "as-set route-map OWN-AGGREGATE");
            }
            case QUEUED_WITHDRAWALS -> router.applyCommands("router bgp", "neighbor INTERNAL advertisement-interval 3");
            case GRACEFUL_SHUTDOWN -> router.applyCommands("router bgp", "bgp graceful-shutdown");
            case INTERNAL_ALIAS -> {
                router.useIpv6Session(1);
                ((FrrRouter) network.routers.get(1)).useIpv6Session(0);
            }
            case OFF_LINK_NEXT_HOP -> {
                if (!isPlain) {
                    router.applyCommands("ipv6 route fd00:7908::1/128 fe80::1 " + Neighbor.PEER.getLinkName(0));
                    router.applyCommands(
                            "route-map FROM-64501 permit 20",
                            "set large-community 64510:9235:64501 64510:9236:1 additive");
                }
            }
            case TCP_FORWARDER -> {
                if (!isPlain) {
                    router.applyCommands(
                            "router bgp",
                            "neighbor " + RouterLab.NODE_ADDRESS + " port 1793",
                            "do clear bgp " + RouterLab.NODE_ADDRESS);
                    router.namespace.waitForOutput(
                            "ss --tcp --numeric state established", RouterLab.NODE_ADDRESS + ":1793");
                }
            }
            default -> {}
        }
    }

    private static void addAggregate(FrrRouter router, String options) throws IOException {
        router.applyCommands(
                "router bgp", "address-family ipv4 unicast", "aggregate-address " + SUMMARY_PREFIX + " " + options);
    }

    /**
     * The reference's customers lose no route when leaks go out of use. Returns the kinds for which each change of the
     * mode was inconclusive.
     */
    private Set<RouterKind> checkStartOfEnforcement(List<RouterKind> kinds, String hostName) throws IOException {
        List<String> prefixes = IntStream.range(0, 40)
                .mapToObj(number -> "10.100." + number + ".0/24")
                .toList();
        for (String prefix : prefixes) {
            Announcement leak = new Announcement(0, Neighbor.CUSTOMER, prefix, "64502 64501 64500");
            leaks.add(leak);
            announcements.put("leak " + prefix, leak);
            announcements.put("valid " + prefix, new Announcement(2, Neighbor.PEER, prefix, "64501 64520"));
        }
        // A neighbor counts a route with its own ASN as a withdrawal.
        List<Announcement> markers = createMarkers(scenario.faults.size()).stream()
                .filter(marker -> marker.neighbor() != Neighbor.LINK_LOCAL_CUSTOMER)
                .toList();
        applyChanges(markers, false);
        for (RouterKind kind : kinds) {
            networks.get(kind).waitForNodeSessions(false);
            networks.get(kind).waitForNodeRoutes(0, false, prefixes);
            waitForEqualStates(kind, markers, Set.of(), "before report-only");
        }
        Set<RouterKind> uncheckedKinds = EnumSet.copyOf(kinds);
        for (int count = 0; count < MAX_MODE_CHANGE_COUNT && !uncheckedKinds.isEmpty(); count++) {
            uncheckedKinds.removeAll(checkModeChange(kinds, hostName, prefixes, markers));
        }
        announcements.clear();
        return uncheckedKinds;
    }

    /**
     * Changes the mode to report-only and back, and returns the kinds whose customers got no withdrawal. One before
     * {@link #DEFERRAL_TIMEOUT} fails the test. A later one is inconclusive, since a loaded machine can reach that timeout.
     */
    private List<RouterKind> checkModeChange(
            List<RouterKind> kinds, String hostName, List<String> prefixes, List<Announcement> markers)
            throws IOException {
        long sessionCount = lab.countEstablishedSessions(hostName);
        lab.runHopproof("enforcement mode report-only --as 64510");
        Map<RouterKind, Long> initialCounts = new HashMap<>();
        for (BorderNetwork network : networks.values()) {
            Polling.waitUntil("the leaks at every customer", timeout, () -> {
                Map<String, String> state = network.readState();
                return prefixes.stream()
                        .flatMap(prefix -> IntStream.range(0, routerCount)
                                .mapToObj(index -> prefix + " to " + Neighbor.LINK_LOCAL_CUSTOMER.getLinkName(index)))
                        .allMatch(key -> state.getOrDefault(key, "").endsWith("64500"));
            });
            initialCounts.put(network.kind, countExtraWithdrawals(network.kind));
        }
        long deadlineMillis = lab.startEnforcement() + DEFERRAL_TIMEOUT.toMillis();
        Map<RouterKind, Long> counts = new HashMap<>(initialCounts);
        Polling.waitUntil("the timeout of the deferred rejections", timeout, () -> {
            for (RouterKind kind : kinds) {
                long count = countExtraWithdrawals(kind);
                if (System.currentTimeMillis() >= deadlineMillis) {
                    return true;
                }
                counts.put(kind, count);
            }
            return false;
        });
        for (RouterKind kind : kinds) {
            networks.get(kind).waitForNodeSessions(false);
            waitForEqualStates(kind, markers, Set.of(), "after report-only");
        }
        // If a hold timer has expired meanwhile, the node may have lacked the valid routes.
        if (lab.countEstablishedSessions(hostName) != sessionCount) {
            return List.of();
        }
        assertThat(counts).as("the withdrawals beyond those of the reference").isEqualTo(initialCounts);
        List<RouterKind> checkedKinds = new ArrayList<>();
        for (RouterKind kind : kinds) {
            if (countExtraWithdrawals(kind) == initialCounts.get(kind)) {
                checkedKinds.add(kind);
            }
        }
        return checkedKinds;
    }

    private long countExtraWithdrawals(RouterKind kind) throws IOException {
        return networks.get(kind).neighbors.countReceivedWithdrawals(Neighbor.LINK_LOCAL_CUSTOMER)
                - references.get(kind).neighbors.countReceivedWithdrawals(Neighbor.LINK_LOCAL_CUSTOMER);
    }

    /** Kills bgpd of router 0 just after it has installed a leak, which is withdrawn before the restart. */
    private void restartAfterLeak() throws IOException {
        Announcement leak = new Announcement(0, Neighbor.CUSTOMER, "10.200.0.0/24", "64502 64501 64500");
        lab.runHopproof("enforcement exempt --prefix " + leak.prefix() + " --comment pending --as 64510");
        Parallel.runForEach(List.copyOf(networks.values()), network -> {
            FrrRouter router = (FrrRouter) network.routers.get(0);
            network.neighbors.setAnnouncements(Stream.concat(announcements.values().stream(), Stream.of(leak))
                    .toList());
            router.killBgpDaemonAfterInstallation(leak.prefix());
            network.neighbors.setAnnouncements(announcements.values());
            router.recoverBgpDaemon();
        });
        // The next comparison is expected to time out.
        timeout = Duration.ofSeconds(30);
    }

    private List<BorderNetwork> listAllNetworks() {
        return Stream.concat(networks.values().stream(), references.values().stream())
                .toList();
    }

    private void changeRoute(Random random, int number) {
        boolean isTieFree = number >= PREFIX_COUNT;
        String prefix = number % 2 == 0 ? "10.0." + number + ".0/24" : "2001:db8:%x::/48".formatted(0x100 + number);
        int routerIndex = random.nextInt(routerCount);
        int neighborCount = isTieFree ? Neighbor.SHIPPED.size() : Neighbor.values().length;
        Neighbor neighbor = Neighbor.values()[random.nextInt(neighborCount)];
        String key = routerIndex + " " + neighbor + " " + prefix;
        if (random.nextInt(5) < 2) {
            announcements.remove(key);
            return;
        }
        boolean isLeak = random.nextInt(5) == 0;
        if (scenario == Scenario.TCP_FORWARDER && neighbor.isLinkLocal()) {
            // The rejection of a leak with a link-local next hop needs the route to the dummy address.
            isLeak = false;
        }
        String prepends = random.nextInt(3) == 0 ? " " + getFirstAsn(neighbor) : "";
        // An "as-set" aggregate would inherit NO_ADVERTISE.
        String statements = random.nextInt(12) == 0 && !scenario.hasAsSetAggregate() ? Announcement.NO_ADVERTISE : "";
        if (scenario == Scenario.STALE_ROUTES
                && routerIndex == 0
                && neighbor.ordinal() == number % Neighbor.SHIPPED.size()) {
            statements += "bgp_community.add((65535, 6));";
        }
        // Where routes of several ASes tie, MED makes a router's choice depend on their order, even without hopproof.
        boolean hasDiscriminator = random.nextInt(3) == 0 && (isTieFree || neighbor == Neighbor.PROVIDER);
        Announcement announcement = new Announcement(
                routerIndex,
                neighbor,
                prefix,
                getFirstAsn(neighbor) + prepends + (isLeak ? getLeakedPath(neighbor) : " 64520"),
                statements + (hasDiscriminator ? "bgp_med = 10;" : ""));
        announcements.put(key, announcement);
        if (isLeak) {
            leaks.add(announcement);
        }
    }

    private static int getFirstAsn(Neighbor neighbor) {
        return (neighbor == Neighbor.ROUTE_SERVER ? Neighbor.LINK_LOCAL_PEER : neighbor).asn;
    }

    private static String getLeakedPath(Neighbor neighbor) {
        return switch (neighbor) {
            case CUSTOMER, LOCAL_AS_CUSTOMER, LINK_LOCAL_CUSTOMER -> " 64501 64500";
            case PEER, ROUTE_SERVER, LINK_LOCAL_PEER -> " 64503 64500";
            case PROVIDER -> " 64504 64501 64500";
        };
    }

    /** Returns new routes from every session, which show that a network has taken the step. */
    private List<Announcement> createMarkers(int step) {
        List<Announcement> markers = new ArrayList<>();
        for (int routerIndex = 0; routerIndex < routerCount; routerIndex++) {
            for (Neighbor neighbor : Neighbor.values()) {
                int number = 1 + markers.size();
                for (String prefix : List.of("10.%d.%d.0/24", "2001:db8:f%x:%x::/64")) {
                    markers.add(new Announcement(
                            routerIndex,
                            neighbor,
                            prefix.formatted(step + 1, number),
                            getFirstAsn(neighbor) + " 64520"));
                }
            }
        }
        return markers;
    }

    private void applyChanges(List<Announcement> markers, boolean resetsSession) throws IOException {
        List<Announcement> all = new ArrayList<>(announcements.values());
        all.addAll(markers);
        int routerIndex = random.nextInt(routerCount);
        Neighbor neighbor = Neighbor.values()[random.nextInt(Neighbor.values().length)];
        for (BorderNetwork network : listAllNetworks()) {
            if (resetsSession) {
                network.neighbors.controlSession("restart", routerIndex, neighbor);
            }
            network.neighbors.setAnnouncements(all.stream()
                    .filter(route -> !network.spec.isPlain() || !leaks.contains(route))
                    .toList());
        }
    }

    /** Returns the keys of the kernel routes of {@code markers} that {@code state} lacks. */
    private List<String> listMissingMarkers(List<Announcement> markers, Map<String, String> state) {
        return markers.stream()
                .flatMap(marker -> IntStream.range(0, routerCount).mapToObj(index -> marker.prefix() + " at " + index))
                .filter(key -> !state.containsKey(key))
                .toList();
    }

    /** A neighbor drops an AS_SET that has its own ASN, which only the route server's never is. */
    private Map<String, String> readComparedState(BorderNetwork network) throws IOException {
        Map<String, String> state = network.readState();
        if (scenario.hasAsSetAggregate()) {
            List<String> announcedKeys = IntStream.range(0, routerCount)
                    .mapToObj(index -> SUMMARY_PREFIX + " to " + Neighbor.ROUTE_SERVER.getLinkName(index))
                    .filter(state::containsKey)
                    .toList();
            state.keySet().removeIf(key -> key.startsWith(SUMMARY_PREFIX + " to "));
            announcedKeys.forEach(key -> state.put(key, "announced"));
        }
        return state;
    }

    /** Returns once both networks have every marker and have been equal and unchanged over two reads. */
    private void waitForEqualStates(
            RouterKind kind, List<Announcement> markers, Set<String> ignoredPrefixes, String step) throws IOException {
        List<Map<String, String>> states = new ArrayList<>(List.of(Map.of(), Map.of()));
        try {
            Polling.waitUntil("equal routes", timeout, () -> {
                Map<String, String> previous = states.get(0);
                states.set(0, readComparedState(networks.get(kind)));
                states.set(1, readComparedState(references.get(kind)));
                states.forEach(state -> state.keySet().removeIf(key -> ignoredPrefixes.contains(key.split(" ", 2)[0])));
                return states.get(0).equals(states.get(1))
                        && states.get(0).equals(previous)
                        && listMissingMarkers(markers, previous).isEmpty();
            });
        } catch (IOException e) {
            StateDifference difference = new StateDifference(states.get(0), states.get(1));
            List<String> missingMarkers = listMissingMarkers(markers, states.get(0));
            List<String> keys = Stream.concat(difference.listKeys().stream(), missingMarkers.stream())
                    .toList();
            List<String> routes = announcements.values().stream()
                    .filter(route -> !keys.isEmpty() && keys.get(0).startsWith(route.prefix()))
                    .map(route -> route.neighbor().getLinkName(route.routerIndex()) + ": " + route.path() + " "
                            + route.statements())
                    .toList();
            throw new AssertionError(
                    "%s, seed %d, %s: %s, missing markers %s; the first prefix has the routes %s"
                                    .formatted(kind, SEED, step, difference, missingMarkers, routes)
                            + networks.get(kind).readDiagnostics(lab, keys)
                            + references.get(kind).readDiagnostics(lab, keys),
                    e);
        }
    }
}
