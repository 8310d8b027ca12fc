package org.hopproof.node.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.HostRecord;
import org.hopproof.net.Address;
import org.hopproof.net.Clock;
import org.hopproof.net.Identity;
import org.hopproof.net.PinnedTls;
import org.hopproof.net.Transport;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's links to the hosts in the directory, its own included. Confined to that event loop.
 *
 * <p>A handshake costs two round trips more than a verdict can spare, so the links are opened in advance, a few at
 * a time and from a random starting host.
 */
public final class HostLinks {

    private static final int MAX_CONCURRENT_CONNECTS = 32;
    private static final int TICK_MILLIS = 25;

    final AnswerListener listener;
    private final Transport transport;
    private final EventLoop eventLoop;
    private final SslContext tls;
    private final Clock clock;
    private final Supplier<Directory> directorySupplier;
    private final int firstHostSeed = ThreadLocalRandom.current().nextInt(1 << 24);
    private @Nullable HostLink[] links = new HostLink[0];
    private @Nullable Directory directory;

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

    /** Returns the link to the host with {@code hostIndex} in {@code current}. */
    public HostLink getLink(Directory current, int hostIndex) {
        if (current != directory) {
            applyDirectory(current);
        }
        return Objects.requireNonNull(links[hostIndex]);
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
                links[hostIndex] = new HostLink(this, host);
                if (link != null) {
                    link.close();
                }
            }
        }
    }

    private void runTick() {
        Directory current = directorySupplier.get();
        int nowMillis = getNowMillis();
        int hostCount = current.getHostCount();
        int readyCount = 0;
        int connectingCount = 0;
        longestRoundTripMillis = 0;
        for (int hostIndex = 0; hostIndex < hostCount; hostIndex++) {
            HostLink link = getLink(current, hostIndex);
            link.checkTimeouts(nowMillis);
            longestRoundTripMillis = Math.max(longestRoundTripMillis, link.getRoundTripMillis());
            readyCount += link.isReady() ? 1 : 0;
            connectingCount += link.isConnecting() ? 1 : 0;
        }
        connectedCount = readyCount;
        for (int i = 0; i < hostCount && readyCount < hostCount && connectingCount < MAX_CONCURRENT_CONNECTS; i++) {
            int hostIndex = (firstHostSeed + i) % hostCount;
            HostLink link = getLink(current, hostIndex);
            if (current.getHostedCount(hostIndex) > 0 && link.isConnectDue(nowMillis)) {
                link.connect(nowMillis);
                connectingCount++;
            }
        }
    }
}
