package org.hopproof.lab.cluster;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.daemon.NodeDaemon;
import org.hopproof.daemon.NodeSupervisor;
import org.hopproof.lab.cluster.LabFiles.Report;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.replica.LogReplica;
import org.hopproof.log.replica.ReplicaConfig;
import org.hopproof.net.Environment;
import org.hopproof.net.TaskGuard;
import org.hopproof.node.Host;
import org.hopproof.prover.ProverStatus;
import org.hopproof.relay.RelayConfig;
import org.hopproof.relay.RelayDaemon;
import org.hopproof.relay.RelaySupervisor;
import org.hopproof.relay.store.BundleStatistics;
import org.hopproof.transport.TransportStatus.RelayStatus;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The main class of a lab's processes. It runs the production daemon on the process's own directory, in an {@link
 * Environment} that follows the lab's faults. The main thread polls the control files and reports the daemon's state.
 */
public final class LabProcess {
    private static final Logger LOGGER = LoggerFactory.getLogger(LabProcess.class);
    private static final long POLL_INTERVAL_MILLIS = 50;
    private static final long STATISTICS_NANOS_PER_ASN = 10_000;

    private final LabFiles files;
    private final String name;
    private final FederationLayout layout;
    private final FaultInjector injector;
    private final ProcessId self = ProcessId.getCurrent();
    private volatile @Nullable NodeSupervisor supervisor;
    private volatile @Nullable LogReplica replica;
    private volatile @Nullable RelaySupervisor relay;
    private volatile long relayStartNanos;
    private volatile boolean hasStarted;
    private Faults faults = Faults.NONE;
    private byte[] faultBytes = {};
    private ProcessFigures figures = ProcessFigures.NONE;
    private @Nullable LoopSampler sampler;
    private int committedCount;
    private @Nullable BundleStatistics bundleStatistics;
    private long statisticsNanos;
    private int bundleCount;
    private long fillMillis;
    private boolean isHostReady;

    private LabProcess(LabFiles files, String name) throws IOException {
        this.files = files;
        this.name = name;
        layout = Manifest.load(files).layout();
        injector = new FaultInjector(name, layout.mapProcessNames());
    }

    /** Takes the lab's directory and the name of the process. It never returns. */
    public static void main(String[] arguments) throws InterruptedException {
        TaskGuard.enableHalt();
        try {
            new LabProcess(new LabFiles(Path.of(arguments[0])), arguments[1]).run();
        } catch (IOException | RuntimeException e) {
            exitAfterFailure(e);
        }
    }

