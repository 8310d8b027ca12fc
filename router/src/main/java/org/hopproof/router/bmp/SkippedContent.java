package org.hopproof.router.bmp;

import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a BMP session carries that is not verified. Its event loop records that, and any thread may read the warning. */
final class SkippedContent {
    static final String MIRRORING = "Route Mirroring messages";
    static final String ADJ_RIB_OUT = "Adj-RIB-Out";
    static final String OTHER_FAMILIES = "other families than IPv4 and IPv6 unicast";

    /** A router can have thousands of VRFs. */
    private static final int MAX_KIND_COUNT = 8;

    private final Set<String> kinds = new CopyOnWriteArraySet<>();
    private final Consumer<String> log;
    private volatile boolean hasVerifiableRoute;

    SkippedContent(Consumer<String> log) {
        this.log = log;
    }

    static String describeInstance(String distinguisher) {
        return "the VRF " + distinguisher + ", which is not in 'instances'";
    }

    void addKind(String kind) {
        if (kinds.size() < MAX_KIND_COUNT && kinds.add(kind)) {
            log.accept(kind);
        }
    }

    void recordVerifiableRoute() {
        if (!hasVerifiableRoute) {
            hasVerifiableRoute = true;
        }
    }

    /** Returns null once the session has had a route that can be verified. */
    @Nullable
    String findWarning() {
        if (hasVerifiableRoute) {
            return null;
        }
        return "has carried no route that can be verified"
                + (kinds.isEmpty() ? "" : ", only " + String.join("; ", kinds))
                + "; configure route monitoring of the IPv4 and IPv6 unicast routes that the router receives";
    }
}
