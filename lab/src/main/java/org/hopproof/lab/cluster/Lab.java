package org.hopproof.lab.cluster;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.lab.cluster.ProcessStatus.State;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TopologyFiles;
import org.hopproof.net.Address;
import org.jspecify.annotations.Nullable;

/**
 * A federation of real host, relay and log processes on this machine, with faults to inject. All its state is in one
 * directory, so several programs can control one lab. Processes are named {@code host-0}, {@code log-0} and so on.
 * Each fault is in force when its method returns. Thread-safe.
 */
public final class Lab implements Cluster, AutoCloseable {
    /** Stands for every process in {@link #blockTraffic}, {@link #delayTraffic} and {@link #heal}. */
    public static final String ANY_PROCESS = "*";

    private final LabFiles files;
    private final FederationLayout layout;
    private final ProcessGroup group;
    private final @Nullable Cleanup cleanup;
    private final Map<String, HostSpec> hosts = new LinkedHashMap<>();
    private final Int2ObjectMap<HostSpec> hostsByAsn = new Int2ObjectOpenHashMap<>();
    private @Nullable Topology topology;

    private Lab(LabFiles files, @Nullable Topology topology, @Nullable Cleanup cleanup) throws IOException {
        this.files = files;
        this.topology = topology;
        this.cleanup = cleanup;
        Manifest manifest = Manifest.load(files);
        layout = manifest.layout();
        group = new ProcessGroup(files, manifest);
        for (ProcessControl control : group.getControls()) {
            if (control.getKind() == ProcessKind.HOST) {
                HostSpec host = files.getProcessDirectory(control.getName()).readHostSpec();
                hosts.put(host.name(), host);
                IntStream.of(host.asns()).forEach(asn -> hostsByAsn.put(asn, host));
            }
        }
    }

    /**
     * Starts a lab and returns when every network is committed, every host is ready and the relays are full. A stopped lab in {@code
     * directory} is replaced. A failed or interrupted start leaves no process.
     */
    public static Lab create(Path directory, Topology topology, LabOptions options) throws IOException {
        return launchLab(directory, topology, options);
    }

    /** Starts a lab in a temporary directory, which {@link #close} deletes. */
    public static Lab createTemporary(Topology topology, LabOptions options) throws IOException {
        return launchLab(null, topology, options);
    }

    private static Lab launchLab(@Nullable Path directory, Topology topology, LabOptions options) throws IOException {
        try (PortBlock ports = PortBlock.reserve(LabInstaller.countPorts(topology, options))) {
            LabFiles files = LabFiles.of(directory != null ? directory : Files.createTempDirectory("hopproof-lab-"));
            LabInstaller installer = new LabInstaller(files, options);
            installer.prepareDirectory();
            Cleanup cleanup = new Cleanup(files, directory == null);
            try {
                options.progress.accept("Creating the keys of " + topology.getMemberCount() + " networks");
                int sealingNetworkCount = installer.installTopology(topology, ports);
                Lab lab = new Lab(files, topology, options.isDetached ? null : cleanup);
                options.progress.accept("Starting " + lab.getHostCount() + " hosts, " + options.relayCount
                        + " relays and " + options.replicaCount + " log replicas");
                for (ProcessControl control : lab.group.getControls()) {
                    cleanup.startProcess(control);
                }
                lab.awaitAllReady(options.progress);
                lab.awaitBundles(sealingNetworkCount, options.progress);
                if (options.spansContinents) {
                    lab.addContinentDelays();
                }
                if (options.isDetached) {
                    cleanup.detach();
                }
                return lab;
            } catch (IOException | RuntimeException e) {
                cleanup.checkNotInterrupted();
                cleanup.close();
                throw e;
            }
        }
    }

