package org.hopproof.lab.bench.interfaces;

import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.formats.text.PrefixText;
import org.hopproof.http.api.ApiClient;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.net.Address;
import org.hopproof.router.session.RouteVerdict;
import org.hopproof.router.synthetic.TableEncoder;
import org.hopproof.verifier.VerifierStatistics;

/**
 * Plays a monitored router. BMP returns nothing, so the leaks are checked one by one from the event stream, and the
 * valid routes by their total in the host's counters. The host must have no other traffic.
 */
final class BmpTransfer implements Transfer {
    /** A table takes about 500 ms, and the last interval counts as part of it. */
    private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

    private final Address address;
    private final ApiClient client;
    private final TableEncoder encoder;
    private final TableSender sender;
    private VerifierStatistics startCounts;
    private final LeakEvents events = new LeakEvents();
    private VerifierStatistics endCounts;

    BmpTransfer(TableEncoder encoder, Address address, int routesPerSecond, ApiClient client) throws IOException {
        this.address = address;
        this.client = client;
        this.encoder = encoder;
        sender = new TableSender(encoder.encodeBmp(), routesPerSecond);
        connect();
    }

    @Override
    public void connect() throws IOException {
        startCounts = readCounts();
        endCounts = startCounts;
    }

    private VerifierStatistics readCounts() throws IOException {
        return client.getHostStatus().statistics().verifier();
    }

    private long getLeakCount() {
        return endCounts.provenLeaks() - startCounts.provenLeaks();
    }

    static long getValidCount(VerifierStatistics counts) {
        return counts.verdicts().getOrDefault(Labels.format(Verdict.VALID), 0L);
    }

    static long sumCounts(VerifierStatistics counts) {
        return counts.verdicts().values().stream().mapToLong(Long::longValue).sum();
    }

    @Override
    public void sendTable() throws IOException {
        events.start(client);
        try (Socket socket = new Socket(address.host(), address.port())) {
            socket.setTcpNoDelay(true);
            sender.start(socket.getOutputStream()).join();
            Polling.waitForValue("the verdicts of the BMP routes and their leak events", TIMEOUT, POLL_INTERVAL, () -> {
                endCounts = readCounts();
                boolean isDecided = sumCounts(endCounts) - sumCounts(startCounts) >= encoder.routeCount();
                return isDecided && events.getEventCount() >= getLeakCount()
                        ? Optional.of(endCounts)
                        : Optional.empty();
            });
        }
    }

    /** Returns when the first leak event of each prefix was received. */
    private Map<String, Long> findLeakTimes() throws IOException {
        return events.findLeakTimes(fields -> fields.path("prefix").asText());
    }

    @Override
    public Latencies getLatencies() throws IOException {
        Map<String, Long> leakTimes = findLeakTimes();
        LongStream.Builder latencies = LongStream.builder();
        Update route = new Update();
        for (int index = 0; index < encoder.routeCount(); index++) {
            encoder.source().readRoute(index, route);
            Long receivedNanos = leakTimes.get(PrefixText.format(route));
            if (receivedNanos != null) {
                latencies.add(receivedNanos - sender.getStartNanos(index));
            }
        }
        return Latencies.summarize(latencies.build().toArray());
    }

    @Override
    public VerdictCounts checkVerdicts(byte[] expectedVerdicts) throws IOException {
        Set<String> leakedPrefixes = findLeakTimes().keySet();
        long expectedValidCount = 0;
        long expectedLeakCount = 0;
        long confirmedLeakCount = 0;
        Update route = new Update();
        for (int index = 0; index < expectedVerdicts.length; index++) {
            expectedValidCount += expectedVerdicts[index] == RouteVerdict.VALID ? 1 : 0;
            if (expectedVerdicts[index] == RouteVerdict.LEAK) {
                encoder.source().readRoute(index, route);
                expectedLeakCount++;
                confirmedLeakCount += leakedPrefixes.contains(PrefixText.format(route)) ? 1 : 0;
            }
        }
        long excessValidCount = getValidCount(endCounts) - getValidCount(startCounts) - expectedValidCount;
        return new VerdictCounts(
                leakedPrefixes.size(),
                Math.max(0, -excessValidCount) + expectedLeakCount - confirmedLeakCount,
                Math.max(0, excessValidCount) + leakedPrefixes.size() - confirmedLeakCount);
    }
}
