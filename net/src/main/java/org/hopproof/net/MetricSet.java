package org.hopproof.net;

import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.Map;

/** The values of one Prometheus scrape. Names get the prefix {@code hopproof_}, and counters the suffix {@code _total}. */
public final class MetricSet {
    private static final String PREFIX = "hopproof_";

    private final MetricSnapshots.Builder snapshots = MetricSnapshots.builder();

    public void addGauge(String name, String help, Number value) {
        addGauge(name, help, "", Map.of("", value));
    }

    /** Adds one series for each key of {@code values}, which becomes the value of the label {@code labelName}. */
    public void addGauge(String name, String help, String labelName, Map<String, ? extends Number> values) {
        GaugeSnapshot.Builder gauge =
                GaugeSnapshot.builder().name(PREFIX + name).help(help);
        values.forEach((key, value) -> gauge.dataPoint(GaugeDataPointSnapshot.builder()
                .labels(createLabels(labelName, key))
                .value(value.doubleValue())
                .build()));
        snapshots.metricSnapshot(gauge.build());
    }

    public void addCounter(String name, String help, Number value) {
        addCounter(name, help, "", Map.of("", value));
    }

    public void addCounter(String name, String help, String labelName, Map<String, ? extends Number> values) {
        CounterSnapshot.Builder counter =
                CounterSnapshot.builder().name(PREFIX + name).help(help);
        values.forEach((key, value) -> counter.dataPoint(CounterDataPointSnapshot.builder()
                .labels(createLabels(labelName, key))
                .value(value.doubleValue())
                .build()));
        snapshots.metricSnapshot(counter.build());
    }

    private static Labels createLabels(String labelName, String value) {
        return labelName.isEmpty() ? Labels.EMPTY : Labels.of(labelName, value);
    }

    public MetricSnapshots buildSnapshots() {
        return snapshots.build();
    }
}
