package org.hopproof.relay.store;

import io.netty.util.internal.PlatformDependent;
import org.jspecify.annotations.Nullable;

/**
 * The memory that a relay allows its bundles. It is allocated only as bundles arrive.
 *
 * @param machineBytes what the process can allocate
 * @param configuredBytes the operator's limit, or null
 */
public record BundleCapacity(long machineBytes, @Nullable Long configuredBytes) {
    /** Admits a few networks with bundles of the largest size to a small federation. */
    private static final long MIN_BYTES = 1536L << 20;

    /** The real Internet needs 24 KiB. The rest is for predecessors and expiring bundles. */
    private static final long BYTES_PER_LISTED_ASN = 64 << 10;

    /** The sockets' buffers need the remaining quarter of the JVM's direct memory. */
    static BundleCapacity createForThisProcess(@Nullable Long configuredBytes) {
        return new BundleCapacity(PlatformDependent.maxDirectMemory() / 4 * 3, configuredBytes);
    }

    /** Returns the default for a directory of {@code listedAsnCount}, on a machine that has the memory. */
    public static long getDefaultBytes(int listedAsnCount) {
        return Math.max(MIN_BYTES, BYTES_PER_LISTED_ASN * listedAsnCount);
    }

    long getBytes(int listedAsnCount) {
        return Math.min(machineBytes, configuredBytes != null ? configuredBytes : getDefaultBytes(listedAsnCount));
    }

    /** Returns what lets a relay whose capacity is {@code capacityBytes} store more. */
    String describeRemedy(long capacityBytes) {
        if (capacityBytes == machineBytes) {
            return "add memory to the machine, or raise -XX:MaxDirectMemorySize in HOPPROOF_JAVA_OPTIONS";
        }
        return configuredBytes != null ? "raise or delete bundle_memory_mib" : "set a larger bundle_memory_mib";
    }
}
