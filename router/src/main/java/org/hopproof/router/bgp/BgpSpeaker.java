package org.hopproof.router.bgp;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.hopproof.router.session.ConfiguredRouter;
import org.hopproof.router.session.RouterContext;
import org.hopproof.router.session.RouterListener;

/**
 * Enforcement over iBGP. A router sends its candidate routes with ADD-PATH, and gets the {@link ReturnedRoutes} that
 * take its leaks out of use. The speaker never opens a connection.
 */
public final class BgpSpeaker {
    private BgpSpeaker() {}

    public static RouterListener start(BgpSettings settings, RouterContext context) throws IOException {
        Map<ConfiguredRouter, RouterState> states = new HashMap<>();
        return RouterListener.start(
                "BGP",
                settings,
                BgpSettings.DEFAULT_LISTEN,
                context,
                router ->
                        new BgpSession(settings, router, states.computeIfAbsent(router, ignored -> new RouterState())));
    }
}
