package org.hopproof.router.bgp;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.hopproof.core.crypto.SecretHash;
import org.hopproof.router.enforcement.PrefixKey;

/**
 * Bounds the prefixes that one router loses by rejections, for each neighbor.
 *
 * <p>It holds the prefixes that have only rejected routes. One that a less specific route covers loses no reachability, and
 * is not counted. Any other counts for the {@link Source} of each of its routes. A source that takes its neighbor's count
 * past the limit is released as a whole: its routes for counted prefixes stay in use, and no longer add to that count. It
 * is enforced again once it fits a tenth below the limit, so that one flapping prefix does not make all the others flap.
 * No source depends on another neighbor's. Not thread-safe.
 */
final class UnroutedPrefixLimit {
    /** A prefix's entries in the map and in the set of one source. */
    private static final int BYTES_PER_PREFIX = 160;

    /** The routes of one incident from one neighbor. {@code leaker} is 0 for routes without exactly one. */
    record Source(int neighbor, int leaker, boolean isMalformed) {
        @Override
        public int hashCode() {
            return (int) SecretHash.hashLong((long) neighbor << 32 | Integer.toUnsignedLong(leaker));
        }
    }

    private static final class SourceState {
        final Source source;
        final Set<PrefixKey> prefixes = new HashSet<>();
        boolean isReleased;

        SourceState(Source source) {
            this.source = source;
        }

        int getCount() {
            return prefixes.size();
        }
    }

    private static final class NeighborState {
        /** The smallest first. A source leaves the set while its count changes. */
        final TreeSet<SourceState> releasedSources = new TreeSet<>(Comparator.comparingInt(SourceState::getCount)
                .thenComparingInt(state -> state.source.leaker())
                .thenComparing(state -> state.source.isMalformed()));

        /** The sum of the counts of the other sources. */
        int enforcedCount;
    }

    /** The list of a covered prefix is empty. */
    private final NavigableMap<PrefixKey, List<Source>> sourcesByPrefix = new TreeMap<>();

    private final Map<Source, SourceState> sources = new HashMap<>();
    private final Int2ObjectOpenHashMap<NeighborState> neighbors = new Int2ObjectOpenHashMap<>();
    private final Consumer<PrefixKey> changeListener;
    private final Consumer<Source> releaseListener;
    private final LongConsumer memoryCounter;

    /** By IP version, an upper bound on the length of the prefixes, which spares most routes the search of the map. */
    private final int[] maxLengths = new int[7];

    private int maxPrefixCount;
    private int prefixCount;
    private int releasedCount;

    /** {@code changeListener} gets each prefix that must be decided again, and must not call this object. */
    UnroutedPrefixLimit(
            int maxPrefixCount,
            Consumer<PrefixKey> changeListener,
            Consumer<Source> releaseListener,
            LongConsumer memoryCounter) {
        this.maxPrefixCount = maxPrefixCount;
        this.changeListener = changeListener;
        this.releaseListener = releaseListener;
        this.memoryCounter = memoryCounter;
    }

    /** Under a new limit the smallest sources of each neighbor are enforced, as many as fit. */
    void setMaxPrefixCount(int newMaxPrefixCount) {
        if (newMaxPrefixCount == maxPrefixCount) {
            return;
        }
        maxPrefixCount = newMaxPrefixCount;
        sources.values().stream().filter(state -> !state.isReleased).forEach(state -> setReleased(state, true));
        neighbors.values().forEach(neighbor -> enforceSources(neighbor, maxPrefixCount));
    }

    /** Records that {@code prefix} has only rejected routes, from the distinct {@code newSources}; none if it is covered. */
    void putPrefix(PrefixKey prefix, List<Source> newSources) {
        maxLengths[prefix.ipVersion()] = Math.max(maxLengths[prefix.ipVersion()], prefix.length());
        List<Source> oldSources = sourcesByPrefix.put(prefix, newSources);
        if (oldSources == null) {
            memoryCounter.accept(BYTES_PER_PREFIX);
        }
        replaceSources(prefix, Objects.requireNonNullElse(oldSources, List.of()), newSources);
    }

