package org.hopproof.lab.adoption;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The share of planted leaks that is detected at each share of members. Every share is from 0 to 1. */
public record AdoptionReport(
        int formatVersion, int networkCount, long seed, int leakCount, List<Curve> curves, List<LabCheck> labChecks) {
    static final int FORMAT_VERSION = 1;

    /** @param order how the members were chosen: {@code largest_first} or {@code random} */
    public record Curve(String order, List<Point> points) {}

    /** @param plainAspa the leaks that are Invalid under ASPA if the members publish their providers instead */
    public record Point(double members, double leakProven, double invalid, double plainAspa) {}

    /**
     * The same model beside a lab of real processes.
     *
     * @param provenWithoutTokensCount the leaks that are proven when no route has a link token
     * @param mismatches the leaks whose verdict or {@code leak_proven} in the lab differs from the model's
     */
    public record LabCheck(
            String order,
            double members,
            int networkCount,
            int leakCount,
            int provenCount,
            int provenWithoutTokensCount,
            List<String> mismatches) {}

    public boolean hasMismatch() {
        return labChecks.stream().anyMatch(check -> !check.mismatches.isEmpty());
    }

    public List<String> toLines() {
        List<String> lines = new ArrayList<>();
        lines.add(
                String.format(Locale.ROOT, "%,d planted leaks, %,d networks, seed %d", leakCount, networkCount, seed));
        for (Curve curve : curves) {
            lines.add("");
            lines.add("%-16s%14s%14s%14s"
                    .formatted(curve.order.replace('_', ' '), "leak_proven", "plain ASPA", "invalid"));
            curve.points.forEach(point -> lines.add(String.format(
                    Locale.ROOT,
                    "%6.1f%% members %13.1f%%%13.1f%%%13.1f%%",
                    100 * point.members,
                    100 * point.leakProven,
                    100 * point.plainAspa,
                    100 * point.invalid)));
        }
        lines.add("");
        labChecks.forEach(check -> lines.add(String.format(
                Locale.ROOT,
                "Lab of %,d networks, %.0f%% members, %s: %,d of %,d leaks proven, %d differ from the model; %,d proven without link tokens",
                check.networkCount,
                100 * check.members,
                check.order.replace('_', ' '),
                check.provenCount,
                check.leakCount,
                check.mismatches.size(),
                check.provenWithoutTokensCount)));
        labChecks.forEach(check -> check.mismatches.stream().limit(5).forEach(text -> lines.add("MISMATCH: " + text)));
        return lines;
    }
}
