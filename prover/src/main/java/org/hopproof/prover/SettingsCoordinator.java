package org.hopproof.prover;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.directory.Directory;
import org.hopproof.prover.budget.BudgetGroup;
import org.hopproof.prover.budget.HostCheckpoint;
import org.hopproof.prover.replication.Partner;
import org.hopproof.prover.replication.SharedSettings;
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

    /**
     * What the log held at the start.
     *
     * @param isNewHost whether it lacked this host
     * @param hostGeneration that of this host, or 0
     * @param movedGenerations by ASN, the latest among the former hosts of each network that moves here
     */
    record LoggedGenerations(boolean isNewHost, long hostGeneration, Map<Integer, Long> movedGenerations) {}

    private final LogMirror mirror;
    private final List<Prover> provers;
    private volatile @Nullable SharedSettings settings;
    private volatile LoggedGenerations logged = new LoggedGenerations(true, 0, Map.of());
    private volatile long startGeneration;
    private @Nullable BudgetGroup budgets;
    private long requestedGeneration;
    private volatile CompletableFuture<Void> lastCheckpoint = CompletableFuture.completedFuture(null);

    SettingsCoordinator(LogMirror mirror, List<Prover> provers) {
        this.mirror = mirror;
        this.provers = provers;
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

    void setBudgets(BudgetGroup newBudgets, LoggedGenerations generations) {
        SharedSettings known;
        synchronized (this) {
            budgets = newBudgets;
            logged = generations;
            startGeneration =
                    generations.movedGenerations().values().stream().reduce(generations.hostGeneration(), Math::max);
            requestedGeneration = generations.hostGeneration();
            known = settings;
        }
        if (known != null) {
            startCheckpoints(known);
        }
    }

    private void startCheckpoints(SharedSettings known) {
        List<Integer> lostAsns = provers.stream()
                .map(Prover::getAsn)
                .filter(asn -> known.getGeneration() < logged.hostGeneration()
                        || known.getMovedGeneration(asn, logged.isNewHost())
                                < logged.movedGenerations().getOrDefault(asn, 0L))
                .toList();
        if (!lostAsns.isEmpty()) {
            LOGGER.warn("the enforcement settings are older than the log records, so no route is rejected until another"
                    + " host restores them, or the operator runs 'hopproof enforcement mode'");
        }
        if (!lostAsns.isEmpty() || known.getGeneration() < startGeneration) {
            try {
                known.markLost(lostAsns, startGeneration);
            } catch (IOException e) {
                LOGGER.warn("cannot save the enforcement settings: {}", e.getMessage());
            }
        }
        known.addListener(asn -> requestCheckpoint());
        requestCheckpoint();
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

    /** Completes once the settings include those of every host of the network that responds. */
    public CompletableFuture<Void> fetchSettings(Prover prover) {
        return CompletableFuture.allOf(
                prover.getPartners().stream().map(this::fetchSettings).toArray(CompletableFuture<?>[]::new));
    }

    CompletableFuture<?> fetchSettings(Partner partner) {
        SharedSettings known = settings;
        return known == null
                ? CompletableFuture.completedFuture(null)
                : partner.fetchSettings(known).handle((unused, failure) -> null);
    }

    /** Makes this host date its next change after every change that the network's hosts have logged. It blocks briefly. */
    public void prepareChange(Prover prover) {
        SharedSettings known = settings;
        if (known != null && prover.hasPartners()) {
            mirror.syncNow()
                    .orTimeout(LOG_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                    .handle((view, failure) -> view)
                    .join();
            known.observeGeneration(
                    findLatestGeneration(prover, mirror.getView().directory()));
        }
    }

    private static long findLatestGeneration(Prover prover, Directory directory) {
        return prover.getPartners().stream()
                .mapToInt(partner -> directory.findHostIndex(partner.getHost().fingerprint()))
                .mapToLong(
                        hostIndex -> HostCheckpoint.read(directory, hostIndex).settingsGeneration())
                .max()
                .orElse(0);
    }

    /** Completes once the log holds the present generation, or has not taken it in time; it is then appended later. */
    public CompletableFuture<Void> whenLogged() {
        return lastCheckpoint.copy().completeOnTimeout(null, LOG_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }
}
