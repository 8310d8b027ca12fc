package org.hopproof.cli.routers;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One router of a {@link BorderNetwork}: a configuration file with other addresses, to which the iBGP sessions and further
 * neighbors are added as docs/operator/rejections.md describes them. Its import policy acts on the communities of {@link Announcement}.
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

    abstract void killBgpDaemon() throws IOException;

    /** Starts the killed BGP daemon for a graceful restart. */
    abstract void recoverBgpDaemon() throws IOException;

    final void restartGracefully() throws IOException {
        killBgpDaemon();
        recoverBgpDaemon();
    }

    /** Returns a script that lists the routes that the router holds from the node or its standby. */
    abstract String getNodeRouteQuery(boolean isStandby);

    /** Returns a script whose output has "Established" while the session with the node or its standby is. */
    abstract String getNodeSessionQuery(boolean isStandby);

    /** Returns scripts that print the sessions, the next hops, and the received, selected and sent routes of {@code prefixes}. */
    abstract List<String> listDiagnosticScripts(List<String> prefixes);

    /** Adds a session with the standby. */
    abstract void connectStandby() throws IOException;

    /** Returns the daemons' and the kernel's state for {@code prefixes}, and the end of each log. */
    final String readDiagnostics(List<String> prefixes) throws IOException {
        List<String> scripts = new ArrayList<>(listDiagnosticScripts(prefixes));
        scripts.add("ip route show table all" + formatLineFilter(prefixes));
        scripts.addAll(List.of("ip nexthop", "ss --tcp --numeric", "date; tail -n 30 *.log"));
        return namespace.runDiagnosticScripts("router " + index, scripts);
    }

    /** Returns the end of a pipeline that keeps the lines with one of {@code prefixes}. */
    static String formatLineFilter(List<String> prefixes) {
        return " | grep -F -e " + String.join(" -e ", prefixes);
    }

    final List<Integer> listOtherRouters() {
        return IntStream.range(0, spec.topology().routerCount)
                .filter(other -> other != index)
                .boxed()
                .toList();
    }

    /** Returns the script that lists the prefixes with a held rejection. */
    abstract String getHeldRouteQuery();

    final String readConfiguration(String name) throws IOException {
        return spec.readConfiguration(name).replace("198.51.100.", "198.51.10" + index + ".");
    }

    final String getNodeAddress(boolean isStandby) {
        return isStandby ? RouterLab.STANDBY_ADDRESS : RouterLab.getNodeAddress(index);
    }
}
