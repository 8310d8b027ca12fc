package org.hopproof.router.session;

import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.hopproof.net.Address;
import org.hopproof.router.facts.FilteringRouter;

/**
 * A {@code [[bgp]]} or {@code [[bmp]]} table: its sockets and its routers. A router in a subnet is known from its first
 * connection until a reload finds it without one. Thread-safe, but only {@link #getStatuses} may be called on an event loop.
 */
public final class RouterListener implements ReloadableListener {
    /** What a listener needs from its protocol. Called under the listener's lock, from any thread. */
    @FunctionalInterface
    public interface Protocol {
        RouterConnection createConnection(ConfiguredRouter router);

        /** Precedes the router's first connection. */
        default void addRouter(ConfiguredRouter router) {}

        /** Follows the router's last connection. */
        default void removeRouter(ConfiguredRouter router) {}
    }

    /** Bounds what the addresses of a subnet can make the node remember. */
    static final int MAX_ROUTER_COUNT = 16_384;

    private final String protocolName;
    private final Protocol protocol;
    private final RouterContext context;
    private final RouterSockets sockets;

    /** Its lock is never held while waiting for the event loop, which takes it. */
    private final Map<InetAddress, ConfiguredRouter> routers = new LinkedHashMap<>();

    private volatile ListenerSettings settings;

    private RouterListener(String protocolName, ListenerSettings settings, RouterContext context, Protocol protocol) {
        this.protocolName = protocolName;
        this.settings = settings;
        this.context = context;
        this.protocol = protocol;
        sockets = new RouterSockets(
                protocolName, settings.createAccess(), context.getEventLoop(), context.log(), this::startConnection);
    }

    public static RouterListener start(
            String protocolName, ListenerSettings settings, RouterContext context, Protocol protocol)
            throws IOException {
        RouterListener listener = new RouterListener(protocolName, settings, context, protocol);
        try {
            listener.updateRouters();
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
        updateRouters();
    }

    @Override
    public void bindAddresses() throws IOException {
        sockets.bindAddresses(settings.resolveAddresses());
    }

    private void updateRouters() {
        RouterAddresses addresses = RouterAddresses.parse(settings.routers());
        synchronized (routers) {
            removeRouters(router -> !addresses.getSingleAddresses().contains(router.getAddress())
                    && !(addresses.contains(router.getAddress()) && router.socketCount.get() > 0));
            addresses.getSingleAddresses().forEach(this::findOrAddRouter);
            routers.values().forEach(router -> router.settings = settings);
        }
    }

    private ConfiguredRouter findOrAddRouter(InetAddress address) {
        return routers.computeIfAbsent(address, absentAddress -> {
            ConfiguredRouter router = new ConfiguredRouter(protocolName, address, settings, context);
            protocol.addRouter(router);
            return router;
        });
    }

    private void removeRouters(Predicate<ConfiguredRouter> filter) {
        for (ConfiguredRouter router : routers.values().stream().filter(filter).toList()) {
            routers.remove(router.getAddress());
            protocol.removeRouter(router);
        }
    }

    private void startConnection(Channel channel) {
        InetAddress source = RouterSockets.getSource(channel);
        synchronized (routers) {
            if (routers.size() >= MAX_ROUTER_COUNT && !routers.containsKey(source)) {
                sockets.refuseConnection(
                        channel,
                        "the listener knows " + MAX_ROUTER_COUNT
                                + " routers; a reload forgets those without a session");
                return;
            }
            ConfiguredRouter router = findOrAddRouter(source);
            // Counted under the lock and before the session starts, so that a reload never forgets a connected router.
            router.socketCount.incrementAndGet();
            channel.closeFuture().addListener(closed -> router.socketCount.decrementAndGet());
            channel.pipeline().addLast(protocol.createConnection(router).getChannelHandler());
        }
    }

    /** Returns the known routers that only a subnet of {@code routers} lists. */
    public List<InetAddress> listSubnetRouters() {
        Set<InetAddress> singleAddresses =
                RouterAddresses.parse(settings.routers()).getSingleAddresses();
        return listRouters().stream()
                .map(ConfiguredRouter::getAddress)
                .filter(address -> !singleAddresses.contains(address))
                .toList();
    }

    /** Makes those of {@code knownAddresses} known that {@code routers} covers, as if they had connected. */
    public void addKnownRouters(List<InetAddress> knownAddresses) {
        RouterAddresses addresses = RouterAddresses.parse(settings.routers());
        synchronized (routers) {
            knownAddresses.stream().filter(addresses::contains).forEach(this::findOrAddRouter);
        }
    }

    /** Returns {@code BGP} or {@code BMP}. */
    public String getProtocolName() {
        return protocolName;
    }

    /** Returns the bound addresses. */
    public List<Address> getAddresses() {
        return sockets.getAddresses();
    }

    /** Returns a snapshot of each known router, connected or not. Does not wait for an event loop. */
    public List<RouterStatus> getStatuses() {
        return listRouters().stream().map(ConfiguredRouter::getStatus).toList();
    }

    private List<ConfiguredRouter> listRouters() {
        synchronized (routers) {
            return List.copyOf(routers.values());
        }
    }

    /** Returns the connected routers of one network's {@code listeners} that take no rejections in any session. */
    public static List<FilteringRouter> listFilteringRouters(List<RouterListener> listeners) {
        List<ConfiguredRouter> routers = listeners.stream()
                .flatMap(listener -> listener.listRouters().stream())
                .toList();
        Set<InetAddress> rejectingAddresses = routers.stream()
                .filter(ConfiguredRouter::takesRejections)
                .map(ConfiguredRouter::getAddress)
                .collect(Collectors.toSet());
        return routers.stream()
                .filter(router -> !rejectingAddresses.contains(router.getAddress()))
                .map(ConfiguredRouter::findInspectedRouter)
                .filter(Objects::nonNull)
                .toList();
    }

    @Override
    public void close() {
        sockets.close();
        synchronized (routers) {
            removeRouters(router -> true);
        }
    }
}
