package org.hopproof.promises.check;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.hopproof.promises.check.Report.Promise;
import org.hopproof.promises.history.Event.Change;
import org.hopproof.promises.history.Event.Host;
import org.hopproof.promises.history.Event.Load;
import org.hopproof.promises.history.Event.PolicyRead;

/**
 * Checks that one network's acknowledged changes are linearizable, atomic and durable. Each change adds markers of its
 * own and none removes any, so a read names the changes that it reflects, and the epochs give their order.
 */
final class ChangeCheck {
    private final PolicyHistory policy;
    private final Load load;
    private final Report report;
    private final long lastChangeMs;
    private final Set<Integer> reportedMarkers = new HashSet<>();

    ChangeCheck(PolicyHistory policy, Load load, Report report) {
        this.policy = policy;
        this.load = load;
        this.report = report;
        lastChangeMs = policy.changes.stream().mapToLong(Change::receivedMs).reduce(load.endMs(), Math::max);
    }

    void checkChanges() {
        checkOrder();
        checkEpochs();
        for (PolicyRead read : policy.reads) {
            checkRead(read);
        }
        policy.changes.stream().filter(change -> change.status() > 200).forEach(this::checkFence);
        checkFinalState();
    }

    private void checkOrder() {
        EpochBound knownEpochs = new EpochBound(1);
        policy.reads.forEach(read -> knownEpochs.addEpoch(read.receivedMs(), read.epoch()));
        for (Change change : policy.changes) {
            int earlierEpoch = Math.max(
                    knownEpochs.getEpochBefore(change.sentMs()),
                    policy.acknowledgedEpochs.getEpochBefore(change.sentMs()));
            if (change.wasAcknowledged() && change.epoch() < earlierEpoch + (change.changesCommitment() ? 1 : 0)) {
                report.addViolation(
                        Promise.CHANGE_ORDER, "epoch " + earlierEpoch + " was known before the change", change);
            }
        }
    }

    /** An epoch keeps its predecessor's markers, and has the providers of a change that it added. */
    private void checkEpochs() {
        Set<Integer> earlierPeers = policy.network.peers();
        Set<Integer> earlierProviders = policy.network.getProviders(true);
        for (PolicyRead read : policy.readsByEpoch.values()) {
            if (!read.peers().containsAll(earlierPeers)
                    || !read.customers().containsAll(policy.network.getCustomers())) {
                report.addViolation(
                        Promise.CHANGE_DURABILITY,
                        "neighbors of an earlier epoch are missing",
                        describeRead(read),
                        read);
            }
            Set<Set<Integer>> candidates = new HashSet<>();
            for (Change change : policy.changes) {
                if (change.providers() != null
                        && read.peers().contains(change.marker())
                        && !earlierPeers.contains(change.marker())) {
                    candidates.add(change.providers());
                }
            }
            if (!(candidates.isEmpty() ? Set.of(earlierProviders) : candidates).contains(read.providers())) {
                report.addViolation(
                        Promise.CHANGE_ATOMICITY,
                        "the providers are not those of the last change",
                        describeRead(read),
                        read);
            }
            earlierPeers = read.peers();
            earlierProviders = read.providers();
        }
    }

    private void checkRead(PolicyRead read) {
        PolicyRead first = policy.readsByEpoch.getOrDefault(read.epoch(), read);
        if (!first.providers().equals(read.providers()) || !first.peers().equals(read.peers())) {
            report.addViolation(
                    Promise.P3_LOG, "the policy differs from " + describeRead(first), describeRead(read), read);
        }
        int expectedSize =
                policy.network.peers().size() + policy.network.getCustomers().size();
        for (Change change : policy.changes) {
            boolean hasPeer = read.peers().contains(change.marker());
            boolean hasCustomer = containsChange(read, change);
            boolean wasRejected = change.status() >= 400 && change.status() < 500;
            if (change.sentMs() <= read.receivedMs() && !wasRejected) {
                expectedSize += (hasPeer ? 1 : 0) + (hasCustomer ? 1 : 0);
            }
            if (change.changesCommitment() && hasPeer != hasCustomer && reportedMarkers.add(change.marker())) {
                report.addViolation(
                        Promise.CHANGE_ATOMICITY,
                        describeRead(read) + " has only the " + (hasPeer ? "peer" : "customer"),
                        change,
                        read);
            } else if (!hasCustomer && change.wasAcknowledged()) {
                checkMissingChange(read, change);
            }
        }
        if (read.peers().size() + read.customers().size() > expectedSize) {
            report.addViolation(
                    Promise.CHANGE_ORDER,
                    "a neighbor was not yet submitted, or was rejected",
                    describeRead(read),
                    read);
        }
    }

    /** A read at any host shows each change that was acknowledged before it. */
    private void checkMissingChange(PolicyRead read, Change change) {
        long ageMs = read.sentMs() - change.receivedMs();
        boolean isInEpoch = change.changesCommitment() && read.epoch() >= change.epoch();
        if (isInEpoch || read.sentMs() >= lastChangeMs) {
            report.addViolation(
                    Promise.CHANGE_DURABILITY, describeRead(read) + " lacks an acknowledged change", change, read);
        } else if (ageMs > 0) {
            report.addViolation(
                    Promise.CHANGE_ORDER,
                    describeRead(read) + " lacks a change of " + ageMs + " ms before",
                    change,
                    read);
        }
    }

    /** A change that failed with a response takes effect before the next acknowledged one, or never. */
    private void checkFence(Change failed) {
        List<PolicyRead> reads = policy.reads;
        if (reads.isEmpty() || !containsChange(reads.get(reads.size() - 1), failed)) {
            return;
        }
        policy.changes.stream()
                .filter(change -> change.wasAcknowledged() && change.sentMs() > failed.receivedMs())
                .min(Comparator.comparingLong(Change::receivedMs))
                .ifPresent(fence -> reads.stream()
                        .filter(read -> read.sentMs() >= fence.receivedMs()
                                && containsChange(read, fence)
                                && !containsChange(read, failed))
                        .findFirst()
                        .ifPresent(read -> report.addViolation(
                                Promise.CHANGE_FENCE,
                                failed + " took effect after " + describeRead(read) + " and after",
                                fence,
                                failed,
                                read)));
    }

    private void checkFinalState() {
        for (Host host : load.hosts()) {
            if (host.asn() != policy.network.asn()) {
                continue;
            }
            if (policy.changes.stream()
                    .noneMatch(change ->
                            change.host().equals(host) && change.sentMs() > load.endMs() && change.wasAcknowledged())) {
                report.addViolation(Promise.PROGRESS, "no final change was acknowledged", host);
            }
            if (policy.reads.stream().noneMatch(read -> read.host().equals(host) && read.sentMs() >= lastChangeMs)) {
                report.addViolation(Promise.PROGRESS, "no final policy was served", host);
            }
        }
        if (policy.reads.stream()
                        .filter(read -> read.sentMs() >= lastChangeMs)
                        .map(PolicyRead::customers)
                        .distinct()
                        .count()
                > 1) {
            report.addViolation(Promise.PROGRESS, "the hosts end with different customers", policy.network);
        }
    }

    private static boolean containsChange(PolicyRead read, Change change) {
        return read.customers().contains(change.marker() + 1);
    }

    private static String describeRead(PolicyRead read) {
        return "the read of epoch %d from %s at %d".formatted(read.epoch(), read.host(), read.sentMs());
    }
}
