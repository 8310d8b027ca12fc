package org.hopproof.gateway.client;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.hopproof.net.Address;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.TaskGuard;
import org.hopproof.net.Transport;

/**
 * A stream client for networks with standbys. It keeps a {@link StreamClient} connected to each host, repeats an overdue
 * request at another host, and moves the watched routes of a host that fails. docs/reference/protocol.md has the rules.
 *
 * <p>The constructor and every method must be called on one event loop.
 */
public final class FailoverClient {
    private static final int MAX_HOST_COUNT = 3;
    private static final int CHECK_INTERVAL_MILLIS = 100;

    private record HostKey(Address address, Fingerprint fingerprint) {}

    private final Transport transport;
    private final EventLoop eventLoop;
    private final Duration timeout;
    private final FailoverScheduler scheduler;
    private final Map<HostKey, HostConnection> connections = new LinkedHashMap<>();
    private final List<Future<?>> timers = new ArrayList<>();
    private boolean hasStandbys;
    private boolean isClosed;

    /** {@code timeout} bounds the wait for the result of each host. */
    public FailoverClient(Transport transport, EventLoop eventLoop, Duration timeout) {
        this.transport = transport;
        this.eventLoop = eventLoop;
        this.timeout = timeout;
        scheduler = new FailoverScheduler(eventLoop);
        startTimer(() -> connections.values().forEach(HostConnection::checkConnection), CHECK_INTERVAL_MILLIS);
    }

    private void startTimer(Runnable task, int millis) {
        timers.add(eventLoop.scheduleWithFixedDelay(TaskGuard.guardTask(task), millis, millis, TimeUnit.MILLISECONDS));
    }

    /**
     * Opens a session with one profile for each host of a network, the preferred one first. With a single profile the
     * session only reconnects, and the listener must announce its routes again after {@link StreamListener#onSessionLost}.
     */
    public FailoverSession openSession(List<ClientProfile> profiles, FailoverListener listener) {
        if (isClosed) {
            throw new IllegalStateException("the client is closed");
        }
        if (profiles.size() > MAX_HOST_COUNT
                || profiles.stream().map(ClientProfile::asn).distinct().count() != 1) {
            throw new IllegalArgumentException(
                    "profiles must be 1 to " + MAX_HOST_COUNT + " hosts of one network, but is " + profiles);
        }
        if (profiles.size() > 1 && !hasStandbys) {
            hasStandbys = true;
            startTimer(scheduler::advanceTick, FailoverScheduler.TICK_MILLIS);
        }
        return new FailoverSession(profiles, this::getConnection, listener, scheduler);
    }

    private HostConnection getConnection(ClientProfile profile) {
        return connections.computeIfAbsent(
                new HostKey(profile.streamAddress(), profile.hostFingerprint()),
                key -> new HostConnection(
                        () -> new StreamClient(transport, eventLoop, key.address(), key.fingerprint(), timeout, true)));
    }

    /** Returns the number of requests that were repeated while their first host could still answer. */
    public long getRepetitionCount() {
        return scheduler.repetitionCount;
    }

    /** Returns how often a session has changed the host that gets its new requests. */
    public long getSwitchCount() {
        return scheduler.switchCount;
    }

    /** Ends the connections and refuses the requests that have no result, during this call. */
    public void close() {
        isClosed = true;
        timers.forEach(timer -> timer.cancel(false));
        scheduler.ownResults.deliverResults();
        connections.values().forEach(HostConnection::close);
    }
}
