package org.hopproof.relay.store;

import io.netty.channel.EventLoop;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Where a relay keeps its bundles.
 *
 * @param directory null to use no disk
 * @param capacityBytes the memory for bundles, or null to derive it from the directory and the machine
 * @param eventLoop checks the signatures and hashes, and its ticker times everything
 * @param isDirectoryCurrent whether the relay's mirror still follows the log
 */
public record BundleSettings(
        @Nullable Path directory,
        @Nullable Long capacityBytes,
        EventLoop eventLoop,
        BooleanSupplier isDirectoryCurrent) {
    /** For a relay that shares its process and its directory with hosts. */
    public static BundleSettings createEmbedded(@Nullable Path directory, EventLoop eventLoop) {
        return new BundleSettings(directory, null, eventLoop, () -> true);
    }
}
