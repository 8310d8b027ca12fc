package org.hopproof.promises.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.hopproof.promises.check.Report.Promise;
import org.hopproof.promises.history.Event.LogRead;
import org.hopproof.promises.history.Event.Result;

/** P3: reads of the log are linearizable, and they and all proofs give one root for each epoch. */
final class LogCheck {
    private record Commitment(int asn, int epoch) {}

    private final History history;
    private final Report report;
    private final Map<Commitment, String> roots = new HashMap<>();
    private final Map<Integer, EpochBound> readEpochs = new HashMap<>();

    LogCheck(History history, Report report) {
        this.history = history;
        this.report = report;
    }

    void checkLog() {
        List<LogRead> reads = history.selectEvents(LogRead.class);
        reads.forEach(read -> addRoot(new Commitment(read.asn(), read.epoch()), read.root(), read.receivedMs(), read));
        List<Result> results = history.selectEvents(Result.class);
        if (results.stream()
                .flatMap(result -> result.proofs().stream())
                .noneMatch(proof -> roots.containsKey(new Commitment(proof.asn(), proof.epoch())))) {
            report.addViolation(Promise.COVERAGE, "no proof has the epoch of any of the log reads", reads.size());
        }
        for (Result result : results) {
            result.proofs()
                    .forEach(proof -> addRoot(
                            new Commitment(proof.asn(), proof.epoch()), proof.root(), result.receivedMs(), result));
        }
        for (LogRead read : reads) {
            PolicyHistory policy = history.getPolicy(read.asn());
            int minEpoch = Math.max(
                    policy.acknowledgedEpochs.getEpochBefore(read.sentMs()),
                    getReadEpochs(read.asn()).getEpochBefore(read.sentMs()));
            int maxEpoch = policy.getMaxEpoch(read.receivedMs());
            if (read.epoch() < minEpoch || read.epoch() > maxEpoch) {
                report.addViolation(Promise.P3_LOG, "the epoch must be from " + minEpoch + " to " + maxEpoch, read);
            }
        }
        long finalReplicaCount = reads.stream()
                .filter(read -> read.sentMs() > history.load.endMs())
                .map(LogRead::replica)
                .distinct()
                .count();
        if (finalReplicaCount < history.load.replicaCount()) {
            report.addViolation(Promise.PROGRESS, "too few replicas served a final read", finalReplicaCount);
        }
        report.addFigure("%,d log reads, %,d roots".formatted(reads.size(), roots.size()));
    }

    private void addRoot(Commitment commitment, String root, long timeMs, Object evidence) {
        String firstRoot = roots.computeIfAbsent(commitment, key -> root);
        if (!firstRoot.equals(root)) {
            report.addViolation(Promise.P3_LOG, commitment + " also has the root " + firstRoot, evidence);
        }
        getReadEpochs(commitment.asn()).addEpoch(timeMs, commitment.epoch());
    }

    private EpochBound getReadEpochs(int asn) {
        return readEpochs.computeIfAbsent(asn, key -> new EpochBound(1));
    }
}
