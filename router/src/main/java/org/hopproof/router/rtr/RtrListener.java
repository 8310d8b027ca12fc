package org.hopproof.router.rtr;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.hopproof.net.Address;
import org.hopproof.net.Transport;
import org.hopproof.router.facts.FilterSource;
import org.hopproof.router.session.WarningLog;
import org.slf4j.Logger;

/** The listening sockets of an {@code [[rtr]]} table. Admits only configured routers. Thread-safe. */
public final class RtrListener implements AutoCloseable {
    /** Past it, a router's oldest connection is closed: one that loses power leaves its connections half open. */
    static final int MAX_CONNECTION_COUNT = 8;

    /** Its queues are confined to the event loop. */
    private final Map<InetAddress, Deque<Channel>> connectionsByRouter = new HashMap<>();

    private final List<Address> addresses = new ArrayList<>();
    private final FilterSource filters;
    private final ChannelGroup channels;
    private final Runnable changeListener;
    private final Logger log;
    private final WarningLog warnings;

    private RtrListener(RtrSettings settings, FilterSource filters, EventLoop eventLoop, Logger log) {
        for (String router : settings.routers()) {
            connectionsByRouter.put(NetUtil.createInetAddressFromIpAddressString(router), new ArrayDeque<>());
        }
        this.filters = filters;
        this.log = log;
        warnings = new WarningLog(log);
        channels = new DefaultChannelGroup(eventLoop, true);
        changeListener = () -> eventLoop.execute(this::notifyRouters);
    }

    public static RtrListener start(RtrSettings settings, FilterSource filters, EventLoop eventLoop, Logger log)
            throws IOException {
        RtrListener listener = new RtrListener(settings, filters, eventLoop, log);
        filters.addListener(listener.changeListener);
        try {
            for (Address address : Objects.requireNonNullElse(settings.listen(), RtrSettings.DEFAULT_LISTEN)) {
                Channel server = Transport.listen(eventLoop, address, listener::admitRouter);
                listener.channels.add(server);
                listener.addresses.add(Address.of((InetSocketAddress) server.localAddress()));
            }
        } catch (IOException e) {
            listener.close();
            throw e;
        }
        return listener;
    }

    private void admitRouter(Channel channel) {
        InetAddress source = ((InetSocketAddress) channel.remoteAddress()).getAddress();
        String address = NetUtil.toAddressString(source);
        Deque<Channel> connections = connectionsByRouter.get(source);
        if (connections == null) {
            warnings.logWarning("RTR", "refused a connection from " + address + ": not in routers");
            channel.close();
            return;
        }
        String name = "RTR session with " + address;
        log.debug("{}: connected", name);
        channel.pipeline()
                .addLast(new RtrSession(
                        channel, () -> filters.getFilter(address), warning -> warnings.logWarning(name, warning)));
        channels.add(channel);
        connections.add(channel);
        channel.closeFuture().addListener(closed -> connections.remove(channel));
        if (connections.size() > MAX_CONNECTION_COUNT) {
            connections.remove().close();
        }
    }

    private void notifyRouters() {
        for (Channel channel : channels) {
            RtrSession session = channel.pipeline().get(RtrSession.class);
            if (session != null) {
                session.sendPending();
            }
        }
    }

    /** Returns the bound addresses, in the order of the settings. */
    public List<Address> getAddresses() {
        return List.copyOf(addresses);
    }

    /** Closes the sockets and every session. Must not be called on an event loop. */
    @Override
    public void close() {
        filters.removeListener(changeListener);
        channels.close().awaitUninterruptibly();
    }
}
