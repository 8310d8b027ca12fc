package org.hopproof.daemon;

import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.net.Address;
import org.hopproof.net.Transport;
import org.hopproof.node.Host;
import org.hopproof.node.Node;
import org.hopproof.router.bgp.BgpSettings;
import org.hopproof.router.bgp.BgpSpeaker;
import org.hopproof.router.bmp.BmpListener;
import org.hopproof.router.bmp.BmpSettings;
import org.hopproof.router.enforcement.EnforcedRouter;
import org.hopproof.router.enforcement.Enforcement;
import org.hopproof.router.facts.FilterSource;
import org.hopproof.router.facts.FilteringRouter;
import org.hopproof.router.rtr.RtrListener;
import org.hopproof.router.rtr.RtrSettings;
import org.hopproof.router.session.ListenerSettings;
import org.hopproof.router.session.ReloadableListener;
import org.hopproof.router.session.RouterContext;
import org.hopproof.router.session.RouterCounters;
import org.hopproof.router.session.RouterListener;
import org.hopproof.router.session.RouterMemory;
import org.hopproof.router.session.RouterSockets;
import org.hopproof.router.session.RouterStatus;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** A host's BGP, BMP and RTR listeners, with the threads that run their sessions. Thread-safe. */
public final class RouterServer implements AutoCloseable {
    /** BMP listeners and networks' BGP speakers take two loops each, in turn. A loop's thread starts with its first task. */
    private static final int THREAD_COUNT = 16;

    private final Transport transport = new Transport("router", THREAD_COUNT, Transport.Interceptor.NONE);
    private final RouterMemory memory;
    private final RouterCounters counters = new RouterCounters();
    private final List<ReloadableListener> listeners = new CopyOnWriteArrayList<>();
    private final Map<Long, BgpSpeaker> speakersByAsn = new ConcurrentHashMap<>();
    private final Host host;
    private final Logger log;
    private volatile @Nullable SubnetRouterFile subnetRouterFile;

    public RouterServer(Host host, Logger log) {
        this.host = host;
        this.log = log;
        memory = RouterMemory.createForHeap(host.getHeapBudget());
    }

    public RouterListener listen(BgpSettings settings, BgpSpeaker.RouterRegistry routerRegistry) throws IOException {
        BgpSpeaker speaker = speakersByAsn.computeIfAbsent(
                settings.asn(), asn -> new BgpSpeaker(createContext(getNode("bgp", asn))));
        return addListener(speaker.startListener(settings, routerRegistry));
    }

    public RouterListener listen(BmpSettings settings) throws IOException {
        Node node = getNode("bmp", settings.asn());
        return addListener(BmpListener.start(settings, createContext(node)));
    }

    public void listen(RtrSettings settings, IntFunction<FilterSource> filters) throws IOException {
        FilterSource source = filters.apply(getNode("rtr", settings.asn()).getAsn());
        listeners.add(RtrListener.start(settings, source, transport.getNextEventLoop(), log));
    }

    /**
     * Makes the listeners those of {@code config}, and ends only the sessions whose settings change. An unknown network, too many passwords, or a
     * new address that cannot be bound, changes nothing. After any other failure a further call completes the change.
     */
    public synchronized void applyConfig(NodeConfig config, Enforcement enforcement, IntFunction<FilterSource> filters)
            throws IOException {
        config.bgp.forEach(table -> getNode("bgp", table.asn()));
        config.bmp.forEach(table -> getNode("bmp", table.asn()));
        config.rtr.forEach(table -> getNode("rtr", table.asn()));
        List<ListenerSettings> addedTables = new ArrayList<>(config.bgp);
        addedTables.addAll(config.bmp);
        addedTables.addAll(config.rtr);
        checkAddresses(addedTables);
        for (ListenerSettings table : addedTables) {
            RouterSockets.checkPasswordSupport(table.createAccess());
        }
        for (ReloadableListener listener : List.copyOf(listeners)) {
            Optional<ListenerSettings> table =
                    addedTables.stream().filter(listener::canApply).findFirst();
            if (table.isPresent()) {
                addedTables.remove(table.get());
                listener.applySettings(table.get());
            } else {
                listeners.remove(listener);
                listener.close();
            }
        }
        for (ReloadableListener listener : listeners) {
            listener.bindAddresses();
        }
        for (ListenerSettings table : addedTables) {
            if (table instanceof BgpSettings bgp) {
                listen(bgp, createRegistry(Asn.fromLong(bgp.asn()), enforcement));
            } else if (table instanceof BmpSettings bmp) {
                listen(bmp);
            } else {
                listen((RtrSettings) table, filters);
            }
        }
        if (subnetRouterFile == null) {
            subnetRouterFile =
                    SubnetRouterFile.open(config.resolveFiles().dataDirectory(), this::listRouterListeners, log);
        }
    }

