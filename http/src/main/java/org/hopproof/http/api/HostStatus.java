package org.hopproof.http.api;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Asn;
import org.hopproof.leaks.LeakStatus;
import org.hopproof.leaks.aspa.AspaStatus;
import org.hopproof.log.client.LogView;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Fingerprint;
import org.hopproof.node.Host;
import org.hopproof.node.HostStatistics;
import org.hopproof.node.Node;
import org.hopproof.prover.ProverStatus;
import org.hopproof.prover.budget.BudgetReport;
import org.hopproof.transport.TransportStatus;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /status}. Every network of the host may read it, so it holds only totals and what the log publishes.
 *
 * @param problems why the host is not ready
 * @param warnings what needs attention although the host may be ready
 * @param tlsOnly whether the HTTP listener refuses plain HTTP
 * @param networkStates the number of networks in each prover state
 * @param budgetStates the number of networks in each budget state
 * @param cacheFailed whether the data directory lacks a record that is in effect
 * @param leakReportCount the present reports of other members
 */
public record HostStatus(
        boolean ready,
        List<String> problems,
        List<String> warnings,
        Fingerprint hostFingerprint,
        boolean tlsOnly,
        int networkCount,
        int stalledEventLoopCount,
        Log log,
        Map<String, Integer> networkStates,
        Map<String, Integer> budgetStates,
        TransportStatus transport,
        boolean cacheFailed,
        int leakReportCount,
        RouterSummary routers,
        AspaStatus aspa,
        LeakStatus leaks,
        HostStatistics statistics) {
    private static final int MAX_PROBLEM_COUNT = 10;

    /** The host's mirror of the log. {@code syncAgeMs} is null before the first sync. */
    public record Log(
            boolean usable,
            @Nullable Long syncAgeMs,
            long height,
            int listedAsnCount,
            int memberCount,
            int hostCount) {}

    static HostStatus read(Host host, NodeServices services, int stalledLoopCount, boolean tlsOnly) {
        LogView view = host.getMirror().getView();
        Directory directory = view.directory();
        Log log = new Log(
                view.isUsable(host.getClock()),
                view.isSynced() ? view.getAgeMillis(host.getClock()) : null,
                directory.getHeight(),
                directory.getSize(),
                directory.getMemberCount(),
                directory.getHostCount());
        List<String> problems = findProblems(host, stalledLoopCount);

        AspaStatus aspa = services.aspa().get();
        LeakStatus leaks = services.leaks().getStatus();
        Optional<String> cacheFailure = host.getProvers().findCacheFailure();
        TransportStatus transport = host.getTransportStatus();
        HostStatistics statistics = host.getStatistics();
        return new HostStatus(
                problems.isEmpty(),
                problems,
                new HostWarnings()
                        .addTransport(transport)
                        .addCache(cacheFailure.orElse(null))
                        .addFiles(host.getProvers().findFileFailure().orElse(null))
                        .addAspa(aspa)
                        .addLeaks(leaks)
                        .addVerifier(statistics.verifier())
                        .toList(),
                host.getIdentity().getFingerprint(),
                tlsOnly,
                host.getNodes().size(),
                stalledLoopCount,
                log,
                labelCounts(ProverStatus.State.values(), host.getProvers().countByState()),
                labelCounts(BudgetReport.Status.values(), host.getProvers().countBudgetsByStatus()),
                transport,
                cacheFailure.isPresent(),
                services.leaks().getReports().getReportCount(),
                RouterSummary.read(host, services.routers().get(), services.routerCounters()),
                aspa,
                leaks,
                statistics);
    }

    /** Returns why the host cannot both verify routes and answer for all its networks; empty when it is ready. */
    static List<String> findProblems(Host host, int stalledLoopCount) {
        LogView view = host.getMirror().getView();
        List<String> problems = new ArrayList<>();
        if (stalledLoopCount > 0) {
            problems.add(stalledLoopCount + " event loops have run no task for " + EventLoopMonitor.STALL_SECONDS
                    + " s; restart the node");
        }
        if (view.isSynced() && !view.isUsable(host.getClock())) {
            problems.add("the last sync with the log was " + view.getAgeMillis(host.getClock()) / 1000
                    + " s ago; verdicts are unknown (stale_log)");
        }
        for (Node node : host.getNodes()) {
            ProverStatus status = node.getProver().getStatus();
            boolean isStarting = view.isSynced() && status.state() == ProverStatus.State.STARTING;
            if ((isStarting || status.operatorAction() != null) && problems.size() < MAX_PROBLEM_COUNT) {
                problems.add(Asn.format(node.getAsn()) + ": " + (isStarting ? "starting" : status.operatorAction()));
            }
        }
        // A host that the log denies has no sync either; its networks' states above give that cause.
        if (problems.isEmpty() && !view.isSynced()) {
            problems.add("no sync with the log yet; check the replicas that the federation file names");
        }
        CompletableFuture<Void> started = host.whenReady();
        if (problems.isEmpty() && (!started.isDone() || started.isCompletedExceptionally())) {
            problems.add(
                    started.isDone() ? "the host failed to start" : "connecting to the other hosts, or warming up");
        }
        if (problems.isEmpty()
                && host.getRelayStatuses().stream().noneMatch(TransportStatus.RelayStatus::isConnected)) {
            problems.add("no relay is connected, so this host can neither ask nor answer; check the firewall, and that"
                    + " the federation lists each address in 'relays' of the node's configuration");
        }
        return problems;
    }

    private static <E extends Enum<E>> Map<String, Integer> labelCounts(E[] states, Map<E, Integer> counts) {
        Map<String, Integer> countsByLabel = new LinkedHashMap<>();
        Arrays.stream(states).forEach(state -> countsByLabel.put(Labels.format(state), counts.getOrDefault(state, 0)));
        return countsByLabel;
    }
}
