package org.hopproof.net;

import io.prometheus.metrics.exporter.httpserver.HTTPServer;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.util.function.Consumer;

/** Serves {@code GET /metrics} over plain HTTP with no credential, so it suits only public values. Thread-safe. */
public final class MetricsServer implements AutoCloseable {
    private final HTTPServer server;

    private MetricsServer(HTTPServer server) {
        this.server = server;
    }

    /** {@code collector} runs on one of the server's threads for each scrape. */
    public static MetricsServer start(Address address, Consumer<MetricSet> collector) throws IOException {
        PrometheusRegistry registry = new PrometheusRegistry();
        registry.register((MultiCollector) () -> {
            MetricSet metrics = new MetricSet();
            collector.accept(metrics);
            return metrics.buildSnapshots();
        });
        try {
            return new MetricsServer(HTTPServer.builder()
                    .hostname(address.host())
                    .port(address.port())
                    .registry(registry)
                    .buildAndStart());
        } catch (IOException e) {
            throw new IOException("cannot serve metrics on " + address + ": " + e.getMessage(), e);
        }
    }

    public int getPort() {
        return server.getPort();
    }

    @Override
    public void close() {
        server.close();
    }
}
