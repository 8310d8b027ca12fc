package org.hopproof.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.lab.cluster.JvmOptions;
import org.hopproof.lab.topology.Oracle;
import org.hopproof.lab.topology.RoutePlanner;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TopologyFiles;
import org.hopproof.lab.topology.TopologyGenerator;
import org.hopproof.lab.topology.TrafficPatterns;
import org.hopproof.lab.topology.UpdatePlan;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransitFailureTest {
    private static final Topology TOPOLOGY = TopologyGenerator.generate(300, 5);
    private static final int FAILED = IntStream.range(0, TOPOLOGY.getSize())
            .reduce((first, second) -> TOPOLOGY.getPolicy(first).customers().length
                            >= TOPOLOGY.getPolicy(second).customers().length
                    ? first
                    : second)
            .orElseThrow();

    private final RoutePlanner planner = new RoutePlanner(TOPOLOGY, 1, 0);
    private final UpdatePlan tables = new TrafficPatterns(planner)
            .planSampledTables(IntStream.range(100, 200).toArray(), 500);

    private static boolean crossesFailed(UpdatePlan plan, int index) {
        return plan.hasAsn(index, asn -> asn == TOPOLOGY.getAsn(FAILED));
    }

    @Test
    void outdatedRoutesCrossTheFailedNetworkAndBackupsAvoidIt() {
        UpdatePlan affected = tables.filterUpdates(index -> crossesFailed(tables, index));
        int[] verifiers = IntStream.range(0, affected.getSize())
                .map(affected::getVerifierIndex)
                .toArray();
        int[] prefixes =
                IntStream.range(0, affected.getSize()).map(affected::getPrefix).toArray();

        UpdatePlan outdated = planner.planOutdatedRoutes(verifiers, prefixes, FAILED, 0);
        UpdatePlan backups = planner.excludeNetwork(FAILED).planRoutes(verifiers, prefixes);

        assertThat(IntStream.range(0, outdated.getSize()))
                .isNotEmpty()
                .allMatch(index -> crossesFailed(outdated, index));
        assertThat(IntStream.range(0, backups.getSize()))
                .isNotEmpty()
                .noneMatch(index -> crossesFailed(backups, index));
        assertThat(backups.getSize()).isLessThan(affected.getSize());
        for (UpdatePlan plan : List.of(outdated, backups)) {
            assertThat(plan.computeVerdicts(new Oracle(TOPOLOGY))).containsOnly(Verdict.VALID.ordinal());
        }
    }

    @Test
    void pushedVerdictIsMatchedOnlyToTheUpdateWithItsPath() {
        RouteVersions versions = new RouteVersions(tables);
        Update update = new Update();
        Result result = new Result();
        for (int index = 0; index < 2_000; index++) {
            int verifier = tables.getVerifier(index);
            tables.readUpdate(index, update);
            new Oracle(TOPOLOGY).citeTrueAnswers(verifier, update, result);
            assertThat(versions.findIndex(verifier, tables.getPrefix(index), result, update))
                    .isEqualTo(index);

            result.asns[0]++;
            assertThat(versions.findIndex(verifier, tables.getPrefix(index), result, update))
                    .isNegative();
        }
    }

    @Test
    void scenarioRunsOnATopologyFileWithoutAWrongVerdict(@TempDir Path directory) throws IOException {
        BenchParameters parameters = new BenchParameters(Scenario.TRANSIT_FAILURE);
        parameters.topologyFile = directory.resolve("as-rel.txt");
        TopologyFiles.writeAsRel(TOPOLOGY, parameters.topologyFile);
        parameters.seed = 3;
        parameters.hostCount = 2;
        parameters.routerCount = 20;
        parameters.rates = List.of(2_000);
        parameters.jvmOptions = JvmOptions.QUICK_START;

        BenchReport report = Bench.runInNewLab(parameters);

        assertThat(report.networkCount()).isEqualTo(TOPOLOGY.getSize());
        assertThat(report.phases())
                .hasSize(2)
                .allSatisfy(phase -> assertThat(phase.wrongExamples()).isEmpty());
        PhaseReport failure = report.phases().get(1);
        assertThat(failure.traffic())
                .extracting(TrafficReport::name)
                .startsWith("path hunting")
                .endsWith("backup paths");
        assertThat(failure.traffic())
                .allSatisfy(traffic -> assertThat(traffic.misses()).doesNotContainKey("no_result"));
        assertThat(failure.sums().get("withdrawals")).isPositive();
        TimeTable table = TimeTable.of(failure, 0);
        assertThat(table.finishedMs().get("last")).isPositive();
        assertThat(table.loops().get("host").get("computing")).isPositive();
    }
}
