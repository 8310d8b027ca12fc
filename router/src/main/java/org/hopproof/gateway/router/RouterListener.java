package org.hopproof.gateway.router;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.hopproof.net.Address;
import org.hopproof.net.Transport;

/** The listening sockets of a {@code [[bgp]]} or {@code [[bmp]]} table. Admits only configured routers. Thread-safe. */
public final class RouterListener implements AutoCloseable {
    private final String protocol;
    private final Set<InetAddress> routers;
    private final ChannelGroup channels;
    private final List<Address> addresses = new ArrayList<>();
    private final WarningLog warnings = new WarningLog();

    private RouterListener(String protocol, ListenerSettings settings, EventLoop eventLoop) {
        this.protocol = protocol;
        routers = settings.routers().stream()
                .map(NetUtil::createInetAddressFromIpAddressString)
                .collect(Collectors.toSet());
        channels = new DefaultChannelGroup(eventLoop, true);
    }

    /** Binds the addresses. Connections run on {@code eventLoop}, which must be the verifier's. */
    public static RouterListener start(
            String protocol,
            ListenerSettings settings,
            List<Address> defaultAddresses,
            EventLoop eventLoop,
            Function<InetAddress, RouterConnection> connectionFactory)
            throws IOException {
        RouterListener listener = new RouterListener(protocol, settings, eventLoop);
        List<Address> configured = settings.listen();
        try {
            for (Address address : configured == null ? defaultAddresses : configured) {
                Channel server = Transport.listen(
                        eventLoop, address, channel -> listener.admitRouter(channel, connectionFactory));
                listener.channels.add(server);
                listener.addresses.add(Address.of((InetSocketAddress) server.localAddress()));
            }
        } catch (IOException e) {
            listener.close();
            throw e;
        }
        return listener;
    }

    private void admitRouter(Channel channel, Function<InetAddress, RouterConnection> connectionFactory) {
        InetAddress source = ((InetSocketAddress) channel.remoteAddress()).getAddress();
        if (routers.contains(source)) {
            channels.add(channel);
            channel.pipeline().addLast(connectionFactory.apply(source));
        } else {
            warnings.logWarning(
                    protocol, "refused a connection from " + NetUtil.toAddressString(source) + ": not in routers");
            channel.close();
        }
    }

    /** Returns the bound addresses, in the order of the settings. */
    public List<Address> getAddresses() {
        return List.copyOf(addresses);
    }

    /** Closes the sockets and every session. Must not be called on an event loop. */
    @Override
    public void close() {
        channels.close().awaitUninterruptibly();
    }
}
