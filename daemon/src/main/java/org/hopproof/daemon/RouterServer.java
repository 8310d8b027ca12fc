package org.hopproof.daemon;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.net.Transport;
import org.hopproof.node.Host;
import org.hopproof.node.Node;
import org.hopproof.router.bgp.BgpSettings;
import org.hopproof.router.bgp.BgpSpeaker;
import org.hopproof.router.bmp.BmpListener;
import org.hopproof.router.bmp.BmpSettings;
import org.hopproof.router.enforcement.EnforcedRouter;
import org.hopproof.router.facts.FilterSource;
import org.hopproof.router.facts.FilteringRouter;
import org.hopproof.router.rtr.RtrListener;
import org.hopproof.router.rtr.RtrSettings;
import org.hopproof.router.session.RouterContext;
import org.hopproof.router.session.RouterListener;
import org.hopproof.router.session.RouterMemory;
import org.hopproof.router.session.RouterStatus;
import org.slf4j.Logger;

/** A host's BGP, BMP and RTR listeners, with the threads that run their sessions. Thread-safe. */
public final class RouterServer implements AutoCloseable {
    /** BMP listeners and networks' BGP speakers take the loops in turn. A loop's thread starts only when it gets one. */
    private static final int THREAD_COUNT = 8;

    private final Transport transport = new Transport("router", THREAD_COUNT, Transport.Interceptor.NONE);
    private final RouterMemory memory;
    private final List<RouterListener> listeners = new CopyOnWriteArrayList<>();
    private final List<RtrListener> rtrListeners = new CopyOnWriteArrayList<>();
    private final Map<Long, BgpSpeaker> speakersByAsn = new ConcurrentHashMap<>();
    private final Host host;
    private final Logger log;

    public RouterServer(Host host, Logger log) {
        this.host = host;
        this.log = log;
        memory = RouterMemory.createForHeap(host.getHeapBudget());
    }

    public RouterListener listen(BgpSettings settings, Consumer<EnforcedRouter> routerRegistry) throws IOException {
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
        rtrListeners.add(RtrListener.start(settings, source, transport.getNextEventLoop(), log));
    }

    public List<FilteringRouter> listFilteringRouters(int asn) {
        return List.of();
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
        return RouterContext.create(node.getVerifier(), transport, memory, log);
    }

    public Transport getTransport() {
        return transport;
    }

    public List<RouterStatus> getStatuses() {
        return listeners.stream()
                .flatMap(listener -> listener.getStatuses().stream())
                .toList();
    }

    @Override
    public void close() {
        listeners.forEach(RouterListener::close);
        rtrListeners.forEach(RtrListener::close);
        transport.close();
    }
}