    /**
     * Makes {@code directory} a stopped lab that holds part of a federation: copies of the process directories {@code
     * names} from {@code source}. If it is a lab already, its data is kept and only the JVM options are renewed.
     */
    public static Lab install(
            Path directory, FederationLayout layout, Path source, List<String> names, LabOptions options)
            throws IOException {
        LabFiles files = LabFiles.of(directory);
        new LabInstaller(files, options).installCopies(layout, source, names);
        return new Lab(files, null, null);
    }

    /** Opens an existing lab, running or not. Closing the result leaves its processes alone. */
    public static Lab open(Path directory) throws IOException {
        return new Lab(LabFiles.of(directory), null, null);
    }

    public Path getDirectory() {
        return files.directory();
    }

    /** Returns the public federation file, which a log client needs. */
    public Path getFederationFile() {
        return files.getProcessDirectory(group.getControls().iterator().next().getName())
                .getFederationFile();
    }

    /** Returns the federation's private key, with which a client reads the log or admits a member. */
    public Path getFederationKeyFile() {
        return files.getProcessDirectory(ProcessKind.LOG.formatName(0)).getFederationKeyFile();
    }

    public Path getDataDirectory(String name) {
        return files.getProcessDirectory(group.getControl(name).getName()).getDataDirectory();
    }

    /** Returns the file with the standard output and error of every start of the process {@code name}. */
    public Path getOutputFile(String name) {
        return files.getOutputFile(group.getControl(name).getName());
    }

    public List<Address> getRelayAddresses() {
        return layout.relays();
    }

    public List<HostSpec> getHosts() {
        return List.copyOf(hosts.values());
    }

    @Override
    public synchronized Topology getTopology() {
        if (topology == null) {
            try {
                topology = TopologyFiles.readPolicies(files.getTopologyFile());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return topology;
    }

    @Override
    public int getHostCount() {
        return layout.hosts().size();
    }

    @Override
    public boolean isLocal(int asn) {
        return hostsByAsn.containsKey(asn);
    }

    @Override
    public ClientProfile getProfile(int asn) {
        return getHost(asn).createOperatorProfile(asn);
    }

    @Override
    public ClientProfile getRouterProfile(int asn) {
        return getHost(asn).createRouterProfile(asn);
    }

    @Override
    public String getHostName(int asn) {
        return getHost(asn).name();
    }

    /** Returns the token that the routers of {@code asn} attach for {@code neighborAsn}, before any key rotation or change of sealing. */
    public LinkToken findLinkToken(int asn, int neighborAsn) {
        return isLocal(asn) ? getHost(asn).deriveLinkTokens(asn, neighborAsn)[0] : LinkToken.NONE;
    }

    /** Returns the first half of {@link #findLinkToken}, which is what a live question carries. */
    public long getLinkToken(int asn, int neighborAsn) {
        return findLinkToken(asn, neighborAsn).firstHalf();
    }

    /** Returns the names of the network's first host and of its standbys. */
    public List<String> getHostNames(int asn) {
        return getHost(asn).listHosts(asn).stream().map(HostSpec.Endpoint::name).toList();
    }

    /** Returns the network's first host. */
    public HostSpec getHost(int asn) {
        HostSpec host = hostsByAsn.get(asn);
        if (host == null) {
            throw new BadInputException(Asn.format(asn) + " runs no node in the lab " + files.directory());
        }
        return host;
    }

    public boolean hasProcess(String name) {
        return group.getControls().stream()
                .anyMatch(control -> control.getName().equals(name));
    }

    /** Returns the hosts, then the log replicas, then the relays. */
    public List<ProcessStatus> getProcesses() throws IOException {
        Faults faults = files.readFaults();
        Optional<String> leader = findLogLeader();
        List<ProcessStatus> statuses = new ArrayList<>();
        for (ProcessControl control : group.getControls()) {
            String name = control.getName();
            Optional<ProcessId> process = control.findProcess();
            Optional<HostSpec> host = Optional.ofNullable(hosts.get(name));
            statuses.add(new ProcessStatus(
                    name,
                    control.getKind(),
                    process.map(ProcessId::pid).orElse(null),
                    getDataDirectory(name).toString(),
                    control.readState(faults),
                    leader.equals(Optional.of(name)),
                    process.map(ProcessId::readCpuMillis).orElse(0L),
                    process.map(ProcessId::readResidentBytes).orElse(0L),
                    host.map(spec -> spec.asns().length).orElse(0),
                    host.map(HostSpec::httpAddress).orElse(null)));
        }
        return statuses;
    }

    /** Returns the present counters of each live process that this lab has not paused, by pid. */
    public Map<Long, Map<Counter, Long>> readCounters() throws IOException {
        return readFigures().entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().counters()));
    }

