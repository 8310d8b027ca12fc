package org.hopproof.lab.adoption;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.hopproof.lab.adoption.AdoptionReport.Point;
import org.hopproof.lab.topology.TopologyGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class AdoptionBenchTest {
    @Test
    void provesWhatPlainAspaDetectsAndAgreesWithRealLabs() throws Exception {
        AdoptionReport report = AdoptionBench.run(TopologyGenerator.generate(1000, 3), 3, line -> {});

        assertThat(report.labChecks()).hasSize(2).allSatisfy(check -> {
            assertThat(check.mismatches()).isEmpty();
            assertThat(check.provenCount()).isBetween(1, check.leakCount() - 1);
        });
        assertThat(report.curves()).hasSize(2).allSatisfy(curve -> {
            assertThat(curve.points())
                    .allMatch(point -> point.leakProven() == point.plainAspa() && point.invalid() <= point.leakProven())
                    .endsWith(new Point(1, 1, 1, 1));
            assertThat(curve.points()).extracting(Point::leakProven).isSorted();
        });
        assertThat(report.curves().get(0).points().get(4).leakProven())
                .isGreaterThan(2 * report.curves().get(1).points().get(4).leakProven());

        InputStream svg =
                new ByteArrayInputStream(AdoptionPlot.formatSvg(report).getBytes(UTF_8));
        assertThat(DocumentBuilderFactory.newInstance()
                        .newDocumentBuilder()
                        .parse(svg)
                        .getElementsByTagName("polyline")
                        .getLength())
                .isEqualTo(6);
    }
}
