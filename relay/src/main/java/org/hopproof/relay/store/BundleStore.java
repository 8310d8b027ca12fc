package org.hopproof.relay.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.util.concurrent.Ticker;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.hopproof.log.directory.Directory;
import org.hopproof.relay.bundle.Bundle;
import org.hopproof.relay.bundle.BundleHeader;
import org.hopproof.relay.link.Timing;
import org.jspecify.annotations.Nullable;

/**
 * A relay's bundles, outside the heap. Each network has its current one, and for {@link #RETENTION_NANOS} a predecessor
 * and those that came ahead of their root.
 *
 * <p>One thread changes the store. Any event loop may call the public finders without a lock, and may use a bundle until
 * its task ends: a removed bundle goes to {@link #takeRemovedBundles}, whose caller frees it after every event loop has
 * run another task.
 */
public final class BundleStore implements AutoCloseable {
    static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** Each host of a network may be about to commit one. */
    static final int MAX_AHEAD_COUNT = Directory.SLOT_COUNT;

    /** The index needs 32 to 64 bytes an answer, whose body has about 600. */
    private static final int HEAP_PER_INDEX_BYTE = 12;

    private static final ByteBufAllocator ALLOCATOR = new UnpooledByteBufAllocator(true, true);

    /** The directory that the store follows, and by its network indexes the bundles that it shows as current. */
    record Snapshot(Directory directory, AtomicReferenceArray<@Nullable Bundle> currentBundles) {
        @Nullable
        Bundle findCurrent(int asn) {
            int index = directory.findIndex(asn);
            return index < 0 ? null : currentBundles.get(index);
        }
    }

    private record Expiry(Bundle bundle, long deadlineNanos) {}

    private record Awaiting(int epoch, long deadlineNanos) {}

    final AnswerIndex answerIndex = new AnswerIndex(Runtime.getRuntime().maxMemory() / HEAP_PER_INDEX_BYTE);
    final BundleQuota quota;
    final ExpiringBundles expiringBundles;
    final UnstoredBundles unstoredBundles = new UnstoredBundles();

    private final BundleCapacity capacity;
    private final Ticker ticker;
    private final @Nullable BundleFiles files;

    /** By ASN, the bundles that are not current. A list is never modified. */
    private final ConcurrentHashMap<Integer, List<Expiry>> otherBundles = new ConcurrentHashMap<>();

    /** By ASN. An entry stays after its deadline, so that no epoch is awaited twice. */
    private final ConcurrentHashMap<Integer, Awaiting> awaitings = new ConcurrentHashMap<>();

    private final ArrayDeque<Expiry> expiries = new ArrayDeque<>();
    private List<Bundle> removedBundles = new ArrayList<>();
    private volatile List<Bundle> loadedBundles = List.of();
    private volatile @Nullable Snapshot snapshot;
    private volatile boolean isDirectoryCurrent;
    private long nextSaveRetryNanos;

    /** Loads the files in {@code bundleDirectory}. With null, the store uses no disk. */
    public BundleStore(@Nullable Path bundleDirectory, BundleCapacity capacity, Ticker ticker) {
        this.capacity = capacity;
        this.ticker = ticker;
        // The files are loaded before the size of the directory is known.
        quota = new BundleQuota(capacity.getBytes(Directory.MAX_SIZE), ticker);
        expiringBundles = new ExpiringBundles(ticker, this::releaseBundle);
        nextSaveRetryNanos = ticker.nanoTime();
        files = bundleDirectory == null ? null : new BundleFiles(bundleDirectory);
        if (files != null) {
            Set<BundleHeader> reserved = ConcurrentHashMap.newKeySet();
            loadedBundles = files.loadBundles(
                    header -> quota.reserveMemory(header) && reserved.add(header) ? allocateBody(header) : null);
            loadedBundles.forEach(bundle -> reserved.remove(bundle.getHeader()));
            reserved.forEach(quota::releaseMemory);
        }
    }

    static ByteBuf allocateBody(BundleHeader header) {
        return ALLOCATOR.directBuffer(header.getBodyLength(), header.getBodyLength());
    }

    boolean isReady() {
        return loadedBundles.isEmpty();
    }

    /** Returns null before the first sync of the log. */
    @Nullable
    Snapshot getSnapshot() {
        return snapshot;
    }

    @Nullable
    Bundle findCurrent(int asn) {
        Snapshot current = snapshot;
        return current == null ? null : current.findCurrent(asn);
    }

    /** Returns all of a network's main bundles: the current one, and then the others, the newest first. */
    public List<Bundle> findBundles(int asn) {
        // A bundle joins its new table before it leaves the old one, and may move in either direction.
        Bundle before = findCurrent(asn);
        List<Expiry> others = otherBundles.getOrDefault(asn, List.of());
        Bundle after = findCurrent(asn);
        List<Bundle> bundles = new ArrayList<>(others.size() + 2);
        if (after != null) {
            bundles.add(after);
        }
        if (before != null && !before.equals(after)) {
            bundles.add(before);
        }
        others.forEach(other -> bundles.add(other.bundle));
        return bundles;
    }

