package org.hopproof.daemon.stream;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.hopproof.gateway.client.HostLoad;
import org.hopproof.net.Address;
import org.hopproof.net.Identity;
import org.hopproof.net.PinnedTls;
import org.hopproof.net.Transport;
import org.hopproof.verifier.Verifier;
import org.jspecify.annotations.Nullable;

/**
 * Serves the router stream protocol. Thread-safe.
 *
 * <p>A connection's event loop decrypts, authenticates and splits the frames by the event loop of their partition
 * ({@link ServerConnection}). Each verifier loop takes the batches ({@link RequestLoop}), decodes them and encodes
 * the results ({@link SessionGroup}). Past its capacity, the {@link SessionScheduler} chooses. Threads exchange whole buffers, never single updates.
 */
public final class StreamServer implements AutoCloseable {
    /** Checks a session's credential. Called on the connections' event loops; must not block. */
    @FunctionalInterface
    public interface Authenticator {
        /** Returns null if this host does not run {@code asn} or {@code credential} is not one of that network's. */
        @Nullable
        Verifier findVerifier(int asn, String credential);

        /** Returns whether the host runs {@code asn} and has yet to fetch its credentials from the log. */
        default boolean isAwaitingCredentials(int asn) {
            return false;
        }

        /** When this value changes, open sessions are authenticated again. The default suits fixed credentials. */
        default long getCredentialVersion() {
            return 0;
        }

        /** Returns whether the host is ready and in contact with the federation. If not, routers prefer a standby. */
        default boolean isServing() {
            return true;
        }

        /** Returns whether the host can also decide the routes of {@code asn}, which may be behind its other hosts. */
        default boolean isServing(int asn) {
            return true;
        }
    }

    private static final int MAX_CONSOLIDATED_FLUSHES = 64;

    /** Reading pauses at half of that budget, so the requests that are queued by then cannot exceed it. */
    private static final int REFUSED_BYTES_PER_BUFFER_BYTE = 4;

    final BufferBudget bufferBudget;
    final BufferBudget refusedRouteBudget;
    final SessionRegistry sessionRegistry;
    final CredentialShares connectionShares = new CredentialShares("connections");
    private final Authenticator authenticator;
    private final StreamLimits limits;
    private final LongSupplier nanoClock;
    private final SslContext tls;
    private final Map<EventLoop, RequestLoop> requestLoops = new ConcurrentHashMap<>();
    private final ChannelGroup connections = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE, true);
    private final Set<Channel> unauthenticated = new LinkedHashSet<>();
    private final List<EventLoop> streamLoops;
    private final Channel listener;

    /** Binds {@code address}. The caller keeps ownership of {@code transport}. */
    public static StreamServer start(
            Transport transport, Address address, Identity identity, Authenticator authenticator) throws IOException {
        return new StreamServer(transport, address, identity, authenticator, StreamLimits.DEFAULT, System::nanoTime);
    }

    StreamServer(
            Transport transport,
            Address address,
            Identity identity,
            Authenticator authenticator,
            StreamLimits limits,
            LongSupplier nanoClock)
            throws IOException {
        this.authenticator = authenticator;
        this.limits = limits;
        this.nanoClock = nanoClock;
        bufferBudget = new BufferBudget(limits.maxBufferBytes());
        refusedRouteBudget = new BufferBudget(REFUSED_BYTES_PER_BUFFER_BYTE * limits.maxBufferBytes());
        sessionRegistry = new SessionRegistry(limits.maxSessionCount());
        tls = PinnedTls.createServerContext(identity, null);
        streamLoops = transport.getEventLoops();
        listener = transport.listen(address, this::acceptConnection);
    }

    /** Returns the bound address, with the port that the system chose if port 0 was asked for. */
    public Address getAddress() {
        return Address.of((InetSocketAddress) listener.localAddress());
    }

    private void acceptConnection(Channel channel) {
        addUnauthenticated(channel);
        channel.closeFuture().addListener(ignored -> removeUnauthenticated(channel));
        channel.pipeline()
                .addLast(
                        tls.newHandler(channel.alloc()),
                        new FlushConsolidationHandler(MAX_CONSOLIDATED_FLUSHES, true),
                        new ServerConnection(this, channel, authenticator, limits));
        connections.add(channel);
    }

    /** At the limit the oldest connection is closed, so that idle connections cannot lock routers out. */
    private synchronized void addUnauthenticated(Channel channel) {
        unauthenticated.add(channel);
        if (unauthenticated.size() > limits.maxUnauthenticatedCount()) {
            Channel oldest = unauthenticated.iterator().next();
            unauthenticated.remove(oldest);
            oldest.close();
        }
    }

    synchronized void removeUnauthenticated(Channel channel) {
        unauthenticated.remove(channel);
    }

    RequestLoop getRequestLoop(EventLoop verifierLoop) {
        return requestLoops.computeIfAbsent(
                verifierLoop, loop -> new RequestLoop(loop, streamLoops.contains(loop), nanoClock, this::announceLoad));
    }

    /** Returns the highest load of the verifier loops. */
    HostLoad getLoad() {
        long nowNanos = nanoClock.getAsLong();
        return requestLoops.values().stream()
                .map(loop -> loop.loadMeter.getLoad(nowNanos))
                .max(Comparator.naturalOrder())
                .orElse(HostLoad.NORMAL);
    }

    /** A client repeats its requests after 50 ms, so a rise cannot wait for the next heartbeat. */
    private void announceLoad() {
        HostLoad load = getLoad();
        connections.forEach(channel -> channel.pipeline().fireUserEventTriggered(load));
    }

    /** Stops listening and closes every connection. */
    @Override
    public void close() {
        listener.close().awaitUninterruptibly();
        connections.close().awaitUninterruptibly();
    }
}
