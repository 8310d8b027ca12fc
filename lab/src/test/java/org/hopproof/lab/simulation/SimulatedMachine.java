package org.hopproof.lab.simulation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Random;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.log.client.LogView;
import org.hopproof.net.Address;
import org.hopproof.net.Identity;

/** A machine with its disk, its faults, its view of the log, and at most one process. */
abstract class SimulatedMachine {
    private static final int MIN_RETRANSMISSION_MILLIS = 200;

    final Simulator simulator;
    final InMemoryLog log;
    final String name;
    final Path dataDirectory;
    final Address address;
    final Identity identity = Identity.generate();

    boolean isPaused;
    boolean isInboundBlocked;
    boolean isOutboundBlocked;
    boolean isLogBlocked;
    double lossRate;

    /** The rate of the one queue through which all connections send. */
    double bytesPerMilli = Double.POSITIVE_INFINITY;

    /** Added to each segment that this machine sends. */
    int sendDelayMillis;

    /** False for a power loss, after which the other ends notice only silence. */
    boolean resetsConnectionsOnCrash = true;

    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private final Random delays;
    private SimulatedTransport transport;
    private LogView view;
    private double sendEndMillis;

    SimulatedMachine(Simulator simulator, InMemoryLog log, String name, Path parentDirectory) {
        this.simulator = simulator;
        this.log = log;
        this.name = name;
        dataDirectory = parentDirectory.resolve(name);
        address = simulator.addMachine(this);
        delays = new Random(simulator.random.nextLong());
        simulator.repeatAction(() -> simulator.random.nextInt(200, 220), () -> {
            if (isResponsive() && isLogReachable()) {
                syncLog();
            }
        });
    }

    /** Creates the parts of the process, and pushes those that {@link #crashProcess} must close. */
    abstract void createProcess(Deque<AutoCloseable> resources) throws IOException;

    final void startProcess() {
        transport = new SimulatedTransport(this);
        updateView();
        try {
            createProcess(resources);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    final void crashProcess() {
        if (isRunning()) {
            transport.close();
            transport = null;
        }
        while (!resources.isEmpty()) {
            try {
                resources.pop().close();
            } catch (Exception e) {
                throw new IllegalStateException("cannot close a resource of " + name, e);
            }
        }
    }

    void syncLog() {
        updateView();
    }

    private void updateView() {
        view = new LogView(log.getDirectory(), simulator.getMonotonicNanos(), simulator.getWallMillis());
    }

    final LogView getView() {
        return view;
    }

    final SimulatedTransport getTransport() {
        return transport;
    }

    final boolean isRunning() {
        return transport != null;
    }

    final boolean isResponsive() {
        return isRunning() && !isPaused;
    }

    final boolean isLogReachable() {
        return !isLogBlocked && !isInboundBlocked && !isOutboundBlocked;
    }

    /** Queues a segment of {@code byteCount}, and returns the time until it has left. */
    final int queueSegment(int byteCount) {
        sendEndMillis = Math.max(sendEndMillis, simulator.getNowMillis()) + byteCount / bytesPerMilli;
        return (int) sendEndMillis - simulator.getNowMillis() + sendDelayMillis;
    }

    /** Returns the time that a segment spends on this machine's access link, with TCP's backoff after each loss. */
    final int drawDelayMillis() {
        int delayMillis = delays.nextInt(2);
        for (int lossCount = 0; lossCount < 4 && delays.nextDouble() < lossRate; lossCount++) {
            delayMillis += MIN_RETRANSMISSION_MILLIS << lossCount;
        }
        return delayMillis;
    }
}
