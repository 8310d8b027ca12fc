package org.hopproof.prover.replication;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.log.client.LogView;
import org.hopproof.net.Clock;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Json;
import org.jspecify.annotations.Nullable;

/**
 * Text values by key for each network, which any of its hosts may change. They are on disk before they take effect. The
 * hosts merge key by key and the later change wins, so changes on two hosts that cannot reach each other are both kept,
 * and an old copy undoes nothing. Thread-safe; reads take no lock.
 *
 * <p>The log holds each host's {@linkplain Generations generation}, and a host dates no two changes in one second. A
 * network's values are <b>behind</b> while a host's marker in them is below a generation that the log has shown. They are
 * then <b>lost</b>, unless they were current at a sync of this process that is still {@linkplain LogView#isUsable usable}.
 */
public final class SharedSettings {
    public static final String FILE_NAME = "settings.json";

    private static final int MESSAGE_VERSION = 1;

    /** Version 1 has only the fields of a message. */
    private static final int FILE_VERSION = 2;

    /** A host that returns with a disk older than this can bring back a deleted key. */
    private static final long DELETION_RETENTION_MILLIS = Duration.ofDays(365).toMillis();

    private static final BinaryOperator<Entry> SELECT_LATER = BinaryOperator.maxBy(
            Comparator.comparingLong(Entry::changedMillis).thenComparing(entry -> Objects.toString(entry.value(), "")));

    /** A deleted key has no {@code value}. */
    public record Entry(long changedMillis, @Nullable String value) {}

    /**
     * The content of a message to another host, and of its response.
     *
     * @param wallMillis the sender's clock; null from and to version 0.3.0, which responds with nothing
     * @param lostNetworks in a response, those of {@code networks} that are behind at the sender
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Document(
            int version,
            Map<Long, Map<String, Entry>> networks,
            @Nullable Long wallMillis,
            @Nullable Set<Long> lostNetworks) {}

    /** The content of the file, and of a backup. */
    record StoredDocument(
            int version,
            Map<Long, Map<String, Entry>> networks,
            long generation,
            @Nullable Set<Long> lostNetworks,
            @Nullable List<Requirement> requirements) {
        Set<Integer> getLostAsns() {
            return lostNetworks == null
                    ? Set.of()
                    : lostNetworks.stream().map(Asn::fromLong).collect(Collectors.toSet());
        }
    }

    /** The values of network {@code asn} are behind until their marker of {@code host} reaches {@code generation}. */
    record Requirement(long asn, Fingerprint host, long generation) {}

    /**
     * @param revision counts the changes since this process started, from 1
     * @param valueRevision that of the last change of more than markers
     */
    record Snapshot(long revision, long valueRevision, Map<String, Entry> entries) {}

    private static final Snapshot EMPTY = new Snapshot(0, 0, Map.of());

    private final Path file;
    private final Clock clock;
    private final Map<Integer, Snapshot> networks = new ConcurrentHashMap<>();
    private final List<IntConsumer> listeners = new CopyOnWriteArrayList<>();

    /** The generations that the log has shown, by ASN and host. Written without the lock, which a hung disk holds. */
    private final Map<Integer, Map<Fingerprint, Long>> requiredGenerations = new ConcurrentHashMap<>();

    /** By ASN, the view of the last sync at which the values were current. */
    private final Map<Integer, LogView> leases = new ConcurrentHashMap<>();

    /** Whether a requirement or an entry is in effect that the file lacks. */
    private final AtomicBoolean isUnsaved = new AtomicBoolean();

    /** Each other host's wall clock minus this one's monotonic clock, at its last message. */
    private final Map<Fingerprint, Long> clockOffsetMillis = new ConcurrentHashMap<>();

    /** The networks that may lack a change of which the log shows nothing. */
    private volatile Set<Integer> lostAsns = Set.of();

    /** The networks whose lost values the operator has accepted since this process started or its move ended. */
    private final Set<Integer> acceptedAsns = ConcurrentHashMap.newKeySet();

    private volatile long generation;
    private long observedMillis;

    /** Null unless a node runs on these settings. */
    private @Nullable Fingerprint localHost;

    private Set<Integer> localAsns = Set.of();