    /** Like {@link #readCounters}, with the times of the event loops. */
    public Map<Long, ProcessFigures> readFigures() throws IOException {
        return group.readFigures();
    }

    /** Returns the running replica that leads in the highest term; during an election there may be none. */
    public Optional<String> findLogLeader() throws IOException {
        return group.findLogLeader();
    }

    /** Waits until the log has a leader and returns its name. */
    public String awaitLogLeader() throws IOException {
        return Polling.waitForValue("a log leader", ProcessGroup.FAULT_TIMEOUT, group::findLogLeader);
    }

    /** Returns a running replica that is not the leader. */
    public Optional<String> findLogFollower() throws IOException {
        Optional<String> leader = findLogLeader();
        return group.findProcesses(ProcessKind.LOG, State.RUNNING).stream()
                .map(ProcessControl::getName)
                .filter(name -> !leader.equals(Optional.of(name)))
                .findFirst();
    }

    /** Sends SIGKILL and waits until the process has exited. */
    public void kill(String name) throws IOException {
        group.getControl(name).kill();
    }

    /** Stops the processes together, as a service manager would, and waits for them. */
    public void terminate(List<String> names) throws IOException {
        for (String name : names) {
            group.getControl(name).requestStop();
        }
        for (String name : names) {
            group.getControl(name).awaitExit();
        }
    }

    /** Has all hosts do their periodic save of the caches now, and waits for them. */
    public void saveCaches() throws IOException {
        for (HostSpec host : getHosts()) {
            group.getControl(host.name()).requestSave();
        }
        for (HostSpec host : getHosts()) {
            group.getControl(host.name()).awaitSave();
        }
    }

    public void pause(String name) throws IOException {
        group.getControl(name).setPaused(true);
    }

    public void resume(String name) throws IOException {
        group.getControl(name).setPaused(false);
    }

    /** Kills the process if it is alive and starts it again, without waiting for it to be ready. */
    public void startProcess(String name) throws IOException {
        ProcessControl control = group.getControl(name);
        control.kill();
        control.start();
    }

    /** Calls {@link #startProcess}, then {@link #awaitReady}. */
    public boolean restart(String name) throws IOException {
        startProcess(name);
        return awaitReady(name);
    }

    /**
     * Waits until the process is ready and returns true. Returns false, once the process has started, if other faults
     * keep it from a quorum of the log; it becomes ready by itself when they end.
     */
    public boolean awaitReady(String name) throws IOException {
        return group.awaitReady(group.getControl(name));
    }

    /** Returns whether the process reports that it is ready, and fails if it has exited. */
    public boolean checkReady(String name) throws IOException {
        return group.getControl(name).checkReady();
    }

    /** Returns the number of networks whose current bundle the relay {@code name} last reported. */
    public int countBundles(String name) throws IOException {
        return group.getControl(name)
                .findReport()
                .map(LabFiles.Report::bundleCount)
                .orElse(0);
    }

    /** Starts every stopped process on its data, without waiting. */
    public void startStoppedProcesses() throws IOException {
        for (ProcessControl control : group.getControls()) {
            if (control.findProcess().isEmpty()) {
                control.start();
            }
        }
    }

    /** Waits until every process is ready and each host is connected to every host. Fails if a process exits. */
    public void awaitAllReady(Consumer<String> progress) throws IOException {
        group.awaitAllReady(progress);
    }

