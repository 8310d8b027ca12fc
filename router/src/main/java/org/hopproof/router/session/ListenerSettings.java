package org.hopproof.router.session;

import java.util.List;
import java.util.Map;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.net.Address;
import org.jspecify.annotations.Nullable;

/** The settings that the {@code [[bgp]]}, {@code [[bmp]]} and {@code [[rtr]]} tables have in common. */
public interface ListenerSettings {
    int DEFAULT_MAX_ROUTES = 10_000_000;

    /** The network whose verifier judges the routes. */
    long asn();

    /** The addresses to bind, or null for the protocol's default on loopback. */
    @Nullable
    List<Address> listen();

    /** The IP addresses and subnets that may connect. */
    List<String> routers();

    /** The TCP-MD5 passwords, by a router's address. */
    Map<String, String> passwords();

    /** Returns {@link #listen}, or else the protocol's default. */
    List<Address> resolveAddresses();

    /** Returns whether a session that began under these settings is the same under {@code other}. */
    boolean hasSameSessionSettings(ListenerSettings other);

    default RouterAccess createAccess() {
        return new RouterAccess(routers(), passwords());
    }

    /** The limit on one router's routes, or null for {@link #DEFAULT_MAX_ROUTES}. Past it, the session is closed. */
    @Nullable
    Integer maxRoutes();

    static int getMaxRouteCount(ListenerSettings settings) {
        Integer maxRoutes = settings.maxRoutes();
        return maxRoutes == null ? DEFAULT_MAX_ROUTES : maxRoutes;
    }

    /** Throws {@link BadInputException} for the first unusable value. */
    static void checkValues(
            long asn, @Nullable List<String> routers, Map<String, String> passwords, @Nullable Integer maxRoutes) {
        if (Asn.fromLong(asn) == 0) {
            throw new BadInputException("asn is missing; expected the ASN of a network that this node runs");
        }
        var unused = new RouterAccess(routers, passwords);
        if (maxRoutes != null && (maxRoutes < 1 || maxRoutes > PrefixIndex.MAX_CAPACITY)) {
            throw new BadInputException(
                    "max_routes " + maxRoutes + " is outside the range 1 to " + PrefixIndex.MAX_CAPACITY);
        }
    }
}
