package org.hopproof.leaks.report;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Asn;
import org.hopproof.core.policy.Relation;
import org.hopproof.leaks.report.proto.LeakNotice.Kind;

/** Reports as advice. Senders with one cause share a sentence, so the text is bounded whatever members send. */
final class ReportText {
    private static final int MAX_NAMED_COUNT = 5;

    private enum Cause {
        OMITTED_PROVIDER(
                "you are its customer%s, and your policy does not list it as a provider, so other members reject"
                        + " your routes through it. If it is your provider, add it with 'hopproof policy add --providers'"),
        LEAKING_NEIGHBOR("its neighbors treat routes that it has learned from you%s as leaks. Ask it to fix its export"
                + " filter"),
        OWN_LEAK("routes that you announce to it%s are leaks. Check your export filter, and whether the customer that"
                + " sent them lists you as its provider"),
        CUSTOMER_MISTAKE("routes that you announce to it%s are leaks, although it is your customer. Ask it to list you"
                + " as its provider"),
        LEAKED_PREFIX("its neighbors treat its routes to your prefixes%s as leaks. Ask its operator to check them");

        private final String text;

        Cause(String text) {
            this.text = text;
        }
    }

    private ReportText() {}

    static List<String> describeReports(List<LeakReport> reports, IntFunction<Relation> relations) {
        Map<Cause, List<LeakReport>> reportsByCause = new EnumMap<>(Cause.class);
        reports.forEach(report -> reportsByCause
                .computeIfAbsent(
                        findCause(report.kind(), relations.apply(Asn.fromLong(report.sender()))),
                        cause -> new ArrayList<>())
                .add(report));
        return reportsByCause.entrySet().stream()
                .map(entry -> describeCause(entry.getKey(), entry.getValue()))
                .toList();
    }

    private static Cause findCause(String kind, Relation relation) {
        if (kind.equals(Labels.format(Kind.ACCUSED))) {
            return relation == Relation.CUSTOMER ? Cause.CUSTOMER_MISTAKE : Cause.OWN_LEAK;
        }
        if (kind.equals(Labels.format(Kind.ORIGIN))) {
            return Cause.LEAKED_PREFIX;
        }
        return kind.equals(Labels.format(Kind.CUSTOMER)) ? Cause.OMITTED_PROVIDER : Cause.LEAKING_NEIGHBOR;
    }

    private static String describeCause(Cause cause, List<LeakReport> reports) {
        String names = reports.stream()
                .limit(MAX_NAMED_COUNT)
                .map(report -> "AS" + report.sender())
                .collect(Collectors.joining(", "));
        String subject = reports.size() == 1
                ? names
                : "each of " + reports.size() + " members (" + names
                        + (reports.size() > MAX_NAMED_COUNT ? ", ...)" : ")");
        String prefix = reports.get(0).prefix();
        return subject + " reports that " + cause.text.formatted(prefix == null ? "" : ", such as " + prefix + ",");
    }
}