    private List<RouterListener> listRouterListeners() {
        return listeners.stream()
                .filter(RouterListener.class::isInstance)
                .map(RouterListener.class::cast)
                .toList();
    }

    /** Tries each address first, so that a mistake in one ends no session. A port that is in use here cannot be tried. */
    private void checkAddresses(List<ListenerSettings> tables) throws IOException {
        Set<Integer> boundPorts = listeners.stream()
                .flatMap(listener -> listener.getSettings().resolveAddresses().stream())
                .map(Address::port)
                .collect(Collectors.toSet());
        Set<Address> addresses = new HashSet<>();
        for (Address address : tables.stream()
                .flatMap(table -> table.resolveAddresses().stream())
                .toList()) {
            if (address.port() != 0 && !addresses.add(address)) {
                throw new BadInputException("listen: " + address + " occurs twice");
            }
            try (Socket probe = new Socket()) {
                probe.setReuseAddress(true);
                probe.bind(new Address(address.host(), boundPorts.contains(address.port()) ? 0 : address.port())
                        .resolve());
            } catch (IOException e) {
                throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
            }
        }
    }

    private static BgpSpeaker.RouterRegistry createRegistry(int asn, Enforcement enforcement) {
        return new BgpSpeaker.RouterRegistry() {
            @Override
            public void addRouter(EnforcedRouter router) {
                enforcement.addRouter(asn, router);
            }

            @Override
            public void removeRouter(EnforcedRouter router) {
                enforcement.removeRouter(asn, router);
            }
        };
    }

    public List<FilteringRouter> listFilteringRouters(int asn) {
        return RouterListener.listFilteringRouters(listeners.stream()
                .filter(listener -> listener.getSettings().asn() == Asn.toLong(asn))
                .flatMap(listener -> listener instanceof RouterListener routers ? Stream.of(routers) : Stream.empty())
                .toList());
    }

    private RouterListener addListener(RouterListener listener) {
        listeners.add(listener);
        return listener;
    }

    private Node getNode(String table, long asn) {
        Node node = host.findNode(Asn.fromLong(asn));
        if (node == null) {
            throw new BadInputException("[[" + table + "]] asn " + asn + " is not a network of this host");
        }
        return node;
    }

    private RouterContext createContext(Node node) {
        return RouterContext.create(node.getVerifier(), transport, memory, log)
                .withHost(counters, node.getProver()::mayAcceptLinkToken);
    }

    public RouterCounters getCounters() {
        return counters;
    }

    public Transport getTransport() {
        return transport;
    }

    public List<RouterStatus> getStatuses() {
        return listeners.stream()
                .flatMap(listener ->
                        listener instanceof RouterListener routers ? routers.getStatuses().stream() : Stream.empty())
                .toList();
    }

    @Override
    public void close() {
        SubnetRouterFile routerFile = subnetRouterFile;
        subnetRouterFile = null;
        if (routerFile != null) {
            routerFile.close();
        }
        listeners.forEach(ReloadableListener::close);
        transport.close();
    }
}