    /** Waits until each relay process holds the current bundles of {@code sealingNetworkCount} networks. */
    public void awaitBundles(int sealingNetworkCount, Consumer<String> progress) throws IOException {
        group.awaitBundles(sealingNetworkCount, progress);
    }

    /** Cuts each process off from every other process, in both directions. Routers still reach it. */
    public void isolate(String... names) throws IOException {
        List<Faults.Rule> rules = Stream.of(names)
                .flatMap(name -> Faults.createIsolationRules(checkName(name)).stream())
                .toList();
        group.changeFaults(faults -> faults.withRules(rules));
    }

    /**
     * Cuts the process and all relays off from every log replica, until {@link #heal} is called with its own name. The
     * other hosts then read the log directly.
     */
    public void isolateFromLog(String name) throws IOException {
        String checkedName = group.getControl(name).getName();
        group.changeFaults(faults -> faults.withRules(Faults.createPartitionRules(checkedName, Faults.ANY_REPLICA)));
    }

    /** Queues what {@code from} sends to {@code to}, and new connections between them, until {@link #heal}. Hosts talk to relays, not to each other. */
    public void blockTraffic(String from, String to) throws IOException {
        Faults.Rule rule = new Faults.Rule(checkPattern(from), checkPattern(to), true, 0);
        group.changeFaults(faults -> faults.withRules(List.of(rule)));
    }

    /** Delays what {@code from} sends to {@code to}, until {@link #heal}. Of several delays the longest applies. */
    public void delayTraffic(String from, String to, int delayMillis) throws IOException {
        Faults.Rule rule = new Faults.Rule(checkPattern(from), checkPattern(to), false, delayMillis);
        group.changeFaults(faults -> faults.withRules(List.of(rule)));
    }

    /** Delays all traffic between processes that {@link Continent#distribute} puts on different continents. */
    private void addContinentDelays() throws IOException {
        Map<String, Continent> continents = new LinkedHashMap<>();
        for (ProcessKind kind : ProcessKind.values()) {
            List<Continent> assigned =
                    Continent.distribute(layout.getAddresses(kind).size());
            for (int index = 0; index < assigned.size(); index++) {
                continents.put(kind.formatName(index), assigned.get(index));
            }
        }
        List<Faults.Rule> rules = new ArrayList<>();
        continents.forEach((from, origin) -> continents.forEach((to, target) -> {
            if (origin != target) {
                rules.add(new Faults.Rule(from, to, false, (origin.getRoundTripMillis(target) + 1) / 2));
            }
        }));
        group.changeFaults(faults -> faults.withRules(rules));
    }

    /** Ends the partitions and delays that name the processes, or all of them for {@link #ANY_PROCESS}. */
    public void heal(String... names) throws IOException {
        List<String> checkedNames = Stream.of(names).map(this::checkPattern).toList();
        group.changeFaults(faults -> faults.withoutRules(checkedNames));
    }

    /** Adds {@code stepMillis}, which may be negative, to the wall clock of the process. Restarts keep the offset. */
    public void stepClock(String name, long stepMillis) throws IOException {
        String checkedName = group.getControl(name).getName();
        group.changeFaults(faults -> faults.withClockStep(checkedName, stepMillis));
    }

    private String checkPattern(String name) {
        return name.equals(ANY_PROCESS) ? name : checkName(name);
    }

    /** Accepts the processes on the other machines of a deployment too. */
    private String checkName(String name) {
        return layout.listProcessNames().contains(name)
                ? name
                : group.getControl(name).getName();
    }

    /** Kills every process and keeps the directory. */
    public void stop() throws IOException {
        Cleanup.killProcesses(files);
    }

    /** Stops a lab that this object created and did not detach, and deletes a temporary directory. */
    @Override
    public void close() throws IOException {
        if (cleanup != null) {
            cleanup.close();
        }
    }
}
