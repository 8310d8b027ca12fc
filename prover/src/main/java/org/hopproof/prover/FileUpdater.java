package org.hopproof.prover;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.log.directory.Admission;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.TaskGuard;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.migration.NetworkImport;
import org.hopproof.prover.migration.OldData;
import org.hopproof.prover.state.AccessFile;
import org.hopproof.prover.state.NetworkOrigin;
import org.hopproof.prover.state.StateStatus;
import org.hopproof.prover.state.StateView;
import org.hopproof.prover.state.States;
import org.hopproof.prover.state.WriterKey;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.state.proto.Writer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the {@link HostFiles} free of what the records have replaced. It runs one update at a time on a thread of its own, so a disk that hangs delays nothing else. Thread-safe. */
final class FileUpdater {
    private static final Logger LOGGER = LoggerFactory.getLogger(FileUpdater.class);
    private static final int TIMEOUT_SECONDS = 10;

    private final HostFiles files;
    private final WriterKey key;
    private final BudgetSettings limits;
    private final List<NetworkOrigin> origins;
    private final List<Prover> provers;
    private final AtomicBoolean isUpdateDue = new AtomicBoolean();
    private boolean isStopped;
    private boolean isUpdating;

    /** Completes when the last update has ended or timed out. */
    private CompletableFuture<@Nullable Void> lastUpdate = CompletableFuture.completedFuture(null);

    private volatile @Nullable String failure;
    private volatile boolean mayHaveRestoredLimits = true;

    /** {@code origins} and {@code provers} have one order. */
    FileUpdater(
            HostFiles files, WriterKey key, BudgetSettings limits, List<NetworkOrigin> origins, List<Prover> provers) {
        this.files = files;
        this.key = key;
        this.limits = limits;
        this.origins = origins;
        this.provers = provers;
    }

    void requestUpdate() {
        isUpdateDue.set(true);
    }

    /** Returns false once an update has found no restored limits. Until then a network's new status may end its own. */
    boolean mayHaveRestoredLimits() {
        return mayHaveRestoredLimits;
    }

    boolean isUpdateDue() {
        return isUpdateDue.get();
    }

    /** Starts an update if one is due and none runs. The result completes when the last one has ended or timed out. */
    synchronized CompletableFuture<@Nullable Void> startUpdate() {
        if (!isStopped && !isUpdating && isUpdateDue.getAndSet(false)) {
            isUpdating = true;
            CompletableFuture<@Nullable Void> update = new CompletableFuture<>();
            lastUpdate = update.completeOnTimeout(null, TIMEOUT_SECONDS, TimeUnit.SECONDS);
            TaskGuard.createThread("file-updater", () -> runUpdate(update)).start();
        }
        return lastUpdate;
    }

    private void runUpdate(CompletableFuture<@Nullable Void> update) {
        TaskGuard.guardTask(this::updateFiles).run();
        synchronized (this) {
            isUpdating = false;
        }
        update.complete(null);
    }

    /** Returns why the last update has failed or not ended, or nothing. */
    synchronized Optional<String> findFailure() {
        return isUpdating && lastUpdate.isDone()
                ? Optional.of("an update of the files in " + files.keyDirectory() + " has taken over " + TIMEOUT_SECONDS
                        + " s")
                : Optional.ofNullable(failure);
    }

    /** The next start repeats an update that has failed. */
    private void updateFiles() {
        failure = null;
        try {
            updateAccessFile();
            updateAdmissionFile();
            updateRestoredLimits();
        } catch (IOException | BadInputException e) {
            failure = "an update of the files in " + files.keyDirectory() + " has failed: " + e.getMessage();
            LOGGER.warn("Cannot update the files in {}: {}", files.keyDirectory(), e.getMessage());
        }
    }

