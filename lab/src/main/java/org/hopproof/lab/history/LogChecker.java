package org.hopproof.lab.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks the reads of the log against P3. A read must show each epoch that was acknowledged, or shown by another read,
 * before it was sent. It must show no epoch that nobody submitted, and the same root as every other read.
 */
final class LogChecker {
    /** The time from which every read must show {@code epoch} or a later one. */
    private record Observation(int timeMillis, long asn, int epoch, String source) {}

    private record EpochKey(long asn, int epoch) {}

    private LogChecker() {}

    static void checkReads(History history, Commitments commitments, Violations violations) {
        List<Event.LogRead> reads = history.getEvents(Event.LogRead.class);
        List<Observation> observations = new ArrayList<>();
        history.topology()
                .getMemberPolicies()
                .forEach(policy ->
                        observations.add(new Observation(-1, Integer.toUnsignedLong(policy.asn()), 1, "committed")));
        for (Event.Commit commit : history.getEvents(Event.Commit.class)) {
            observations.add(new Observation(commit.receivedMillis(), commit.asn(), commit.epoch(), "acknowledged"));
        }
        Map<EpochKey, String> roots = new HashMap<>();
        for (Event.LogRead read : reads) {
            for (Event.Root root : read.changes()) {
                observations.add(new Observation(
                        read.receivedMillis(), root.asn(), root.epoch(), "read from " + read.replica()));
                String name = read.replica() + " shows epoch " + root.epoch() + " of AS" + root.asn();
                if (!roots.computeIfAbsent(new EpochKey(root.asn(), root.epoch()), key -> root.root())
                        .equals(root.root())) {
                    violations.addViolation(Promise.P3, read.receivedMillis(), () -> name + " with a second root");
                }
                if (root.epoch() > 0
                        && commitments.findSubmissionMillis((int) root.asn(), root.epoch()) > read.receivedMillis()) {
                    violations.addViolation(Promise.P3, read.receivedMillis(), () -> name + ", which nobody submitted");
                }
            }
        }
        observations.sort(Comparator.comparingInt(Observation::timeMillis));
        Map<String, List<Event.LogRead>> readsByReplica = new HashMap<>();
        reads.forEach(read -> readsByReplica
                .computeIfAbsent(read.replica(), name -> new ArrayList<>())
                .add(read));
        readsByReplica.values().forEach(ownReads -> checkOrder(ownReads, observations, violations));

        int lastMillis = observations.get(observations.size() - 1).timeMillis();
        int lastCommitMillis = history.getEvents(Event.Commit.class).stream()
                .mapToInt(Event.Commit::receivedMillis)
                .max()
                .orElse(-1);
        long finalReaderCount = readsByReplica.values().stream()
                .filter(ownReads -> ownReads.get(ownReads.size() - 1).sentMillis() > lastCommitMillis)
                .count();
        if (finalReaderCount < history.getStart().replicaCount()) {
            violations.addViolation(
                    Promise.PROGRESS,
                    lastMillis,
                    () -> "only " + finalReaderCount + " replicas served a read after the last commit");
        }
    }

    /** {@code reads} are those of one reader, which sends one at a time. */
    private static void checkOrder(List<Event.LogRead> reads, List<Observation> observations, Violations violations) {
        Map<Long, Integer> shownEpochs = new HashMap<>();
        Map<Long, Observation> requiredEpochs = new HashMap<>();
        int position = 0;
        for (Event.LogRead read : reads) {
            List<Long> affectedAsns = new ArrayList<>();
            for (;
                    position < observations.size() && observations.get(position).timeMillis() < read.sentMillis();
                    position++) {
                Observation observation = observations.get(position);
                requiredEpochs.merge(
                        observation.asn(),
                        observation,
                        (first, second) -> second.epoch() > first.epoch() ? second : first);
                affectedAsns.add(observation.asn());
            }
            for (Event.Root root : read.changes()) {
                shownEpochs.put(root.asn(), root.epoch());
                affectedAsns.add(root.asn());
            }
            affectedAsns.stream().distinct().forEach(asn -> {
                Observation required = requiredEpochs.get(asn);
                int shownEpoch = shownEpochs.getOrDefault(asn, 0);
                if (required != null && shownEpoch < required.epoch()) {
                    violations.addViolation(
                            Promise.P3,
                            read.sentMillis(),
                            () -> read.replica() + " shows epoch " + shownEpoch + " of AS" + asn + ", but epoch "
                                    + required.epoch() + " was " + required.source() + " "
                                    + (read.sentMillis() - required.timeMillis()) + " ms before the read");
                }
            });
        }
    }
}
