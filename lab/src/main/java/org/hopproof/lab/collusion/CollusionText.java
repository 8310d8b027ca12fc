package org.hopproof.lab.collusion;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hopproof.core.Labels;
import org.hopproof.lab.collusion.CollusionReport.LockOut;
import org.hopproof.lab.collusion.CollusionReport.Outcome;
import org.hopproof.lab.collusion.CollusionReport.Share;
import org.hopproof.lab.collusion.CollusionReport.Trial;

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
        text.addTable(
                "Targets",
                List.of("target", "ASN", "providers", "peers", "customers"),
                report.targets().stream()
                        .map(target -> List.of(
                                target.name(),
                                target.asn(),
                                target.providerCount(),
                                target.peerCount(),
                                target.customerCount())));
        groupTrials(report.trials(), Trial::setting).forEach(text::addTrials);
        text.addCustomers();
        text.addService();
        text.addLockOut();
        text.addTimings();
        text.addExposures();
        text.lines.add("");
        report.violations().forEach(violation -> text.lines.add("VIOLATION: " + violation));
        text.lines.add("collusion: " + report.trials().size() + " trials, "
                + report.violations().size() + " violations");
        return text.lines;
    }

    private static Map<String, List<Trial>> groupTrials(List<Trial> trials, Function<Trial, String> key) {
        return trials.stream().collect(Collectors.groupingBy(key, LinkedHashMap::new, Collectors.toList()));
    }

    private static String getColumnName(Trial trial) {
        return trial.target() + " x" + trial.colluderCount();
    }

    private void addTrials(String setting, List<Trial> trials) {
        List<String> columns =
                trials.stream().map(CollusionText::getColumnName).distinct().toList();
        Stream<List<?>> rows = groupTrials(trials, Trial::strategy).entrySet().stream()
                .map(entry -> {
                    Map<String, String> cells = entry.getValue().stream()
                            .collect(Collectors.toMap(
                                    CollusionText::getColumnName,
                                    trial -> formatShare(trial.providers()) + " / " + formatShare(trial.peers())));
                    return Stream.concat(
                                    Stream.of(entry.getKey()),
                                    columns.stream().map(column -> cells.getOrDefault(column, "")))
                            .toList();
                });
        addTable(
                "Setting " + setting + ": providers / peers learned, by target and number of colluders",
                Stream.concat(Stream.of("strategy"), columns.stream()).toList(),
                rows);
        lines.add("  most wrong guesses answered in a trial: "
                + trials.stream().mapToInt(Trial::wrongGuessCount).max().orElse(0)
                + "; most providers and peers disclosed: "
                + trials.stream().mapToInt(Trial::disclosedCount).max().orElse(0));
    }

    private void addCustomers() {
        addTable(
                "Customers learned by asking every other network, with the most colluders",
                List.of("setting", "target", "customers"),
                report.trials().stream()
                        .filter(trial -> trial.strategy().equals(Labels.format(Strategy.OTHER_NETWORKS)))
                        .filter(trial -> trial.colluderCount()
                                == report.exposures()
                                        .get(report.exposures().size() - 1)
                                        .colluderCount())
                        .filter(trial -> trial.customers().total() > 0)
                        .map(trial -> List.of(trial.setting(), trial.target(), formatShare(trial.customers()))));
    }

    private void addService() {
        addTable(
                "Honest routes through the target, on cold verifiers: refused (decided)",
                List.of("setting", "target", "attack", "without tokens", "with tokens"),
                report.service().stream()
                        .map(row -> List.of(
                                row.setting(),
                                row.target(),
                                row.isAttacked() ? "yes" : "no",
                                formatOutcome(row.withoutTokens()),
                                formatOutcome(row.withTokens()))));
    }

    private void addLockOut() {
        LockOut lockOut = report.lockOut();
        String forged =
                lockOut.forgedRouteCount() + " forged routes (hub " + lockOut.hubStatus() + "), routes through the hub";
        String spent = lockOut.colluderCount() + " members spend every budget";
        addTable(
                "Lock-out: refused (decided)",
                List.of("case", "without tokens", "with tokens"),
                Stream.of(
                        List.of("no attack", formatOutcome(lockOut.baseline()), ""),
                        List.of(
                                forged,
                                formatOutcome(lockOut.forgedWithoutTokens()),
                                formatOutcome(lockOut.forgedWithTokens())),
                        List.of(
                                spent + ", no link is public",
                                formatOutcome(lockOut.withoutTokens()),
                                formatOutcome(lockOut.withTokens())),
                        List.of(
                                spent + ", widely announced links are public",
                                formatOutcome(lockOut.withPublicLinks()),
                                "")));
        lines.add("  spending them on the largest providers found " + formatShare(lockOut.providersLearned())
                + " of all provider links");
    }

    private void addTimings() {
        addTable(
                "Reply latency of the hub (50% means no signal)",
                List.of("comparison", "samples", "neighbor median us", "other median us", "neighbor faster"),
                report.timings().stream()
                        .map(timing -> List.of(
                                timing.name(),
                                timing.sampleCount(),
                                Math.round(timing.neighborMedianMicros()),
                                Math.round(timing.otherMedianMicros()),
                                formatPercent(timing.fasterShare()))));
    }

    private void addExposures() {
        addTable(
                "Links of the whole federation, computed from the topology",
                List.of(
                        "colluders",
                        "provider links on their routes",
                        "peerings on their routes",
                        "peerings with a colluder in a cone"),
                report.exposures().stream()
                        .map(row -> List.of(
                                row.colluderCount(),
                                formatShare(row.providersOnRoutes()),
                                formatShare(row.peersOnRoutes()),
                                formatShare(row.peersInCone()))));
        lines.add("  a customer cone rule would answer "
                + formatShare(report.cone().everyLink()) + " of honest routes, or "
                + formatShare(report.cone().peeringsOnly()) + " if it restricted only peerings");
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

    private static String formatOutcome(Outcome outcome) {
        return formatShare(new Share(outcome.refusedCount(), outcome.routeCount())) + " ("
                + formatShare(new Share(outcome.decidedCount(), outcome.routeCount())) + ")";
    }

    private static String formatShare(Share share) {
        return share.total() == 0 ? "-" : formatPercent((double) share.count() / share.total());
    }

    /** Shows 0% and 100% only when they are exact. */
    private static String formatPercent(double share) {
        return share == 0 || share == 1
                ? Math.round(100 * share) + "%"
                : String.format(Locale.ROOT, "%.1f%%", Math.max(0.1, Math.min(99.9, 100 * share)));
    }
}
