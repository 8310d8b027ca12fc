package org.hopproof.router.session;

import java.time.Instant;
import java.util.List;
import java.util.Locale;
import org.hopproof.core.path.Role;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of one configured router of one listener.
 *
 * @param protocol {@code bgp} or {@code bmp}
 * @param asn the network that the router belongs to
 * @param since when the newest session began or the last one ended, or else when the listener started
 * @param lostSessionCount the established sessions that have ended since the listener started
 * @param firstAsMismatchCount the BMP updates since then that got no verdict, because their first AS is not the peer
 * @param memoryResetCount the sessions since then that the node has closed, because its routers' tables were at their limit
 * @param routeCount the watched routes
 * @param warning a clause without its subject, if the session is of no use as it is
 * @param neighbors the neighbors from which the router holds a route, ordered by ASN
 */
public record RouterStatus(
        String protocol,
        long asn,
        String address,
        boolean isEstablished,
        TableState tableState,
        Instant since,
        long lostSessionCount,
        long firstAsMismatchCount,
        long memoryResetCount,
        long routeCount,
        @Nullable String warning,
        List<Neighbor> neighbors) {
    /** How much of the router's table the node has. */
    public enum TableState {
        /** The router has no session in which it sends routes. */
        ABSENT,
        LOADING,
        COMPLETE
    }

    /** Returns the name under which the router's routes are reported. */
    public String describeSession() {
        return ConfiguredRouter.describeSession(protocol.toUpperCase(Locale.ROOT), address);
    }

    /** Returns whether {@code clientName} is from {@link #describeSession}. */
    public static boolean isRouterSession(String clientName) {
        return clientName.startsWith(describeBgpSession(""))
                || clientName.startsWith(ConfiguredRouter.describeSession("BMP", ""));
    }

    public static String describeBgpSession(String address) {
        return ConfiguredRouter.describeSession("BGP", address);
    }

    /**
     * An external neighbor.
     *
     * @param asn the session's peer where the router states it, and otherwise the first AS of the paths; 0 for a
     *     route server that is not stated, since the first AS may be its client
     * @param role as the router states it, or {@link Role#UNSPECIFIED}
     */
    public record Neighbor(long asn, Role role, long routeCount) {}
}
