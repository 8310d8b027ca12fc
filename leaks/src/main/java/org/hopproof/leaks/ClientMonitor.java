package org.hopproof.leaks;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

    /** Returns whether a visible client may send a leak over {@code link} that is unproven only because a member has not answered. */
    default boolean mayHaveUnansweredRoute(Incident.Link link, String clientKey) {
        return false;
    }

    /** Returns what identifies a client across its sessions: its name, without the port of a stream client. */
    static String getClientKey(String clientName) {
        return clientName.startsWith("stream ") ? clientName.replaceFirst(":\\d+$", "") : clientName;
    }

    /** Returns a monitor for one round of checks. It reads the routers' statuses at most once, since thousands take 40 ms. */
    static ClientMonitor create(
            Host host, Supplier<List<RouterStatus>> routerStatuses, UnansweredLinks unansweredLinks) {
        unansweredLinks.beginRound();
        ClientMonitor sessions = createSessionMonitor(host, routerStatuses);
        return new ClientMonitor() {
            @Override
            public Visibility getVisibility(int asn, String clientKey) {
                return sessions.getVisibility(asn, clientKey);
            }

            @Override
            public boolean mayHaveUnansweredRoute(Incident.Link link, String clientKey) {
                return host.findNode(link.verifier()) != null
                        && unansweredLinks.mayHaveUnansweredRoute(link, clientKey);
            }
        };
    }

    private static ClientMonitor createSessionMonitor(Host host, Supplier<List<RouterStatus>> routerStatuses) {
        Map<Map.Entry<Long, String>, List<RouterStatus>> routersByKey = new HashMap<>();
        return (asn, clientKey) -> {
            if (routersByKey.isEmpty()) {
                for (RouterStatus router : routerStatuses.get()) {
                    for (String key : List.of(ALL_ROUTERS, router.describeSession())) {
                        routersByKey
                                .computeIfAbsent(Map.entry(router.asn(), key), absentKey -> new ArrayList<>())
                                .add(router);
                    }
                }
            }
            List<RouterStatus> routers = routersByKey.getOrDefault(Map.entry(Asn.toLong(asn), clientKey), List.of());
            if (routers.isEmpty() && !clientKey.equals(ALL_ROUTERS) && !isConnected(host, asn, clientKey)) {
                return Visibility.DEPARTED;
            }
            boolean canVerify = host.isConnected() && host.getMirror().getView().isUsable(host.getClock());
            return canVerify && routers.stream().allMatch(RouterStatus::isEstablished)
                    ? Visibility.VISIBLE
                    : Visibility.INTERRUPTED;
        };
    }

    private static boolean isConnected(Host host, int asn, String clientKey) {
        Node node = host.findNode(asn);
        return node != null
                && node.getWatchedTable().listConnectedClients().stream()
                        .anyMatch(name -> getClientKey(name).equals(clientKey));
    }
}
