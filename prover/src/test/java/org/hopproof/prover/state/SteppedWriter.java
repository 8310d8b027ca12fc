package org.hopproof.prover.state;

import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.hopproof.log.client.LogView;
import org.hopproof.log.register.RegisterLog;
import org.hopproof.log.register.RegisterSync;
import org.hopproof.log.register.TransactionOutcome;
import org.hopproof.net.Clock;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.proto.NetworkState;

/** A {@link StateSynchronizer} that a test advances step by step, with its own clock and a reliable network. */
public final class SteppedWriter implements Clock {
    public final WriterKey key;
    public final StateSynchronizer synchronizer;
    public StateView view;
    public Consumer<StateView> listener = view -> {};

    /** A step of the wall clock alone. */
    public long wallOffsetMillis;

    private final RegisterLog log;
    private long elapsedMillis;

    /** {@code limits} are null for a command. */
    public SteppedWriter(RegisterLog log, WriterKey key, NetworkOrigin origin, BudgetSettings limits) {
        this.log = log;
        this.key = key;
        LocalWriter writer = new LocalWriter(
                log.getState().directory().getFederation(), key, limits, HashScheme.CURRENT, this, new SecureRandom());
        synchronizer = new StateSynchronizer(writer, origin, null, newView -> {
            view = newView;
            listener.accept(newView);
        });
    }

    @Override
    public long getMonotonicNanos() {
        return TimeUnit.MILLISECONDS.toNanos(elapsedMillis);
    }

    @Override
    public long getWallMillis() {
        return Simulation.START_WALL_MILLIS + elapsedMillis + wallOffsetMillis;
    }

    public void advanceTime(long millis) {
        elapsedMillis += millis;
    }

    public void syncLog() {
        RegisterSync sync = log.sync(key.getFingerprint(), List.of(synchronizer.beginSync()));
        synchronizer.handleSync(
                new LogView(sync.directory(), getMonotonicNanos(), getWallMillis()),
                sync.changes().get(synchronizer.getAsn()));
        synchronizer.publishView();
        synchronizer.deliverResults();
    }

    /** Returns the next write without sending it, or null. */
    public StateWrite planWrite() {
        WriteDraft draft = synchronizer.pollDraft();
        if (draft == null) {
            return null;
        }
        draft.planWrite();
        return synchronizer.finishDraft(draft);
    }

    public TransactionOutcome sendWrite(StateWrite write) {
        TransactionOutcome outcome = log.submit(key.getFingerprint(), write.getTransaction());
        synchronizer.handleOutcome(write, outcome);
        return outcome;
    }

    /** Syncs and writes until the writer has nothing more to do now, and returns its status. */
    public StateStatus runUntilIdle() {
        for (int round = 0; round < 10; round++) {
            syncLog();
            StateWrite write = planWrite();
            if (write != null) {
                sendWrite(write);
            } else if (!synchronizer.needsSync()) {
                return view.status();
            }
        }
        throw new AssertionError("the writer is still busy after 10 rounds");
    }

    /** Throws the cause, inside a {@link java.util.concurrent.CompletionException}, if the change fails. */
    public Change.Receipt applyChange(Change change) {
        CompletableFuture<Change.Receipt> result = synchronizer.submitChange(change);
        runUntilIdle();
        if (!result.isDone()) {
            throw new AssertionError("the change has no result: " + view.describeStatus());
        }
        return result.join();
    }

    public NetworkState getState() {
        return view.cached();
    }
}
