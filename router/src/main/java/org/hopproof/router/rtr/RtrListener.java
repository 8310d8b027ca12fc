package org.hopproof.router.rtr;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.hopproof.net.Address;
import org.hopproof.router.facts.FilterSource;
import org.hopproof.router.session.ListenerSettings;
import org.hopproof.router.session.ReloadableListener;
import org.hopproof.router.session.RouterSockets;
import org.hopproof.router.session.WarningLog;
import org.slf4j.Logger;

/** The listening sockets of an {@code [[rtr]]} table. Admits only configured routers. Thread-safe. */
public final class RtrListener implements ReloadableListener {
    /** Past it, a router's oldest connection is closed: one that loses power leaves its connections half open. */
    static final int MAX_CONNECTION_COUNT = 8;

    /** Confined to the event loop. */
    private final Map<InetAddress, Deque<Channel>> connectionsByRouter = new HashMap<>();

    private final FilterSource filters;
    private final RouterSockets sockets;
    private final Runnable changeListener;
    private final Logger log;
    private final WarningLog warnings;
    private volatile ListenerSettings settings;

    private RtrListener(RtrSettings settings, FilterSource filters, EventLoop eventLoop, Logger log) {
        this.settings = settings;
        this.filters = filters;
        this.log = log;
        warnings = new WarningLog(log);
        sockets = new RouterSockets("RTR", settings.createAccess(), eventLoop, log, this::startSession);
        changeListener = () -> eventLoop.execute(this::notifyRouters);
    }

    public static RtrListener start(RtrSettings settings, FilterSource filters, EventLoop eventLoop, Logger log)
            throws IOException {
        RtrListener listener = new RtrListener(settings, filters, eventLoop, log);
        filters.addListener(listener.changeListener);
        try {
            listener.bindAddresses();
        } catch (IOException e) {
            listener.close();
            throw e;
        }
        return listener;
    }

    @Override
    public ListenerSettings getSettings() {
        return settings;
    }

    @Override
    public void applySettings(ListenerSettings newSettings) throws IOException {
        sockets.setAccess(newSettings.createAccess());
        settings = newSettings;
        sockets.retainAddresses(newSettings.resolveAddresses());
    }

    @Override
    public void bindAddresses() throws IOException {
        sockets.bindAddresses(settings.resolveAddresses());
    }

    private void startSession(Channel channel) {
        InetAddress source = RouterSockets.getSource(channel);
        String address = NetUtil.toAddressString(source);
        Deque<Channel> connections = connectionsByRouter.computeIfAbsent(source, absentSource -> new ArrayDeque<>());
        String name = "RTR session with " + address;
        log.debug("{}: connected", name);
        channel.pipeline()
                .addLast(new RtrSession(
                        channel, () -> filters.getFilter(address), warning -> warnings.logWarning(name, warning)));
        connections.add(channel);
        channel.closeFuture().addListener(closed -> {
            if (connections.remove(channel) && connections.isEmpty()) {
                connectionsByRouter.remove(source);
            }
        });
        if (connections.size() > MAX_CONNECTION_COUNT) {
            connections.remove().close();
        }
    }

    private void notifyRouters() {
        for (Channel channel :
                connectionsByRouter.values().stream().flatMap(Deque::stream).toList()) {
            RtrSession session = channel.pipeline().get(RtrSession.class);
            if (session != null) {
                session.sendPending();
            }
        }
    }

    /** Returns the bound addresses. */
    public List<Address> getAddresses() {
        return sockets.getAddresses();
    }

    @Override
    public void close() {
        filters.removeListener(changeListener);
        sockets.close();
    }
}
