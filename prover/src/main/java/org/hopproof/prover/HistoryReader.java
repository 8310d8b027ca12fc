package org.hopproof.prover;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.BadInputException;
import org.hopproof.log.client.LogClient;
import org.hopproof.log.client.MissingBlockException;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.HistoryReplay;
import org.hopproof.log.directory.NetworkHistory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the log's blocks when a network needs more than the directory holds. One pass serves all networks of the host.
 * Confined to the committer's thread; never blocks.
 */
final class HistoryReader {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryReader.class);
    private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MISSING_BLOCK_RETRY_DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final LogClient client;
    private final Set<Integer> asns;
    private Map<Integer, NetworkHistory> histories = Map.of();
    private @Nullable HistoryReplay replay;
    private @Nullable CompletableFuture<List<Block>> response;
    private long failureNanos;
    private boolean isBlockMissing;
    private String lastFailure = "";

    HistoryReader(LogClient client, Set<Integer> asns) {
        this.client = client;
        this.asns = asns;
    }

    /** Returns the history of the network's present admission. If that is not read yet, starts to and returns null. */
    @Nullable
    NetworkHistory pollHistory(LoggedNetwork logged, Round round) {
        return pollHistory(logged, round, 0);
    }

    /** Like {@link #pollHistory(LoggedNetwork, Round)}, for a history that reaches {@code minFence}. */
    @Nullable
    NetworkHistory pollHistory(LoggedNetwork logged, Round round, int minFence) {
        NetworkHistory history = histories.get(logged.directory().getAsn(logged.index()));
        if (history != null
                && history.admissionRevision() == logged.getAdmissionRevision()
                && history.fence() >= minFence) {
            return history;
        }
        if (replay == null && (!isBlockMissing || round.nowNanos() - failureNanos >= MISSING_BLOCK_RETRY_DELAY_NANOS)) {
            replay = new HistoryReplay(round.directory(), asns);
            requestBlocks(replay, round);
        }
        return null;
    }

    /** Returns whether the last pass ended at a block that every replica lacks. */
    boolean isBlockMissing() {
        return isBlockMissing;
    }

    boolean hasResponse() {
        return response != null && response.isDone();
    }

    /** Applies the blocks that have arrived, and requests the next. Returns whether that has ended a pass. */
    boolean advanceReplay(Round round) {
        HistoryReplay running = replay;
        if (running == null) {
            return false;
        }
        if (response == null && round.nowNanos() - failureNanos >= RETRY_DELAY_NANOS) {
            requestBlocks(running, round);
        }
        if (!hasResponse()) {
            return false;
        }
        try {
            running.applyBlocks(Objects.requireNonNull(response).join());
        } catch (CompletionException e) {
            recordFailure(Objects.requireNonNullElse(e.getCause(), e), round);
            if (e.getCause() instanceof MissingBlockException) {
                isBlockMissing = true;
                replay = null;
            }
            return replay == null;
        } catch (BadInputException e) {
            replay = new HistoryReplay(round.directory(), asns);
            recordFailure(e, round);
            return false;
        }
        if (!running.isComplete()) {
            requestBlocks(running, round);
            return false;
        }
        histories = running.collectHistories();
        replay = null;
        response = null;
        isBlockMissing = false;
        lastFailure = "";
        return true;
    }

    private void requestBlocks(HistoryReplay running, Round round) {
        response = client.readBlocks(running.getNextHeight());
        response.whenComplete((blocks, failure) -> round.wakeUp().run());
    }

    private void recordFailure(Throwable failure, Round round) {
        response = null;
        failureNanos = round.nowNanos();
        if (!lastFailure.equals(failure.getMessage())) {
            lastFailure = String.valueOf(failure.getMessage());
            LOGGER.warn("reading the log's history failed: {}", lastFailure);
        }
    }
}
