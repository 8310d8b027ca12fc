package org.hopproof.prover;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.client.LogView;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.hopproof.prover.budget.BudgetGroup;
import org.hopproof.prover.budget.HostCheckpoint;
import org.hopproof.prover.replication.Partner;
import org.hopproof.prover.replication.PartnerTable;
import org.hopproof.prover.replication.SharedSettings;
import org.hopproof.prover.store.StoredNetwork;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ties a host's {@link SharedSettings} to the log and to the other hosts. A change must also work without either, so
 * each wait is short, and no future of this class fails. Thread-safe.
 */
public final class SettingsCoordinator {
    private static final Logger LOGGER = LoggerFactory.getLogger(SettingsCoordinator.class);
    private static final long LOG_TIMEOUT_MILLIS = 1000;

    private final LogMirror mirror;
    private final List<Prover> provers;
    private final PartnerTable partnerTable;

    /** The logged generation of each other host at the last sync. */
    private final Map<Fingerprint, Long> syncedGenerations = new ConcurrentHashMap<>();

    private final Map<Fingerprint, Long> warnedGenerations = new ConcurrentHashMap<>();
    private volatile @Nullable SharedSettings settings;

    /** What the log held at the start for the hosts of each network. */
    private volatile Map<Integer, Map<Fingerprint, Long>> startGenerations = Map.of();

    /** The networks whose settings no generation in the log can confirm. */
    private volatile List<Integer> unverifiableAsns = List.of();

    private volatile List<StoredNetwork> movingNetworks = List.of();
    private volatile long ownStartGeneration;

    /** The latest of this host and of those that it replaces. */
    private volatile long startGeneration;

    private volatile boolean isStarted;
    private @Nullable BudgetGroup budgets;
    private long requestedGeneration;
    private volatile CompletableFuture<Void> lastCheckpoint = CompletableFuture.completedFuture(null);

    SettingsCoordinator(LogMirror mirror, List<Prover> provers, PartnerTable partnerTable) {
        this.mirror = mirror;
        this.provers = provers;
        this.partnerTable = partnerTable;
    }

    /** Call it once, before or after {@link #setBudgets}. */
    void setSettings(SharedSettings newSettings) {
        synchronized (this) {
            settings = newSettings;
            if (budgets == null) {
                return;
            }
        }
        startCheckpoints(newSettings);
    }

    /**
     * @param movingAsns the networks that this host is about to take over from their hosts in {@code directory}
     * @param revokedAsns those that it is about to take over from hosts that a revocation has erased
     * @param minGeneration at least that of those hosts
     */
    void setBudgets(
            BudgetGroup newBudgets,
            Directory directory,
            List<Integer> movingAsns,
            List<Integer> revokedAsns,
            long minGeneration) {
        SharedSettings known;
        synchronized (this) {
            budgets = newBudgets;
            Set<Integer> moving = Set.copyOf(movingAsns);
            unverifiableAsns = Stream.concat(
                            revokedAsns.stream(),
                            provers.stream()
                                    .map(Prover::getNetwork)
                                    .filter(network -> moving.contains(network.asn())
                                            || network.inSyncSet().isRestored())
                                    .filter(network -> mayHaveLegacyPartner(network, directory))
                                    .map(StoredNetwork::asn))
                    .toList();
            movingNetworks = provers.stream()
                    .map(Prover::getNetwork)
                    .filter(network -> moving.contains(network.asn()))
                    .toList();
            startGenerations = provers.stream()
                    .collect(Collectors.toMap(Prover::getAsn, prover -> readGenerations(prover, directory)));
            partnerTable
                    .getPartners()
                    .forEach(partner -> syncedGenerations.put(partner.getHost().fingerprint(), 0L));
            ownStartGeneration = readGeneration(partnerTable.getLocalFingerprint(), directory);
            requestedGeneration = ownStartGeneration;
            startGeneration = movingAsns.stream()
                    .flatMap(asn -> startGenerations.getOrDefault(asn, Map.of()).values().stream())
                    .reduce(Math.max(requestedGeneration, minGeneration), Math::max);
            known = settings;
        }
        if (known != null) {
            startCheckpoints(known);
        }
    }