    public SharedSettings(Path dataDirectory, Clock clock) throws IOException {
        file = dataDirectory.resolve(FILE_NAME);
        this.clock = clock;
        if (Files.exists(file)) {
            try {
                StoredDocument stored = Json.readFile(Json.MAPPER, file, StoredDocument.class);
                checkNetworks(stored.version(), FILE_VERSION, stored.networks())
                        .forEach((asn, entries) -> networks.put(Asn.fromLong(asn), new Snapshot(1, 1, entries)));
                lostAsns = stored.getLostAsns();
                generation = stored.version() == 1 ? computeGeneration(networks.values()) : stored.generation();
                addRequirements(stored);
            } catch (BadInputException e) {
                throw new BadInputException(
                        e.getMessage() + "; move " + file + " away to start with a standby's settings or without any",
                        e);
            }
        }
    }

    private void addRequirements(StoredDocument stored) {
        for (Requirement requirement : Objects.requireNonNullElse(stored.requirements(), List.<Requirement>of())) {
            addRequirement(Asn.fromLong(requirement.asn()), requirement.host(), requirement.generation());
        }
    }

    private void addRequirement(int asn, Fingerprint host, long loggedGeneration) {
        requiredGenerations
                .computeIfAbsent(asn, key -> new ConcurrentHashMap<>())
                .merge(host, loggedGeneration, Math::max);
    }

    private static Map<Long, Map<String, Entry>> checkNetworks(
            int version, int maxVersion, @Nullable Map<Long, Map<String, Entry>> networks) {
        if (version < 1 || version > maxVersion) {
            throw new BadInputException("settings version " + version + " is not from 1 to " + maxVersion);
        }
        if (networks == null
                || networks.values().stream().anyMatch(entries -> entries == null || entries.containsValue(null))) {
            throw new BadInputException("settings: networks is missing or holds null");
        }
        return networks;
    }

    /** {@code listener} gets the ASN of each network that has changed, on the thread of the change. */
    public void addListener(IntConsumer listener) {
        listeners.add(listener);
    }

    /** Returns a modifiable copy. */
    public Map<String, String> getValues(int asn) {
        Map<String, String> values = new TreeMap<>();
        getSnapshot(asn).entries().forEach((key, entry) -> {
            if (entry.value() != null && !Generations.isMarker(key)) {
                values.put(key, entry.value());
            }
        });
        return values;
    }

    /** Returns the network's entries with their times, those of deleted keys included. */
    public Map<String, Entry> getEntries(int asn) {
        return Collections.unmodifiableMap(getSnapshot(asn).entries());
    }

    private Snapshot getSnapshot(int asn) {
        return networks.getOrDefault(asn, EMPTY);
    }

    /**
     * Returns whether the network's values may lack a change that is too old to ignore, as after an old disk or in a long
     * partition. It turns true without a call of the listeners when a lease expires.
     */
    public boolean isLost(int asn) {
        if (!isBehind(asn)) {
            return false;
        }
        LogView lease = leases.get(asn);
        return lostAsns.contains(asn) || lease == null || !lease.isUsable(clock);
    }

    /** Records that the network's values include each partner's generation in {@code view}. Never blocks. */
    public void renewLease(int asn, LogView view) {
        if (!isBehind(asn)) {
            leases.put(asn, view);
        }
    }

    /** Call it before {@link #requireGeneration} for a host that the lease has not covered. */
    public void revokeLease(int asn) {
        leases.remove(asn);
    }

    private boolean isBehind(int asn) {
        return lostAsns.contains(asn)
                || !findUnmetRequirements(asn, getSnapshot(asn)).isEmpty();
    }

    private Map<Fingerprint, Long> findUnmetRequirements(int asn, Snapshot snapshot) {
        Map<Fingerprint, Long> unmet = new HashMap<>(requiredGenerations.getOrDefault(asn, Map.of()));
        unmet.entrySet()
                .removeIf(entry -> Generations.readMarker(snapshot.entries(), entry.getKey()) >= entry.getValue());
        return unmet;
    }

    /** Returns whether the network's values include all that {@code host} had at {@code hostGeneration}. */
    public boolean includesGeneration(int asn, Fingerprint host, long hostGeneration) {
        return Generations.readMarker(getSnapshot(asn).entries(), host) >= hostGeneration;
    }

