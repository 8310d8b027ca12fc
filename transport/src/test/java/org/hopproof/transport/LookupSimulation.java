package org.hopproof.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.hopproof.relay.bundle.LookupFrames;
import org.hopproof.relay.link.Frames;
import org.hopproof.relay.link.RoundTripEstimator;
import org.hopproof.relay.link.Timing;

/**
 * Hosts of one event loop that share rate-limited relays, in virtual time. Like a verifier, a host defers the lookups
 * that exceed its window. Arrivals, stalls and jitter do not depend on the window, so two runs can be compared.
 */
final class LookupSimulation {
    /** Two rounds of this fit a verifier's deadline. */
    static final int ROUND_MILLIS = 90;

    private static final int PING_POSITION = -1;
    private static final int MEAN_STALL_INTERVAL_MILLIS = 2_000;

    int roundTripMillis = 2;
    int maxJitterMillis;
    int maxDeferralMillis = ROUND_MILLIS;

    /** The lookups that a host sends for each free one in its window. */
    int lookupsPerPath = 1;

    boolean hasRelayStalls;
    boolean hasHostStalls;

    /** Whether the hosts use {@link SealedAnswerSource#MAX_WINDOW_SIZE} instead of their window. */
    boolean isWindowFixed;

    /** Whether a relay serves its connections in turn. Otherwise all share one unbounded FIFO queue. */
    boolean isRoundRobin;

    Statistics statistics = new Statistics();

    private final SplittableRandom seeds = new SplittableRandom(1);
    private final List<Relay> relays = new ArrayList<>();
    private final List<Host> hosts = new ArrayList<>();
    private final byte[] resultBytes = new byte[Frames.MAX_LENGTH];
    private final ByteBuf resultFrame = Unpooled.buffer();
    private int nowMillis;

    static final class Statistics {
        /** From a lookup's arrival at its host, so a deferral counts. */
        final IntSummaryStatistics answerMillis = new IntSummaryStatistics();

        long offeredCount;
        long timelyCount;
        long missCount;
    }

    private record Request(int position, int sentMillis) {}

    private record Result(Request request, int dueMillis) {}

    LookupSimulation(int relayCount, int resultsPerSecond) {
        for (int index = 0; index < relayCount; index++) {
            relays.add(new Relay(index, resultsPerSecond));
        }
    }

    void addHosts(int hostCount) {
        for (int count = 0; count < hostCount; count++) {
            int index = hosts.size();
            int offset = 1 + index / relays.size() % Math.max(1, relays.size() - 1);
            hosts.add(new Host(relays.get(index % relays.size()), relays.get((index + offset) % relays.size())));
        }
    }

    void offerBurst(int lookupsPerHost) {
        hosts.forEach(host -> host.offerLookups(lookupsPerHost));
    }

    /** Returns the statistics since the end of the previous call. {@code lookupsPerSecond} is for each host. */
    Statistics runLoad(int lookupsPerSecond, int durationMillis) throws IOException {
        for (int endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis++) {
            for (Host host : hosts) {
                host.runStep(lookupsPerSecond);
            }
            relays.forEach(Relay::runStep);
        }
        Statistics result = statistics;
        statistics = new Statistics();
        return result;
    }

    /** Stalls a machine for 50 to 300 ms at random times. */
    private final class StallSchedule {
        private final SplittableRandom random = seeds.split();
        private int endMillis;

        boolean checkStalled() {
            if (random.nextInt(MEAN_STALL_INTERVAL_MILLIS) == 0) {
                endMillis = nowMillis + random.nextInt(50, 301);
            }
            return nowMillis < endMillis;
        }
    }

    private final class Relay {
        final int index;
        final int resultsPerSecond;
        final StallSchedule stalls = new StallSchedule();

        /** The order of service: one entry for each request, or with {@link #isRoundRobin} for each busy connection. */
        final ArrayDeque<Connection> schedule = new ArrayDeque<>();

        double credit;

        Relay(int index, int resultsPerSecond) {
            this.index = index;
            this.resultsPerSecond = resultsPerSecond;
        }

        void runStep() {
            if (hasRelayStalls && stalls.checkStalled()) {
                return;
            }
            for (credit = Math.min(credit, 1) + resultsPerSecond / 1000.0;
                    credit >= 1 && !schedule.isEmpty();
                    credit--) {
                Connection connection = schedule.remove();
                connection.results.add(new Result(
                        connection.requests.remove(), nowMillis + roundTripMillis + connection.jitterMillis));
                if (isRoundRobin && !connection.requests.isEmpty()) {
                    schedule.add(connection);
                }
            }
        }
    }

    /** Delivers results and pongs in order, as TCP does. */
    private final class Connection implements LookupLink {
        final Relay relay;
        final ArrayDeque<Request> requests = new ArrayDeque<>();
        final ArrayDeque<Result> results = new ArrayDeque<>();
        final RoundTripEstimator pings = new RoundTripEstimator();
        int jitterMillis;

