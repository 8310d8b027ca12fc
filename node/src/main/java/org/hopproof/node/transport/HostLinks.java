package org.hopproof.node.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.hopproof.core.verdict.Reason;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.HostRecord;
import org.hopproof.net.Address;
import org.hopproof.net.Clock;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Identity;
import org.hopproof.net.PinnedTls;
import org.hopproof.net.Transport;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's links to the hosts in the directory, its own included. Confined to that event loop.
 *
 * <p>A handshake costs two round trips more than a verdict can spare, so the links are opened in advance, a few at
 * a time and from a random starting host. A tick checks the links that are in use or not ready, and a slice of the
 * idle ones.
 */
public final class HostLinks implements QuestionSender {
    private static final int MAX_CONCURRENT_CONNECTS = 32;
    private static final int TICK_MILLIS = 25;
    private static final int TICKS_PER_SWEEP = 40;

    final AnswerListener listener;
    private final Transport transport;
    private final EventLoop eventLoop;
    private final SslContext tls;
    private final Clock clock;
    private final Supplier<Directory> directorySupplier;
    private final int firstHostSeed = ThreadLocalRandom.current().nextInt(1 << 24);

    /** By host index, the links that the next tick checks. It includes every link that is not ready. */
    private final BitSet activeLinks = new BitSet();

    private @Nullable HostLink[] links = new HostLink[0];
    private @Nullable Directory directory;
    private int tickQuestionCount;
    private int batchPeriodMillis;
    private int sweepIndex;
    private int sweepRoundTripMillis;
    private int longestRoundTripMillis;
    private volatile int connectedCount;

    public HostLinks(
            Transport transport,
            EventLoop eventLoop,
            SslContext tls,
            Clock clock,
            Supplier<Directory> directorySupplier,
            AnswerListener listener) {
        this.transport = transport;
        this.eventLoop = eventLoop;
        this.tls = tls;
        this.clock = clock;
        this.directorySupplier = directorySupplier;
        this.listener = listener;
    }

    /** Returns a context for all of a host's links. Each link also checks that it reached its own host's key. */
    public static SslContext createTlsContext(Identity identity, Supplier<Directory> directorySupplier) {
        return PinnedTls.createClientContext(
                identity, key -> directorySupplier.get().findHostIndex(key) >= 0);
    }

