package org.hopproof.http.api;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hopproof.core.path.Asn;

/** Names a list of networks in a message. */
final class AsnNames {
    static final int MAX_COUNT = 10;

    private AsnNames() {}

    /** Returns the lowest {@link #MAX_COUNT} of {@code asns}, and how many more there are. */
    static String format(int[] asns) {
        String names = IntStream.of(asns)
                .mapToLong(Asn::toLong)
                .sorted()
                .limit(MAX_COUNT)
                .mapToObj(asn -> "AS" + asn)
                .collect(Collectors.joining(", "));
        return asns.length > MAX_COUNT ? names + " and " + (asns.length - MAX_COUNT) + " more" : names;
    }
}
