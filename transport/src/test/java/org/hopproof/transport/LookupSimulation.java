package org.hopproof.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.hopproof.relay.bandwidth.LinkWindow;
import org.hopproof.relay.bandwidth.SharedWindow;
import org.hopproof.relay.bundle.LookupFrames;
import org.hopproof.relay.link.Frames;
import org.hopproof.relay.link.RoundTripEstimator;
import org.hopproof.relay.link.Timing;

/**
 * Hosts of one event loop that share relays with rate-limited uplinks, in virtual time. Like a verifier, a host defers the lookups
 * that exceed its window. Arrivals, stalls and jitter do not depend on the window, so two runs can be compared.
 */
final class LookupSimulation {
    /** Two rounds of this fit a verifier's deadline. */
    static final int ROUND_MILLIS = 90;

    private static final int RESULT_BYTES = 700;
    private static final int MAX_FRAME_RESULT_COUNT = 23;
    private static final int MEAN_STALL_INTERVAL_MILLIS = 2_000;

    int roundTripMillis = 2;
    int maxJitterMillis;
    int maxDeferralMillis = ROUND_MILLIS;

    /** The lookups that a host sends for each free one in its window. */
    int lookupsPerPath = 1;

    boolean hasRelayStalls;
    boolean hasHostStalls;

    /** Whether the relays send without a limit, and the hosts use {@link SealedAnswerSource#INITIAL_WINDOW_SIZE}. */
    boolean isWindowFixed;

    /** Whether an uplink serves its connections in turn. Otherwise all share one unbounded FIFO queue. */
    boolean isRoundRobin;

    Statistics statistics = new Statistics();

    /** Those of the hosts from {@link #addQuietHost}. */
    final Statistics quietStatistics = new Statistics();

    private final SplittableRandom seeds = new SplittableRandom(1);
    private final List<Relay> relays = new ArrayList<>();
    private final List<Host> hosts = new ArrayList<>();
    private final byte[] resultBytes = new byte[Frames.MAX_LENGTH];
    private final ByteBuf resultFrame = Unpooled.buffer(Frames.MAX_LENGTH);
    private int nowMillis;

    static final class Statistics {
        /** From a lookup's arrival at its host, so a deferral counts. */
        final IntSummaryStatistics answerMillis = new IntSummaryStatistics();

        long offeredCount;
        long timelyCount;
        long missCount;
        long timeoutCount;
    }

    /** A frame of results, or a pong if it has no positions. */
    private static final class Frame {
        final IntArrayList positions = new IntArrayList(0);
        boolean isRefused;
        int receipt;
        int grant;
        int pingMillis;
        int dueMillis;
    }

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

    /** Adds a host whose rate is not that of {@link #runLoad}. */
    void addQuietHost(int lookupsPerSecond) {
        addHosts(1);
        hosts.get(hosts.size() - 1).quietRate = lookupsPerSecond;
    }

    /** Has the first host ignore its window, and optionally return no receipt. */
    void makeFirstHostGreedy(boolean returnsReceipts) {
        hosts.get(0).isGreedy = true;
        hosts.get(0).connections.forEach(connection -> connection.returnsReceipts = returnsReceipts);
    }

