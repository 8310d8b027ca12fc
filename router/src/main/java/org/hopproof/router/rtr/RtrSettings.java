package org.hopproof.router.rtr;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.hopproof.net.Address;
import org.hopproof.router.session.ListenerSettings;
import org.jspecify.annotations.Nullable;

/**
 * An {@code [[rtr]]} table of the node's configuration: the listener that serves one network's facts.
 *
 * @param listen null for {@link #DEFAULT_LISTEN}
 * @param routers the IP addresses and subnets that may connect
 */
public record RtrSettings(
        long asn,
        @Nullable List<Address> listen,
        List<String> routers,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> passwords)
        implements ListenerSettings {
    /** Not an RPKI cache's port, because an ordinary ASPA check would read the records backwards. */
    public static final List<Address> DEFAULT_LISTEN = List.of(new Address("127.0.0.1", 7908));

    public RtrSettings {
        passwords = Objects.requireNonNullElse(passwords, Map.of());
        ListenerSettings.checkValues(asn, routers, passwords, null);
    }

    /** Creates settings without passwords. */
    public RtrSettings(long asn, @Nullable List<Address> listen, List<String> routers) {
        this(asn, listen, routers, Map.of());
    }

    @Override
    public @Nullable Integer maxRoutes() {
        return null;
    }

    @Override
    public List<Address> resolveAddresses() {
        return listen == null ? DEFAULT_LISTEN : listen;
    }

    @Override
    public boolean hasSameSessionSettings(ListenerSettings other) {
        return other instanceof RtrSettings && asn == other.asn();
    }
}
