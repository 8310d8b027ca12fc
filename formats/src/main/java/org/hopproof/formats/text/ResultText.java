package org.hopproof.formats.text;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Role;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.HopType;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.core.verdict.VerdictRules;

/**
 * Results for people: a summary, and the path hop by hop with each leak marked. {@code statedRole} is always the role
 * of the update, which determines whether the last hop ends at the verifier.
 */
public final class ResultText {
    private record Omission(int customer, int provider) {}

    private ResultText() {}

    /** Returns one line, such as {@code invalid (route_leak): AS3 received the route from ... [role: customer]}. */
    public static String summarize(Result result, Role statedRole) {
        String reason = result.reason == Reason.NONE ? "" : " (" + Labels.format(result.reason) + ")";
        String role = result.verdict == Verdict.REFUSED ? "" : " [role: " + formatRole(result, statedRole) + "]";
        return Labels.format(result.verdict) + reason + ": " + describeCause(result, statedRole) + role;
    }

    /** Returns the stated role, or else the neighbor's role in the verifier's policy, which may be {@code unlisted}. */
    public static String formatRole(Result result, Role statedRole) {
        if (statedRole != Role.UNSPECIFIED || result.hopCount == 0) {
            return Labels.format(statedRole);
        }
        return switch (result.getHopType(result.hopCount - 1)) {
            case UP -> "customer";
            case PEER -> "peer";
            case DOWN -> "provider";
            case UNLISTED -> "unlisted";
            case UNPROVEN -> "unspecified";
        };
    }

    /** Returns the summary followed by one indented line for each hop, origin first. */
    public static List<String> explain(Result result, Role statedRole) {
        List<String> lines = new ArrayList<>(List.of(summarize(result, statedRole)));
        int width = 0;
        for (int hop = 0; hop < result.hopCount; hop++) {
            width = Math.max(width, formatEnds(result, hop).length());
        }
        List<Integer> leakHops = IntStream.of(VerdictRules.findLeakHops(result, statedRole))
                .boxed()
                .toList();
        for (int hop = 0; hop < result.hopCount; hop++) {
            String ends = formatEnds(result, hop);
            lines.add("  %s%s  %-8s  %s%s"
                    .formatted(
                            ends,
                            " ".repeat(width - ends.length()),
                            Labels.format(result.getHopType(hop)),
                            describeCitations(result, hop),
                            leakHops.contains(hop) ? "  <- leak" : ""));
        }
        return lines;
    }

    /** Returns the sender of {@code leakHop}, or the network that inserted that hop by path poisoning. */
    public static int findLeaker(Result result, int leakHop) {
        return result.asns[findLeakerHop(result, leakHop)];
    }

    /** Returns the hop on which the network of {@link #findLeaker} announced the route. */
    public static int findLeakerHop(Result result, int leakHop) {
        return Math.max(leakHop, findPoisonerHop(result, leakHop));
    }

    public static boolean isPoisoned(Result result, int leakHop) {
        return findPoisonerHop(result, leakHop) >= 0;
    }

    private static int findPoisoner(Result result, int hop) {
        int poisonerHop = findPoisonerHop(result, hop);
        return poisonerHop < 0 ? 0 : result.asns[poisonerHop];
    }

    /** Returns the last hop, at or after {@code hop}, whose sender also occurs before the sender of {@code hop}; or -1. */
    private static int findPoisonerHop(Result result, int hop) {
        // The last receiver is left out: it may be the verifier, which has not announced this path.
        for (int later = Math.max(result.hopCount - 1, hop); later >= hop; later--) {
            for (int earlier = 0; earlier < hop; earlier++) {
                if (result.asns[earlier] == result.asns[later]) {
                    return later;
                }
            }
        }
        return -1;
    }

    /** Returns the clause that says why {@code result} has its verdict. */
    public static String describeCause(Result result, Role statedRole) {
        if (result.detail != null) {
            return result.detail;
        }
        if (result.verdict == Verdict.INVALID) {
            return describeLeak(result, statedRole);
        }
        String cause = describeReason(result.reason);
        if (result.leakProven) {
            return cause + ", but a leak is proven: " + describeLeak(result, statedRole);
        }
        if (result.leakHeld) {
            return cause + ", but it holds the rejection of a leak that it had proven";
        }
        return result.lacksLinkToken ? cause + "; the route carries no valid link token of that hop" : cause;
    }

