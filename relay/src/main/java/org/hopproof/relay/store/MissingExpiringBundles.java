package org.hopproof.relay.store;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntConsumer;
import org.hopproof.log.directory.Directory;
import org.hopproof.relay.bundle.BundleHeader;

/**
 * The expiring bundles that a relay has refused, evicted or failed to fetch. The log does not show them, and nobody offers
 * them again without a query. Confined to the thread of the {@link BundleService}.
 */
final class MissingExpiringBundles {
    /** By ASN, the header with the highest epoch. It also stands for earlier epochs, since its tree may be voided. */
    private final Map<Integer, BundleHeader> headers = new HashMap<>();

    private final BundleStore store;

    MissingExpiringBundles(BundleStore store) {
        this.store = store;
    }

    /** Ignores the header of a main bundle. */
    void addHeader(BundleHeader header) {
        if (header.isExpiring()) {
            headers.merge(header.getProver(), header, (old, next) -> old.getEpoch() > next.getEpoch() ? old : next);
        }
    }

    /** Returns whether the store lacks the network's current expiring bundle, and has the spare memory for it. */
    boolean isFetchDue(Directory directory, int asn) {
        BundleHeader header = headers.get(asn);
        return header != null && store.quota.hasFreeMemory(header) && !hasCurrentBundle(directory, asn);
    }

    /** Removes the headers that are outdated or stored, and passes {@code output} the index of each network with a due fetch. */
    void scanHeaders(Directory directory, IntConsumer output) {
        headers.values().removeIf(header -> {
            int asn = header.getProver();
            int index = directory.findIndex(asn);
            if (index < 0
                    || header.getEpoch() < directory.getEpoch(index)
                    || (header.getEpoch() == directory.getEpoch(index) && hasCurrentBundle(directory, asn))) {
                return true;
            }
            if (isFetchDue(directory, asn)) {
                output.accept(index);
            }
            return false;
        });
    }

    private boolean hasCurrentBundle(Directory directory, int asn) {
        return store.expiringBundles.findBundles(asn).stream()
                .anyMatch(bundle -> bundle.getHeader().isCurrent(directory));
    }
}
