package org.hopproof.router.bgp;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
        @Nullable Long sessionAsn,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> passwords)
        implements ListenerSettings {
    public static final List<Address> DEFAULT_LISTEN = List.of(new Address("127.0.0.1", 1790));

    public BgpSettings {
        passwords = Objects.requireNonNullElse(passwords, Map.of());
        ListenerSettings.checkValues(asn, routers, passwords, maxRoutes);
        if (sessionAsn != null) {
            Asn.fromLong(sessionAsn);
        }
    }

    /** Creates settings without passwords. */
    public BgpSettings(
            long asn,
            @Nullable List<Address> listen,
            List<String> routers,
            @Nullable Integer maxRoutes,
            @Nullable Long sessionAsn) {
        this(asn, listen, routers, maxRoutes, sessionAsn, Map.of());
    }

    @Override
    public List<Address> resolveAddresses() {
        return listen == null ? DEFAULT_LISTEN : listen;
    }

    @Override
    public boolean hasSameSessionSettings(ListenerSettings other) {
        return other instanceof BgpSettings bgp && asn == bgp.asn && Objects.equals(sessionAsn, bgp.sessionAsn);
    }

    public static BgpSettings of(int asn, List<Address> listen, List<String> routers) {
        return new BgpSettings(Asn.toLong(asn), listen, routers, null, null);
    }
}
