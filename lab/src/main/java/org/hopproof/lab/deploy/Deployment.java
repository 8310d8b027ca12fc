package org.hopproof.lab.deploy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.lab.bench.LoadCondition;
import org.hopproof.lab.bench.federation.FederationPlan;
import org.hopproof.lab.cluster.FederationLayout;
import org.hopproof.lab.cluster.HostSpec;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.cluster.ProcessDirectory;
import org.hopproof.lab.cluster.ProcessKind;
import org.hopproof.lab.cluster.Provisioner;
import org.hopproof.lab.cluster.RelayPlan;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TopologyFiles;
import org.hopproof.log.replica.ReplicaConfig;
import org.hopproof.net.Address;
import org.hopproof.net.Binary;
import org.hopproof.net.Clock;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Json;
import org.jspecify.annotations.Nullable;

/**
 * A simulated federation on several machines: the content of {@code deployment.json}. Beside that file is one
 * directory for each process. Nothing there is written after {@link #create}.
 *
 * @param processNames the processes of each machine, by {@link Machine#id}
 * @param sites the site of each machine
 * @param relayNames the relays of each host, the preferred one first
 * @param lightMachines the machines that run the light hosts of {@code bench federation}; if there are any, each host has one network
 */
public record Deployment(
        int version,
        int networkCount,
        long seed,
        LoadCondition condition,
        int sealingNetworkCount,
        FederationLayout layout,
        Map<String, List<String>> processNames,
        Map<String, String> sites,
        Map<String, List<String>> relayNames,
        List<String> lightMachines) {
    private static final int FORMAT_VERSION = 4;
    private static final int MACHINES_PER_RELAY = 8;
    private static final Pattern HOST_PERCENTAGE = Pattern.compile("hosts=([1-9][0-9]?)%");
    private static final String FILE_NAME = "deployment.json";

    /** Only the load generators read this. */
    static final String TOPOLOGY_FILE_NAME = "policies.jsonl";

    /** What {@link #create} writes. Not thread-safe. */
    public static final class Settings {
        public int networkCount;

        /** An as-rel file that replaces the generated topology. */
        public @Nullable Path topologyFile;

        public long seed;
        public LoadCondition condition = LoadCondition.DEFAULT;

        /** If no machine has the role {@code log}, this many of the first machines get it too. */
        public int replicaCount = 3;

        /** The further hosts of each network, each on another machine. */
        public int standbyCount;

        /** If no machine has the role {@code relay}, this many of the last machines of each site get it too. */
        public @Nullable Integer relayCount;

        /** The address that every process binds; null binds its machine's listed address. */
        public @Nullable String listenHost;

        public BiConsumer<HostSpec, NodeConfig> hostConfigurer = (host, config) -> {};
    }

    public Deployment {
        Binary.requireVersion("deployment", version, FORMAT_VERSION);
    }

    /** Generates or reads the topology, and writes every machine's configuration and keys to an empty {@code directory}. */
    public static Deployment create(Path directory, List<Machine> machines, Settings settings) throws IOException {
        List<Machine> hosts = selectMachines(machines, ProcessKind.HOST);
        List<Machine> replicas = selectMachines(machines, ProcessKind.LOG);
        List<String> lightMachines = machines.stream()
                .filter(machine -> machine.kinds().isEmpty())
                .map(Machine::id)
                .toList();
        Topology topology = lightMachines.isEmpty()
                ? settings.condition.createTopology(settings.topologyFile, settings.networkCount, settings.seed)
                : createFederationTopology(settings, hosts.size(), lightMachines.size());
        Provisioner.checkCounts(
                topology,
                hosts.size(),
                replicas.isEmpty() ? settings.replicaCount : replicas.size(),
                settings.standbyCount);
        if (replicas.isEmpty()) {
            if (machines.size() < settings.replicaCount) {
                throw new BadInputException(
                        settings.replicaCount + " log replicas need as many machines; the list has " + machines.size());
            }
            replicas = machines.subList(0, settings.replicaCount);
        }
        List<Machine> relays = selectRelays(machines, settings.relayCount);
        RelayPlan relayPlan = RelayPlan.of(
                relays.stream().map(Machine::getRelayAddress).toList(),
                relays.stream().map(Machine::site).toList(),
                hosts.stream().map(Machine::site).toList());
        createEmptyDirectory(directory);

        Provisioner provisioner = new Provisioner(
                directory,
                topology,
                settings.standbyCount,
                settings.condition.isSealing(),
                settings.listenHost,
                settings.hostConfigurer,
                relay -> {});
        FederationLayout layout = provisioner.provision(
                hosts.stream().map(Machine::getHostAddresses).toList(),
                replicas.stream().map(Machine::getReplicaAddress).toList(),
                relayPlan);
        TopologyFiles.writePolicies(topology, directory.resolve(TOPOLOGY_FILE_NAME));
        LinkTokenFile.write(directory, topology, hosts.size());
        Map<String, List<String>> processNames = new LinkedHashMap<>();
        addProcessNames(processNames, ProcessKind.HOST, hosts);
        addProcessNames(processNames, ProcessKind.LOG, replicas);
        addProcessNames(processNames, ProcessKind.RELAY, relays);
        lightMachines.forEach(id -> processNames.putIfAbsent(id, List.of()));
        Map<String, String> sites = new LinkedHashMap<>();
        machines.forEach(machine -> sites.put(machine.id(), machine.site()));
        Map<Address, String> namesByAddress = layout.mapProcessNames();
        Map<String, List<String>> relayNames = new LinkedHashMap<>();
        for (int index = 0; index < hosts.size(); index++) {
            relayNames.put(
                    ProcessKind.HOST.formatName(index),
                    relayPlan.relaysByHost().get(index).stream()
                            .map(namesByAddress::get)
                            .toList());
        }
        Deployment deployment = new Deployment(
                FORMAT_VERSION,
                topology.getSize(),
                settings.seed,
                settings.condition,
                provisioner.countSealingNetworks(layout),
                layout,
                processNames,
                sites,
                relayNames,
                lightMachines);
        DurableFiles.writePublic(directory.resolve(FILE_NAME), Json.MAPPER.writeValueAsBytes(deployment));
        return deployment;
    }

    private static Topology createFederationTopology(Settings settings, int nodeCount, int lightMachineCount) {
        if (settings.topologyFile != null || settings.standbyCount > 0 || settings.condition != LoadCondition.DEFAULT) {
            throw new BadInputException(
                    "a deployment with the role light takes no --topology, --standbys or --condition");
        }
        FederationPlan.Size size = new FederationPlan.Size(settings.networkCount, nodeCount, settings.seed);
        if (lightMachineCount > size.hostCount() - nodeCount) {
            throw new BadInputException(lightMachineCount + " machines have the role light, for "
                    + (size.hostCount() - nodeCount) + " light hosts");
        }
        return new FederationPlan(size).createLabTopology();
    }

    private static List<Machine> selectMachines(List<Machine> machines, ProcessKind kind) {
        return machines.stream()
                .filter(machine -> machine.kinds().contains(kind))
                .toList();
    }

    private static List<Machine> selectRelays(List<Machine> machines, @Nullable Integer countPerSite) {
        List<Machine> relays = new ArrayList<>(selectMachines(machines, ProcessKind.RELAY));
        if (relays.isEmpty()) {
            for (List<Machine> site : machines.stream()
                    .collect(Collectors.groupingBy(Machine::site, LinkedHashMap::new, Collectors.toList()))
                    .values()) {
                int count = countPerSite != null
                        ? countPerSite
                        : Math.min(site.size(), Math.max(2, site.size() / MACHINES_PER_RELAY));
                if (count < 0 || count > site.size()) {
                    throw new BadInputException("the relay count " + count + " is outside the range 0 to " + site.size()
                            + ", the number of machines in a site");
                }
                relays.addAll(site.subList(site.size() - count, site.size()));
            }
        }
        return relays;
    }

    private static void createEmptyDirectory(Path directory) throws IOException {
        if (Files.exists(directory) && !Files.isDirectory(directory)) {
            throw new BadInputException(directory + " is not a directory");
        }
        DurableFiles.createSecretDirectory(directory);
        try (Stream<Path> entries = Files.list(directory)) {
            if (entries.findAny().isPresent()) {
                throw new BadInputException(directory + " is not empty; a new deployment needs a new directory");
            }
        }
    }

    private static void addProcessNames(Map<String, List<String>> names, ProcessKind kind, List<Machine> machines) {
        for (int index = 0; index < machines.size(); index++) {
            names.computeIfAbsent(machines.get(index).id(), id -> new ArrayList<>())
                    .add(kind.formatName(index));
        }
    }

    public static Deployment load(Path directory) throws IOException {
        return Json.readFile(Json.MAPPER, directory.resolve(FILE_NAME), Deployment.class);
    }

    Address getBarrierAddress(int port) {
        return new Address(layout.replicas().get(0).host(), port);
    }

    /** Returns null unless {@code machineId}, whose daemons are {@code lab}, serves the barrier. */
    @Nullable
    StartBarrier openBarrier(String machineId, Lab lab, int port, long runSeed, Consumer<String> progress)
            throws IOException {
        String replicaName = ProcessKind.LOG.formatName(0);
        if (!getProcessNames(machineId).contains(replicaName)) {
            return null;
        }
        ReplicaConfig replica = ReplicaConfig.load(
                new ProcessDirectory(lab.getDirectory().resolve(replicaName)).getConfigFile(ProcessKind.LOG));
        return new StartBarrier(
                new Address(replica.listen().host(), port), runSeed, processNames.keySet(), Clock.SYSTEM, progress);
    }

    /** Returns the site of each host, by index. */
    List<String> listHostSites() {
        Map<String, String> sitesByProcess = new HashMap<>();
        processNames.forEach(
                (machineId, names) -> names.forEach(name -> sitesByProcess.put(name, sites.get(machineId))));
        return IntStream.range(0, layout.hosts().size())
                .mapToObj(index -> sitesByProcess.get(ProcessKind.HOST.formatName(index)))
                .toList();
    }

    /** Returns the machines that {@code names} select: each is a machine, a process or {@code site=NAME}. */
    public Set<String> selectMachines(List<String> names) {
        Set<String> selected = new LinkedHashSet<>();
        for (String name : names) {
            List<String> matching = processNames.keySet().stream()
                    .filter(id -> id.equals(name)
                            || getProcessNames(id).contains(name)
                            || name.equals(Machine.SITE_PREFIX + sites.get(id)))
                    .toList();
            if (matching.isEmpty()) {
                throw new BadInputException("'" + name + "' is no machine, process or site=NAME of the deployment");
            }
            selected.addAll(matching);
        }
        return selected;
    }

    /**
     * Returns every process of a site for {@code site=NAME}, evenly spaced hosts for a percentage such as {@code
     * hosts=5%}, and any other {@code name} as it is.
     */
    List<String> selectProcesses(String name) {
        Matcher percentage = HOST_PERCENTAGE.matcher(name);
        if (percentage.matches()) {
            int hostCount = layout.hosts().size();
            int count = (hostCount * Integer.parseInt(percentage.group(1)) + 99) / 100;
            return IntStream.range(0, count)
                    .mapToObj(index -> ProcessKind.HOST.formatName((int) ((long) index * hostCount / count)))
                    .toList();
        }
        return name.startsWith(Machine.SITE_PREFIX)
                ? selectMachines(List.of(name)).stream()
                        .flatMap(id -> getProcessNames(id).stream())
                        .toList()
                : List.of(name);
    }

    public List<String> getProcessNames(String machineId) {
        List<String> names = processNames.get(machineId);
        if (names == null) {
            throw new BadInputException("machine '" + machineId + "' is not in the deployment; write it as in the"
                    + " machine list, such as '"
                    + processNames.keySet().iterator().next() + "'");
        }
        return names;
    }

    /**
     * Starts the stopped processes of one machine, without waiting. The first start copies their directories from
     * {@code directory} to {@code dataDirectory}, which is then a lab of those processes.
     */
    public Lab startMachine(Path directory, String machineId, Path dataDirectory, LabOptions options)
            throws IOException {
        Lab lab = Lab.install(dataDirectory, layout, directory, getProcessNames(machineId), options);
        lab.startStoppedProcesses();
        return lab;
    }
}
