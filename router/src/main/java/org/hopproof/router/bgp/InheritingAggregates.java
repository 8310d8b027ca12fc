package org.hopproof.router.bgp;

import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import org.hopproof.core.path.Update;
import org.hopproof.router.enforcement.PrefixKey;

/**
 * The prefixes of a router's own "as-set" aggregates that inherit the communities of a rejection inside them. A prefix
 * stays for the session, because FRR withdraws an aggregate to change it. Not thread-safe.
 */
final class InheritingAggregates {
    private static final int MAX_PREFIX_COUNT = 4096;

    private final Set<PrefixKey> prefixes = new HashSet<>();
    private final BitSet prefixLengths = new BitSet();

    /** Returns whether {@code prefix} is new. */
    boolean addPrefix(Update prefix) {
        prefixLengths.set(prefix.prefixLength);
        return prefixes.size() < MAX_PREFIX_COUNT && prefixes.add(PrefixKey.create(prefix, prefix.prefixLength));
    }

    /** Returns whether {@code prefix} is more specific than an aggregate. */
    boolean coversPrefix(Update prefix) {
        return !prefixes.isEmpty()
                && prefixLengths.stream()
                        .anyMatch(length ->
                                length < prefix.prefixLength && prefixes.contains(PrefixKey.create(prefix, length)));
    }
}
