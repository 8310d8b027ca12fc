package org.hopproof.gateway.format;

import java.util.ArrayList;
import java.util.List;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Asn;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;

/** Results for people: a summary, and the path hop by hop with the leak marked. */
public final class ResultText {
    private ResultText() {}

    /** Returns one line, such as {@code invalid (route_leak): AS3 received the route from ...}. */
    public static String summarize(Result result) {
        String reason = result.reason == Reason.NONE ? "" : " (" + Labels.format(result.reason) + ")";
        return Labels.format(result.verdict) + reason + ": " + describeCause(result);
    }

    /** Returns the summary followed by one indented line for each hop, origin first. */
    public static List<String> explain(Result result) {
        List<String> lines = new ArrayList<>(List.of(summarize(result)));
        int width = 0;
        for (int hop = 0; hop < result.hopCount; hop++) {
            width = Math.max(width, formatEnds(result, hop).length());
        }
        int leakHop = findLeakHop(result);
        for (int hop = 0; hop < result.hopCount; hop++) {
            String ends = formatEnds(result, hop);
            lines.add("  %s%s  %-8s  %s%s"
                    .formatted(
                            ends,
                            " ".repeat(width - ends.length()),
                            Labels.format(result.getHopType(hop)),
                            describeCitations(result, hop),
                            hop == leakHop ? "  <- leak" : ""));
        }
        return lines;
    }

    /**
     * Returns the index of the first hop that does not go down although the up-ramp has ended, or -1 unless the
     * verdict is Invalid. Its sender is the network that leaked the route.
     */
    public static int findLeakHop(Result result) {
        if (result.verdict != Verdict.INVALID) {
            return -1;
        }
        boolean hasUpRampEnded = false;
        for (int hop = 0; hop < result.hopCount; hop++) {
            if (hasUpRampEnded && result.getReceiverAnswer(hop) != Answer.PROVIDER) {
                return hop;
            }
            Answer answer = result.getSenderAnswer(hop);
            hasUpRampEnded |= answer == Answer.NOT_PROVIDER || answer == Answer.PEER;
        }
        return -1;
    }

    /** Returns the clause that says why {@code result} has its verdict. */
    public static String describeCause(Result result) {
        if (result.detail != null) {
            return result.detail;
        }
        return switch (result.reason) {
            case NEIGHBOR_UNLISTED ->
                "the first AS is not in the policy and no role is stated; add it to the policy or state its role";
            case NONE -> "the path is valley-free";
            case ROUTE_LEAK -> describeLeak(result);
            case PEERING_UNCONFIRMED -> "the hop between the ramps is not listed as a peering by both of its ends";
            case ROLE_CONFLICT -> "the stated neighbor role contradicts this network's policy and changes the verdict";
            case NO_COMMITMENT -> "a network on the path has no commitment in the log";
            case UNREACHABLE -> "the node of a network on the path is unreachable";
            case TIMEOUT -> "an answer did not arrive by the deadline";
            case BAD_PROOF -> "an answer does not match its network's commitment";
            case BUDGET_EXCEEDED -> "a network refused a question under its privacy budget";
            case STALE_LOG -> "this node has no recent sync with the log";
            case OVERLOADED -> "a node is overloaded";
            case MALFORMED_PATH -> "the path is malformed";
        };
    }

    private static String describeLeak(Result result) {
        int hop = findLeakHop(result);
        if (hop < 0) {
            return "the path leaves its up-ramp although the neighbor is not a provider";
        }
        String source = switch (result.getHopType(hop - 1)) {
            case DOWN -> "its provider ";
            case PEER -> "its peer ";
            default -> "the non-customer ";
        };
        String target = switch (result.getHopType(hop)) {
            case UP -> "its provider ";
            case PEER -> "its peer ";
            default -> "the non-customer ";
        };
        return Asn.format(result.asns[hop]) + " received the route from " + source + Asn.format(result.asns[hop - 1])
                + " and announced it to " + target + Asn.format(result.asns[hop + 1]);
    }

    private static String formatEnds(Result result, int hop) {
        return Asn.format(result.asns[hop]) + " -> " + Asn.format(result.asns[hop + 1]);
    }

    private static String describeCitations(Result result, int hop) {
        List<String> citations = new ArrayList<>();
        addCitation(citations, result.asns[hop], result.getSenderAnswer(hop), result.getSenderEpoch(hop));
        addCitation(citations, result.asns[hop + 1], result.getReceiverAnswer(hop), result.getReceiverEpoch(hop));
        return citations.isEmpty() ? "no answer" : String.join(", ", citations);
    }

    private static void addCitation(List<String> citations, int asn, Answer answer, int epoch) {
        if (answer != Answer.NONE) {
            citations.add(Asn.format(asn) + " answers " + Labels.format(answer) + " (epoch " + epoch + ")");
        }
    }
}
