package org.hopproof.router.bmp;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.net.Address;
import org.hopproof.router.session.ListenerSettings;
import org.jspecify.annotations.Nullable;

/**
 * A {@code [[bmp]]} table of the node's configuration: one network's BMP listener.
 *
 * @param routeServers the ASNs of transparent route servers, for the sessions on which a router states no role
 * @param instances the distinguishers of the VRFs that carry Internet routes; the routes of all others are skipped
 */
public record BmpSettings(
        long asn,
        @Nullable List<Address> listen,
        List<String> routers,
        @Nullable Integer maxRoutes,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Long> routeServers,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> instances,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> passwords)
        implements ListenerSettings {
    public static final List<Address> DEFAULT_LISTEN = List.of(new Address("127.0.0.1", 11019));

    public BmpSettings {
        passwords = Objects.requireNonNullElse(passwords, Map.of());
        ListenerSettings.checkValues(asn, routers, passwords, maxRoutes);
        routeServers = Objects.requireNonNullElse(routeServers, List.of());
        instances = Objects.requireNonNullElse(instances, List.of());
        for (Long routeServer : routeServers) {
            if (routeServer == null || routeServer < 1 || routeServer >>> Integer.SIZE != 0) {
                throw new BadInputException("route_servers: " + routeServer + " is not an ASN");
            }
        }
        for (String instance : instances) {
            if (instance == null
                    || !PeerKey.DISTINGUISHER_SYNTAX.matcher(instance).matches()) {
                throw new BadInputException(
                        "instances: '" + instance + "' is not a distinguisher such as 64510:7 or 192.0.2.1:7");
            }
        }
    }

    /** Creates settings without passwords. */
    public BmpSettings(
            long asn,
            @Nullable List<Address> listen,
            List<String> routers,
            @Nullable Integer maxRoutes,
            List<Long> routeServers,
            List<String> instances) {
        this(asn, listen, routers, maxRoutes, routeServers, instances, Map.of());
    }

    @Override
    public List<Address> resolveAddresses() {
        return listen == null ? DEFAULT_LISTEN : listen;
    }

    @Override
    public boolean hasSameSessionSettings(ListenerSettings other) {
        return other instanceof BmpSettings bmp
                && asn == bmp.asn
                && Set.copyOf(routeServers).equals(Set.copyOf(bmp.routeServers))
                && Set.copyOf(instances).equals(Set.copyOf(bmp.instances));
    }

    public static BmpSettings of(int asn, List<Address> listen, List<String> routers) {
        return new BmpSettings(Asn.toLong(asn), listen, routers, null, List.of(), List.of());
    }
}
