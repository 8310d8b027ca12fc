package org.hopproof.router.bmp;

import java.util.List;
import org.hopproof.core.path.Asn;
import org.hopproof.net.Address;
import org.hopproof.router.session.ListenerSettings;
import org.jspecify.annotations.Nullable;

/** A {@code [[bmp]]} table of the node's configuration: one network's BMP listener. */
public record BmpSettings(
        long asn,
        @Nullable List<Address> listen,
        List<String> routers,
        @Nullable Integer maxRoutes) implements ListenerSettings {
    public static final List<Address> DEFAULT_LISTEN = List.of(new Address("127.0.0.1", 11019));

    public BmpSettings {
        ListenerSettings.checkValues(asn, routers, maxRoutes);
    }

    public static BmpSettings of(int asn, List<Address> listen, List<String> routers) {
        return new BmpSettings(Asn.toLong(asn), listen, routers, null);
    }
}