    /** Starts to open links and to enforce their timeouts. */
    public void start() {
        eventLoop.scheduleWithFixedDelay(this::runTick, 0, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public Reason sendQuestion(Directory current, int proverIndex, Question question, int tag) {
        return getLink(current, current.getHostIndex(proverIndex)).ask(question, tag, getNowMillis());
    }

    @Override
    public int getRoundTripMillis(Directory current, int proverIndex) {
        int hostIndex = current.getHostIndex(proverIndex);
        return hostIndex < 0 ? 0 : getLink(current, hostIndex).getRoundTripMillis();
    }

    @Override
    public int getQueueDelayMillis() {
        int nowMillis = getNowMillis();
        int delaySum = 0;
        int linkCount = 0;
        for (int index = activeLinks.nextSetBit(0); index >= 0; index = activeLinks.nextSetBit(index + 1)) {
            HostLink link = Objects.requireNonNull(links[index]);
            delaySum += Math.max(0, link.getDelayMillis(nowMillis) - link.getRoundTripMillis());
            linkCount++;
        }
        return delaySum / Math.max(1, linkCount);
    }

    /** Returns the link to the host with {@code hostIndex} in {@code current}. */
    public HostLink getLink(Directory current, int hostIndex) {
        if (current != directory) {
            applyDirectory(current);
        }
        return Objects.requireNonNull(links[hostIndex]);
    }

    /** Ends the backoff of the link to the host with {@code key}, which has just connected to this one. Thread-safe. */
    public void resetBackoff(Fingerprint key) {
        execute(() -> {
            Directory current = directorySupplier.get();
            int hostIndex = current.findHostIndex(key);
            if (hostIndex >= 0) {
                getLink(current, hostIndex).resetBackoff();
            }
        });
    }

    /** Returns how many links were open at the last tick. Thread-safe. */
    public int getConnectedCount() {
        return connectedCount;
    }

    public int getLongestRoundTripMillis() {
        return longestRoundTripMillis;
    }

    /** Returns the monotonic time in milliseconds. It wraps, so only differences have a meaning. */
    public int getNowMillis() {
        return (int) (clock.getMonotonicNanos() / 1_000_000);
    }

    int getHostCount() {
        return links.length;
    }

    int getBatchPeriodMillis() {
        return batchPeriodMillis;
    }

    void countSentQuestion() {
        tickQuestionCount++;
    }

    /** Makes every tick check a link, until it is idle again. */
    void activateLink(int hostIndex) {
        activeLinks.set(hostIndex);
    }

    void execute(Runnable task) {
        if (!eventLoop.isShuttingDown()) {
            eventLoop.execute(task);
        }
    }

    ChannelFuture openChannel(Address address, Function<Channel, ChannelHandler> handlerFactory) {
        return transport.connect(
                eventLoop,
                address,
                channel -> channel.pipeline().addLast(tls.newHandler(channel.alloc()), handlerFactory.apply(channel)));
    }

    private void applyDirectory(Directory current) {
        directory = current;
        if (current.getHostCount() > links.length) {
            links = Arrays.copyOf(links, current.getHostCount());
        }
        for (int hostIndex = 0; hostIndex < current.getHostCount(); hostIndex++) {
            HostRecord host = current.getHost(hostIndex);
            HostLink link = links[hostIndex];
            if (link == null || !link.getHost().equals(host)) {
                links[hostIndex] = new HostLink(this, hostIndex, host);
                activateLink(hostIndex);
                if (link != null) {
                    link.close();
                }
            }
        }
    }

    private void runTick() {
        Directory current = directorySupplier.get();
        if (current != directory) {
            applyDirectory(current);
        }
        int nowMillis = getNowMillis();
        batchPeriodMillis =
                WritePacer.computeBatchPeriodMillis(tickQuestionCount * (1_000 / TICK_MILLIS), links.length);
        tickQuestionCount = 0;
        activateNextSlice();
        int unreadyCount = 0;
        int connectingCount = 0;
        for (int index = activeLinks.nextSetBit(0); index >= 0; index = activeLinks.nextSetBit(index + 1)) {
            HostLink link = Objects.requireNonNull(links[index]);
            link.checkTimeouts(nowMillis);
            activeLinks.set(index, !link.isIdle());
            sweepRoundTripMillis = Math.max(sweepRoundTripMillis, link.getRoundTripMillis());
            unreadyCount += link.isReady() ? 0 : 1;
            connectingCount += link.isConnecting() ? 1 : 0;
        }
        longestRoundTripMillis = Math.max(longestRoundTripMillis, sweepRoundTripMillis);
        connectedCount = links.length - unreadyCount;
        if (unreadyCount > connectingCount) {
            openDueLinks(nowMillis, MAX_CONCURRENT_CONNECTS - connectingCount);
        }
    }

    /** Activates the next links in turn, so that each idle one is checked once in {@link #TICKS_PER_SWEEP} ticks. */
    private void activateNextSlice() {
        if (sweepIndex >= links.length) {
            sweepIndex = 0;
            longestRoundTripMillis = sweepRoundTripMillis;
            sweepRoundTripMillis = 0;
        }
        int endIndex = Math.min(links.length, sweepIndex + 1 + links.length / TICKS_PER_SWEEP);
        activeLinks.set(sweepIndex, endIndex);
        sweepIndex = endIndex;
    }

    private void openDueLinks(int nowMillis, int maxCount) {
        int firstIndex = firstHostSeed % links.length;
        int remainingCount = maxCount - openDueLinksInRange(firstIndex, links.length, nowMillis, maxCount);
        openDueLinksInRange(0, firstIndex, nowMillis, remainingCount);
    }

    private int openDueLinksInRange(int startIndex, int endIndex, int nowMillis, int maxCount) {
        int count = 0;
        for (int index = activeLinks.nextSetBit(startIndex);
                index >= 0 && index < endIndex && count < maxCount;
                index = activeLinks.nextSetBit(index + 1)) {
            HostLink link = Objects.requireNonNull(links[index]);
            if (Objects.requireNonNull(directory).getHostedCount(index) > 0 && link.isConnectDue(nowMillis)) {
                link.connect(nowMillis);
                count++;
            }
        }
        return count;
    }
}
