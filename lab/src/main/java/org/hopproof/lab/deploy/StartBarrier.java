package org.hopproof.lab.deploy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.net.Address;
import org.hopproof.net.Clock;

/**
 * Chooses the start time of a distributed run. One worker serves it over HTTP, and every worker polls it once it has
 * prepared its first phase. A run in which they meet again numbers its rounds. Thread-safe.
 */
final class StartBarrier implements AutoCloseable {
    /** Covers a poll that times out and the next one. */
    static final Duration LEAD_TIME = Duration.ofSeconds(7);

    /** With at most one machine in {@link #MACHINES_PER_ABSENCE} missing, the run starts this long after the last arrival. */
    static final Duration ARRIVAL_TIMEOUT = Duration.ofSeconds(45);

    private static final int MACHINES_PER_ABSENCE = 20;
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final int POLL_TIMEOUT_MILLIS = 3_000;
    private static final Duration TOTAL_TIMEOUT = Duration.ofMinutes(15);
    private static final long PROGRESS_INTERVAL_MILLIS = 10_000;
    private static final int LISTED_MACHINE_COUNT = 5;
    private static final String MACHINE_HEADER = "Hopproof-Machine";

    private static final String ROUND_HEADER = "Hopproof-Round";

    private final List<String> machineIds;
    private final Map<String, Round> rounds = new HashMap<>();
    private final int machineCount;
    private final Clock clock;
    private final Consumer<String> progress;
    private final HttpServer server;
    private long lastProgressMillis;

    private final class Round {
        final Set<String> pendingMachines = new LinkedHashSet<>(machineIds);
        long lastArrivalMillis;

        /** 0 until it is chosen. */
        long startWallMillis;
    }

    /** Only the workers with the same {@code seed} count. */
    StartBarrier(
            Address listenAddress, long seed, Collection<String> machineIds, Clock clock, Consumer<String> progress)
            throws IOException {
        this.machineIds = List.copyOf(machineIds);
        machineCount = machineIds.size();
        this.clock = clock;
        this.progress = progress;
        try {
            server = HttpServer.create(new InetSocketAddress(listenAddress.host(), listenAddress.port()), machineCount);
        } catch (IOException e) {
            throw new IOException("the start barrier cannot listen on " + listenAddress + ": " + e.getMessage(), e);
        }
        server.createContext(formatPath(seed), this::handlePoll);
        server.start();
    }

    private static String formatPath(long seed) {
        return "/" + seed + "/start";
    }

    private void handlePoll(HttpExchange exchange) throws IOException {
        Headers headers = exchange.getRequestHeaders();
        long wallMillis = recordArrival(
                String.valueOf(headers.getFirst(ROUND_HEADER)), String.valueOf(headers.getFirst(MACHINE_HEADER)));
        exchange.sendResponseHeaders(200, Long.BYTES);
        try (DataOutputStream output = new DataOutputStream(exchange.getResponseBody())) {
            output.writeLong(wallMillis);
        }
    }

    /** Returns the start time, or 0 if {@code machineId} must poll again. */
    synchronized long recordArrival(String roundName, String machineId) {
        Round round = rounds.computeIfAbsent(roundName, unused -> new Round());
        long nowMillis = clock.getWallMillis();
        if (round.pendingMachines.remove(machineId)) {
            round.lastArrivalMillis = nowMillis;
        }
        if (round.startWallMillis != 0) {
            return round.startWallMillis;
        }
        if (round.pendingMachines.isEmpty()
                || (round.pendingMachines.size() * MACHINES_PER_ABSENCE <= machineCount
                        && nowMillis - round.lastArrivalMillis >= ARRIVAL_TIMEOUT.toMillis())) {
            round.startWallMillis = nowMillis + LEAD_TIME.toMillis();
        } else if (nowMillis - lastProgressMillis >= PROGRESS_INTERVAL_MILLIS) {
            lastProgressMillis = nowMillis;
            progress.accept("Waiting for " + round.pendingMachines.size() + " of " + machineCount
                    + " machines, such as "
                    + round.pendingMachines.stream().limit(LISTED_MACHINE_COUNT).toList());
        }
        return round.startWallMillis;
    }

    /** Reports {@code machineId} as ready and returns the start time. The barrier need not be listening yet. */
    static long awaitStart(Address address, long seed, int roundNumber, String machineId) throws IOException {
        return Polling.waitForValue(
                "the other machines at the start barrier " + address, TOTAL_TIMEOUT, POLL_INTERVAL, () -> {
                    URLConnection connection = URI.create("http://" + address + formatPath(seed))
                            .toURL()
                            .openConnection(Proxy.NO_PROXY);
                    connection.setConnectTimeout(POLL_TIMEOUT_MILLIS);
                    connection.setReadTimeout(POLL_TIMEOUT_MILLIS);
                    connection.setRequestProperty(MACHINE_HEADER, machineId);
                    connection.setRequestProperty(ROUND_HEADER, Integer.toString(roundNumber));
                    try (DataInputStream input = new DataInputStream(connection.getInputStream())) {
                        return Optional.of(input.readLong()).filter(wallMillis -> wallMillis != 0);
                    } catch (IOException notListening) {
                        return Optional.empty();
                    }
                });
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
