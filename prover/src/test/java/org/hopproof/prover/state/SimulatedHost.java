package org.hopproof.prover.state;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.hopproof.log.client.LogView;
import org.hopproof.log.register.RegisterQuery;
import org.hopproof.log.register.RegisterSync;
import org.hopproof.log.register.Transaction;
import org.hopproof.log.register.TransactionOutcome;
import org.hopproof.net.Clock;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.budget.SharedLimiter;

/** A machine with a disk and clocks, which drives a {@link StateSynchronizer} over an unreliable network. */
final class SimulatedHost implements Clock {
    private static final int REQUEST_TIMEOUT_MILLIS = 3000;

    final WriterKey key;

    /** Every content that the cache has had, from an empty one to the present one. */
    final List<byte[]> diskHistory = new ArrayList<>();

    /** The subjects for which the running process has admitted a charge or a disclosure. */
    final Set<Integer> chargedSubjects = new HashSet<>();

    final Set<Integer> disclosedSubjects = new HashSet<>();

    boolean isPartitioned;
    boolean hasHadOldDisk;
    long wallOffsetMillis;

    /** The following are null while no process runs. */
    StateSynchronizer synchronizer;

    SharedLimiter limiter;
    StateView view;

    private final Simulation simulation;
    private final NetworkOrigin origin;
    private final BudgetSettings limits;
    private long monotonicOffsetNanos;
    private Transaction lateCopy;
    private boolean isSyncing;
    private long nextSyncMillis;

    /** {@code limits} are null for a command, which has no cache. */
    SimulatedHost(Simulation simulation, WriterKey key, NetworkOrigin origin, BudgetSettings limits) {
        this.simulation = simulation;
        this.key = key;
        this.origin = origin;
        this.limits = limits;
        diskHistory.add(null);
    }

    Fingerprint getFingerprint() {
        return key.getFingerprint();
    }

    @Override
    public long getMonotonicNanos() {
        return monotonicOffsetNanos + TimeUnit.MILLISECONDS.toNanos(simulation.events.getNowMillis());
    }

    @Override
    public long getWallMillis() {
        return Simulation.START_WALL_MILLIS + wallOffsetMillis + simulation.events.getNowMillis();
    }

    byte[] readDisk() {
        return diskHistory.get(diskHistory.size() - 1);
    }

    void startProcess() {
        stopProcess();
        monotonicOffsetNanos = simulation.random.nextLong();
        StateSynchronizer started = new StateSynchronizer(
                new LocalWriter(simulation.federation, key, limits, HashScheme.CURRENT, this, simulation.random),
                origin,
                readDisk() == null ? null : new StateCache.Entry(readDisk(), 0),
                this::applyView);
        synchronizer = started;
        limiter = new SharedLimiter(getFingerprint(), started::submitChange, timeout -> schedule(1000, timeout));
        pollPeriodically();
    }

    void stopProcess() {
        if (synchronizer != null) {
            simulation.checker.recordCrash(this);
        }
        synchronizer = null;
        limiter = null;
        view = null;
        isSyncing = false;
        chargedSubjects.clear();
        disclosedSubjects.clear();
    }

    private void applyView(StateView newView) {
        view = newView;
        simulation.checker.checkView(this, newView);
        if (newView.cached() != null) {
            limiter.applyRecord(newView.cached(), newView.ledgerMillis());
        }
    }

    /** Runs {@code action} later unless the process has stopped, and then lets the process continue. */
    private void schedule(long delayMillis, Runnable action) {
        StateSynchronizer process = synchronizer;
        simulation.events.schedule(delayMillis, () -> {
            if (synchronizer == process) {
                action.run();
                pollSynchronizer();
            }
        });
    }

    private void pollPeriodically() {
        schedule(simulation.random.nextInt(100, 700), this::pollPeriodically);
    }