    /** Returns whether another host of {@code network} may run version 0.3.0, whose changes the log does not show. */
    private static boolean mayHaveLegacyPartner(StoredNetwork network, Directory directory) {
        LoggedNetwork logged = LoggedNetwork.find(directory, network.asn());
        // Another host may have removed the backup's host since, and then be the only one in the log.
        boolean mayBeRemoved = network.secrets().hosts().size() > 1 && logged != null && logged.isOutdated(network);
        return !network.history().hasCurrentPartners()
                && (mayBeRemoved
                        || BudgetOpener.listHosts(directory, network.asn()).size() > 1);
    }

    /** Reads those of the network's hosts in the log, and in the store, which may list one that was removed since. */
    private static Map<Fingerprint, Long> readGenerations(Prover prover, Directory directory) {
        return Stream.concat(
                        BudgetOpener.listHosts(directory, prover.getAsn()).stream(),
                        prover.getNetwork().secrets().hosts().stream().map(HostRecord::fingerprint))
                .distinct()
                .collect(Collectors.toMap(host -> host, host -> readGeneration(host, directory)));
    }

    private static long readGeneration(Fingerprint host, Directory directory) {
        return HostCheckpoint.read(directory, directory.findHostIndex(host)).settingsGeneration();
    }

    private void startCheckpoints(SharedSettings known) {
        try {
            known.start(partnerTable.getLocalFingerprint(), startGenerations, ownStartGeneration, startGeneration);
        } catch (IOException e) {
            LOGGER.warn("cannot save the enforcement settings: {}", e.getMessage());
        }
        if (!unverifiableAsns.isEmpty()) {
            try {
                known.markLost(unverifiableAsns);
            } catch (IOException e) {
                LOGGER.warn("cannot save that the enforcement settings may be outdated: {}", e.getMessage());
            }
        }
        isStarted = true;
        if (provers.stream().anyMatch(prover -> !prover.hasPartners() && known.isLost(prover.getAsn()))) {
            warnOfLoss();
        }
        known.addListener(asn -> requestCheckpoint());
        requestCheckpoint();
    }

    /** Returns the networks that the log bound to other hosts at the start and that move here, as they were stored then. */
    List<StoredNetwork> getMovingNetworks() {
        return movingNetworks;
    }

    private static void warnOfLoss() {
        LOGGER.warn("the enforcement settings are older than the log records, so within 25 s no route is rejected"
                + " until another host restores them, or the operator then runs 'hopproof enforcement mode'");
    }

    private synchronized void requestCheckpoint() {
        long generation = getGeneration();
        if (budgets != null && generation > requestedGeneration) {
            requestedGeneration = generation;
            lastCheckpoint = budgets.repeatCheckpoint();
        }
    }

    /** Returns the generation for the host's next checkpoint. */
    long getGeneration() {
        SharedSettings known = settings;
        return Math.max(startGeneration, known == null ? 0 : known.getGeneration());
    }

    /** Returns whether every other host of the network has saved its settings. */
    boolean isReplicated(Prover prover) {
        SharedSettings known = settings;
        return known == null
                || prover.getPartners().stream().allMatch(partner -> known.isConfirmed(prover.getAsn(), partner));
    }

    /**
     * Fetches from each host whose new generation in {@code view} the settings lack, and renews the lease of the networks
     * that lack none. Call it after each sync.
     */
    void handleSync(LogView view) {
        Directory directory = view.directory();
        SharedSettings known = settings;
        if (known == null || !isStarted) {
            return;
        }
        List<Partner> partners = partnerTable.getPartners();
        for (Fingerprint host : List.copyOf(syncedGenerations.keySet())) {
            if (partners.stream()
                    .noneMatch(partner -> partner.getHost().fingerprint().equals(host))) {
                // A disk from before the removed host was added would not compare itself with that host.
                syncedGenerations.remove(host);
                known.raiseGeneration(readGeneration(host, directory));
                requestCheckpoint();
            }
        }
        for (Partner partner : partners) {
            Fingerprint host = partner.getHost().fingerprint();
            Long generation = readGeneration(host, directory);
            if (!generation.equals(syncedGenerations.put(host, generation))
                    && !findBehindAsns(partner, generation).isEmpty()) {
                CompletableFuture<?> unused = fetchSettings(partner);
            }
        }
        for (Prover prover : provers) {
            if (prover.hasPartners() && includesSyncedGenerations(known, prover)) {
                known.renewLease(prover.getAsn(), view);
            }
        }
    }