    private static String describeReason(Reason reason) {
        return switch (reason) {
            case NONE -> "the path is valley-free";
            case ROUTE_LEAK -> "the path has a valley";
            case NEIGHBOR_UNLISTED ->
                "the first AS is not in the policy and no role is stated; add it to the policy or state its role";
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

    private static String describeLeak(Result result, Role statedRole) {
        int[] leakHops = VerdictRules.findLeakHops(result, statedRole);
        if (leakHops.length == 0) {
            return "the path leaves its up-ramp although the neighbor is not a provider";
        }
        int hop = leakHops[0];
        int poisoner = findPoisoner(result, hop);
        if (poisoner != 0) {
            return Asn.format(poisoner) + " occurs twice in the path, so it probably inserted the ASNs in between (path"
                    + " poisoning); the resulting path has a valley";
        }
        // A leak hop that descends is the verifier's own, on a session whose role selects the upstream procedure.
        String target = result.getHopType(hop) == HopType.DOWN
                ? Asn.format(result.asns[hop + 1]) + " on a session with the role " + Labels.format(statedRole)
                : describeNeighbor(result.getHopType(hop), HopType.UP) + Asn.format(result.asns[hop + 1]);
        int entryHop = findEntryHop(result, hop);
        String source = describeNeighbor(result.getHopType(entryHop), HopType.DOWN) + Asn.format(result.asns[entryHop]);
        String leaker = Asn.format(result.asns[hop]);
        String alternatives = findPossibleOmissions(result, statedRole).stream()
                .map(omission -> ", or the policy of " + Asn.format(omission.customer()) + " omits its provider "
                        + Asn.format(omission.provider()))
                .collect(Collectors.joining());
        return Asn.format(result.asns[entryHop + 1]) + " received the route from " + source
                + (entryHop == hop - 1 ? " and" : ", and " + leaker + " later") + " announced it to " + target
                + (alternatives.isEmpty()
                        ? ""
                        : "; either " + (entryHop == hop - 1 ? leaker + " leaks" : "that is a leak") + alternatives);
    }

    /** Returns the networks that would cause the first leak of {@code result} by omitting a real provider. */
    public static List<Long> findPossiblyIncompletePolicies(Result result, Role statedRole) {
        return findPossibleOmissions(result, statedRole).stream()
                .map(omission -> Asn.toLong(omission.customer()))
                .toList();
    }

    /**
     * A leak rests on two denials of a provider: by the sender of the entry hop, and by the receiver of the leak hop.
     * Each may be an omission unless the other end confirms another relationship. The verifier knows its own hop.
     */
    private static List<Omission> findPossibleOmissions(Result result, Role statedRole) {
        int[] leakHops = VerdictRules.findLeakHops(result, statedRole);
        List<Omission> omissions = new ArrayList<>();
        if (leakHops.length == 0 || findPoisoner(result, leakHops[0]) != 0) {
            return omissions;
        }
        int leakHop = leakHops[0];
        int entryHop = findEntryHop(result, leakHop);
        if (!confirmsRelationship(result.getReceiverAnswer(entryHop), result.getReceiverAspaAnswer(entryHop))) {
            omissions.add(new Omission(result.asns[entryHop], result.asns[entryHop + 1]));
        }
        boolean isOwnHop = leakHop == result.hopCount - 1 && statedRole != Role.OBSERVER;
        if (!isOwnHop && !confirmsRelationship(result.getSenderAnswer(leakHop), result.getSenderAspaAnswer(leakHop))) {
            omissions.add(new Omission(result.asns[leakHop + 1], result.asns[leakHop]));
        }
        return omissions;
    }

    private static boolean confirmsRelationship(Answer answer, Answer aspaAnswer) {
        return answer == Answer.PROVIDER || answer == Answer.PEER || aspaAnswer == Answer.PROVIDER;
    }

    /** Returns the last hop before {@code leakHop} that does not ascend. */
    private static int findEntryHop(Result result, int leakHop) {
        int entryHop = leakHop - 1;
        while (entryHop > 0 && !isProvenNotToAscend(result, entryHop)) {
            entryHop--;
        }
        return entryHop;
    }

    private static boolean isProvenNotToAscend(Result result, int hop) {
        Answer answer = result.getSenderAnswer(hop) == Answer.NONE
                ? result.getSenderAspaAnswer(hop)
                : result.getSenderAnswer(hop);
        return answer == Answer.NOT_PROVIDER
                || answer == Answer.PEER
                || result.getReceiverAnswer(hop) == Answer.PROVIDER;
    }

    private static String describeNeighbor(HopType type, HopType providerType) {
        return type == providerType ? "its provider " : type == HopType.PEER ? "its peer " : "the non-customer ";
    }

    private static String formatEnds(Result result, int hop) {
        return Asn.format(result.asns[hop]) + " -> " + Asn.format(result.asns[hop + 1]);
    }

    private static String describeCitations(Result result, int hop) {
        List<String> citations = new ArrayList<>();
        addCitation(citations, result.asns[hop], result.getSenderAnswer(hop), result.getSenderEpoch(hop));
        addAspaCitation(citations, result.asns[hop], result.getSenderAspaAnswer(hop));
        addCitation(citations, result.asns[hop + 1], result.getReceiverAnswer(hop), result.getReceiverEpoch(hop));
        addAspaCitation(citations, result.asns[hop + 1], result.getReceiverAspaAnswer(hop));
        return citations.isEmpty() ? "no answer" : String.join(", ", citations);
    }

    private static void addCitation(List<String> citations, int asn, Answer answer, int epoch) {
        if (answer != Answer.NONE) {
            citations.add(Asn.format(asn) + " answers " + Labels.format(answer) + " (epoch " + epoch + ")");
        }
    }

    private static void addAspaCitation(List<String> citations, int asn, Answer answer) {
        if (answer != Answer.NONE) {
            citations.add(Asn.format(asn) + " publishes " + Labels.format(answer) + " (ASPA record)");
        }
    }
}
