package org.hopproof.promises.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.hopproof.promises.check.Report.Promise;
import org.hopproof.promises.history.Event.Answer;
import org.hopproof.promises.history.Event.Citation;
import org.hopproof.promises.history.Event.Proof;
import org.hopproof.promises.history.Event.Request;
import org.hopproof.promises.history.Event.Result;
import org.hopproof.promises.history.Event.Verdict;
import org.hopproof.promises.history.Topology;

/** Checks each result by itself: P1, P2, P4, the first half of P5, G1 and G4. */
final class ResultCheck {
    private record Leaf(int asn, int subject, int epoch) {}

    private final History history;
    private final Report report;
    private final Map<Leaf, Boolean> providerBits = new HashMap<>();

    ResultCheck(History history, Report report) {
        this.history = history;
        this.report = report;
    }

    static Oracle createOracle(Result result) {
        return new Oracle(
                result.path(),
                (asn, subject) -> result.citations().stream()
                        .filter(citation -> citation.asn() == asn && citation.subject() == subject)
                        .map(Citation::answer)
                        .findFirst()
                        .orElse(null));
    }

    void checkResults() {
        List<Result> results = history.selectEvents(Result.class);
        for (Result result : results) {
            checkReason(result);
            result.citations().forEach(citation -> checkCitation(result, citation));
            result.proofs().forEach(proof -> checkProof(result, proof));
            if (result.request() != Request.GUESS) {
                checkVerdict(result);
            }
        }
        if (results.stream().noneMatch(ResultCheck::isAnsweredPeeringGuess)) {
            report.addViolation(
                    Promise.COVERAGE, "no peering's two ends answered the querier without tokens", Topology.OUTSIDER);
        }
        report.addFigure("%,d overdue updates were repeated at another host"
                .formatted(results.stream()
                        .filter(result -> result.request() == Request.REPEAT)
                        .count()));
        report.addFigure("%,d results: %,d valid, %,d with a proven leak; %,d citations, %,d proofs"
                .formatted(
                        results.size(),
                        results.stream()
                                .filter(result -> result.verdict() == Verdict.VALID)
                                .count(),
                        results.stream().filter(Result::leakProven).count(),
                        results.stream()
                                .mapToLong(result -> result.citations().size())
                                .sum(),
                        results.stream()
                                .mapToLong(result -> result.proofs().size())
                                .sum()));
    }

    private static boolean isAnsweredPeeringGuess(Result result) {
        return result.request() == Request.GUESS
                && result.host().asn() == Topology.OUTSIDER
                && result.path().size() == 2
                && result.citations().size() == 2;
    }

    private void checkReason(Result result) {
        switch (result.reason()) {
            case Result.PROTOCOL_ERROR ->
                report.addViolation(Promise.STREAM_PROTOCOL, "a result is missing or unrequested", result);
            case "bad_proof" -> report.addViolation(Promise.P2_CITATION, "an honest member's proof failed", result);
            case "budget_exceeded" -> {
                if (result.request() != Request.GUESS) {
                    report.addViolation(Promise.G4_TOKENS, "a route with its tokens lacked budget", result);
                }
            }
            default -> {}
        }
    }

    private void checkVerdict(Result result) {
        Oracle oracle = createOracle(result);
        boolean isValid = result.verdict() == Verdict.VALID;
        boolean isInvalid = result.verdict() == Verdict.INVALID;
        if ((isValid || isInvalid) && !oracle.isEveryHopProven()) {
            report.addViolation(Promise.P2_CITATION, "a hop of a decided path is unproven", result);
        }
        if (isValid && !oracle.isValleyFree()) {
            report.addViolation(Promise.P1_VERDICT, "the citations show no valley-free path", result);
        }
        if ((isInvalid && !result.leakProven()) || (result.leakProven() && !oracle.isLeakProven())) {
            report.addViolation(Promise.P1_VERDICT, "the citations prove no leak, or leak_proven is unset", result);
        }
    }

    private void checkCitation(Result result, Citation citation) {
        if (!isOnPath(result, citation.asn(), citation.subject())) {
            return;
        }
        PolicyHistory policy = history.getPolicy(citation.asn());
        boolean isTrue = policy.getPossibleProviders(citation.epoch()).stream()
                .map(providers -> Oracle.getTrueAnswer(citation.asn(), citation.subject(), providers))
                .anyMatch(answer -> answer == citation.answer()
                        || (answer == Answer.PEER && citation.answer() == Answer.NOT_PROVIDER));
        if (!isTrue || citation.epoch() < 1 || citation.epoch() > policy.getMaxEpoch(result.receivedMs())) {
            report.addViolation(Promise.P2_CITATION, citation + " had not been committed", result);
        }
        checkLeaf(
                result,
                new Leaf(citation.asn(), citation.subject(), citation.epoch()),
                citation.answer() == Answer.PROVIDER);
        if (result.citations().stream()
                .anyMatch(other -> other.asn() == citation.asn() && other.epoch() != citation.epoch())) {
            report.addViolation(Promise.P2_CITATION, "two epochs of AS" + citation.asn() + " are cited", result);
        }
        if (citation.epoch() < policy.getMinEpoch(result.sentMs())) {
            report.addViolation(Promise.P4_FRESHNESS, citation + " was superseded over 30 s before", result);
        }
        if (citation.answer() == Answer.PEER && result.host().asn() == Topology.OUTSIDER) {
            report.addViolation(Promise.G1_PEERING, "a querier without a token learned a peering", result);
        }
    }

    private void checkProof(Result result, Proof proof) {
        if (isOnPath(result, proof.asn(), proof.subject())) {
            checkLeaf(result, new Leaf(proof.asn(), proof.subject(), proof.epoch()), proof.provider());
        }
    }

    private void checkLeaf(Result result, Leaf leaf, boolean isProvider) {
        if (providerBits.computeIfAbsent(leaf, key -> isProvider) != isProvider) {
            report.addViolation(Promise.P2_CITATION, leaf + " has two answers", result);
        }
    }

    private boolean isOnPath(Result result, int asn, int subject) {
        boolean isHop = false;
        for (int i = 1; i < result.path().size(); i++) {
            int sender = result.path().get(i - 1);
            int receiver = result.path().get(i);
            isHop |= (sender == asn && receiver == subject) || (sender == subject && receiver == asn);
        }
        if (!isHop) {
            report.addViolation(Promise.P5_OFF_PATH, "AS" + asn + " answered about AS" + subject, result);
        }
        return isHop;
    }
}
