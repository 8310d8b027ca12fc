package org.hopproof.router.session;

import io.netty.channel.Channel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.hopproof.net.Address;
import org.hopproof.net.Transport;

/** The listening sockets of a {@code [[bgp]]} or {@code [[bmp]]} table. Admits only configured routers. Thread-safe. */
public final class RouterListener implements AutoCloseable {
    private final String protocol;
    private final Map<InetAddress, ConfiguredRouter> routers = new LinkedHashMap<>();
    private final ChannelGroup channels;
    private final List<Address> addresses = new ArrayList<>();
    private final WarningLog warnings;

    private RouterListener(String protocol, ListenerSettings settings, RouterContext context) {
        this.protocol = protocol;
        for (String router : settings.routers()) {
            InetAddress address = NetUtil.createInetAddressFromIpAddressString(router);
            routers.put(address, new ConfiguredRouter(protocol, address, settings, context));
        }
        channels = new DefaultChannelGroup(context.getEventLoop(), true);
        warnings = new WarningLog(context.log());
    }

    /** Binds the configured addresses, or else {@code defaultAddresses}. */
    public static RouterListener start(
            String protocol,
            ListenerSettings settings,
            List<Address> defaultAddresses,
            RouterContext context,
            Function<ConfiguredRouter, RouterConnection> connectionFactory)
            throws IOException {
        RouterListener listener = new RouterListener(protocol, settings, context);
        List<Address> configured = settings.listen();
        try {
            for (Address address : configured == null ? defaultAddresses : configured) {
                Channel server = Transport.listen(
                        context.getEventLoop(), address, channel -> listener.admitRouter(channel, connectionFactory));
                listener.channels.add(server);
                listener.addresses.add(Address.of((InetSocketAddress) server.localAddress()));
            }
        } catch (IOException e) {
            listener.close();
            throw e;
        }
        return listener;
    }

    private void admitRouter(Channel channel, Function<ConfiguredRouter, RouterConnection> connectionFactory) {
        InetAddress source = ((InetSocketAddress) channel.remoteAddress()).getAddress();
        ConfiguredRouter router = routers.get(source);
        if (router != null) {
            channels.add(channel);
            channel.pipeline().addLast(connectionFactory.apply(router).getChannelHandler());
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

    /** Returns a snapshot of each configured router, connected or not. Does not wait for an event loop. */
    public List<RouterStatus> getStatuses() {
        return routers.values().stream().map(ConfiguredRouter::getStatus).toList();
    }

    /** Closes the sockets and every session. Must not be called on an event loop. */
    @Override
    public void close() {
        channels.close().awaitUninterruptibly();
    }
}