    /** Returns the network's main bundles or its expiring ones, whichever kind {@code header} names. */
    List<Bundle> findCandidates(BundleHeader header) {
        return header.isExpiring() ? expiringBundles.findBundles(header.getProver()) : findBundles(header.getProver());
    }

    /** Returns whether a bundle for {@code epoch}, which the store lacks, is expected within seconds. */
    boolean isAwaited(int asn, int epoch) {
        Snapshot current = snapshot;
        int index = current == null ? -1 : current.directory.findIndex(asn);
        if (current == null || index < 0) {
            return false;
        }
        Awaiting awaiting = awaitings.get(asn);
        if (awaiting != null && awaiting.epoch == epoch) {
            return awaiting.deadlineNanos - ticker.nanoTime() > 0;
        }
        // The host's mirror is ahead. That ends with this mirror's next sync, or when it has had none for too long.
        if (!isDirectoryCurrent || epoch <= current.directory.getLastEpoch(index)) {
            return false;
        }
        List<Bundle> bundles = findBundles(asn);
        return !bundles.isEmpty() && bundles.get(0).getEntryCount() > 0;
    }

    /** Has lookups say "awaited" for {@link Timing#TASK_TIMEOUT_MILLIS}, unless this epoch is the one that was awaited last. */
    void startAwaiting(int asn, int epoch) {
        long deadlineNanos = ticker.nanoTime() + TimeUnit.MILLISECONDS.toNanos(Timing.TASK_TIMEOUT_MILLIS);
        awaitings.merge(asn, new Awaiting(epoch, deadlineNanos), (old, next) -> old.epoch == epoch ? old : next);
    }

    void endAwaiting(int asn, int epoch) {
        awaitings.put(asn, new Awaiting(epoch, ticker.nanoTime()));
    }

    /** Returns whether the header's epoch may still be committed under the network's present key. */
    static boolean isAhead(BundleHeader header, Directory directory) {
        return header.hasCurrentKey(directory)
                && header.getEpoch() > directory.getLastEpoch(directory.findIndex(header.getProver()));
    }

    /** Reserves memory for a bundle. A current main one may take that of its own network's other bundles. */
    boolean reserveMemory(BundleHeader header, boolean isCurrent) {
        boolean isReserved = quota.reserveMemory(header);
        if (isCurrent && !header.isExpiring()) {
            if (!isReserved) {
                removeOthers(header.getProver(), other -> true);
                isReserved = quota.reserveMemory(header);
            }
            unstoredBundles.recordReservation(header, isReserved);
        }
        return isReserved;
    }

    /** Removes the oldest of a network's main bundles that are ahead of their root. Returns false if it has none. */
    boolean removeOldestAhead(int asn) {
        Directory directory = Objects.requireNonNull(snapshot).directory;
        Optional<Expiry> oldest = getOthers(asn)
                .filter(other -> isAhead(other.bundle.getHeader(), directory))
                .reduce((newer, older) -> older);
        oldest.ifPresent(expiry -> removeOthers(asn, expiry::equals));
        return oldest.isPresent();
    }

    /** Takes over a verified bundle, for which memory is reserved. */
    void addBundle(Bundle bundle) {
        if (bundle.getHeader().isExpiring()) {
            expiringBundles.addBundle(bundle, Objects.requireNonNull(snapshot).directory);
        } else {
            addOther(bundle);
            classifyBundles(bundle.getHeader().getProver());
        }
    }

    /** Follows the log and expires bundles. Returns the networks that have another epoch or key than at the last call. */
    IntSet update(Directory directory, boolean isDirectoryCurrent) {
        long nowNanos = ticker.nanoTime();
        this.isDirectoryCurrent = isDirectoryCurrent;
        IntSet changedAsns = directory.getHeight() > 0 ? adoptDirectory(directory) : IntSet.of();
        changedAsns.forEach(asn -> unstoredBundles.removeIfOutdated(asn, directory));
        unstoredBundles.warnIfDue(capacity, quota.getCapacityBytes(), nowNanos);
        expiringBundles.removeOutdatedBundles(directory, InstantSource.system());
        // Without the log, a bundle that is ahead may be the current one. Each network's other bundles are still
        // limited.
        while (isDirectoryCurrent && !expiries.isEmpty() && expiries.peek().deadlineNanos - nowNanos <= 0) {
            Expiry expiry = expiries.remove();
            removeOthers(expiry.bundle.getHeader().getProver(), expiry::equals);
        }
        if (files != null && nextSaveRetryNanos - nowNanos <= 0) {
            nextSaveRetryNanos = nowNanos + RETENTION_NANOS;
            List.copyOf(files.getFailedAsns()).forEach(asn -> files.saveBundle(asn, findCurrent(asn)));
        }
        return changedAsns;
    }

