package org.hopproof.relay.store;

import io.netty.channel.EventLoop;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Where a relay keeps its bundles.
 *
 * @param directory null to use no disk
 * @param eventLoop checks the signatures and hashes, and its ticker times everything
 * @param isDirectoryCurrent whether the relay's mirror still follows the log
 */
public record BundleSettings(
        @Nullable Path directory, long capacityBytes, EventLoop eventLoop, BooleanSupplier isDirectoryCurrent) {
    public static final int DEFAULT_CAPACITY_MIB = 1536;

    /** For a relay that shares its process and its directory with hosts. */
    public static BundleSettings createEmbedded(@Nullable Path directory, EventLoop eventLoop) {
        return new BundleSettings(directory, (long) DEFAULT_CAPACITY_MIB << 20, eventLoop, () -> true);
    }
}
