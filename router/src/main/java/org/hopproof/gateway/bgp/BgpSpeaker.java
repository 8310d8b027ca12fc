package org.hopproof.gateway.bgp;

import java.io.IOException;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;
import org.hopproof.gateway.router.RouterListener;
import org.hopproof.node.verifier.Verifier;

/**
 * Enforcement over iBGP. A router sends its candidate routes with ADD-PATH. The speaker returns each with a {@link
 * RouterCommunities verdict community}, and again whenever the verdict changes. It never opens a connection.
 */
public final class BgpSpeaker {
    private BgpSpeaker() {}

    public static RouterListener start(BgpSettings settings, Verifier verifier) throws IOException {
        Map<InetAddress, RouterState> routers = new HashMap<>();
        return RouterListener.start(
                "BGP",
                settings,
                BgpSettings.DEFAULT_LISTEN,
                verifier.getEventLoop(),
                address -> new BgpSession(
                        settings, address, verifier, routers.computeIfAbsent(address, ignored -> new RouterState())));
    }
}
