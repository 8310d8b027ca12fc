package org.hopproof.gateway.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Map;
import java.util.stream.Collectors;
import org.hopproof.node.verifier.VerifierStatistics;

/**
 * A {@link HostStatus} in the Prometheus text format. The spent budget is not exported: a counter that moves only for
 * a guess would tell a customer from any other network.
 */
final class Metrics {
    private final MetricSnapshots.Builder snapshots = MetricSnapshots.builder();

    private Metrics() {}

    static ApiResponse formatResponse(HostStatus status) throws IOException {
        Metrics metrics = new Metrics();
        metrics.addHostMetrics(status);
        metrics.addVerifierMetrics(status.statistics().verifier());
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        PrometheusTextFormatWriter.create().write(body, metrics.snapshots.build());
        return new ApiResponse(HttpResponseStatus.OK, PrometheusTextFormatWriter.CONTENT_TYPE, body.toByteArray());
    }

    private void addHostMetrics(HostStatus status) {
        HostStatus.Log log = status.log();
        double syncAgeSeconds = log.syncAgeMs() == null ? Double.POSITIVE_INFINITY : log.syncAgeMs() / 1000.0;
        Runtime runtime = Runtime.getRuntime();
        addGauge("ready", "1 if /health reports ready.", omitLabel(status.ready() ? 1 : 0));
        addGauge("stalled_event_loops", "Event loops that run no task.", omitLabel(status.stalledEventLoopCount()));
        addGauge("log_sync_age_seconds", "Time since the last log sync was sent.", omitLabel(syncAgeSeconds));
        addGauge("log_height", "Height of the mirrored log.", omitLabel(log.height()));
        addGauge("log_members", "Member networks in the directory.", omitLabel(log.memberCount()));
        addGauge("log_hosts", "Hosts in the directory.", omitLabel(log.hostCount()));
        addGauge("networks", "Networks of this host, by prover state.", applyLabel("state", status.networkStates()));
        addGauge("budgets", "Networks of this host, by budget state.", applyLabel("state", status.budgetStates()));
        addGauge("heap_used_bytes", "JVM heap in use.", omitLabel(runtime.totalMemory() - runtime.freeMemory()));
        addGauge("heap_max_bytes", "JVM heap limit.", omitLabel(runtime.maxMemory()));
        addCounter(
                "received_questions",
                "Hop questions received.",
                omitLabel(status.statistics().receivedQuestions()));
    }

    private void addVerifierMetrics(VerifierStatistics verifier) {
        addCounter("verdicts", "First results, by verdict.", applyLabel("verdict", verifier.verdicts()));
        addCounter("verdict_reasons", "First results that are not valid.", applyLabel("reason", verifier.reasons()));
        addCounter("sent_questions", "Hop questions sent.", omitLabel(verifier.sentQuestions()));
        addCounter("verified_answers", "Answers whose proof was accepted.", omitLabel(verifier.verifiedAnswers()));
        addCounter("failed_questions", "Questions with no answer.", applyLabel("reason", verifier.failedQuestions()));
        addCounter("pushed_changes", "Verdict changes sent for watched routes.", omitLabel(verifier.pushedChanges()));
        addGauge("watched_routes", "Routes held for routers.", omitLabel(verifier.watchedRoutes()));
        addGauge("watched_route_bytes", "Memory of the watched routes.", omitLabel(verifier.watchedRouteBytes()));
        addGauge("answer_cache_bytes", "Memory of the answer caches.", omitLabel(verifier.answerCacheBytes()));
        addGauge("connected_hosts", "Hosts with open connections.", omitLabel(verifier.connectedHosts()));
    }

    private static Map<Labels, Double> omitLabel(Number value) {
        return Map.of(Labels.EMPTY, value.doubleValue());
    }

    private static Map<Labels, Double> applyLabel(String labelName, Map<String, ? extends Number> values) {
        return values.entrySet().stream()
                .collect(Collectors.toMap(
                        entry -> Labels.of(labelName, entry.getKey()),
                        entry -> entry.getValue().doubleValue()));
    }

    private void addGauge(String name, String help, Map<Labels, Double> samples) {
        GaugeSnapshot.Builder gauge =
                GaugeSnapshot.builder().name("hopproof_" + name).help(help);
        samples.forEach((labels, value) -> gauge.dataPoint(
                GaugeDataPointSnapshot.builder().labels(labels).value(value).build()));
        snapshots.metricSnapshot(gauge.build());
    }

    private void addCounter(String name, String help, Map<Labels, Double> samples) {
        CounterSnapshot.Builder counter =
                CounterSnapshot.builder().name("hopproof_" + name).help(help);
        samples.forEach((labels, value) -> counter.dataPoint(
                CounterDataPointSnapshot.builder().labels(labels).value(value).build()));
        snapshots.metricSnapshot(counter.build());
    }
}
