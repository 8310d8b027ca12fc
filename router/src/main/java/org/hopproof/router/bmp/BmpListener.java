package org.hopproof.router.bmp;

import java.io.IOException;
import org.hopproof.router.session.RouterContext;
import org.hopproof.router.session.RouterListener;

/**
 * Monitoring over BMP (RFC 7854). The routes that a router received become watched routes, whose leaks the verifier
 * reports as events. Nothing is sent to the router.
 */
public final class BmpListener {
    private BmpListener() {}

    public static RouterListener start(BmpSettings settings, RouterContext context) throws IOException {
        return RouterListener.start("BMP", settings, context, router -> new BmpSession(settings, router));
    }
}
