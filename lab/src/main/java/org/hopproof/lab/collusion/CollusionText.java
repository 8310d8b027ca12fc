package org.hopproof.lab.collusion;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.hopproof.lab.collusion.CollusionReport.Inference;
import org.hopproof.lab.collusion.CollusionReport.LockOut;
import org.hopproof.lab.collusion.CollusionReport.Outcome;
import org.hopproof.lab.collusion.CollusionReport.Privacy;
import org.hopproof.lab.collusion.CollusionReport.Share;

/** Formats a {@link CollusionReport} for people. */
public final class CollusionText {
    private final CollusionReport report;
    private final List<String> lines = new ArrayList<>();

    private CollusionText(CollusionReport report) {
        this.report = report;
    }

    /** The last line summarizes the run. */
    public static List<String> toLines(CollusionReport report) {
        CollusionText text = new CollusionText(report);
        text.lines.add("collusion, " + report.networkCount() + " networks, seed " + report.seed());
        text.addMappings();
        text.addPolicyChanges();
        text.addLoopedRoutes();
        text.addSweeps();
        text.addTimings();
        text.addService();
        text.addBundles();
        text.lines.add("");
        report.violations().forEach(violation -> text.lines.add("VIOLATION: " + violation));
        text.lines.add("collusion: " + report.violations().size() + " violations");
        return text.lines;
    }

    private Stream<Privacy> streamSystems() {
        return Stream.of(report.product(), report.control());
    }

    private void addMappings() {
        addTable(
                "Links that are neither the coalition's nor on its routes, if it suspects exactly these",
                List.of(
                        "provers",
                        "colluders",
                        "peerings",
                        "answered",
                        "proven",
                        "inferred",
                        "odds factor",
                        "provider links confirmed"),
                streamSystems()
                        .flatMap(system -> system.mappings().stream()
                                .map(mapping -> Stream.of(
                                                List.of(system.name(), mapping.colluderCount()),
                                                formatInference(mapping.peerings()),
                                                List.of(formatShare(mapping.providersConfirmed())))
                                        .flatMap(List::stream)
                                        .toList())));
    }

    private void addBundles() {
        CollusionReport.BundleAnalysis bundles = report.bundles();
        addTable(
                "A relay's archive of every bundle, with three epochs of the largest networks",
                List.of(
                        "bundles",
                        "found with the link token",
                        "with the lookup token",
                        "found without",
                        "repeated blocks",
                        "revealing sizes"),
                Stream.of(List.of(
                        bundles.bundleCount(),
                        bundles.foundWithTokenCount(),
                        bundles.foundWithLookupTokenCount(),
                        bundles.foundWithoutTokenCount(),
                        bundles.repeatedBlockCount(),
                        bundles.revealingSizeCount())));
    }

    private void addPolicyChanges() {
        addTable(
                "Peers that were added or removed, asked about before and after",
                List.of("provers", "peers", "answered", "proven", "inferred", "odds factor"),
                streamSystems()
                        .map(system -> Stream.concat(
                                        Stream.of(system.name()), formatInference(system.policyChanges()).stream())
                                .toList()));
    }

    private static List<Object> formatInference(Inference inference) {
        return List.of(
                inference.linkCount(),
                inference.answeredCount(),
                inference.provenCount(),
                inference.inferredCount(),
                String.format(Locale.ROOT, "%.2f", inference.maxOddsFactor()));
    }

    private void addLoopedRoutes() {
        addTable(
                "Share of the hub's budget that one looped route spends",
                List.of("provers", "first", "again after a reset"),
                streamSystems()
                        .map(system -> List.of(
                                system.name(),
                                system.loopedRoute().firstPercent() + "%",
                                system.loopedRoute().repeatedPercent() + "%")));
    }

    private void addSweeps() {
        addTable(
                "One querier asks one network about every member, and last about its providers",
                List.of("provers", "earlier queriers", "wrong guesses answered", "providers found"),
                streamSystems()
                        .map(system -> List.of(
                                system.name(),
                                system.sweep().verifierCount(),
                                formatShare(system.sweep().wrongGuessesAnswered()),
                                formatShare(system.sweep().providersFound()))));
    }

    private void addTimings() {
        addTable(
                "Bursts of one question to the hub, against a free non-neighbor",
                List.of("subject", "us each", "non-neighbor", "faster", "standard errors"),
                report.timings().stream()
                        .map(timing -> List.of(
                                (timing.isControl() ? "control: " : "") + timing.name(),
                                String.format(Locale.ROOT, "%.1f", timing.neighborMicros()),
                                String.format(Locale.ROOT, "%.1f", timing.nonNeighborMicros()),
                                formatPercent(timing.fasterShare()),
                                String.format(Locale.ROOT, "%.1f", timing.zScore()))));
    }

    private void addService() {
        LockOut lockOut = report.lockOut();
        addTable(
                "Honest routes",
                List.of("case", "routes", "decided", "leak proven", "budget_exceeded"),
                Stream.of(
                        formatOutcome("budgets open, with tokens", report.baseline()),
                        formatOutcome("budgets open, leaks without tokens", report.strippedLeaks()),
                        formatOutcome("during the attack, with tokens", lockOut.duringAttack()),
                        formatOutcome("budgets spent, with tokens", lockOut.withTokens()),
                        formatOutcome("budgets spent, without tokens", lockOut.withoutTokens())));
        lines.add("  The attack spent " + formatShare(lockOut.exhaustedBudgets()) + " budgets, and found "
                + formatShare(lockOut.providersLearned()) + " provider links by guessing the largest networks.");
    }

    private void addTable(String title, List<String> header, Stream<? extends List<?>> body) {
        List<List<String>> rows = new ArrayList<>(List.of(header));
        body.forEach(row -> rows.add(row.stream().map(String::valueOf).toList()));
        lines.add("");
        lines.add(title);
        for (List<String> row : rows) {
            StringBuilder line = new StringBuilder();
            for (int column = 0; column < row.size(); column++) {
                line.append("  ")
                        .append(row.get(column))
                        .append(" "
                                .repeat(getWidth(rows, column) - row.get(column).length()));
            }
            lines.add(line.toString().stripTrailing());
        }
    }

    private static int getWidth(List<List<String>> rows, int column) {
        return rows.stream().mapToInt(row -> row.get(column).length()).max().orElse(0);
    }

    private static List<Object> formatOutcome(String name, Outcome outcome) {
        return List.of(
                name, outcome.routeCount(), outcome.decidedCount(), outcome.provenLeakCount(), outcome.refusedCount());
    }

    private static String formatShare(Share share) {
        return share.count() + " of " + share.total();
    }

    /** Shows 0% and 100% only when they are exact. */
    private static String formatPercent(double share) {
        return share == 0 || share == 1
                ? Math.round(100 * share) + "%"
                : String.format(Locale.ROOT, "%.1f%%", Math.max(0.1, Math.min(99.9, 100 * share)));
    }
}
