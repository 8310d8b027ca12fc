package org.hopproof.router.rtr;

import java.util.List;
import org.hopproof.net.Address;
import org.hopproof.router.session.ListenerSettings;
import org.jspecify.annotations.Nullable;

/**
 * An {@code [[rtr]]} table of the node's configuration: the listener that serves one network's facts.
 *
 * @param listen null for {@link #DEFAULT_LISTEN}
 * @param routers the IP addresses that may connect
 */
public record RtrSettings(long asn, @Nullable List<Address> listen, List<String> routers) {
    /** Not an RPKI cache's port, because an ordinary ASPA check would read the records backwards. */
    public static final List<Address> DEFAULT_LISTEN = List.of(new Address("127.0.0.1", 7908));

    public RtrSettings {
        ListenerSettings.checkValues(asn, routers, null);
    }
}
