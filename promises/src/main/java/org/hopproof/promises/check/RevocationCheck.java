package org.hopproof.promises.check;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.hopproof.promises.check.Report.Promise;
import org.hopproof.promises.history.Event.CredentialUse;
import org.hopproof.promises.history.Event.LogRead;
import org.hopproof.promises.history.Event.Result;
import org.hopproof.promises.history.Event.Revocation;
import org.hopproof.promises.history.Topology;

/**
 * Blocks and rotations take effect on every host by {@link Propagation}'s deadline, and no restart or old disk undoes them.
 */
final class RevocationCheck {
    private static final long STANDBY_CREDENTIAL_DELAY_MS = 5000;

    /** A rotation is timed by another machine's clock. */
    private static final long MAX_CLOCK_SKEW_MS = 100;

    private final History history;
    private final Propagation propagation;
    private final Report report;

    RevocationCheck(History history, Propagation propagation, Report report) {
        this.history = history;
        this.propagation = propagation;
        this.report = report;
    }

    void checkRevocations(List<Rotation> rotations) {
        checkQuerier(Topology.BLOCKED_QUERIER, Promise.BLOCK);
        checkQuerier(Topology.REVOKED_TOKEN_QUERIER, Promise.TOKEN_ROTATION);
        checkCredentials(
                rotations.stream().filter(rotation -> !rotation.rotatesKeys()).toList());
        checkKeys(rotations.stream().filter(Rotation::rotatesKeys).toList());
    }

    private void checkQuerier(int querier, Promise promise) {
        List<Result> probes = history.selectGuesses(Topology.PROBE_SUBJECT, Topology.PROBE_SUBJECT).stream()
                .filter(probe -> probe.host().asn() == querier)
                .toList();
        int testedCount = 0;
        long previousEndMs = 0;
        for (Revocation revocation : history.selectEvents(Revocation.class)) {
            if (revocation.querier() != querier) {
                continue;
            }
            long deadlineMs = propagation.getDeadlineMs(revocation);
            boolean hadAccess = false;
            boolean wasProbed = false;
            for (Result probe : probes) {
                boolean isAnswered = !probe.citations().isEmpty();
                hadAccess |= isAnswered && probe.sentMs() > previousEndMs && probe.sentMs() < revocation.sentMs();
                if (probe.sentMs() > deadlineMs && probe.receivedMs() < revocation.endMs()) {
                    wasProbed = true;
                    if (isAnswered) {
                        report.addViolation(promise, probe + " was answered after", revocation);
                    }
                }
            }
            testedCount += hadAccess && wasProbed ? 1 : 0;
            previousEndMs = revocation.endMs();
        }
        reportCoverage(promise, testedCount);
    }

    private void checkCredentials(List<Rotation> rotations) {
        List<CredentialUse> uses = history.selectEvents(CredentialUse.class);
        int testedCount = 0;
        for (Rotation rotation : rotations) {
            long standbyDelayMs =
                    propagation.isDuringFault(rotation) ? PolicyHistory.LOG_TIMEOUT_MS : STANDBY_CREDENTIAL_DELAY_MS;
            boolean hadAccess = false;
            boolean wasProbed = false;
            for (CredentialUse use : uses) {
                if (use.host().asn() != rotation.host().asn()) {
                    continue;
                }
                hadAccess |= use.accepted();
                long delayMs = use.sentMs() - rotation.receivedMs();
                if (delayMs > MAX_CLOCK_SKEW_MS + (use.host().equals(rotation.host()) ? 0 : standbyDelayMs)) {
                    wasProbed = true;
                    if (use.accepted()) {
                        report.addViolation(
                                Promise.CREDENTIAL_ROTATION,
                                "the credential was replaced " + delayMs + " ms before",
                                use,
                                rotation);
                    }
                }
            }
            testedCount += hadAccess && wasProbed ? 1 : 0;
        }
        reportCoverage(Promise.CREDENTIAL_ROTATION, testedCount);
    }

    /** {@link AvailabilityCheck} requires the network's peerings to be proven again. */
    private void checkKeys(List<Rotation> rotations) {
        int testedCount = 0;
        for (Rotation rotation : rotations) {
            List<LogRead> reads = history.selectEvents(LogRead.class).stream()
                    .filter(read -> read.asn() == rotation.host().asn())
                    .toList();
            Set<String> oldKeys = reads.stream()
                    .filter(read -> read.receivedMs() < rotation.sentMs() - MAX_CLOCK_SKEW_MS)
                    .map(LogRead::signingKey)
                    .collect(Collectors.toSet());
            List<LogRead> laterReads = reads.stream()
                    .filter(read -> read.sentMs() > rotation.receivedMs() + MAX_CLOCK_SKEW_MS)
                    .toList();
            laterReads.stream()
                    .filter(read -> oldKeys.contains(read.signingKey()))
                    .forEach(read ->
                            report.addViolation(Promise.KEY_ROTATION, "the log has a replaced key", read, rotation));
            testedCount += oldKeys.isEmpty() || laterReads.isEmpty() ? 0 : 1;
        }
        reportCoverage(Promise.KEY_ROTATION, testedCount);
    }

    private void reportCoverage(Promise promise, int testedCount) {
        report.addFigure(promise + " was tested " + testedCount + " times");
        if (testedCount == 0) {
            report.addViolation(Promise.COVERAGE, "no revocation was observed both before and after", promise);
        }
    }
}
