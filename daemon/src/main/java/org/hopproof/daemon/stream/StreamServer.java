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
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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
 * ({@link ServerConnection}). Each verifier loop takes the batches from its {@link BatchQueue}, decodes them and encodes
 * the results ({@link SessionGroup}). Threads exchange whole buffers, never single updates.
 */
public final class StreamServer implements AutoCloseable {
    /** Checks a session's credential. Called on the connections' event loops; must not block. */
    @FunctionalInterface
    public interface Authenticator {
        /** Returns null if this host does not run {@code asn} or {@code credential} is not one of that network's. */
        @Nullable
        Verifier findVerifier(int asn, String credential);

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

    final BufferBudget bufferBudget;
    final SessionRegistry sessionRegistry;
    final CredentialShares connectionShares = new CredentialShares("connections");
    private final Authenticator authenticator;
    private final StreamLimits limits;
    private final SslContext tls;
    private final Map<EventLoop, BatchQueue> queues = new ConcurrentHashMap<>();
    private final ChannelGroup connections = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE, true);
    private final Set<Channel> unauthenticated = new LinkedHashSet<>();
    private final Channel listener;

    /** Binds {@code address}. The caller keeps ownership of {@code transport}. */
    public static StreamServer start(
            Transport transport, Address address, Identity identity, Authenticator authenticator) throws IOException {
        return new StreamServer(transport, address, identity, authenticator, StreamLimits.DEFAULT);
    }

    StreamServer(
            Transport transport, Address address, Identity identity, Authenticator authenticator, StreamLimits limits)
            throws IOException {
        this.authenticator = authenticator;
        this.limits = limits;
        bufferBudget = new BufferBudget(limits.maxBufferBytes());
        sessionRegistry = new SessionRegistry(limits.maxSessionCount());
        tls = PinnedTls.createServerContext(identity, null);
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

    BatchQueue getQueue(EventLoop verifierLoop) {
        return queues.computeIfAbsent(verifierLoop, BatchQueue::new);
    }

    /** Stops listening and closes every connection. */
    @Override
    public void close() {
        listener.close().awaitUninterruptibly();
        connections.close().awaitUninterruptibly();
    }
}
