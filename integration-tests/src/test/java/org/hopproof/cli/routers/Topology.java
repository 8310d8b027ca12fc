package org.hopproof.cli.routers;

import java.util.List;

/**
 * The links and the iBGP sessions of a {@link BorderNetwork}. Sessions join loopback addresses, and a packet for a router
 * that is not adjacent goes through the one that is linked to both.
 */
@SuppressWarnings("ImmutableEnumChecker") // No field is modified after construction.
enum Topology {
    /** Two routers with a plain session. */
    FULL_MESH(2, List.of("01"), List.of("01"), List.of()),

    /** Router 2 is the reflector of the others, and their packets cross it. */
    REFLECTOR_ON_PATH(3, List.of("02", "12"), List.of("02", "12"), List.of(2)),

    /** Router 2 is the reflector of the others, and is linked to router 0 alone. */
    REFLECTOR_OFF_PATH(3, List.of("01", "02"), List.of("02", "12"), List.of(2)),

    /** Routers 0 and 1 are the reflectors of router 2, and had one cluster id before they got hopproof. */
    SHARED_CLUSTER(3, List.of("01", "02", "12"), List.of("01", "02", "12"), List.of(0, 1)),

    /** Router 0 is the reflector of router 2, and has a plain session with router 1. */
    REFLECTOR_WITH_PEER(3, List.of("01", "02"), List.of("01", "02"), List.of(0, 1)),

    /** Routers 0 and 1 form one member AS of a confederation, and router 2 another. */
    CONFEDERATION(3, List.of("01", "02", "12"), List.of("01", "02", "12"), List.of());

    static final String CLUSTER_ID = "203.0.113.200";

    final int routerCount;
    private final List<String> links;
    private final List<String> sessions;

    /** The routers that are no reflector's client. */
    private final List<Integer> reflectors;

    Topology(int routerCount, List<String> links, List<String> sessions, List<Integer> reflectors) {
        this.routerCount = routerCount;
        this.links = links;
        this.sessions = sessions;
        this.reflectors = reflectors;
    }

    private static String formatPair(int first, int second) {
        return "" + Math.min(first, second) + Math.max(first, second);
    }

    boolean hasLink(int first, int second) {
        return links.contains(formatPair(first, second));
    }

    boolean hasSession(int first, int second) {
        return sessions.contains(formatPair(first, second));
    }

    boolean isClient(int reflector, int other) {
        return reflectors.contains(reflector) && !reflectors.contains(other);
    }

    /** Returns the ASN that the router has in its sessions with its node and the other routers. */
    int getSessionAsn(int routerIndex) {
        if (this != CONFEDERATION) {
            return 64510;
        }
        return routerIndex == 2 ? 65002 : 65001;
    }

    boolean isOtherMember(int first, int second) {
        return getSessionAsn(first) != getSessionAsn(second);
    }

    /** Each member AS has a listener of its own. */
    int getNodePort(int routerIndex) {
        return isOtherMember(0, routerIndex) ? 1794 : 1790;
    }

    boolean hasSharedClusterId(int routerIndex) {
        return this == SHARED_CLUSTER && reflectors.contains(routerIndex);
    }

    /** Returns the adjacent router through which {@code source} reaches {@code target}. */
    int findNextRouter(int source, int target) {
        return hasLink(source, target) ? target : 3 - source - target;
    }

    /** The costs differ, because a copy does not carry the router id that would break a tie between two exits. */
    static int getIgpCost(int target) {
        return 10 * (target + 1);
    }

    static String getLinkName(int first, int second) {
        return first + second == 1 ? "internal" : "internal" + formatPair(first, second);
    }

    /** Returns the address of {@code owner} on its link to {@code other}. */
    static String getLinkAddress(int ipVersion, int owner, int other) {
        return ipVersion == 4
                ? "203.0.113." + (16 * (owner + other) + owner + 1)
                : "2001:db8:b:%d::%d".formatted(owner + other, owner + 1);
    }

    static String getLoopbackAddress(int ipVersion, int routerIndex) {
        return (ipVersion == 4 ? "203.0.113." : "2001:db8:b::") + (routerIndex + 1);
    }
}
