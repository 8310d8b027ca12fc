package org.hopproof.router.bgp;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.hopproof.router.enforcement.EnforcedRouter;
import org.hopproof.router.enforcement.EnforcementRules;
import org.hopproof.router.session.ConfiguredRouter;
import org.hopproof.router.session.RouterConnection;
import org.hopproof.router.session.RouterContext;
import org.hopproof.router.session.RouterListener;

/**
 * Enforcement over iBGP. A router sends its candidate routes with ADD-PATH, and gets the {@link ReturnedRoutes} that
 * take its leaks out of use. The speaker never opens a connection.
 */
public final class BgpSpeaker {
    /** Hears of each router before it can send a route, and may apply rules to it. Called from any thread. */
    @FunctionalInterface
    public interface RouterRegistry {
        void addRouter(EnforcedRouter router);

        default void removeRouter(EnforcedRouter router) {}
    }

    private final RouterContext context;

    /** The routers of all listeners. A confederation has a listener for each member, and routes pass between them. */
    private final NetworkRouters networkRouters = new NetworkRouters();

    /** Creates the speaker of one network. */
    public BgpSpeaker(RouterContext context) {
        this.context = context;
    }

    /** Starts the only listener of a speaker, whose routers keep the default rules. */
    public static RouterListener start(BgpSettings settings, RouterContext context) throws IOException {
        return new BgpSpeaker(context).startListener(settings, router -> {});
    }

    public RouterListener startListener(BgpSettings settings, RouterRegistry registry) throws IOException {
        Map<ConfiguredRouter, RouterState> states = new HashMap<>();
        return RouterListener.start("BGP", settings, context, new RouterListener.Protocol() {
            @Override
            public RouterConnection createConnection(ConfiguredRouter router) {
                return new BgpSession(settings, router, Objects.requireNonNull(states.get(router)));
            }

            @Override
            public void addRouter(ConfiguredRouter router) {
                RouterState state = new RouterState(
                        router.getAddress(), EnforcementRules.DEFAULT, context.getEventLoop(), networkRouters);
                states.put(router, state);
                registry.addRouter(state);
            }

            @Override
            public void removeRouter(ConfiguredRouter router) {
                RouterState state = Objects.requireNonNull(states.remove(router));
                registry.removeRouter(state);
            }
        });
    }
}
