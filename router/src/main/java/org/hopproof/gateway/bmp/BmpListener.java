package org.hopproof.gateway.bmp;

import java.io.IOException;
import org.hopproof.gateway.router.RouterListener;
import org.hopproof.node.verifier.Verifier;

/**
 * Monitoring over BMP (RFC 7854). The routes that a router received become watched routes, whose leaks the verifier
 * reports to its {@link Verifier.LeakListener leak listeners}. Nothing is sent to the router.
 */
public final class BmpListener {
    private BmpListener() {}

    public static RouterListener start(BmpSettings settings, Verifier verifier) throws IOException {
        return RouterListener.start(
                "BMP",
                settings,
                BmpSettings.DEFAULT_LISTEN,
                verifier.getEventLoop(),
                address -> new BmpSession(settings, address, verifier));
    }
}
