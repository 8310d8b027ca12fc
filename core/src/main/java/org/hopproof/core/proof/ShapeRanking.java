package org.hopproof.core.proof;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Comparator;
import java.util.function.IntPredicate;

/**
 * Ranks ASNs by how many networks are likely to be asked about them, for a {@link TreeShape}. The shape is public, so
 * the input must be public too: route collectors' tables or a published as-rel file, never members' policies. The order
 * of the input does not matter. Not thread-safe.
 *
 * <p>An ASN scores one point for each distinct customer. A path does not say which end of a link is the provider, so the
 * end with more neighbors is taken for it.
 */
public final class ShapeRanking {
    private final LongSet links = new LongOpenHashSet();

    /** Each is a provider followed by its customer. */
    private final LongSet providerLinks = new LongOpenHashSet();

    private final Int2IntOpenHashMap degrees = new Int2IntOpenHashMap();

    /** Adds the links of the first {@code length} ASNs of an AS_SEQUENCE, in either direction. Prepends are ignored. */
    public void addPath(int[] asns, int length) {
        for (int index = 1; index < length; index++) {
            addLink(asns[index - 1], asns[index]);
        }
    }

    /** Adds a provider-to-customer link of an as-rel file. Its peerings are left out: few of them are on any one table. */
    public void addProviderLink(int provider, int customer) {
        addLink(provider, customer);
        providerLinks.add(packLink(provider, customer));
    }

    /** Returns at most {@link TreeShape#MAX_RANKED_COUNT} listed ASNs with a score, the highest first. */
    public int[] rankAsns(IntPredicate isListed) {
        Int2IntOpenHashMap scores = new Int2IntOpenHashMap();
        links.forEach(link -> {
            int first = (int) (link >>> Integer.SIZE);
            int second = (int) link;
            addScore(scores, first, second);
            addScore(scores, second, first);
        });
        return scores.keySet()
                .intStream()
                .filter(isListed)
                .boxed()
                .sorted(Comparator.<Integer>comparingInt(asn -> -scores.get(asn.intValue()))
                        .thenComparingInt(asn -> -degrees.get(asn.intValue()))
                        .thenComparing(Integer::compareUnsigned))
                .limit(TreeShape.MAX_RANKED_COUNT)
                .mapToInt(Integer::intValue)
                .toArray();
    }

    private void addScore(Int2IntOpenHashMap scores, int asn, int neighbor) {
        if (providerLinks.contains(packLink(asn, neighbor))
                || (!providerLinks.contains(packLink(neighbor, asn)) && degrees.get(asn) >= degrees.get(neighbor))) {
            scores.addTo(asn, 1);
        }
    }

    private void addLink(int first, int second) {
        if (first != second
                && first != 0
                && second != 0
                && links.add(packLink(Math.min(first, second), Math.max(first, second)))) {
            degrees.addTo(first, 1);
            degrees.addTo(second, 1);
        }
    }

    private static long packLink(int first, int second) {
        return (long) first << Integer.SIZE | Integer.toUnsignedLong(second);
    }
}
