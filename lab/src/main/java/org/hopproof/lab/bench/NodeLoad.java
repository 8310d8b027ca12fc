package org.hopproof.lab.bench;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.lab.topology.PrefixTable;
import org.hopproof.lab.topology.RoutePlanner;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TrafficPatterns;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.lab.workload.LinkTokenSource;
import org.hopproof.lab.workload.LoadDriver;
import org.hopproof.lab.workload.LoadReport;
import org.hopproof.lab.workload.LoadRun;
import org.hopproof.lab.workload.Workload.Operation;

/** The routers of some nodes, for a benchmark with its own phases. The oracle checks every verdict. Not thread-safe. */
public final class NodeLoad {
    /** The origins form this many groups of equal size. */
    public static final int ORIGIN_GROUP_COUNT = 20;

    private final List<ClientProfile> routers;
    private final LinkTokenSource linkTokens;
    private final Topology topology;
    private final PrefixTable prefixTable;
    private final UpdatePlan churn;
    private final UpdatePlan tables;

    /** Plans each router's full table, and {@code churnCount} everyday updates of all routers together. */
    public NodeLoad(
            Topology topology, long seed, List<ClientProfile> routers, LinkTokenSource linkTokens, int churnCount) {
        this.routers = routers;
        this.linkTokens = linkTokens;
        this.topology = topology;
        RoutePlanner planner = new RoutePlanner(topology, seed, RoutePlanner.DEFAULT_LEAK_SHARE);
        prefixTable = planner.getPrefixTable();
        int[] verifiers = routers.stream()
                .mapToInt(router -> topology.findIndex(router.asn()))
                .toArray();
        churn = new TrafficPatterns(planner).planChurn(verifiers, churnCount, 1);
        int routeCount = verifiers.length * prefixTable.getSize();
        tables = planner.planRoutes(
                IntStream.range(0, routeCount)
                        .map(index -> verifiers[index % verifiers.length])
                        .toArray(),
                IntStream.range(0, routeCount)
                        .map(index -> index / verifiers.length)
                        .toArray());
    }

    /** Opens new sessions for the routers whose ASN passes {@code asnFilter}. */
    public Sessions openSessions(IntPredicate asnFilter) {
        return new Sessions(asnFilter);
    }

    /** The traffic of one phase. */
    public final class Sessions implements AutoCloseable {
        private final IntPredicate asnFilter;
        private final LoadDriver driver;
        private final VerdictChecker checker = new VerdictChecker(topology, true);
        private final List<LoadRun> runs = new ArrayList<>();

        private Sessions(IntPredicate asnFilter) {
            this.asnFilter = asnFilter;
            driver = LoadDriver.connect(
                    routers.stream()
                            .filter(router -> asnFilter.test(router.asn()))
                            .toList(),
                    1);
        }

        /** Adds part {@code partIndex} of {@code partCount} of the everyday updates. */
        public void addChurn(int partIndex, int partCount, double seconds) {
            addTraffic(churn.filterUpdates(index -> index % partCount == partIndex), Operation.VERIFY, seconds);
        }

        /** Adds the tables' routes from the first {@code groupCount} groups of origins. */
        public void addTables(int groupCount, double seconds) {
            addTraffic(
                    tables.filterUpdates(index -> Math.floorMod(
                                    HashCommon.mix(prefixTable.getOrigin(tables.getPrefix(index))), ORIGIN_GROUP_COUNT)
                            < groupCount),
                    Operation.ANNOUNCE,
                    seconds);
        }

        private void addTraffic(UpdatePlan plan, Operation operation, double seconds) {
            Traffic traffic = Traffic.of(
                    "updates",
                    plan.filterUpdates(index -> asnFilter.test(plan.getVerifier(index))),
                    operation,
                    seconds);
            runs.add(driver.prepareRun(traffic, linkTokens, checker.createInspectors(traffic)));
        }

        public void startTraffic() {
            long startNanos = System.nanoTime();
            runs.forEach(run -> run.start(startNanos));
        }

        public List<LoadReport> awaitReports() {
            return runs.stream().map(LoadRun::awaitReport).toList();
        }

        public long getWrongCount() {
            return checker.getWrongCount();
        }

        public List<String> getWrongExamples() {
            return checker.getExamples();
        }

        @Override
        public void close() {
            driver.close();
        }
    }
}
