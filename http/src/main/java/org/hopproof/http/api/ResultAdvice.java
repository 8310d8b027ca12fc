package org.hopproof.http.api;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Role;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.HopType;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.VerdictRules;
import org.hopproof.log.directory.Directory;
import org.jspecify.annotations.Nullable;

/** What an operator needs to act on an Unknown: whose answers are missing, and the remedy. */
final class ResultAdvice {
    private ResultAdvice() {}

    /** One end of an unproven hop that gave no answer about the other. */
    record MissingAnswer(int asn, int subject) {}

    /**
     * Writes {@code unanswered}, the other members that could have answered, {@code non_members} and {@code advice}.
     */
    static void writeFields(JsonGenerator generator, Result result, Role role, int verifierAsn, Directory directory)
            throws IOException {
        List<MissingAnswer> missing = findMissingAnswers(result);
        List<MissingAnswer> awaited = missing.isEmpty() ? findMissingDenials(result, role) : missing;
        writeAsns(
                generator,
                "unanswered",
                awaited.stream().filter(end -> end.asn() != verifierAsn && hasLeaf(directory, end)));
        writeAsns(generator, "non_members", missing.stream().filter(end -> !hasCommitment(directory, end.asn())));
        generator.writeStringField("advice", findAdvice(result));
    }

    /** Returns none under a stale log, with which the node asks nobody. */
    static List<MissingAnswer> findMissingAnswers(Result result) {
        if (result.reason == Reason.STALE_LOG) {
            return List.of();
        }
        List<MissingAnswer> missing = new ArrayList<>();
        for (int hop = 0; hop < result.hopCount; hop++) {
            if (result.getHopType(hop) == HopType.UNPROVEN && result.getSenderAnswer(hop) == Answer.NONE) {
                missing.add(new MissingAnswer(result.asns[hop], result.asns[hop + 1]));
            }
            if (result.getHopType(hop) == HopType.UNPROVEN && result.getReceiverAnswer(hop) == Answer.NONE) {
                missing.add(new MissingAnswer(result.asns[hop + 1], result.asns[hop]));
            }
        }
        return missing;
    }

    /** One end can prove each hop's type while a leak still needs the other end's {@code not_provider}. */
    private static List<MissingAnswer> findMissingDenials(Result result, Role role) {
        if (result.hopCount == 0 || result.reason == Reason.STALE_LOG) {
            return List.of();
        }
        int pathHopCount = role == Role.OBSERVER ? result.hopCount : result.hopCount - 1;
        return IntStream.of(VerdictRules.findBlockedEnds(
                        result, pathHopCount, VerdictRules.getNeighborRelation(result), role, end -> true))
                .mapToObj(end -> new MissingAnswer(result.asns[(end + 1) / 2], result.asns[((end ^ 1) + 1) / 2]))
                .toList();
    }

    private static boolean hasLeaf(Directory directory, MissingAnswer end) {
        int subjectIndex = directory.findIndex(end.subject());
        return hasCommitment(directory, end.asn())
                && subjectIndex >= 0
                && subjectIndex < directory.getLeafCount(directory.findIndex(end.asn()));
    }

    static boolean hasCommitment(Directory directory, int asn) {
        int index = directory.findIndex(asn);
        return index >= 0 && directory.getEpoch(index) > 0;
    }

    private static void writeAsns(JsonGenerator generator, String name, Stream<MissingAnswer> ends) throws IOException {
        long[] values = ends.mapToLong(end -> Asn.toLong(end.asn())).distinct().toArray();
        generator.writeFieldName(name);
        generator.writeArray(values, 0, values.length);
    }

    private static @Nullable String findAdvice(Result result) {
        return switch (result.reason) {
            case UNREACHABLE, TIMEOUT ->
                "Check this node's relays. If they are connected, ask the operators of the networks that did not answer"
                        + " to check their nodes. Watched routes are retried automatically.";
            case BUDGET_EXCEEDED ->
                "Routes that carry their link tokens are still decided. Otherwise ask the network that refused to look at"
                        + " 'hopproof budget show'.";
            case PEERING_UNCONFIRMED ->
                result.lacksLinkToken
                        ? "A peering is proven only for a route that carries its link token. Paste the route with its"
                                + " large communities, or verify one that a router of this network has received."
                        : "If the two networks peer, each must list the other in its policy.";
            case NO_COMMITMENT ->
                "Only members can prove a hop. Public ASPA records ([aspa] in the node's configuration) can prove a leak"
                        + " among the others.";
            case BAD_PROOF -> "Report the networks whose answers are missing to the federation's operator.";
            case STALE_LOG -> "Check that this node reaches a majority of the log's replicas.";
            case ROLE_CONFLICT, NEIGHBOR_UNLISTED ->
                "Compare the policy with the routers' sessions: 'hopproof policy suggest'.";
            case OVERLOADED -> "Try again shortly.";
            default -> null;
        };
    }
}
