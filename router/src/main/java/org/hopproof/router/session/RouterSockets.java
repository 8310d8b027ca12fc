package org.hopproof.router.session;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.EventLoop;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.ChannelGroupFuture;
import io.netty.channel.group.ChannelMatcher;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.AttributeKey;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.hopproof.net.Address;
import org.hopproof.net.Transport;
import org.slf4j.Logger;

/**
 * The sockets of one listener for routers, in any protocol. It admits connections by a {@link RouterAccess}, and changes its
 * addresses and that access while the unaffected connections continue. Thread-safe, but not to be called on an event loop.
 */
public final class RouterSockets implements AutoCloseable {
    /** Netty accepts one connection in a poll, so 3,000 routers that send at once would need 30 s to connect. */
    private static final int MAX_ACCEPTS_PER_POLL = 256;

    private static final AttributeKey<Boolean> CLOSED_BY_LISTENER = AttributeKey.valueOf(RouterSockets.class, "closed");

    private record Server(Address configuredAddress, Channel channel) {}

    private final String protocol;
    private final EventLoop eventLoop;
    private final Consumer<Channel> initializer;
    private final WarningLog warnings;
    private final ChannelGroup connections;
    private final List<Server> servers = new ArrayList<>();
    private volatile RouterAccess access;

    /** Binds nothing yet. {@code initializer} gets each admitted connection, on {@code eventLoop}. */
    public RouterSockets(
            String protocol, RouterAccess access, EventLoop eventLoop, Logger log, Consumer<Channel> initializer) {
        this.protocol = protocol;
        this.access = access;
        this.eventLoop = eventLoop;
        this.initializer = initializer;
        warnings = new WarningLog(log);
        connections = new DefaultChannelGroup(eventLoop);
    }

    /** Binds those of {@code addresses} that are not bound yet. */
    public synchronized void bindAddresses(List<Address> addresses) throws IOException {
        checkPasswordSupport(access);
        List<Address> missingAddresses = new ArrayList<>(addresses);
        servers.forEach(server -> missingAddresses.remove(server.configuredAddress));
        for (Address address : missingAddresses) {
            // The keys precede the bind, or a connection without one could be accepted in between.
            Channel channel = Transport.listen(eventLoop, address, this::configureServer, this::admitConnection);
            servers.add(new Server(address, channel));
        }
    }

    /** Closes the other listening sockets, with the connections that they have accepted. */
    @SuppressWarnings("ReferenceEquality")
    public synchronized void retainAddresses(List<Address> addresses) {
        for (Server server : List.copyOf(servers)) {
            if (!addresses.contains(server.configuredAddress)) {
                servers.remove(server);
                server.channel.close().awaitUninterruptibly();
                closeConnections(channel -> channel.parent() == server.channel).awaitUninterruptibly();
            }
        }
    }

    /** Closes the connections of the routers that {@code newAccess} lacks, or whose password it changes. */
    public synchronized void setAccess(RouterAccess newAccess) throws IOException {
        checkPasswordSupport(newAccess);
        // On the loop, so that no connection is admitted by the earlier access after its check.
        eventLoop
                .submit(() -> {
                    RouterAccess earlier = access;
                    servers.forEach(server -> setPasswords(server.channel, newAccess));
                    access = newAccess;
                    closeConnections(channel -> !newAccess.keepsConnection(getSource(channel), earlier));
                })
                .syncUninterruptibly();
    }

    private ChannelGroupFuture closeConnections(ChannelMatcher matcher) {
        connections.stream()
                .filter(matcher::matches)
                .forEach(channel -> channel.attr(CLOSED_BY_LISTENER).set(true));
        return connections.close(matcher);
    }

    /** Returns whether a change of the settings has ended the connection, which is then no lost session. */
    static boolean isClosedByListener(Channel channel) {
        return channel.hasAttr(CLOSED_BY_LISTENER);
    }

    /**
     * Installs the passwords of {@code checked} in a socket of its own. The kernel limits the keys of each socket, and a failure
     * at a listening one could not be undone, since Netty records only a complete change.
     */
    public static void checkPasswordSupport(RouterAccess checked) throws IOException {
        Map<InetAddress, byte[]> keys = checked.encodePasswords();
        if (keys.isEmpty()) {
            return;
        }
        if (!Epoll.isAvailable()) {
            throw new IOException("passwords: TCP-MD5 requires Linux with epoll", Epoll.unavailabilityCause());
        }
        Channel probe = new EpollServerSocketChannel();
        try {
            probe.config().setOption(EpollChannelOption.TCP_MD5SIG, keys);
        } catch (ChannelException e) {
            throw new IOException(
                    "passwords: the kernel refuses " + keys.size()
                            + " TCP-MD5 keys for one socket; each takes about 150"
                            + " bytes of the sysctl net.core.optmem_max (" + e.getMessage() + ")",
                    e);
        } finally {
            probe.unsafe().closeForcibly();
        }
    }

    private void configureServer(Channel server) {
        server.config()
                .setRecvByteBufAllocator(new ServerChannelRecvByteBufAllocator()
                        .respectMaybeMoreData(false)
                        .maxMessagesPerRead(MAX_ACCEPTS_PER_POLL));
        setPasswords(server, access);
    }

    private static void setPasswords(Channel server, RouterAccess serverAccess) {
        Map<InetAddress, byte[]> keys = serverAccess.encodePasswords();
        if (server.localAddress() != null || !keys.isEmpty()) {
            server.config().setOption(EpollChannelOption.TCP_MD5SIG, keys);
        }
    }

    public static InetAddress getSource(Channel channel) {
        return ((InetSocketAddress) channel.remoteAddress()).getAddress();
    }

    private void admitConnection(Channel channel) {
        if (access.routers.contains(getSource(channel))) {
            connections.add(channel);
            initializer.accept(channel);
        } else {
            refuseConnection(channel, "not in routers");
        }
    }

    /** Runs on the event loop. */
    void refuseConnection(Channel channel, String cause) {
        warnings.logWarning(
                protocol, "refused a connection from " + NetUtil.toAddressString(getSource(channel)) + ": " + cause);
        channel.close();
    }

    /** Returns the bound addresses, in the order of their binding. */
    public synchronized List<Address> getAddresses() {
        return servers.stream()
                .map(server -> Address.of((InetSocketAddress) server.channel.localAddress()))
                .toList();
    }

    @Override
    public synchronized void close() {
        retainAddresses(List.of());
        connections.close().awaitUninterruptibly();
    }
}