    void removePrefix(PrefixKey prefix) {
        List<Source> oldSources = sourcesByPrefix.remove(prefix);
        if (oldSources != null) {
            memoryCounter.accept(-BYTES_PER_PREFIX);
            replaceSources(prefix, oldSources, List.of());
        }
    }

    private void replaceSources(PrefixKey prefix, List<Source> oldSources, List<Source> newSources) {
        prefixCount += Integer.signum(newSources.size()) - Integer.signum(oldSources.size());
        for (Source source : oldSources) {
            if (!newSources.contains(source)) {
                changeCount(source, prefix, false);
            }
        }
        for (Source source : newSources) {
            if (!oldSources.contains(source)) {
                changeCount(source, prefix, true);
            }
        }
    }

    private void changeCount(Source source, PrefixKey prefix, boolean isAdded) {
        SourceState state = sources.computeIfAbsent(source, SourceState::new);
        NeighborState neighbor = neighbors.computeIfAbsent(source.neighbor(), asn -> new NeighborState());
        addShare(state, false);
        if (isAdded) {
            state.prefixes.add(prefix);
        } else {
            state.prefixes.remove(prefix);
        }
        if (state.prefixes.isEmpty()) {
            sources.remove(source);
        } else {
            addShare(state, true);
        }
        if (neighbor.enforcedCount > maxPrefixCount) {
            setReleased(state, true);
            releaseListener.accept(source);
            // A smaller source may have crossed the limit only because this one was growing beside it.
            enforceSources(neighbor, maxPrefixCount);
        } else {
            enforceSources(neighbor, maxPrefixCount - maxPrefixCount / 10);
        }
        if (neighbor.enforcedCount == 0 && neighbor.releasedSources.isEmpty()) {
            neighbors.remove(source.neighbor());
        }
    }

    private void enforceSources(NeighborState neighbor, int maxCount) {
        while (!neighbor.releasedSources.isEmpty()
                && neighbor.releasedSources.first().getCount() <= maxCount - neighbor.enforcedCount) {
            setReleased(neighbor.releasedSources.first(), false);
        }
    }

    private void setReleased(SourceState state, boolean isReleased) {
        addShare(state, false);
        state.isReleased = isReleased;
        addShare(state, true);
        state.prefixes.forEach(changeListener);
    }

    /** Adds the source to its neighbor's state, or removes it. */
    private void addShare(SourceState state, boolean isAdded) {
        NeighborState neighbor = neighbors.get(state.source.neighbor());
        if (!state.isReleased) {
            neighbor.enforcedCount += isAdded ? state.getCount() : -state.getCount();
        } else if (isAdded) {
            neighbor.releasedSources.add(state);
            releasedCount++;
        } else {
            neighbor.releasedSources.remove(state);
            releasedCount--;
        }
    }

    /** Returns false if no prefix of this class is more specific than one of that version and length. */
    boolean mayHaveLongerPrefix(int ipVersion, int length) {
        return length < maxLengths[ipVersion] && !sourcesByPrefix.isEmpty();
    }

    /** Reports the prefixes that may count differently, now that {@code cover} has gained its first usable route or lost its last. */
    void handleCoverChange(PrefixKey cover, boolean hasRoute) {
        for (Map.Entry<PrefixKey, List<Source>> entry :
                sourcesByPrefix.tailMap(cover, false).entrySet()) {
            if (!cover.contains(entry.getKey())) {
                return;
            }
            if (entry.getValue().isEmpty() != hasRoute) {
                changeListener.accept(entry.getKey());
            }
        }
    }

    void clear() {
        memoryCounter.accept((long) -BYTES_PER_PREFIX * sourcesByPrefix.size());
        sourcesByPrefix.clear();
        sources.clear();
        neighbors.clear();
        prefixCount = 0;
        releasedCount = 0;
    }

    boolean isCounted(PrefixKey prefix) {
        return !sourcesByPrefix.getOrDefault(prefix, List.of()).isEmpty();
    }

    boolean isReleased(Source source) {
        SourceState state = sources.get(source);
        return state != null && state.isReleased;
    }

    /** Returns the number of counted prefixes, those of released sources included. */
    int getPrefixCount() {
        return prefixCount;
    }

    boolean isExceeded() {
        return releasedCount > 0;
    }
}
