package org.hopproof.leaks;

import java.util.List;
import java.util.function.Supplier;
import org.hopproof.core.path.Asn;
import org.hopproof.node.Host;
import org.hopproof.node.Node;
import org.hopproof.router.session.RouterStatus;

/** Tells whether the node would learn of a leak at a router or a stream client. Thread-safe. */
@FunctionalInterface
interface ClientMonitor {
    /** Stands for all configured routers of a network, in an incident that was stored without its clients. */
    String ALL_ROUTERS = "";

    enum Visibility {
        /** The client has a session, and the node has the log and a relay. */
        VISIBLE,

        /** A configured router has no session, or the node cannot verify routes. */
        INTERRUPTED,

        /** The client has no session, and is no configured router. It may never return. */
        DEPARTED
    }

    /** {@code clientKey} is from {@link #getClientKey}. */
    Visibility getVisibility(int asn, String clientKey);

    /** Returns what identifies a client across its sessions: its name, without the port of a stream client. */
    static String getClientKey(String clientName) {
        return clientName.startsWith("stream ") ? clientName.replaceFirst(":\\d+$", "") : clientName;
    }

    static ClientMonitor create(Host host, Supplier<List<RouterStatus>> routerStatuses) {
        return (asn, clientKey) -> {
            List<RouterStatus> routers = routerStatuses.get().stream()
                    .filter(router -> router.asn() == Asn.toLong(asn))
                    .filter(router -> clientKey.equals(ALL_ROUTERS) || clientKey.equals(router.describeSession()))
                    .toList();
            if (routers.isEmpty() && !clientKey.equals(ALL_ROUTERS) && !isWatching(host, asn, clientKey)) {
                return Visibility.DEPARTED;
            }
            boolean canVerify = host.isConnected() && host.getMirror().getView().isUsable(host.getClock());
            return canVerify && routers.stream().allMatch(RouterStatus::isEstablished)
                    ? Visibility.VISIBLE
                    : Visibility.INTERRUPTED;
        };
    }

    private static boolean isWatching(Host host, int asn, String clientKey) {
        Node node = host.findNode(asn);
        return node != null
                && node.getWatchedTable().listWatchingClients().stream()
                        .anyMatch(name -> getClientKey(name).equals(clientKey));
    }
}
