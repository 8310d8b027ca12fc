package org.hopproof.promises.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.hopproof.promises.history.Event.Change;
import org.hopproof.promises.history.Event.PolicyRead;
import org.hopproof.promises.history.Topology.Network;

/** What one network's changes and policy reads say about its epochs. */
final class PolicyHistory {
    static final long FRESHNESS_MS = 30_000;
    static final long LOG_TIMEOUT_MS = 25_000;

    final Network network;
    final List<Change> changes;
    final List<PolicyRead> reads;
    final NavigableMap<Integer, PolicyRead> readsByEpoch = new TreeMap<>();
    final EpochBound acknowledgedEpochs = new EpochBound(1);

    /** Times and epochs are negated, which gives the lowest epoch that a later change created. */
    private final EpochBound laterEpochs;

    private final Map<Integer, Set<Set<Integer>>> providersByEpoch = new HashMap<>();

    PolicyHistory(Network network, List<Change> changes, List<PolicyRead> reads) {
        this.network = network;
        this.changes = changes;
        this.reads = reads;
        reads.forEach(read -> readsByEpoch.putIfAbsent(read.epoch(), read));
        laterEpochs = new EpochBound(readsByEpoch.isEmpty() ? -1 : -readsByEpoch.lastKey() - 1);
        for (Change change : changes) {
            if (change.wasAcknowledged()) {
                acknowledgedEpochs.addEpoch(change.receivedMs(), change.epoch());
                if (change.changesCommitment()) {
                    laterEpochs.addEpoch(-change.sentMs(), -change.epoch());
                }
            }
        }
    }

    /** Returns the highest epoch that can have existed at {@code timeMs}. */
    int getMaxEpoch(long timeMs) {
        return -laterEpochs.getEpochBefore(-timeMs) - 1;
    }

    /** Returns the lowest epoch that P4 allows at {@code timeMs}. */
    int getMinEpoch(long timeMs) {
        return acknowledgedEpochs.getEpochBefore(timeMs - FRESHNESS_MS);
    }

    /** Returns the epoch's providers if a host showed them, and otherwise each list that the epoch can have had. */
    Set<Set<Integer>> getPossibleProviders(int epoch) {
        return providersByEpoch.computeIfAbsent(epoch, this::findPossibleProviders);
    }

    private Set<Set<Integer>> findPossibleProviders(int epoch) {
        Map.Entry<Integer, PolicyRead> earlier = readsByEpoch.floorEntry(epoch);
        Map.Entry<Integer, PolicyRead> later = readsByEpoch.ceilingEntry(epoch);
        Set<Set<Integer>> candidates = new HashSet<>();
        candidates.add(
                earlier == null
                        ? network.getProviders(true)
                        : earlier.getValue().providers());
        for (Change change : changes) {
            if (change.providers() != null
                    && (earlier == null || !earlier.getValue().peers().contains(change.marker()))
                    && (later == null || later.getValue().peers().contains(change.marker()))) {
                candidates.add(change.providers());
            }
        }
        return candidates;
    }

    Set<Set<Integer>> getFreshProviders(long timeMs) {
        Set<Set<Integer>> candidates = new HashSet<>();
        for (int epoch = getMinEpoch(timeMs); epoch <= getMaxEpoch(timeMs); epoch++) {
            candidates.addAll(getPossibleProviders(epoch));
        }
        return candidates;
    }
}
