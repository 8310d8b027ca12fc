package org.hopproof.relay.store;

import io.netty.util.concurrent.Ticker;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.hopproof.log.directory.Directory;
import org.hopproof.relay.bundle.Bundle;
import org.hopproof.relay.bundle.BundleHeader;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link BundleStore} that holds the answers under previous tokens, in spare memory and not on disk. A bundle
 * stays until its expiry, its eviction, or until it has not been current for {@link BundleStore#RETENTION_NANOS}. The
 * store's rules for threads apply.
 */
final class ExpiringBundles {
    /** The current one, its predecessor, and those ahead of their root. */
    private static final int MAX_NETWORK_BUNDLE_COUNT = 2 + BundleStore.MAX_AHEAD_COUNT;

    private static final long SCAN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final class Entry {
        final Bundle bundle;
        long deadlineNanos;

        Entry(Bundle bundle, long deadlineNanos) {
            this.bundle = bundle;
            this.deadlineNanos = deadlineNanos;
        }
    }

    /** By ASN, the oldest first. A list is never modified. */
    private final Map<Integer, List<Entry>> entries = new ConcurrentHashMap<>();

    private final Ticker ticker;
    private final Consumer<Bundle> removalListener;
    private long nextScanNanos;

    ExpiringBundles(Ticker ticker, Consumer<Bundle> removalListener) {
        this.ticker = ticker;
        this.removalListener = removalListener;
        nextScanNanos = ticker.nanoTime();
    }

    List<Bundle> findBundles(int asn) {
        List<Entry> found = entries.get(asn);
        return found == null
                ? List.of()
                : found.stream().map(entry -> entry.bundle).toList();
    }

    List<BundleHeader> listHeaders() {
        return streamEntries().map(entry -> entry.bundle.getHeader()).toList();
    }

    private Stream<Entry> streamEntries() {
        return entries.values().stream().flatMap(List::stream);
    }

    void addBundle(Bundle bundle, Directory directory) {
        int asn = bundle.getHeader().getProver();
        List<Entry> changed = new ArrayList<>(entries.getOrDefault(asn, List.of()));
        changed.add(new Entry(bundle, ticker.nanoTime() + BundleStore.RETENTION_NANOS));
        entries.put(asn, changed);
        if (changed.size() > MAX_NETWORK_BUNDLE_COUNT) {
            changed.stream()
                    .filter(entry -> !entry.bundle.getHeader().isCurrent(directory))
                    .findFirst()
                    .ifPresent(this::removeEntry);
        }
    }

    void removeOutdatedBundles(Directory directory, InstantSource clock) {
        long nowNanos = ticker.nanoTime();
        if (nextScanNanos - nowNanos > 0) {
            return;
        }
        nextScanNanos = nowNanos + SCAN_INTERVAL_NANOS;
        for (Entry entry : streamEntries().toList()) {
            if (entry.bundle.getHeader().isCurrent(directory)) {
                entry.deadlineNanos = nowNanos + BundleStore.RETENTION_NANOS;
            }
            if (entry.deadlineNanos - nowNanos <= 0 || entry.bundle.isExpired(clock)) {
                removeEntry(entry);
            }
        }
    }

    /** Removes any one bundle. Returns its header, or null if there is none. */
    @Nullable
    BundleHeader evictBundle() {
        Entry entry = streamEntries().findAny().orElse(null);
        if (entry == null) {
            return null;
        }
        removeEntry(entry);
        return entry.bundle.getHeader();
    }

    void removeAllBundles() {
        streamEntries().toList().forEach(this::removeEntry);
    }

    private void removeEntry(Entry removed) {
        entries.computeIfPresent(removed.bundle.getHeader().getProver(), (asn, present) -> {
            List<Entry> others =
                    present.stream().filter(entry -> !entry.equals(removed)).toList();
            return others.isEmpty() ? null : others;
        });
        removalListener.accept(removed.bundle);
    }
}
