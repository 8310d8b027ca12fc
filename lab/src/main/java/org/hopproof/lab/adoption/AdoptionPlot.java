package org.hopproof.lab.adoption;

import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import org.hopproof.lab.adoption.AdoptionReport.Curve;
import org.hopproof.lab.adoption.AdoptionReport.Point;

/** Draws an {@link AdoptionReport} as SVG: one panel for each curve, with the share of members on a logarithmic axis. */
public final class AdoptionPlot {
    private static final int PANEL_WIDTH = 420;
    private static final int LEFT = 56;
    private static final int TOP = 56;
    private static final int WIDTH = 340;
    private static final int HEIGHT = 240;
    private static final List<String> MEMBER_LABELS = List.of("0.1%", "1%", "10%", "100%");

    private record Series(String label, String style, ToDoubleFunction<Point> share) {}

    /** Plain ASPA is drawn wide and first, so that it stays visible where the lines coincide. */
    private static final List<Series> SERIES = List.of(
            new Series("plain ASPA, providers published", "stroke='#e69f00' stroke-width='7'", Point::plainAspa),
            new Series("leak_proven, nothing published", "stroke='#0050a0' stroke-width='2'", Point::leakProven),
            new Series("invalid", "stroke='#555' stroke-width='2' stroke-dasharray='5 4'", Point::invalid));

    private final StringBuilder svg = new StringBuilder();

    private AdoptionPlot() {}

    public static String formatSvg(AdoptionReport report) {
        AdoptionPlot plot = new AdoptionPlot();
        plot.append(
                "<svg xmlns='http://www.w3.org/2000/svg' width='%d' height='380' font-family='sans-serif' font-size='12'>",
                PANEL_WIDTH * report.curves().size());
        plot.append("<rect width='100%%' height='100%%' fill='white'/>");
        plot.append(
                "<text x='%d' y='22' font-size='15'>Share of %,d planted leaks that are detected, in %,d networks</text>",
                LEFT, report.leakCount(), report.networkCount());
        for (int index = 0; index < report.curves().size(); index++) {
            plot.appendPanel(report.curves().get(index), LEFT + PANEL_WIDTH * index);
        }
        for (int index = 0; index < SERIES.size(); index++) {
            int left = LEFT + 260 * index;
            plot.append("<path d='M%d 360 h30' %s/>", left, SERIES.get(index).style);
            plot.append("<text x='%d' y='364'>%s</text>", left + 38, SERIES.get(index).label);
        }
        plot.append("</svg>");
        return plot.svg.toString();
    }

    private void appendPanel(Curve curve, int left) {
        append("<g transform='translate(%d %d)'>", left, TOP);
        append(
                "<text y='-10' font-weight='bold'>Members: %s</text>",
                curve.order().replace('_', ' '));
        for (int percent = 0; percent <= 100; percent += 25) {
            int y = HEIGHT - HEIGHT * percent / 100;
            append("<path d='M0 %d h%d' stroke='#ddd'/>", y, WIDTH);
            append("<text x='-8' y='%d' text-anchor='end'>%d%%</text>", y + 4, percent);
        }
        int decadeCount = MEMBER_LABELS.size() - 1;
        for (int decade = 0; decade <= decadeCount; decade++) {
            int x = WIDTH * decade / decadeCount;
            append("<path d='M%d 0 v%d' stroke='#ddd'/>", x, HEIGHT);
            append("<text x='%d' y='%d' text-anchor='middle'>%s</text>", x, HEIGHT + 18, MEMBER_LABELS.get(decade));
        }
        append(
                "<text x='%d' y='%d' text-anchor='middle'>Share of networks that are members</text>",
                WIDTH / 2, HEIGHT + 36);
        for (Series series : SERIES) {
            append("<polyline fill='none' stroke-linejoin='round' %s points='", series.style);
            for (Point point : curve.points()) {
                double x = WIDTH * (1 + Math.log10(point.members()) / decadeCount);
                append("%.1f,%.1f", x, HEIGHT * (1 - series.share.applyAsDouble(point)));
            }
            append("'/>");
        }
        append("</g>");
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
    private void append(String pattern, Object... values) {
        svg.append(String.format(Locale.ROOT, pattern, values)).append('\n');
    }
}
