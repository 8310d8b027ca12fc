package org.hopproof.router.bgp;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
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
    private final RouterContext context;

    /** The routers of all listeners. A confederation has a listener for each member, and routes pass between them. */
    private final List<RouterState> networkRouters = new CopyOnWriteArrayList<>();

    /** Creates the speaker of one network. */
    public BgpSpeaker(RouterContext context) {
        this.context = context;
    }

    /** Starts the only listener of a speaker, whose routers keep the default rules. */
    public static RouterListener start(BgpSettings settings, RouterContext context) throws IOException {
        return new BgpSpeaker(context).startListener(settings, router -> {});
    }

    /** {@code routerRegistry} gets each configured router before any can connect, and may apply rules to it. */
    public RouterListener startListener(BgpSettings settings, Consumer<EnforcedRouter> routerRegistry)
            throws IOException {
        Map<InetAddress, RouterState> states = new LinkedHashMap<>();
        for (String router : settings.routers()) {
            InetAddress address = NetUtil.createInetAddressFromIpAddressString(router);
            states.put(
                    address, new RouterState(address, EnforcementRules.DEFAULT, context.getEventLoop(), networkRouters));
        }
        networkRouters.addAll(states.values());
        states.values().forEach(routerRegistry);
        return RouterListener.start(
                "BGP",
                settings,
                BgpSettings.DEFAULT_LISTEN,
                context,
                router -> new BgpSession(settings, router, Objects.requireNonNull(states.get(router.getAddress()))));
    }
}