    private IntSet adoptDirectory(Directory directory) {
        Snapshot older = snapshot;
        if (older != null && older.directory.getHeight() == directory.getHeight()) {
            return IntSet.of();
        }
        AtomicReferenceArray<@Nullable Bundle> bundles =
                older != null && older.currentBundles.length() == directory.getSize()
                        ? older.currentBundles
                        : new AtomicReferenceArray<>(directory.getSize());
        IntSet changedAsns = new IntOpenHashSet();
        int olderSize = older == null ? 0 : older.directory.getSize();
        for (int index = 0; index < directory.getSize(); index++) {
            if (older == null || index >= olderSize) {
                changedAsns.add(directory.getAsn(index));
                continue;
            }
            bundles.setPlain(index, older.currentBundles.getPlain(index));
            if (older.directory.getEpoch(index) != directory.getEpoch(index)
                    || !Arrays.equals(older.directory.getSigningKey(index), directory.getSigningKey(index))) {
                changedAsns.add(directory.getAsn(index));
            }
        }
        List<Bundle> outdated = new ArrayList<>();
        for (Bundle bundle : loadedBundles) {
            if (bundle.getHeader().isCurrent(directory)) {
                int index = directory.findIndex(bundle.getHeader().getProver());
                bundles.set(index, bundle);
                answerIndex.setBundle(index, bundle);
            } else {
                outdated.add(bundle);
            }
        }
        quota.setCapacityBytes(capacity.getBytes(directory.getSize()));
        snapshot = new Snapshot(directory, bundles);
        loadedBundles = List.of();
        for (Bundle bundle : outdated) {
            addOther(bundle);
            saveBundle(bundle.getHeader().getProver(), null);
        }
        if (older != null) {
            changedAsns.forEach(this::classifyBundles);
        }
        return changedAsns;
    }

    /** Makes the right bundle the network's current one, and removes all but the newest of those that cannot become it. */
    private void classifyBundles(int asn) {
        Snapshot current = Objects.requireNonNull(snapshot);
        Directory directory = current.directory;
        int index = directory.findIndex(asn);
        Bundle previous = current.currentBundles.get(index);
        Bundle next = findBundles(asn).stream()
                .filter(bundle -> bundle.getHeader().isCurrent(directory))
                .findFirst()
                .orElse(null);
        if (!Objects.equals(previous, next)) {
            if (previous != null) {
                addOther(previous);
                if (next == null && previous.getEntryCount() > 0) {
                    startAwaiting(asn, directory.getEpoch(index));
                }
            }
            current.currentBundles.set(index, next);
            answerIndex.setBundle(index, next);
            putOthers(
                    asn,
                    getOthers(asn).filter(other -> !other.bundle.equals(next)).toList());
            saveBundle(asn, next);
        }
        // A bundle with the current epoch and key but another root is of a voided tree.
        Predicate<Expiry> isOutdated = other -> !isAhead(other.bundle.getHeader(), directory);
        Predicate<Expiry> isVoided = other -> other.bundle.getEpoch() == directory.getEpoch(index)
                && !other.bundle.getHeader().hasRoot(directory.getRoot(index));
        Expiry predecessor = getOthers(asn)
                .filter(isOutdated.and(isVoided.negate()))
                .findFirst()
                .orElse(null);
        removeOthers(asn, isOutdated.and(other -> !other.equals(predecessor)));
    }

    private void saveBundle(int asn, @Nullable Bundle bundle) {
        if (files != null) {
            files.saveBundle(asn, bundle);
        }
    }

    private Stream<Expiry> getOthers(int asn) {
        return otherBundles.getOrDefault(asn, List.of()).stream();
    }

    private void putOthers(int asn, List<Expiry> others) {
        otherBundles.compute(asn, (unused, previous) -> others.isEmpty() ? null : others);
    }

    private void addOther(Bundle bundle) {
        int asn = bundle.getHeader().getProver();
        Expiry expiry = new Expiry(bundle, ticker.nanoTime() + RETENTION_NANOS);
        expiries.add(expiry);
        putOthers(asn, Stream.concat(Stream.of(expiry), getOthers(asn)).toList());
    }

    private void removeOthers(int asn, Predicate<Expiry> condition) {
        getOthers(asn).filter(condition).forEach(other -> releaseBundle(other.bundle));
        putOthers(asn, getOthers(asn).filter(condition.negate()).toList());
    }

    private void releaseBundle(Bundle bundle) {
        quota.releaseMemory(bundle.getHeader());
        removedBundles.add(bundle);
    }

    /** Returns the bundles that no finder returns any longer. The caller releases their bodies. */
    List<Bundle> takeRemovedBundles() {
        List<Bundle> bundles = removedBundles;
        removedBundles = new ArrayList<>();
        return bundles;
    }

    int countUnsavedBundles() {
        return files == null ? 0 : files.getFailedAsns().size();
    }

    /** Finishes the writes and removes all bundles. */
    @Override
    public void close() {
        if (files != null) {
            files.close();
        }
        Snapshot last = snapshot;
        snapshot = null;
        answerIndex.removeAllBundles();
        for (int index = 0; last != null && index < last.currentBundles.length(); index++) {
            Bundle bundle = last.currentBundles.get(index);
            if (bundle != null) {
                removedBundles.add(bundle);
            }
        }
        otherBundles.keySet().forEach(asn -> removeOthers(asn, other -> true));
        expiringBundles.removeAllBundles();
        removedBundles.addAll(loadedBundles);
        loadedBundles = List.of();
    }
}
