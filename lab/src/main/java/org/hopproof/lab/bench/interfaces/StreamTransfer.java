package org.hopproof.lab.bench.interfaces;

import java.io.IOException;
import java.util.List;
import org.hopproof.core.path.Update;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.lab.workload.ChangeInspector;
import org.hopproof.lab.workload.DriverWarmUp;
import org.hopproof.lab.workload.LinkTokenSource;
import org.hopproof.lab.workload.LoadDriver;
import org.hopproof.lab.workload.LoadRun;
import org.hopproof.lab.workload.ResultInspector;
import org.hopproof.lab.workload.Workload;
import org.hopproof.router.session.RouteVerdict;
import org.hopproof.router.synthetic.TableEncoder;

/** Announces a table over the stream protocol, open-loop. First verdicts count. */
final class StreamTransfer implements Transfer {
    private record PacedTable(TableEncoder table, int routesPerSecond) implements Workload {
        @Override
        public int getSize() {
            return table.routeCount();
        }

        @Override
        public long getTimeNanos(int index) {
            return index * 1_000_000_000L / routesPerSecond;
        }

        @Override
        public int getVerifier(int index) {
            return table.asn();
        }

        @Override
        public void readUpdate(int index, Update update) {
            table.source().readRoute(index, update);
        }

        @Override
        public Operation getOperation(int index) {
            return Operation.ANNOUNCE;
        }
    }

    private final byte[] verdicts;
    private final long[] latencyNanos;
    private final LoadDriver driver;
    private final LoadRun run;

    StreamTransfer(TableEncoder table, ClientProfile profile, int routesPerSecond) throws IOException {
        verdicts = new byte[table.routeCount()];
        latencyNanos = new long[table.routeCount()];
        ResultInspector inspector = (index, result, nanos) -> {
            verdicts[index] = RouteVerdict.encodeResult(result);
            latencyNanos[index] = nanos;
        };
        Workload workload = new PacedTable(table, routesPerSecond);
        // The run overwrites what the warm-up records.
        DriverWarmUp.runWorkload(workload, LinkTokenSource.NONE, () -> inspector, () -> ChangeInspector.NONE);
        driver = LoadDriver.connect(
                List.of(profile),
                LoadDriver.countSessions(routesPerSecond),
                routesPerSecond,
                LoadDriver.DEFAULT_TIMEOUT,
                LoadDriver.DEFAULT_SEND_INTERVAL);
        run = driver.prepareRun(workload, LinkTokenSource.NONE, () -> inspector);
    }

    @Override
    public void connect() throws IOException {
        Polling.waitUntil("the stream session to open", TIMEOUT, driver::isConnected);
    }

    @Override
    public void sendTable() {
        try (driver) {
            run.start(System.nanoTime());
            run.awaitReport();
        }
    }

    @Override
    public Latencies getLatencies() {
        return Latencies.summarize(latencyNanos);
    }

    @Override
    public VerdictCounts checkVerdicts(byte[] expectedVerdicts) {
        return VerdictCounts.compareVerdicts(verdicts, expectedVerdicts);
    }
}
