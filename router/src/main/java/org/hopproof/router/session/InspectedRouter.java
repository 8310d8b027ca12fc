package org.hopproof.router.session;

import io.netty.util.NetUtil;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.hopproof.core.path.Update;
import org.hopproof.router.facts.FilteringRouter;
import org.hopproof.router.facts.LeakGroup;

/** A router, as its newest {@code connection} shows it. */
record InspectedRouter(ConfiguredRouter router, RouterConnection connection) implements FilteringRouter {
    @Override
    public String getAddress() {
        return NetUtil.toAddressString(router.getAddress());
    }

    @Override
    public String getSessionName() {
        return router.describeSession();
    }

    @Override
    public int countMissingTokens() {
        return connection.countMissingTokens();
    }

    @Override
    public CompletableFuture<OtherRoutes> inspectOtherRoutes() {
        return CompletableFuture.supplyAsync(
                () -> connection.isClosed()
                        ? OtherRoutes.NONE
                        : connection.createInspector().inspectOtherRoutes(),
                router.context.getEventLoop());
    }

    @Override
    public CompletableFuture<List<byte[]>> inspectRoutes(List<LeakGroup> groups) {
        return CompletableFuture.supplyAsync(
                () -> {
                    // The routes of a closed session are about to leave the listing, and must not count as unrouted.
                    LeakInspector inspector =
                            connection.isClosed() ? leak -> HAS_OTHER_ROUTE : connection.createInspector();
                    return groups.stream()
                            .map(group -> inspectGroup(group, inspector))
                            .toList();
                },
                router.context.getEventLoop());
    }

    private static byte[] inspectGroup(LeakGroup group, LeakInspector inspector) {
        Update leak = group.route().copy();
        byte[] flags = new byte[group.prefixes().size()];
        for (int index = 0; index < flags.length; index++) {
            group.prefixes().get(index).copyTo(leak);
            flags[index] = (byte) inspector.inspectLeak(leak);
        }
        return flags;
    }
}