        Connection(Relay relay) {
            this.relay = relay;
            sendRequest(PING_POSITION);
        }

        @Override
        public int getRelayIndex() {
            return relay.index;
        }

        @Override
        public boolean isReady() {
            return true;
        }

        @Override
        public boolean isPeerDraining() {
            return false;
        }

        @Override
        public int getRoundTripMillis() {
            return pings.getMillis();
        }

        @Override
        public void sendLookups(ByteBuf frame) {
            for (int offset = Frames.HEADER_LENGTH;
                    offset < frame.writerIndex();
                    offset += LookupFrames.LOOKUP_LENGTH) {
                sendRequest(frame.getInt(offset));
            }
        }

        void sendRequest(int position) {
            if (!isRoundRobin || requests.isEmpty()) {
                relay.schedule.add(this);
            }
            requests.add(new Request(position, nowMillis));
        }

        void deliverResults(RelayedLookups lookups) throws IOException {
            while (!results.isEmpty() && results.peek().dueMillis <= nowMillis) {
                Request request = results.remove().request;
                if (request.position == PING_POSITION) {
                    pings.addSample(nowMillis - request.sentMillis);
                } else {
                    Frames.beginFrame(resultFrame.clear(), Frames.LOOKUP_RESULTS, 0);
                    resultFrame
                            .writeInt(request.position)
                            .writeShort(Long.BYTES)
                            .writeLong(0);
                    lookups.receiveResults(this, resultFrame);
                }
            }
        }
    }

    /** A lookup's tag is its time of arrival. */
    private final class Host implements SealedAnswerSource.Listener {
        final RelayedLookups lookups = new RelayedLookups(this::startTimer, resultBytes);
        final SplittableRandom random = seeds.split();
        final StallSchedule stalls = new StallSchedule();
        final int phaseMillis = random.nextInt(Timing.REPLY_TIMEOUT_MILLIS);
        final IntArrayFIFOQueue deferredTags = new IntArrayFIFOQueue();
        final List<Connection> connections;
        boolean isTimerRunning;
        int timerMillis;
        int openCount;

        Host(Relay first, Relay second) {
            connections =
                    Stream.of(first, second).distinct().map(Connection::new).toList();
            lookups.setListener(this);
            connections.forEach(connection -> lookups.addLink(connection, connection.relay.equals(first)));
        }

        void startTimer() {
            if (!isTimerRunning) {
                isTimerRunning = true;
                timerMillis = nowMillis;
            }
        }

        void offerLookups(int count) {
            statistics.offeredCount += count;
            for (int index = 0; index < count; index++) {
                deferredTags.enqueue(nowMillis);
            }
        }

        void runStep(int lookupsPerSecond) throws IOException {
            offerLookups((lookupsPerSecond + random.nextInt(1000)) / 1000);
            for (Connection connection : connections) {
                connection.jitterMillis = random.nextInt(maxJitterMillis + 1);
            }
            if (hasHostStalls && stalls.checkStalled()) {
                return;
            }
            for (Connection connection : connections) {
                connection.deliverResults(lookups);
            }
            runTimers();
            sendDeferredLookups();
        }

        void runTimers() {
            if (isTimerRunning && nowMillis - timerMillis >= Timing.TIMER_MILLIS) {
                isTimerRunning = lookups.checkTimeouts(Math.min(nowMillis - timerMillis, 2 * Timing.TIMER_MILLIS), 0);
                timerMillis = nowMillis;
            }
            if ((nowMillis + phaseMillis) % Timing.TICK_MILLIS == 0) {
                lookups.runTick();
            }
            if ((nowMillis + phaseMillis) % Timing.REPLY_TIMEOUT_MILLIS == 0) {
                connections.forEach(connection -> connection.sendRequest(PING_POSITION));
            }
        }

        void sendDeferredLookups() {
            while (!deferredTags.isEmpty() && nowMillis - deferredTags.firstInt() > maxDeferralMillis) {
                deferredTags.dequeueInt();
            }
            int windowSize = isWindowFixed ? SealedAnswerSource.MAX_WINDOW_SIZE : lookups.getWindowSize();
            int maxOpenCount = openCount + lookupsPerPath * (windowSize - openCount);
            while (!deferredTags.isEmpty() && openCount < maxOpenCount) {
                int tag = deferredTags.dequeueInt();
                openCount++;
                if (!lookups.requestSealedAnswer(0, 1, 0, 0, tag)) {
                    onSealedMiss(tag, false);
                }
            }
            lookups.flushLookups();
        }

        @Override
        public void onSealedAnswer(int tag, byte[] bytes, int offset, int length) {
            openCount--;
            statistics.answerMillis.accept(nowMillis - tag);
            statistics.timelyCount += nowMillis - tag <= ROUND_MILLIS ? 1 : 0;
        }

        @Override
        public void onSealedMiss(int tag, boolean isAwaited) {
            openCount--;
            statistics.missCount++;
        }

        @Override
        public void onSealedBatchEnd() {}
    }
}
