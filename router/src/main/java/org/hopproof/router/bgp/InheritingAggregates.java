package org.hopproof.router.bgp;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import org.hopproof.core.path.Update;
import org.hopproof.formats.text.PrefixText;
import org.hopproof.router.enforcement.PrefixKey;
import org.hopproof.router.session.PrefixIndex;
import org.jspecify.annotations.Nullable;

/**
 * The "as-set" aggregates of one FRR router that lack the route map HOPPROOF-AGGREGATE. Each would inherit the community
 * that keeps a rejection inside it from being announced, so the prefixes inside are left alone.
 *
 * <p>A route that a neighbor could have forged counts only if the router has originated its prefix in this session. A
 * rejection can give an aggregate the AS_SET that proves its origin, so its withdrawal also withdraws that proof. Not
 * thread-safe.
 */
final class InheritingAggregates {
    private final PrefixIndex prefixes;
    private final IntOpenHashSet indices = new IntOpenHashSet();
    private final Set<PrefixKey> inheritingPrefixes = new HashSet<>();
    private Set<PrefixKey> appliedPrefixes = Set.of();
    private @Nullable String firstPrefix;
    private boolean hasChanges;

    InheritingAggregates(PrefixIndex prefixes) {
        this.prefixes = prefixes;
    }

    void addRoute(int index, boolean isOriginated) {
        Update prefix = readPrefix(index);
        PrefixKey key = PrefixKey.create(prefix, prefix.prefixLength);
        if (isOriginated) {
            inheritingPrefixes.add(key);
        }
        hasChanges |= inheritingPrefixes.contains(key) && indices.add(index);
    }

    void removeRoute(int index) {
        hasChanges |= !indices.isEmpty() && indices.remove(index);
    }

    /** Returns whether the set of prefixes has changed. FRR replaces an aggregate whenever a route inside it changes. */
    boolean applyChanges() {
        if (!hasChanges) {
            return false;
        }
        hasChanges = false;
        Set<PrefixKey> previousPrefixes = appliedPrefixes;
        appliedPrefixes = indices.intStream()
                .mapToObj(this::readPrefix)
                .map(prefix -> PrefixKey.create(prefix, prefix.prefixLength))
                .collect(Collectors.toSet());
        firstPrefix = indices.isEmpty()
                ? null
                : PrefixText.format(readPrefix(indices.intStream().min().orElseThrow()));
        return !appliedPrefixes.equals(previousPrefixes);
    }

    private Update readPrefix(int index) {
        Update prefix = new Update();
        prefixes.readPrefix(index, prefix);
        return prefix;
    }

    /** Returns whether {@code prefix} is more specific than an aggregate, as of the last {@link #applyChanges}. */
    boolean coversPrefix(Update prefix) {
        for (int length = 0; length < prefix.prefixLength && !appliedPrefixes.isEmpty(); length++) {
            if (appliedPrefixes.contains(PrefixKey.create(prefix, length))) {
                return true;
            }
        }
        return false;
    }

    @Nullable
    String getFirstPrefix() {
        return firstPrefix;
    }
}