    /**
     * Makes the network's values behind until they {@linkplain #includesGeneration include} a generation that the log
     * shows. That takes effect at once, and is saved by the next write. Never blocks.
     */
    public void requireGeneration(int asn, Fingerprint host, long loggedGeneration) {
        boolean isRequired = requiredGenerations.getOrDefault(asn, Map.of()).getOrDefault(host, 0L) >= loggedGeneration;
        if (!isRequired && !includesGeneration(asn, host, loggedGeneration)) {
            addRequirement(asn, host, loggedGeneration);
            isUnsaved.set(true);
            notifyListeners(List.of(asn));
        }
    }

    void saveIfUnsaved() throws IOException {
        if (isUnsaved.get()) {
            mergeEntries(Map.of(), Set.of(), false);
        }
    }

    public long getGeneration() {
        return generation;
    }

    private static long computeGeneration(Collection<Snapshot> snapshots) {
        return snapshots.stream()
                .mapToLong(snapshot -> Generations.computeLatestGeneration(snapshot.entries()))
                .reduce(0, Math::max);
    }

    /**
     * Compares the file with the log, and from then on keeps the marker of {@code host} current in each of its networks.
     * All that takes effect even if the write fails.
     *
     * @param loggedGenerations for each of the host's networks, the generation of each of its hosts
     * @param ownGeneration the logged generation of {@code host}
     * @param minGeneration at least that, and those of the hosts that it replaces
     */
    public synchronized void start(
            Fingerprint host,
            Map<Integer, Map<Fingerprint, Long>> loggedGenerations,
            long ownGeneration,
            long minGeneration)
            throws IOException {
        localHost = host;
        localAsns = Set.copyOf(loggedGenerations.keySet());
        Map<Long, Map<String, Entry>> markers = new HashMap<>();
        loggedGenerations.forEach((asn, byHost) -> byHost.forEach((other, logged) -> {
            Map<String, Entry> entries = getSnapshot(asn).entries();
            if (logged > 0
                    && Generations.readMarker(entries, other) == 0
                    && logged == Generations.computeLatestGeneration(entries)) {
                // A host that these entries have never heard from has logged only what it had copied of them.
                markers.computeIfAbsent(Asn.toLong(asn), key -> new HashMap<>())
                        .putAll(Generations.createMarker(other, logged));
            } else if (!other.equals(host) || !isOwnMarkerBehind(asn, getSnapshot(asn))) {
                // The exception is a file that already waits for what it lacks, and has all later changes.
                requireGeneration(asn, other, logged);
            }
        }));
        if (generation < ownGeneration) {
            // Also for a network that the log does not bind to this host now, as after a second admission.
            localAsns.forEach(asn -> requireGeneration(asn, host, ownGeneration));
        }
        applyUnsaved(computeSnapshots(markers), minGeneration);
        saveIfUnsaved();
    }

    /** Continues from {@code minGeneration} if that is higher, as that of a host which has left its networks. */
    public void raiseGeneration(long minGeneration) {
        if (minGeneration > generation) {
            applyUnsaved(new HashMap<>(), minGeneration);
        }
    }

    private synchronized void applyUnsaved(Map<Integer, Snapshot> changed, long minGeneration) {
        generation = Math.max(generation, minGeneration);
        addOwnMarkers(changed, generation);
        networks.putAll(changed);
        if (!changed.isEmpty()) {
            isUnsaved.set(true);
        }
    }

    private boolean isOwnMarkerBehind(int asn, Snapshot snapshot) {
        return findUnmetRequirements(asn, snapshot).containsKey(localHost);
    }

    /** Adds this host's marker to {@code changed}, except for networks that lack what it had before an old disk. */
    private void addOwnMarkers(Map<Integer, Snapshot> changed, long newGeneration) {
        Fingerprint host = localHost;
        if (host == null || newGeneration == 0) {
            return;
        }
        for (int asn : localAsns) {
            Snapshot snapshot = changed.getOrDefault(asn, getSnapshot(asn));
            if (Generations.readMarker(snapshot.entries(), host) < newGeneration && !isOwnMarkerBehind(asn, snapshot)) {
                changed.put(asn, mergeSnapshot(snapshot, Generations.createMarker(host, newGeneration)));
            }
        }
    }

