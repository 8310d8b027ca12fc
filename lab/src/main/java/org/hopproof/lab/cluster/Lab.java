package org.hopproof.lab.cluster;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.gateway.stream.ClientProfile;
import org.hopproof.lab.cluster.LabFiles.Report;
import org.hopproof.lab.cluster.ProcessStatus.State;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TopologyFiles;
import org.jspecify.annotations.Nullable;

/**
 * A federation of real host and log processes on this machine, with faults to inject. All its state is in one
 * directory, so several programs can control one lab. Processes are named {@code host-0}, {@code log-0} and so on.
 * Each fault is in force when its method returns. Thread-safe.
 */
public final class Lab implements Cluster, AutoCloseable {
    /** Stands for every process in {@link #block}, {@link #delay} and {@link #heal}. */
    public static final String ANY_PROCESS = "*";

    static final Duration READY_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration FAULT_TIMEOUT = Duration.ofSeconds(60);

    private final LabFiles files;
    private final List<HostSpec> hosts;
    private final Map<String, ProcessControl> controls = new LinkedHashMap<>();
    private final Int2ObjectMap<HostSpec> hostsByAsn = new Int2ObjectOpenHashMap<>();
    private @Nullable Topology topology;
    private volatile @Nullable Cleanup cleanup;

    private Lab(LabFiles files, Manifest manifest, @Nullable Topology topology) {
        this.files = files;
        this.topology = topology;
        hosts = manifest.hosts();
        manifest.launches().forEach(launch -> controls.put(launch.name(), new ProcessControl(files, launch)));
        for (HostSpec host : hosts) {
            for (int asn : host.asns()) {
                hostsByAsn.put(asn, host);
            }
        }
    }

    /**
     * Starts a lab and returns when every network is committed and every host is ready. {@code directory} must be
     * absent, empty or hold a stopped lab, which is replaced. A failed or interrupted start leaves no process.
     */
    public static Lab create(Path directory, Topology topology, LabOptions options) throws IOException {
        return launchLab(directory, false, topology, options);
    }

    /** Starts a lab in a temporary directory, which {@link #close} deletes. */
    public static Lab createTemporary(Topology topology, LabOptions options) throws IOException {
        return launchLab(Files.createTempDirectory("hopproof-lab-"), true, topology, options);
    }

    private static Lab launchLab(Path directory, boolean isTemporary, Topology topology, LabOptions options)
            throws IOException {
        LabFiles files = new LabFiles(directory.toAbsolutePath().normalize());
        Cleanup cleanup = new Launcher(files, topology, options).launch(isTemporary);
        Lab lab = new Lab(files, Manifest.load(files), topology);
        if (options.isDetached) {
            cleanup.cancel();
        } else {
            lab.cleanup = cleanup;
        }
        return lab;
    }

    /** Opens an existing lab, running or not. Closing the result leaves its processes alone. */
    public static Lab open(Path directory) throws IOException {
        LabFiles files = new LabFiles(directory.toAbsolutePath().normalize());
        return new Lab(files, Manifest.load(files), null);
    }

    public Path getDirectory() {
        return files.directory();
    }

    /** Returns the public federation file, which a log client needs. */
    public Path getFederationFile() {
        return files.directory().resolve("federation.toml");
    }

    public Path getDataDirectory(String name) {
        return files.directory().resolve(getControl(name).getName()).resolve("data");
    }

    /** Returns the file with the standard output and error of every start of the process {@code name}. */
    public Path getOutputFile(String name) {
        return files.getOutputFile(getControl(name).getName());
    }