    private void run() throws IOException, InterruptedException {
        applyFaults();
        Runtime.getRuntime().addShutdownHook(new Thread(this::drainDaemon, "shutdown"));
        new Thread(this::startDaemon, "daemon-start").start();
        Report lastReport = null;
        while (!checkOrphaned()) {
            applyFaults();
            saveCachesOnRequest();
            Report report = createReport();
            if (!report.equals(lastReport) && tryWriteReport(report)) {
                lastReport = report;
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
        LOGGER.info("the lab's owner or directory is gone; ending the lab");
        // A paused process cannot notice this itself.
        Cleanup.killProcesses(files);
        Runtime.getRuntime().halt(0);
    }

    private @Nullable RelayDaemon findRelay() {
        RelaySupervisor started = relay;
        return started == null ? null : started.getDaemon();
    }

    private void startDaemon() {
        try {
            Environment environment = new Environment(injector, injector);
            ProcessDirectory directory = files.getProcessDirectory(name);
            ProcessKind kind = ProcessKind.ofName(name);
            if (kind == ProcessKind.HOST) {
                NodeSupervisor started = NodeSupervisor.start(
                        () -> NodeDaemon.start(NodeConfig.load(directory.getConfigFile(kind)), environment));
                supervisor = started;
                started.getDaemon().whenReady().join();
            } else if (kind == ProcessKind.RELAY) {
                RelaySupervisor started = RelaySupervisor.start(
                        () -> RelayDaemon.start(RelayConfig.load(directory.getConfigFile(kind)), environment));
                relayStartNanos = System.nanoTime();
                relay = started;
            } else {
                LogReplica started = LogReplica.start(
                        ReplicaConfig.load(directory.getConfigFile(kind)),
                        environment,
                        directory.path().resolve("run"));
                replica = started;
                exitOnCompletion(started.whenStopped());
                new Enrollment(directory).appendPending(environment);
            }
            hasStarted = true;
        } catch (IOException | RuntimeException | Error e) {
            exitAfterFailure(e);
        }
    }

    /** The lab itself only kills, but a SIGTERM must have the effect that it has on the release. */
    private void drainDaemon() {
        Optional.ofNullable(supervisor).ifPresent(NodeSupervisor::drainAndClose);
        Optional.ofNullable(relay).ifPresent(RelaySupervisor::drainAndClose);
    }

    private static void exitOnCompletion(CompletableFuture<?> stopped) {
        stopped.whenComplete((result, failure) ->
                exitAfterFailure(failure != null ? failure : new IOException("the daemon stopped")));
    }

    private static void exitAfterFailure(Throwable failure) {
        LOGGER.error("exiting", failure);
        Runtime.getRuntime().halt(1);
    }

    private boolean checkOrphaned() throws IOException {
        Optional<ProcessId> owner = files.readOwner();
        // A launcher that detaches deletes the owner file before it exits, so the file is read again.
        return !Files.exists(files.getManifestFile())
                || (owner.isPresent() && !owner.get().checkAlive() && owner.equals(files.readOwner()));
    }

    private void applyFaults() throws IOException {
        byte[] currentBytes = files.readFaultBytes();
        if (!Arrays.equals(currentBytes, faultBytes)) {
            faultBytes = currentBytes;
            faults = files.readFaults();
            injector.setFaults(faults);
            figures = readFigures();
        }
    }

    private void saveCachesOnRequest() throws IOException {
        NodeDaemon node = findDaemon();
        if (node != null && Files.exists(files.getSaveRequestFile(name))) {
            node.getHost().saveCaches();
            Files.delete(files.getSaveRequestFile(name));
        }
    }

    /** The first request to a running daemon starts the sampler, which a lab without benchmarks or faults never needs. */
    private ProcessFigures readFigures() throws IOException {
        NodeDaemon node = findDaemon();
        RelayDaemon relayDaemon = findRelay();
        if (node != null) {
            Host host = node.getHost();
            return new ProcessFigures(
                    ProcessCounters.readHost(host, injector.receivedByteCount.sum()),
                    readLoopTimes(host.getTransport().getEventLoops(), host::isAwaitingAnswers));
        }
        return relayDaemon == null
                ? ProcessFigures.NONE
                : new ProcessFigures(
                        ProcessCounters.readRelay(relayDaemon),
                        readLoopTimes(relayDaemon.getEventLoops(), index -> false));
    }

    private @Nullable NodeDaemon findDaemon() {
        NodeSupervisor started = supervisor;
        return started == null ? null : started.getDaemon();
    }

    private LoopTimes readLoopTimes(List<EventLoop> loops, IntPredicate isAwaitingAnswers) throws IOException {
        if (sampler == null) {
            sampler = new LoopSampler(loops, isAwaitingAnswers);
        }
        return sampler.readTimes();
    }

    private Report createReport() {
        NodeDaemon host = findDaemon();
        LogReplica log = replica;
        if (host != null) {
            if (committedCount < layout.memberCount()) {
                Directory directory = host.getHost().getMirror().getView().directory();
                committedCount = (int) IntStream.range(0, directory.getSize())
                        .filter(index -> directory.getLastEpoch(index) > 0)
                        .count();
            }
            isHostReady = isHostReady
                    || (hasStarted
                            && committedCount >= layout.memberCount()
                            && host.getHost().getProvers().isSettled()
                            && !host.getHost().getProvers().countByState().containsKey(ProverStatus.State.NO_RECORD));
            int connectedCount =
                    host.getHost().countConnectedHosts(layout.hosts().size());
            int relayCount = (int) host.getHost().getRelayStatuses().stream()
                    .filter(RelayStatus::isConnected)
                    .count();
            return new Report(
                    self,
                    isHostReady,
                    0,
                    committedCount,
                    connectedCount,
                    relayCount,
                    0,
                    0,
                    0,
                    faults.generation(),
                    figures);
        }
        RelayDaemon relayDaemon = findRelay();
        if (relayDaemon != null) {
            int connectedCount = relayDaemon.getRelay().getStatistics().connectedRelays();
            BundleStatistics bundles = readBundleStatistics(relayDaemon);
            int currentCount = bundles.currentBundles();
            if (currentCount != bundleCount) {
                bundleCount = currentCount;
                fillMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - relayStartNanos);
            }
            return new Report(
                    self,
                    relayDaemon.getRelay().isListed(),
                    0,
                    0,
                    0,
                    connectedCount,
                    bundleCount,
                    bundles.unstoredBundles(),
                    fillMillis,
                    faults.generation(),
                    figures);
        }
        boolean isReady = hasStarted && log != null && log.isReady();
        long leaderTerm = log != null && log.isLeader() ? log.getTerm() : 0;
        return new Report(self, isReady, leaderTerm, 0, 0, 0, 0, 0, 0, faults.generation(), figures);
    }

    /** They take time linear in the directory, which would be a third of an idle relay's cost at every poll. */
    private BundleStatistics readBundleStatistics(RelayDaemon relayDaemon) {
        long nowNanos = System.nanoTime();
        if (bundleStatistics == null
                || nowNanos - statisticsNanos >= STATISTICS_NANOS_PER_ASN * layout.listedAsnCount()) {
            bundleStatistics = relayDaemon.getRelay().getBundleStatistics();
            statisticsNanos = nowNanos;
        }
        return bundleStatistics;
    }

    /** A full disk is a fault for the daemon to handle, so it must not end the process here. */
    private boolean tryWriteReport(Report report) {
        try {
            files.writeReport(name, report);
            return true;
        } catch (IOException e) {
            LOGGER.debug("cannot write the report", e);
            return false;
        }
    }
}