    /** Each network ends its restore alone, since another may stay revoked for good. */
    private void updateRestoredLimits() throws IOException {
        mayHaveRestoredLimits = Files.exists(files.getRestoredLimitsFile());
        if (!mayHaveRestoredLimits) {
            return;
        }
        IntPredicate hasRestoredLimits = files.loadRestoredLimits();
        List<Integer> finishedAsns = provers.stream()
                .filter(prover ->
                        !hasRestoredLimits.test(prover.getAsn()) || hasLoggedLimits(prover) || hasLeft(prover))
                .map(Prover::getAsn)
                .toList();
        if (finishedAsns.size() == provers.size()) {
            Files.delete(files.getRestoredLimitsFile());
        } else if (finishedAsns.stream().anyMatch(hasRestoredLimits::test)) {
            files.saveRestoredLimits(finishedAsns);
        }
    }

    /** First records and the data of an earlier version hold keys that a later rotation should end. */
    private void updateAccessFile() throws IOException {
        Set<Integer> enrolledAsns =
                provers.stream().filter(this::isEnrolled).map(Prover::getAsn).collect(Collectors.toSet());
        if (OldData.exists(files.dataDirectory()) && !enrolledAsns.isEmpty()) {
            finishImports(enrolledAsns);
        }
        if (Files.exists(files.getAccessFile())) {
            AccessFile saved = AccessFile.load(files.getAccessFile());
            if (saved.networks().stream()
                    .anyMatch(network ->
                            network.firstRecord() != null && enrolledAsns.contains(Asn.fromLong(network.asn())))) {
                saved.withoutFirstRecords(enrolledAsns::contains).save(files.getAccessFile());
            }
        }
    }

    /** Adds each network that has a record to the access file, and archives the old files once no other needs them. */
    private void finishImports(Set<Integer> enrolledAsns) throws IOException {
        Map<Long, AccessFile.Network> entries = new TreeMap<>();
        if (Files.exists(files.getAccessFile())) {
            AccessFile.load(files.getAccessFile()).networks().forEach(entry -> entries.put(entry.asn(), entry));
        }
        boolean isComplete = true;
        for (int index = 0; index < origins.size(); index++) {
            NetworkOrigin origin = origins.get(index);
            if (enrolledAsns.contains(origin.asn()) || hasLeft(provers.get(index))) {
                entries.put(Asn.toLong(origin.asn()), AccessFile.Network.of(origin));
            } else if (origin instanceof NetworkImport) {
                isComplete = false;
            }
        }
        OldData.markPartlyImported(files.dataDirectory());
        AccessFile.createForHost(List.copyOf(entries.values())).save(files.getAccessFile());
        if (isComplete) {
            OldData.moveAside(files.dataDirectory(), files.getIdentityFile());
        }
    }

    /** Returns whether the log has a record of the network that does not list this host. */
    private static boolean hasLeft(Prover prover) {
        return prover.getView().status() == StateStatus.REMOVED;
    }

    private boolean hasLoggedLimits(Prover prover) {
        StateView view = prover.getView();
        NetworkState record = view.cached();
        Writer listed = record == null ? null : States.findWriter(record, key.getFingerprint());
        return (view.status() == StateStatus.READY || view.status() == StateStatus.NO_POLICY)
                && listed != null
                && listed.getConfiguredLimits().equals(States.toLimits(limits));
    }

    /** Returns whether the cached record lists this host under its own key. */
    private boolean isEnrolled(Prover prover) {
        NetworkState record = prover.getView().cached();
        return record != null && key.isListed(record);
    }

    /**
     * After a revocation the operator sends the admission request again, and retired keys in it would let a removed host
     * sign. A host of one network gets a missing file.
     */
    private void updateAdmissionFile() throws IOException {
        Path file = files.getAdmissionFile();
        Admission saved = Files.exists(file) ? Admission.load(file) : null;
        for (Prover prover : provers) {
            List<NetworkKeys> keys = prover.trees.listKeys();
            if ((saved == null ? provers.size() == 1 : saved.asn() == prover.getAsn())
                    && prover.getView().cached() != null
                    && (saved == null || !Arrays.equals(keys.get(0).getSigningKey(), saved.signingKey()))) {
                keys.get(0).createAdmission(prover.getAsn()).save(file);
            }
        }
    }

    /** Waits for an update in progress, until its timeout. */
    void stop() {
        synchronized (this) {
            isStopped = true;
        }
        startUpdate().join();
    }
}