    /** Returns the answers that each host has had. */
    IntSummaryStatistics summarizeAnswerCounts() {
        return hosts.stream().mapToInt(host -> host.answerCount).summaryStatistics();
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

        final SharedWindow window = new SharedWindow(0);
        final Set<Connection> readable = new LinkedHashSet<>();

        /** The uplink's order of service: one entry for each frame, or with {@link #isRoundRobin} for each busy connection. */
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
            readable.forEach(Connection::answerLookups);
            readable.clear();
            for (credit = Math.min(credit, 0) + resultsPerSecond / 1000.0; credit > 0 && !schedule.isEmpty(); ) {
                Connection connection = schedule.remove();
                Frame frame = connection.unsentFrames.remove();
                credit -= frame.positions.size() * (frame.isRefused ? 0.01 : 1);
                frame.dueMillis = nowMillis + roundTripMillis + connection.jitterMillis;
                connection.sentFrames.add(frame);
                if (isRoundRobin && !connection.unsentFrames.isEmpty()) {
                    schedule.add(connection);
                }
            }
        }
    }

    /** Delivers results and pongs in order, as TCP does. */
    private final class Connection implements LookupLink {
        final Relay relay;
        final LinkWindow window;
        final IntArrayFIFOQueue positions = new IntArrayFIFOQueue();
        final IntArrayFIFOQueue arrivalMillis = new IntArrayFIFOQueue();
        final ArrayDeque<Frame> unsentFrames = new ArrayDeque<>();
        final ArrayDeque<Frame> sentFrames = new ArrayDeque<>();
        final RoundTripEstimator pings = new RoundTripEstimator();
        boolean returnsReceipts = true;
        int receipt;
        int lastReceipt;
        int pingCount;
        int pongCount;
        int jitterMillis;

        Connection(Relay relay) {
            this.relay = relay;
            window = new LinkWindow(relay.window, 1, () -> lastReceipt += 2);
            sendPing();
        }

        void answerLookups() {
            window.acceptReceipt(receipt, nowMillis);
            while (arrivalMillis.size() < positions.size()) {
                arrivalMillis.enqueue(nowMillis);
            }
            while (!positions.isEmpty()) {
                int count = isWindowFixed ? Integer.MAX_VALUE : window.countSendableResults();
                if (count == 0) {
                    return;
                }
                Frame frame = new Frame();
                int firstMillis = arrivalMillis.firstInt();
                frame.isRefused = !isWindowFixed && window.isTooLate(nowMillis - firstMillis);
                // The lookups of one millisecond stand for one frame.
                for (count = frame.isRefused ? LookupQueue.BATCH_SIZE : Math.min(count, MAX_FRAME_RESULT_COUNT);
                        count > 0 && !positions.isEmpty() && arrivalMillis.firstInt() == firstMillis;
                        count--) {
                    frame.positions.add(positions.dequeueInt());
                    arrivalMillis.dequeueInt();
                }
                if (!frame.isRefused) {
                    resultFrame.setIndex(0, RESULT_BYTES * frame.positions.size());
                    window.recordResults(resultFrame, frame.positions.size(), nowMillis);
                    frame.receipt = resultFrame.getInt(LookupFrames.RECEIPT);
                }
                frame.grant = isWindowFixed ? SealedAnswerSource.INITIAL_WINDOW_SIZE : window.getGrant();
                queueFrame(frame);
            }
        }

        void queueFrame(Frame frame) {
            if (!isRoundRobin || unsentFrames.isEmpty()) {
                relay.schedule.add(this);
            }
            unsentFrames.add(frame);
        }

        @Override
        public int sendPing() {
            Frame pong = new Frame();
            pong.pingMillis = nowMillis;
            queueFrame(pong);
            return ++pingCount;
        }

        @Override
        public boolean hasPong(int pingNumber) {
            return pongCount >= pingNumber;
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
                positions.enqueue(frame.getInt(offset));
            }
            receipt = returnsReceipts ? frame.getInt(LookupFrames.RECEIPT) : LookupFrames.NO_RECEIPT;
            relay.readable.add(this);
        }

        void deliverResults(RelayedLookups lookups) throws IOException {
            while (!sentFrames.isEmpty() && sentFrames.peek().dueMillis <= nowMillis) {
                Frame frame = sentFrames.remove();
                if (frame.positions.isEmpty()) {
                    pings.addSample(nowMillis - frame.pingMillis);
                    if (pongCount++ == 0) {
                        window.setRoundTrip(pings.getMillis());
                    }
                    continue;
                }
                Frames.beginFrame(resultFrame.clear(), Frames.LOOKUP_RESULTS, 0);
                resultFrame.setInt(LookupFrames.RECEIPT, frame.receipt).setInt(LookupFrames.GRANT, frame.grant);
                int length = frame.isRefused ? LookupFrames.REFUSED : Long.BYTES;
                frame.positions.forEach(position ->
                        resultFrame.writeInt(position).writeShort(length).writeZero(frame.isRefused ? 0 : length));
                lookups.receiveResults(this, resultFrame);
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
        int answerCount;
        int quietRate;
        boolean isGreedy;

        Host(Relay first, Relay second) {
            connections =
                    Stream.of(first, second).distinct().map(Connection::new).toList();
            lookups.setListener(this);
            connections.forEach(connection -> lookups.addLink(connection, connection.relay.equals(first)));
        }

        Statistics getStatistics() {
            return quietRate > 0 ? quietStatistics : statistics;
        }

        void startTimer() {
            if (!isTimerRunning) {
                isTimerRunning = true;
                timerMillis = nowMillis;
            }
        }

        void offerLookups(int count) {
            getStatistics().offeredCount += count;
            for (int index = 0; index < count; index++) {
                deferredTags.enqueue(nowMillis);
            }
        }

        void runStep(int lookupsPerSecond) throws IOException {
            offerLookups(((quietRate > 0 ? quietRate : lookupsPerSecond) + random.nextInt(1000)) / 1000);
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
                isTimerRunning = lookups.checkTimeouts(Math.min(nowMillis - timerMillis, 2 * Timing.TIMER_MILLIS));
                timerMillis = nowMillis;
            }
            if ((nowMillis + phaseMillis) % Timing.TICK_MILLIS == 0) {
                lookups.runTick();
            }
            if ((nowMillis + phaseMillis) % Timing.REPLY_TIMEOUT_MILLIS == 0) {
                connections.forEach(Connection::sendPing);
            }
        }

        void sendDeferredLookups() {
            while (!deferredTags.isEmpty() && nowMillis - deferredTags.firstInt() > maxDeferralMillis) {
                deferredTags.dequeueInt();
            }
            int windowSize =
                    isWindowFixed || isGreedy ? SealedAnswerSource.INITIAL_WINDOW_SIZE : lookups.getWindowSize();
            int maxOpenCount = openCount + lookupsPerPath * (windowSize - openCount);
            while (!deferredTags.isEmpty() && openCount < maxOpenCount) {
                int tag = deferredTags.dequeueInt();
                openCount++;
                if (!lookups.requestSealedAnswer(0, 1, 0, 0, 0, tag)) {
                    onSealedMiss(tag, false);
                }
            }
            lookups.flushLookups();
        }

        @Override
        public void onSealedAnswer(int tag, byte[] bytes, int offset, int length) {
            openCount--;
            answerCount++;
            getStatistics().answerMillis.accept(nowMillis - tag);
            getStatistics().timelyCount += nowMillis - tag <= ROUND_MILLIS ? 1 : 0;
        }

        @Override
        public void onSealedMiss(int tag, boolean isAwaited) {
            openCount--;
            getStatistics().missCount++;
        }

        @Override
        public void onSealedTimeout(int tag) {
            openCount--;
            getStatistics().timeoutCount++;
            deferredTags.enqueueFirst(tag);
        }

        @Override
        public void onSealedBatchEnd() {}
    }
}