    void pollSynchronizer() {
        WriteDraft draft = synchronizer == null ? null : synchronizer.pollDraft();
        if (draft != null) {
            draft.planWrite();
            InvariantChecker.PlanInputs planned = new InvariantChecker.PlanInputs(
                    getWallMillis(), view.cached(), view.logView().directory());
            schedule(simulation.drawDelayMillis(), () -> sendWrite(synchronizer.finishDraft(draft), planned));
        }
        if (synchronizer != null
                && !isSyncing
                && (synchronizer.needsSync() || simulation.events.getNowMillis() >= nextSyncMillis)) {
            sendSync();
        }
    }

    private void sendWrite(StateWrite write, InvariantChecker.PlanInputs planned) {
        if (write == null) {
            return;
        }
        if (write.awaitsBundle() && simulation.drawFault(10)) {
            schedule(250, () -> synchronizer.cancelWrite(write, "no relay has taken the bundle"));
            return;
        }
        simulation.checker.recordWrite(write, planned);
        if (lateCopy != null && simulation.random.nextBoolean()) {
            // The worst time for it: the host has already made its next write.
            simulation.applyTransaction(this, lateCopy);
        }
        if (!isPartitioned && simulation.drawFault(15)) {
            // A copy that a retry inside the client, or a slow replica, has left behind.
            simulation.events.schedule(
                    simulation.random.nextInt(simulation.random.nextBoolean() ? 300 : 60_000),
                    () -> simulation.applyTransaction(this, write.getTransaction()));
        }
        lateCopy = simulation.drawFault(50) ? write.getTransaction() : null;
        if (isPartitioned || simulation.drawFault(10)) {
            schedule(REQUEST_TIMEOUT_MILLIS, () -> synchronizer.handleFailure(write, "timeout"));
            return;
        }
        if (simulation.drawFault(5)) {
            schedule(
                    10,
                    () -> synchronizer.handleOutcome(
                            write, new TransactionOutcome(TransactionOutcome.Status.LIMITED, "too many writes")));
            return;
        }
        StateSynchronizer process = synchronizer;
        simulation.events.schedule(simulation.drawDelayMillis(), () -> {
            TransactionOutcome outcome = simulation.applyTransaction(this, write.getTransaction());
            if (synchronizer == process && simulation.drawFault(10)) {
                schedule(REQUEST_TIMEOUT_MILLIS, () -> synchronizer.handleFailure(write, "timeout"));
            } else if (synchronizer == process) {
                schedule(simulation.drawDelayMillis(), () -> synchronizer.handleOutcome(write, outcome));
            }
        });
    }

    private void sendSync() {
        isSyncing = true;
        RegisterQuery query = synchronizer.beginSync();
        long sendNanos = getMonotonicNanos();
        long sendMillis = getWallMillis();
        if (isPartitioned || simulation.drawFault(5)) {
            schedule(REQUEST_TIMEOUT_MILLIS, this::finishSync);
            return;
        }
        schedule(simulation.drawDelayMillis(), () -> {
            RegisterSync sync = simulation.log.sync(getFingerprint(), List.of(query));
            schedule(simulation.drawDelayMillis(), () -> {
                byte[] ciphertext = synchronizer.handleSync(
                        new LogView(sync.directory(), sendNanos, sendMillis),
                        sync.changes().get(query.asn()));
                if (ciphertext != null && limits != null) {
                    saveCiphertext(ciphertext);
                }
                if (synchronizer != null) {
                    synchronizer.publishView();
                    synchronizer.deliverResults();
                    finishSync();
                }
            });
        });
    }

    /** The process may crash before or after the save. */
    private void saveCiphertext(byte[] ciphertext) {
        boolean crashes = simulation.drawFault(2);
        if (!crashes || simulation.random.nextBoolean()) {
            simulation.checker.checkSave(this, ciphertext);
            diskHistory.add(ciphertext);
        }
        if (crashes) {
            stopProcess();
            simulation.events.schedule(simulation.random.nextInt(5000), this::startProcess);
        }
    }

    private void finishSync() {
        isSyncing = false;
        nextSyncMillis = simulation.events.getNowMillis() + simulation.random.nextInt(200, 5000);
    }
}