    private boolean includesSyncedGenerations(SharedSettings known, Prover prover) {
        return prover.getPartners().stream()
                .map(partner -> partner.getHost().fingerprint())
                .allMatch(host -> known.includesGeneration(
                        prover.getAsn(), host, syncedGenerations.getOrDefault(host, Long.MAX_VALUE)));
    }

    /** Follows a change that {@code formerHost} has made while network {@code asn} moves here. */
    void followFormerHost(int asn, Fingerprint formerHost, long generation) {
        startGeneration = Math.max(startGeneration, generation);
        SharedSettings known = settings;
        if (known != null && isStarted) {
            known.revokeLease(asn);
            known.requireGeneration(asn, formerHost, generation);
            known.raiseGeneration(generation);
        }
    }

    /** Returns the networks whose settings lack what {@code partner} had at {@code generation}. */
    private List<Integer> findBehindAsns(Partner partner, long generation) {
        SharedSettings known = settings;
        return known == null || !isStarted
                ? List.of()
                : provers.stream()
                        .filter(prover -> prover.getPartners().contains(partner))
                        .map(Prover::getAsn)
                        .filter(asn ->
                                !known.includesGeneration(asn, partner.getHost().fingerprint(), generation))
                        .toList();
    }

    /** Completes once the settings include those of every host of the network that responds. */
    public CompletableFuture<Void> fetchSettings(Prover prover) {
        return CompletableFuture.allOf(
                prover.getPartners().stream().map(this::fetchSettings).toArray(CompletableFuture<?>[]::new));
    }

    /** Completes once the settings include what the log shows of {@code partner}, or are known to be behind. */
    CompletableFuture<?> fetchSettings(Partner partner) {
        SharedSettings known = settings;
        if (known == null) {
            return CompletableFuture.completedFuture(null);
        }
        Fingerprint host = partner.getHost().fingerprint();
        long generation = readGeneration(host, mirror.getView().directory());
        List<Integer> behindAsns = findBehindAsns(partner, generation);
        return partner.fetchSettings(known).handle((unused, failure) -> {
            behindAsns.forEach(asn -> known.requireGeneration(asn, host, generation));
            if (behindAsns.stream().anyMatch(asn -> !known.includesGeneration(asn, host, generation))
                    && !Objects.equals(warnedGenerations.put(host, generation), generation)) {
                warnOfLoss();
            }
            return null;
        });
    }

    /**
     * Makes this host date its next change after every change on the network's other hosts, and decides whether it lacks
     * one, so that a mode that the operator sets next on lost settings stays in effect. It blocks briefly.
     */
    public void prepareChange(Prover prover) {
        SharedSettings known = settings;
        if (known == null || !prover.hasPartners()) {
            return;
        }
        waitBriefly(mirror.syncNow());
        Directory directory = mirror.getView().directory();
        for (Partner partner : prover.getPartners()) {
            Fingerprint host = partner.getHost().fingerprint();
            long generation = readGeneration(host, directory);
            if (!known.includesGeneration(prover.getAsn(), host, generation)) {
                waitBriefly(fetchSettings(partner));
                known.requireGeneration(prover.getAsn(), host, generation);
            }
            known.observeGeneration(generation);
            known.observeClock(host);
        }
    }

    private static void waitBriefly(CompletableFuture<?> future) {
        future.handle((result, failure) -> null)
                .completeOnTimeout(null, LOG_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .join();
    }

    /** Completes once the log holds the present generation, or has not taken it in time; it is then appended later. */
    public CompletableFuture<Void> whenLogged() {
        return lastCheckpoint.copy().completeOnTimeout(null, LOG_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }
}
