package org.hopproof.cli.routers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.cli.routers.Neighbor.CUSTOMER;
import static org.hopproof.cli.routers.Neighbor.PEER;
import static org.hopproof.cli.routers.Neighbor.PROVIDER;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.net.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs each query of the Grafana dashboard on a Prometheus that scrapes a node with a BIRD router and a leak. */
class DashboardTest {
    private static final Path DASHBOARD =
            Path.of(System.getProperty("hopproof.root"), "packaging/grafana/hopproof.json");

    @Test
    void eachQueryReturnsASeries(@TempDir Path directory) throws Exception {
        assumeTrue(Namespace.isSupported("prometheus", "promtool"), "needs root and prometheus");
        try (RouterLab lab = new RouterLab(directory, "--hosts 1");
                Neighbors neighbors = new Neighbors(Files.createDirectory(directory.resolve("neighbors")))) {
            Namespace machine = lab.namespace;
            neighbors.connectRouter(machine);
            neighbors.start();
            startRouter(lab);
            startPrometheus(lab, Lab.open(directory.resolve("lab")));
            neighbors.setAnnouncements(List.of(
                    new Announcement(0, PEER, "10.0.1.0/24", "64501 64500"),
                    new Announcement(0, PEER, "10.0.2.0/24", "64501 64500"),
                    new Announcement(0, PEER, "10.0.3.0/24", "64501 64500"),
                    new Announcement(0, CUSTOMER, "10.0.1.0/24", "64502 64501 64500"),
                    new Announcement(0, PROVIDER, "10.0.4.0/24", "64503 100001 100002"),
                    new Announcement(0, PROVIDER, "10.0.5.0/24", "64503 100001 100002")));

            waitForValue(machine, "hopproof_routes{verdict=\"valid\"}", "3");
            waitForValue(machine, "hopproof_routes{verdict=\"invalid\"}", "1");
            waitForValue(machine, "hopproof_routes{verdict=\"unknown\"}", "2");
            waitForValue(machine, "hopproof_router_routes{router=\"127.0.0.1\"}", "6");
            waitForValue(machine, "hopproof_router_leaks{router=\"127.0.0.1\"}", "1");
            JsonNode dashboard = Json.MAPPER.readTree(DASHBOARD.toFile());
            List<String> queries = dashboard.findValuesAsText("expr");
            assertThat(queries)
                    .hasSizeGreaterThanOrEqualTo(dashboard.path("panels").size());
            for (String query : queries) {
                waitForValue(machine, query.replace("$instance", ".+").replace("$__rate_interval", "1m"), "[\\d.]+");
            }

            machine.runScript("birdc -s router.ctl disable hopproof");
            waitForValue(machine, "hopproof_router_up{router=\"127.0.0.1\"}", "0");
            waitForValue(machine, "sum(abs(hopproof_routes))", "0");
        }
    }

    private static void startRouter(RouterLab lab) throws IOException {
        Namespace machine = lab.namespace;
        machine.writeFile("bird-hopproof.conf", RouterLab.readShippedFile("filtering/bird-hopproof.conf"));
        machine.writeFile("bird.conf", RouterLab.readShippedFile("filtering/bird.conf"));
        machine.writeFile("hopproof-tokens.conf", Files.readString(lab.getTokenFile("bird")));
        BirdRouter.startFiltering(
                lab,
                machine,
                RouterKind.BIRD,
                "127.0.0.1",
                () -> machine.startProgram("bird", "bird -f -s router.ctl -c bird.conf"));
    }

    private static void startPrometheus(RouterLab routerLab, Lab lab) throws IOException {
        Namespace machine = routerLab.namespace;
        machine.writeFile("credential", routerLab.runHopproof("status --metrics-credential --as 64510"));
        machine.writeFile("prometheus.yml", """
                global: {scrape_interval: 3s, evaluation_interval: 1s}
                rule_files: ['%s/packaging/prometheus/alerts.yml']
                scrape_configs:
                  - job_name: hopproof
                    authorization: {credentials_file: credential}
                    static_configs: [{targets: ["%s"]}]
                """.formatted(
                System.getProperty("hopproof.root"), lab.getProfile(64510).httpAddress()));
        machine.startProgram(
                "prometheus",
                "prometheus --config.file=prometheus.yml --storage.tsdb.path=series --web.listen-address=127.0.0.1:9090");
    }

    private static void waitForValue(Namespace machine, String query, String valuePattern) throws IOException {
        machine.waitForOutput(
                "promtool query instant http://127.0.0.1:9090 '" + query + "'", "=> " + valuePattern + " @");
    }
}