    public List<HostSpec> getHosts() {
        return hosts;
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
        return hosts.size();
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

    @Override
    public long getLinkToken(int asn, int neighborAsn) {
        return 0;
    }

    private HostSpec getHost(int asn) {
        HostSpec host = hostsByAsn.get(asn);
        if (host == null) {
            throw new BadInputException(Asn.format(asn) + " runs no node in the lab " + files.directory());
        }
        return host;
    }

    /** Returns the hosts, then the log replicas. */
    public List<ProcessStatus> getProcesses() throws IOException {
        Faults faults = files.readFaults();
        Optional<String> leader = findLogLeader();
        List<ProcessStatus> statuses = new ArrayList<>();
        for (ProcessControl control : controls.values()) {
            String name = control.getName();
            Optional<ProcessId> process = control.findProcess();
            Optional<HostSpec> host =
                    hosts.stream().filter(spec -> spec.name().equals(name)).findAny();
            statuses.add(new ProcessStatus(
                    name,
                    control.launch().kind(),
                    process.map(ProcessId::pid).orElse(null),
                    getDataDirectory(name).toString(),
                    readState(control, faults),
                    leader.equals(Optional.of(name)),
                    process.flatMap(ProcessId::sample)
                            .map(ProcessId.Sample::cpuMillis)
                            .orElse(0L),
                    process.map(ProcessId::readResidentBytes).orElse(0L),
                    host.map(spec -> spec.asns().length).orElse(0),
                    host.map(HostSpec::httpAddress).orElse(null)));
        }
        return statuses;
    }

    private static State readState(ProcessControl control, Faults faults) throws IOException {
        if (control.findProcess().isEmpty()) {
            return State.STOPPED;
        }
        if (!control.checkExecuting()) {
            return State.PAUSED;
        }
        if (faults.isIsolated(control.getName())) {
            return State.ISOLATED;
        }
        return control.findReport().filter(Report::ready).isPresent() ? State.RUNNING : State.STARTING;
    }

    /** Returns the running replica that leads in the highest term; during an election there may be none. */
    public Optional<String> findLogLeader() throws IOException {
        String leader = null;
        long highestTerm = 0;
        for (ProcessControl replica : findReplicas(State.RUNNING)) {
            long term = replica.findReport().map(Report::leaderTerm).orElse(0L);
            if (term > highestTerm) {
                highestTerm = term;
                leader = replica.getName();
            }
        }
        return Optional.ofNullable(leader);
    }

    /** Waits until the log has a leader and returns its name. */
    public String awaitLogLeader() throws IOException {
        List<String> leaders = new ArrayList<>();
        Polling.waitUntil(
                "a log leader",
                FAULT_TIMEOUT,
                () -> leaders.addAll(findLogLeader().stream().toList()));
        return leaders.get(0);
    }

    /** Returns a running replica that is not the leader. */
    public Optional<String> findLogFollower() throws IOException {
        Optional<String> leader = findLogLeader();
        return findReplicas(State.RUNNING).stream()
                .map(ProcessControl::getName)
                .filter(name -> !leader.equals(Optional.of(name)))
                .findFirst();
    }

    private List<ProcessControl> findReplicas(State... states) throws IOException {
        Faults faults = files.readFaults();
        List<ProcessControl> replicas = new ArrayList<>();
        for (ProcessControl control : controls.values()) {
            if (control.launch().kind() == ProcessKind.LOG && List.of(states).contains(readState(control, faults))) {
                replicas.add(control);
            }
        }
        return replicas;
    }

    /** Sends SIGKILL and waits until the process has exited. */
    public void kill(String name) throws IOException {
        getControl(name).kill();
    }

    public void pause(String name) throws IOException {
        getControl(name).setPaused(true);
    }

    public void resume(String name) throws IOException {
        getControl(name).setPaused(false);
    }

    /** Kills the process if it is alive and starts it again, without waiting for it to be ready. */
    public void startProcess(String name) throws IOException {
        ProcessControl control = getControl(name);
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
        ProcessControl control = getControl(name);
        Polling.waitUntil(
                name + " to be ready; see " + getOutputFile(name),
                READY_TIMEOUT,
                () -> control.checkReady() || (control.findReport().isPresent() && !canReachQuorum(control)));
        return control.checkReady();
    }

    /** A starting replica joins a majority that is already running, or else needs every replica. */
    private boolean canReachQuorum(ProcessControl control) throws IOException {
        Faults faults = files.readFaults();
        int replicaCount = controls.size() - hosts.size();
        List<ProcessControl> running = findReplicas(State.RUNNING);
        List<ProcessControl> started = findReplicas(State.RUNNING, State.STARTING);
        for (List<ProcessControl> replicas : List.of(running, started)) {
            replicas.removeIf(replica -> !faults.isConnected(control.getName(), replica.getName()));
        }
        return control.checkExecuting() && (running.size() > replicaCount / 2 || started.size() == replicaCount);
    }

    /** Cuts the process off from every other process, in both directions. Routers still reach it. */
    public void isolate(String name) throws IOException {
        String checkedName = getControl(name).getName();
        changeFaults(faults -> faults.withRules(Faults.createIsolationRules(checkedName)));
    }

    /** Holds back what {@code from} sends to {@code to}, and new connections between them, until {@link #heal}. */
    public void block(String from, String to) throws IOException {
        Faults.Rule rule = new Faults.Rule(checkPattern(from), checkPattern(to), true, 0);
        changeFaults(faults -> faults.withRules(List.of(rule)));
    }

    /** Delays what {@code from} sends to {@code to}, until {@link #heal}. Of several delays the longest applies. */
    public void delay(String from, String to, int delayMillis) throws IOException {
        Faults.Rule rule = new Faults.Rule(checkPattern(from), checkPattern(to), false, delayMillis);
        changeFaults(faults -> faults.withRules(List.of(rule)));
    }

    /** Ends the partitions and delays that name the process, or all of them for {@link #ANY_PROCESS}. */
    public void heal(String name) throws IOException {
        checkPattern(name);
        changeFaults(faults -> faults.withoutRules(name));
    }

    /** Adds {@code stepMillis}, which may be negative, to the wall clock of the process. Restarts keep the offset. */
    public void stepClock(String name, long stepMillis) throws IOException {
        String checkedName = getControl(name).getName();
        changeFaults(faults -> faults.withClockStep(checkedName, stepMillis));
    }

    /** A process that has not reported yet, or is paused, reads the faults as soon as it runs. */
    private void changeFaults(UnaryOperator<Faults> change) throws IOException {
        long generation = files.updateFaults(change).generation();
        for (ProcessControl control : controls.values()) {
            Polling.waitUntil(
                    control.getName() + " to apply the fault",
                    FAULT_TIMEOUT,
                    () -> !control.checkExecuting()
                            || control.findReport()
                                    .map(report -> report.faultGeneration() >= generation)
                                    .orElse(true));
        }
    }

    private String checkPattern(String name) {
        return name.equals(ANY_PROCESS) ? name : getControl(name).getName();
    }

    private ProcessControl getControl(String name) {
        ProcessControl control = controls.get(name);
        if (control == null) {
            throw new BadInputException(
                    "the lab has no process '" + name + "'; it has " + String.join(", ", controls.keySet()));
        }
        return control;
    }

    /** Kills every process and keeps the directory. */
    public void stop() throws IOException {
        Cleanup.killProcesses(files);
    }

    /** Stops a lab that this object created and did not detach, and deletes a temporary directory. */
    @Override
    public void close() throws IOException {
        Cleanup owned = cleanup;
        if (owned != null) {
            owned.close();
        }
    }
}
