package org.hopproof.lab.history;

import org.hopproof.core.path.Asn;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Result;
import org.hopproof.lab.topology.Oracle;
import org.jspecify.annotations.Nullable;

/** Checks each result against P1, P2 and P4. Not thread-safe. */
final class SafetyChecker {
    static final int MAX_STALE_MILLIS = 30_000;

    private final Commitments commitments;
    private final Oracle oracle;
    private final Violations violations;

    SafetyChecker(History history, Commitments commitments, Violations violations) {
        this.commitments = commitments;
        this.violations = violations;
        oracle = new Oracle(history.topology());
    }

    /** Makes {@code result} the latest of {@code route}; null repeats the previous one. */
    void checkResult(ResultKind kind, Route route, int sentMillis, int receivedMillis, @Nullable Result result) {
        if (result != null) {
            checkVerdict(route, receivedMillis, result);
        }
        if (route.error != null) {
            violations.addViolation(
                    route.errorPromise, receivedMillis, () -> route.describeResult() + ": " + route.error);
        }
        // A result is issued no earlier than its update is sent. A push has no such bound: WatchChecker covers it.
        if (kind != ResultKind.PUSH && (long) sentMillis - route.supersededMillis > MAX_STALE_MILLIS) {
            violations.addViolation(
                    Promise.P4,
                    sentMillis,
                    () -> route.describeResult() + ": it cites an epoch of " + Asn.format(route.supersededAsn)
                            + " whose successor was acknowledged " + (sentMillis - route.supersededMillis)
                            + " ms earlier");
        }
    }

    private void checkVerdict(Route route, int receivedMillis, Result result) {
        route.verdict = result.verdict;
        route.reason = result.reason;
        route.isLeakProven = result.leakProven;
        route.error = null;
        route.errorPromise = Promise.P2;
        route.supersededMillis = Commitments.NEVER;
        for (int hop = 0; hop < result.hopCount; hop++) {
            int sender = result.asns[hop];
            int receiver = result.asns[hop + 1];
            addCitation(
                    route, receivedMillis, sender, result.getSenderEpoch(hop), receiver, result.getSenderAnswer(hop));
            addCitation(
                    route,
                    receivedMillis,
                    receiver,
                    result.getReceiverEpoch(hop),
                    sender,
                    result.getReceiverAnswer(hop));
        }
        if (route.error == null) {
            route.error = oracle.findError(route.verifier, route.update, result, commitments);
            if (route.error != null && Oracle.findCitationError(result, commitments) == null) {
                route.errorPromise = Promise.P1;
            }
        }
    }

    private void addCitation(Route route, int receivedMillis, int asn, int epoch, int subject, Answer answer) {
        if (answer == Answer.NONE) {
            return;
        }
        commitments.narrowCandidates(asn, epoch, subject, answer);
        if (commitments.findSubmissionMillis(asn, epoch) > receivedMillis) {
            route.error = Asn.format(asn) + " is cited in epoch " + epoch + ", which it had not submitted";
        }
        int supersededMillis = commitments.findAcknowledgementMillis(asn, epoch + 1);
        if (supersededMillis < route.supersededMillis) {
            route.supersededMillis = supersededMillis;
            route.supersededAsn = asn;
        }
    }
}
