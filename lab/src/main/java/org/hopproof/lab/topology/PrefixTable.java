package org.hopproof.lab.topology;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.hopproof.core.path.Update;

/**
 * Assigns distinct prefixes to origins. Every network originates at least one, and the counts are heavy-tailed. Four
 * prefixes in five are IPv4 /24s, the rest IPv6 /48s.
 *
 * <p>Immutable and thread-safe.
 */
public final class PrefixTable {
    public static final int FULL_SIZE = 1_000_000;

    private static final int PREFIXES_PER_NETWORK = 25;
    private static final double PARETO_SHAPE = 0.8;
    private static final double MAX_WEIGHT = 5_000;
    private static final int FIRST_IPV4_BLOCK = 16 << 16;
    private static final long FIRST_IPV6_BLOCK = 0x2a00L << 32;

    private final int[] origins;

    /** Prefixes are numbered by origin: those of network {@code i} start at element {@code i}. */
    private final int[] firstPrefixes;

    /** Builds a table of 25 prefixes for each network, at most {@link #FULL_SIZE}, which 40,000 networks reach. */
    public PrefixTable(int networkCount, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        WeightedSampler sampler = new WeightedSampler(
                networkCount,
                index -> Math.min(MAX_WEIGHT, StrictMath.pow(1 - random.nextDouble(), -1 / PARETO_SHAPE)));
        origins = new int[Math.max(networkCount, Math.min(FULL_SIZE, PREFIXES_PER_NETWORK * networkCount))];
        firstPrefixes = new int[networkCount + 1];
        for (int prefix = 0; prefix < origins.length; prefix++) {
            firstPrefixes[1 + (prefix < networkCount ? prefix : sampler.drawIndex(random))]++;
        }
        for (int network = 0; network < networkCount; network++) {
            firstPrefixes[network + 1] += firstPrefixes[network];
            Arrays.fill(origins, firstPrefixes[network], firstPrefixes[network + 1], network);
        }
    }

    public int getSize() {
        return origins.length;
    }

    /** Returns the index of the network that originates {@code prefix}. */
    public int getOrigin(int prefix) {
        return origins[prefix];
    }

    public int getFirstPrefix(int origin) {
        return firstPrefixes[origin];
    }

    public int getPrefixCount(int origin) {
        return firstPrefixes[origin + 1] - firstPrefixes[origin];
    }

    /** Sets the prefix fields of {@code update}. */
    public static void writePrefix(int prefix, Update update) {
        boolean isIpv6 = prefix % 5 == 4;
        update.ipVersion = isIpv6 ? 6 : 4;
        update.prefixLength = isIpv6 ? 48 : 24;
        update.prefixHigh = isIpv6 ? (FIRST_IPV6_BLOCK + prefix) << 16 : (long) (FIRST_IPV4_BLOCK + prefix) << 40;
        update.prefixLow = 0;
    }
}
