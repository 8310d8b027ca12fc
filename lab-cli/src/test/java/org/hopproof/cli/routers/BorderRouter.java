package org.hopproof.cli.routers;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One router of a {@link BorderNetwork}: a configuration file with other addresses, to which the iBGP sessions and further
 * neighbors are added as docs/operator/routers.md describes them. Its import policy acts on the communities of {@link Announcement}.
 */
abstract class BorderRouter {
    final Namespace namespace;
    final RouterKind kind;
    final NetworkSpec spec;
    final int index;

    /** The address from which the router reaches the node. */
    String managementAddress = "";

    BorderRouter(Namespace namespace, RouterKind kind, NetworkSpec spec, int index) {
        this.namespace = namespace;
        this.kind = kind;
        this.spec = spec;
        this.index = index;
    }

    abstract void start(RouterLab lab) throws IOException;

    /** Kills the BGP daemon and starts it again for a graceful restart. */
    abstract void restartGracefully() throws IOException;

    /** Returns a script that lists the routes that the router holds from the node or its standby. */
    abstract String getNodeRouteQuery(boolean isStandby);

    /** Returns a script whose output has "Established" while the session with the node or its standby is. */
    abstract String getNodeSessionQuery(boolean isStandby);

    /** Adds a session with the standby. */
    abstract void connectStandby() throws IOException;

    final List<Integer> listOtherRouters() {
        return IntStream.range(0, spec.topology().routerCount)
                .filter(other -> other != index)
                .boxed()
                .toList();
    }

    final String readConfiguration(String name) throws IOException {
        return spec.readConfiguration(name).replace("198.51.100.", "198.51.10" + index + ".");
    }

    final String getNodeAddress(boolean isStandby) {
        return isStandby ? RouterLab.STANDBY_ADDRESS : RouterLab.getNodeAddress(index);
    }
}
