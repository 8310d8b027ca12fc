package org.hopproof.cli.routers;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * How a {@link BorderNetwork} is built.
 *
 * @param hasStandbySession whether each router also has a session with {@link RouterLab#STANDBY_ADDRESS}
 * @param hasGracefulRestart whether the routers keep their forwarding tables over a restart
 */
record NetworkSpec(Source source, Topology topology, boolean hasStandbySession, boolean hasGracefulRestart) {
    static final NetworkSpec DEFAULT = new NetworkSpec(Source.SHIPPED, Topology.FULL_MESH, false, false);

    /** Where the routers' configurations come from. */
    enum Source {
        SHIPPED,

        /** The shipped ones that deny leaks on import: over RTR in BIRD 3, and otherwise with a generated filter. */
        FILTERING,

        /** Those that version 0.2.0 shipped, which have no route server. */
        PREVIOUS_RELEASE,

        /** Those that version 0.3.0 shipped, for FRR only. */
        RELEASE_0_3_0,

        /** The same policy with no trace of hopproof. */
        PLAIN
    }

    NetworkSpec withSource(Source newSource) {
        return new NetworkSpec(newSource, topology, hasStandbySession, hasGracefulRestart);
    }

    boolean isPlain() {
        return source == Source.PLAIN;
    }

    boolean isFiltering() {
        return source == Source.FILTERING;
    }

    /** Returns whether the node returns copies of routes, for which a link-local neighbor needs an alias. */
    boolean takesRejections() {
        return !isPlain() && !isFiltering();
    }

    String readConfiguration(String name) throws IOException {
        return switch (source) {
            case SHIPPED -> RouterLab.readShippedFile(name);
            case FILTERING -> RouterLab.readShippedFile("filtering/" + name);
            case PREVIOUS_RELEASE -> RouterLab.readResource("release-0.2.0/" + name);
            case RELEASE_0_3_0 -> RouterLab.readResource("release-0.3.0/" + name);
            case PLAIN -> RouterLab.readResource("plain-" + name);
        };
    }

    /** Returns the neighbors that the configuration files lack. */
    List<Neighbor> listAddedNeighbors() {
        return Arrays.stream(Neighbor.values())
                .filter(neighbor -> !Neighbor.SHIPPED.contains(neighbor))
                .filter(neighbor -> neighbor != Neighbor.ROUTE_SERVER || source != Source.PREVIOUS_RELEASE)
                .toList();
    }
}