    /** Dates this host's next changes after all that a host had saved at {@code otherGeneration}. */
    public synchronized void observeGeneration(long otherGeneration) {
        observedMillis = Math.max(observedMillis, Generations.computeStartMillis(otherGeneration + 1));
    }

    /**
     * Dates this host's next changes after the present time of {@code host}, as extrapolated from its last message. All
     * hosts thus date by the fastest clock, also while they reach neither each other nor the log.
     */
    public synchronized void observeClock(Fingerprint host) {
        Long offsetMillis = clockOffsetMillis.get(host);
        if (offsetMillis != null) {
            observedMillis = Math.max(observedMillis, getMonotonicMillis() + offsetMillis);
        }
    }

    private long getMonotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos());
    }

    /** Marks the values of {@code asns} as lost until a host sends them. That takes effect even if the write fails. */
    public synchronized void markLost(Collection<Integer> asns) throws IOException {
        lostAsns = Stream.concat(lostAsns.stream(), asns.stream()).collect(Collectors.toSet());
        notifyListeners(asns);
        saveState(Map.of(), generation, lostAsns);
    }

    /** Call it when a move ends: an earlier acceptance does not cover the former hosts' later changes. Never blocks. */
    void clearAcceptedLosses() {
        acceptedAsns.clear();
    }

    /** Like {@link #markLost}, but does not repeat a loss that the operator has accepted in {@link #confirmValues}. */
    synchronized void markLostUnlessAccepted(Set<Integer> asns) throws IOException {
        List<Integer> unacceptedAsns =
                asns.stream().filter(asn -> !acceptedAsns.contains(asn)).toList();
        if (!unacceptedAsns.isEmpty()) {
            markLost(unacceptedAsns);
        }
    }

    /**
     * Lets {@code editor} change a copy of the values, and saves the difference. {@code assignedKeys} count as changed
     * even if their values do not, so that they overrule an earlier change that has not arrived from another host.
     */
    public synchronized void changeValues(int asn, Set<String> assignedKeys, Consumer<Map<String, String>> editor)
            throws IOException {
        mergeEntries(Map.of(Asn.toLong(asn), computeChanges(asn, assignedKeys, editor)), Set.of(), true);
    }

    /**
     * Like {@link #changeValues}, for a change by which the operator accepts values that are lost. Values under a lease
     * stay behind, because the operator has had no warning of what they lack.
     */
    public synchronized void confirmValues(int asn, Set<String> assignedKeys, Consumer<Map<String, String>> editor)
            throws IOException {
        if (!isLost(asn)) {
            changeValues(asn, assignedKeys, editor);
            return;
        }
        Map<String, Entry> changes = computeChanges(asn, assignedKeys, editor);
        findUnmetRequirements(asn, getSnapshot(asn))
                .forEach((host, required) -> changes.putAll(Generations.createMarker(host, required)));
        mergeEntries(Map.of(Asn.toLong(asn), changes), Set.of(asn), true);
        acceptedAsns.add(asn);
    }

    private Map<String, Entry> computeChanges(int asn, Set<String> assignedKeys, Consumer<Map<String, String>> editor) {
        Map<String, String> oldValues = getValues(asn);
        Map<String, String> values = getValues(asn);
        editor.accept(values);
        long minMillis = Math.max(Generations.computeStartMillis(generation + 1), observedMillis);
        long changedMillis = getSnapshot(asn).entries().values().stream()
                .mapToLong(entry -> entry.changedMillis() + 1)
                .reduce(Math.max(minMillis, clock.getWallMillis()), Math::max);
        Map<String, Entry> changes = new HashMap<>();
        Stream.of(oldValues.keySet(), values.keySet(), assignedKeys)
                .flatMap(Set::stream)
                .filter(key -> assignedKeys.contains(key) || !Objects.equals(oldValues.get(key), values.get(key)))
                .forEach(key -> changes.put(key, new Entry(changedMillis, values.get(key))));
        return changes;
    }

    /**
     * @param confirmedAsns the networks that then leave {@link #lostAsns}
     * @param isUnlogged whether no other host logs these changes: they are this host's own, or from version 0.3.0. A
     *     generation for a mere copy would look like a change to a host that has not heard of the copy
     */
    private synchronized void mergeEntries(
            Map<Long, Map<String, Entry>> changes, Set<Integer> confirmedAsns, boolean isUnlogged) throws IOException {
        Map<Integer, Snapshot> changed = computeSnapshots(changes);
        List<Snapshot> withNewValues = changed.values().stream()
                .filter(snapshot -> isUnlogged && snapshot.valueRevision() == snapshot.revision())
                .toList();
        long newGeneration = Math.max(generation, computeGeneration(withNewValues));
        Set<Integer> stillLost = new HashSet<>(lostAsns);
        if (stillLost.removeAll(confirmedAsns) || !changed.isEmpty() || isUnsaved.get()) {
            addOwnMarkers(changed, newGeneration);
            saveState(changed, newGeneration, stillLost);
        }
    }

    /** Like {@link #mergeEntries}, but another host has acknowledged the changes, so they apply even if the write fails. */
    private synchronized void mergeCopy(
            Map<Long, Map<String, Entry>> changes, Set<Integer> confirmedAsns, boolean isUnlogged) throws IOException {
        try {
            mergeEntries(changes, confirmedAsns, isUnlogged);
        } catch (IOException e) {
            Map<Integer, Snapshot> changed = computeSnapshots(changes);
            applyUnsaved(changed, isUnlogged ? computeGeneration(changed.values()) : 0);
            notifyListeners(changed.keySet());
            throw e;
        }
    }

    /** Returns the snapshots that {@code changes} alter. */
    private Map<Integer, Snapshot> computeSnapshots(Map<Long, Map<String, Entry>> changes) {
        Map<Integer, Snapshot> changed = new HashMap<>();
        changes.forEach((asn, entries) -> {
            Snapshot old = getSnapshot(Asn.fromLong(asn));
            Snapshot merged = mergeSnapshot(old, entries);
            if (!merged.entries().equals(old.entries())) {
                changed.put(Asn.fromLong(asn), merged);
            }
        });
        return changed;
    }

    private Snapshot mergeSnapshot(Snapshot old, Map<String, Entry> entries) {
        long oldestDeletionMillis = clock.getWallMillis() - DELETION_RETENTION_MILLIS;
        Map<String, Entry> merged = new TreeMap<>(old.entries());
        entries.forEach((key, entry) -> merged.merge(key, entry, SELECT_LATER));
        merged.values().removeIf(entry -> entry.value() == null && entry.changedMillis() < oldestDeletionMillis);
        boolean changesValues = entries.keySet().stream()
                .anyMatch(key -> !Generations.isMarker(key)
                        && !Objects.equals(merged.get(key), old.entries().get(key)));
        return new Snapshot(old.revision() + 1, changesValues ? old.revision() + 1 : old.valueRevision(), merged);
    }

    private void saveState(Map<Integer, Snapshot> changed, long newGeneration, Set<Integer> newLostAsns)
            throws IOException {
        Map<Integer, Snapshot> all = new HashMap<>(networks);
        all.putAll(changed);
        boolean wasUnsaved = isUnsaved.getAndSet(false);
        try {
            DurableFiles.writeSecret(file, encodeStored(all, newGeneration, newLostAsns, asn -> true));
        } catch (IOException e) {
            isUnsaved.compareAndSet(false, wasUnsaved);
            throw e;
        }
        // A network with any requirement may have met it just now.
        List<Integer> affectedAsns = Stream.concat(changed.keySet().stream(), lostAsns.stream())
                .filter(asn -> lostAsns.contains(asn)
                        || requiredGenerations.containsKey(asn)
                        || all.getOrDefault(asn, EMPTY).valueRevision()
                                != getSnapshot(asn).valueRevision())
                .distinct()
                .toList();
        networks.putAll(changed);
        lostAsns = newLostAsns;
        generation = newGeneration;
        notifyListeners(affectedAsns);
    }

    private void notifyListeners(Collection<Integer> asns) {
        asns.forEach(asn -> listeners.forEach(listener -> listener.accept(asn)));
    }

    private static Map<Long, Map<String, Entry>> mapEntries(Map<Integer, Snapshot> snapshots) {
        Map<Long, Map<String, Entry>> entries = new TreeMap<>();
        snapshots.forEach((asn, snapshot) -> entries.put(Asn.toLong(asn), snapshot.entries()));
        return entries;
    }

    private byte[] encodeStored(
            Map<Integer, Snapshot> snapshots,
            long newGeneration,
            Set<Integer> newLostAsns,
            Predicate<Integer> isSelected)
            throws IOException {
        Map<Long, Map<String, Entry>> entries = mapEntries(snapshots);
        entries.keySet().removeIf(asn -> !isSelected.test(Asn.fromLong(asn)));
        Set<Long> lostNetworks =
                newLostAsns.stream().filter(isSelected).map(Asn::toLong).collect(Collectors.toSet());
        List<Requirement> requirements = requiredGenerations.keySet().stream()
                .filter(isSelected)
                .flatMap(asn -> findUnmetRequirements(asn, snapshots.getOrDefault(asn, EMPTY)).entrySet().stream()
                        .map(unmet -> new Requirement(Asn.toLong(asn), unmet.getKey(), unmet.getValue())))
                .toList();
        return Json.MAPPER.writeValueAsBytes(
                new StoredDocument(FILE_VERSION, entries, newGeneration, lostNetworks, requirements));
    }

    /** Returns all that is stored about {@code asns}, for {@link #restoreBackup}. */
    public synchronized byte[] encodeBackup(Set<Integer> asns) throws IOException {
        return encodeStored(networks, generation, lostAsns, asns::contains);
    }

    /**
     * Merges the settings of a backup, so that later changes on this disk stay. No node may be running.
     *
     * @param backup null if it has no settings; those of {@code asns} are then lost, unless this disk has some
     * @param isWholeHost whether the backup is of all networks of a host, which its generation stands for
     */
    public synchronized void restoreBackup(byte @Nullable [] backup, Set<Integer> asns, boolean isWholeHost)
            throws IOException {
        if (backup == null) {
            markLost(asns.stream().filter(asn -> !networks.containsKey(asn)).toList());
            return;
        }
        StoredDocument stored = Json.MAPPER.readValue(backup, StoredDocument.class);
        boolean isNewer = isWholeHost && stored.generation() >= generation;
        Set<Integer> newLostAsns = new HashSet<>(lostAsns);
        newLostAsns.removeIf(asn -> isNewer && asns.contains(asn));
        newLostAsns.addAll(stored.getLostAsns());
        addRequirements(stored);
        saveState(
                computeSnapshots(checkNetworks(stored.version(), FILE_VERSION, stored.networks())),
                isNewer ? stored.generation() : generation,
                newLostAsns);
    }

    /** Returns a message that version 0.3.0 reads too. One without networks is a fetch. */
    static byte[] encodeNetworks(Map<Integer, Snapshot> snapshots) {
        return encodeDocument(new Document(MESSAGE_VERSION, mapEntries(snapshots), null, null));
    }

    /** Like {@link #encodeNetworks}, with this host's clock if {@code partner} reads it. */
    byte[] encodeMessage(Map<Integer, Snapshot> snapshots, Partner partner) {
        Long wallMillis = partner.hasCurrentFormat() ? clock.getWallMillis() : null;
        return encodeDocument(new Document(MESSAGE_VERSION, mapEntries(snapshots), wallMillis, null));
    }

    private static byte[] encodeDocument(Document document) {
        return Json.MAPPER.valueToTree(document).toString().getBytes(StandardCharsets.UTF_8);
    }

    /**
     * Merges a message of {@code sender}, which may speak for {@code sharedAsns} only. The response has the networks of
     * the message, so that the sender gets this host's new markers with the confirmation, or all for a fetch.
     */
    byte[] handleMessage(byte[] message, Fingerprint sender, Set<Integer> sharedAsns) throws IOException {
        Document document = decodeDocument(message, sender);
        Set<Integer> asns =
                document.networks().keySet().stream().map(Asn::fromLong).collect(Collectors.toSet());
        for (int asn : asns) {
            if (!sharedAsns.contains(asn)) {
                throw new IOException("the sender of the settings is not known as a host of " + Asn.format(asn));
            }
        }
        if (!asns.isEmpty()) {
            mergeCopy(document.networks(), Set.of(), document.wallMillis() == null);
            if (document.wallMillis() == null) {
                return new byte[0];
            }
        }
        Set<Integer> selectedAsns = asns.isEmpty() ? sharedAsns : asns;
        // Read before the entries, so that a network that is not listed as lost has those that ended its loss.
        Set<Long> lostNetworks =
                selectedAsns.stream().filter(this::isBehind).map(Asn::toLong).collect(Collectors.toSet());
        Map<Integer, Snapshot> snapshots =
                selectedAsns.stream().collect(Collectors.toMap(asn -> asn, this::getSnapshot));
        return encodeDocument(
                new Document(MESSAGE_VERSION, mapEntries(snapshots), clock.getWallMillis(), lostNetworks));
    }

    /** Merges a response, which ends {@link #markLost} for the networks that are not behind at {@code sender}. */
    void mergeFetched(byte[] response, Fingerprint sender, Set<Integer> sharedAsns) throws IOException {
        mergeResponse(response, sender, sharedAsns, true);
    }

    /** Like {@link #mergeFetched}, but returns the networks whose loss it would end, for {@link #endLoss}. */
    Set<Integer> mergeKeepingLoss(byte[] response, Fingerprint sender, Set<Integer> sharedAsns) throws IOException {
        return mergeResponse(response, sender, sharedAsns, false);
    }

    /** Ends {@link #markLost} for {@code asns}. */
    void endLoss(Set<Integer> asns) throws IOException {
        if (!asns.isEmpty()) {
            mergeEntries(Map.of(), asns, false);
        }
    }

    private Set<Integer> mergeResponse(byte[] response, Fingerprint sender, Set<Integer> sharedAsns, boolean endsLoss)
            throws IOException {
        if (response.length == 0) {
            return Set.of();
        }
        Document document = decodeDocument(response, sender);
        Set<Long> lostNetworks = Objects.requireNonNullElse(document.lostNetworks(), Set.of());
        Map<Long, Map<String, Entry>> changes = new HashMap<>(document.networks());
        changes.keySet().removeIf(asn -> !sharedAsns.contains(Asn.fromLong(asn)));
        Set<Integer> confirmedAsns = changes.keySet().stream()
                .filter(asn -> !lostNetworks.contains(asn))
                .map(Asn::fromLong)
                .collect(Collectors.toSet());
        mergeCopy(changes, endsLoss ? confirmedAsns : Set.of(), document.wallMillis() == null);
        return confirmedAsns;
    }

    boolean isAnyBehind(Set<Integer> asns) {
        return Stream.concat(lostAsns.stream(), requiredGenerations.keySet().stream())
                .anyMatch(asn -> asns.contains(asn) && isBehind(asn));
    }

    private Document decodeDocument(byte[] message, Fingerprint sender) throws IOException {
        Document document = Json.MAPPER.readValue(message, Document.class);
        checkNetworks(document.version(), MESSAGE_VERSION, document.networks());
        if (document.wallMillis() != null) {
            clockOffsetMillis.put(sender, document.wallMillis() - getMonotonicMillis());
        }
        return document;
    }

    /** Returns the shared networks whose present entries, markers included, {@code partner} has not confirmed. */
    Map<Integer, Snapshot> findUnconfirmed(Partner partner) {
        Map<Integer, Snapshot> unconfirmed = new HashMap<>();
        networks.forEach((asn, snapshot) -> {
            if (!hasRevision(asn, partner, snapshot.revision())) {
                unconfirmed.put(asn, snapshot);
            }
        });
        return unconfirmed;
    }

    /** Returns whether {@code partner} has saved the network's present values, or is not one of its hosts. */
    public boolean isConfirmed(int asn, Partner partner) {
        return hasRevision(asn, partner, getSnapshot(asn).valueRevision());
    }

    private static boolean hasRevision(int asn, Partner partner, long revision) {
        return !partner.sharedAsns.contains(asn) || partner.settingsRevisions.getOrDefault(asn, 0L) >= revision;
    }
}
