package org.hopproof.router.bgp;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.hopproof.router.enforcement.EnforcedRouter;
import org.hopproof.router.enforcement.EnforcementRules;
import org.hopproof.router.session.RouterContext;
import org.hopproof.router.session.RouterListener;

/**
 * Enforcement over iBGP. A router sends its candidate routes with ADD-PATH, and gets the {@link ReturnedRoutes} that
 * take its leaks out of use. The speaker never opens a connection.
 */
public final class BgpSpeaker {
    private BgpSpeaker() {}

    /** Starts a listener whose routers keep the default rules. */
    public static RouterListener start(BgpSettings settings, RouterContext context) throws IOException {
        return start(settings, context, router -> {});
    }

    /** {@code routerRegistry} gets each configured router before any can connect, and may apply rules to it. */
    public static RouterListener start(
            BgpSettings settings, RouterContext context, Consumer<EnforcedRouter> routerRegistry) throws IOException {
        Map<InetAddress, RouterState> states = new LinkedHashMap<>();
        for (String router : settings.routers()) {
            InetAddress address = NetUtil.createInetAddressFromIpAddressString(router);
            states.put(
                    address, new RouterState(address, EnforcementRules.DEFAULT, context.tableLoop(), states.values()));
        }
        states.values().forEach(routerRegistry);
        return RouterListener.start(
                "BGP",
                settings,
                BgpSettings.DEFAULT_LISTEN,
                context,
                router -> new BgpSession(settings, router, Objects.requireNonNull(states.get(router.getAddress()))));
    }
}
