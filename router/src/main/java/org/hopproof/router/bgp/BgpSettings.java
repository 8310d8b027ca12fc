package org.hopproof.router.bgp;

import java.util.List;
import org.hopproof.core.path.Asn;
import org.hopproof.net.Address;
import org.hopproof.router.session.ListenerSettings;
import org.jspecify.annotations.Nullable;

/**
 * A {@code [[bgp]]} table of the node's configuration: one network's iBGP enforcement speaker.
 *
 * @param sessionAsn the ASN of the iBGP sessions where it differs from {@code asn}, as in a confederation member
 */
public record BgpSettings(
        long asn,
        @Nullable List<Address> listen,
        List<String> routers,
        @Nullable Integer maxRoutes,
        @Nullable Long sessionAsn)
        implements ListenerSettings {
    public static final List<Address> DEFAULT_LISTEN = List.of(new Address("127.0.0.1", 1790));

    public BgpSettings {
        ListenerSettings.checkValues(asn, routers, maxRoutes);
        if (sessionAsn != null) {
            Asn.fromLong(sessionAsn);
        }
    }

    public static BgpSettings of(int asn, List<Address> listen, List<String> routers) {
        return new BgpSettings(Asn.toLong(asn), listen, routers, null, null);
    }
}
