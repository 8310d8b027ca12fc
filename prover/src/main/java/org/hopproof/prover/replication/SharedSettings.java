package org.hopproof.prover.replication;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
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
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.net.Clock;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Json;
import org.jspecify.annotations.Nullable;

/**
 * Text values by key for each network, which any of its hosts may change. They are on disk before they take effect. The
 * hosts merge key by key and the later change wins, so changes on two hosts that cannot reach each other are both kept,
 * and an old copy undoes nothing. Thread-safe; reads take no lock.
 *
 * <p>The <b>generation</b> is the time of the latest change in seconds, and a host dates no two changes in one second. The log holds each host's, so a host
 * can detect an old file, and can date a change after those of hosts that it cannot reach.
 */
public final class SharedSettings {
    public static final String FILE_NAME = "settings.json";

    private static final int MESSAGE_VERSION = 1;

    /** Version 1 has only the fields of a message. */
    private static final int FILE_VERSION = 2;

    /** A host that returns with a disk older than this can bring back a deleted key. */
    private static final long DELETION_RETENTION_MILLIS = Duration.ofDays(365).toMillis();

    /** The time of generation 0. */
    private static final long GENERATION_START_MILLIS =
            Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();

    private static final BinaryOperator<Entry> SELECT_LATER = BinaryOperator.maxBy(
            Comparator.comparingLong(Entry::changedMillis).thenComparing(entry -> Objects.toString(entry.value(), "")));

    /** A deleted key has no {@code value}. */
    public record Entry(long changedMillis, @Nullable String value) {}

    /** The content of a message to another host. */
    record Document(int version, Map<Long, Map<String, Entry>> networks) {}

    /** The content of the file, and of a backup. */
    record StoredDocument(
            int version,
            Map<Long, Map<String, Entry>> networks,
            long generation,
            @Nullable Set<Long> lostNetworks,
            @Nullable Map<Long, Long> backupGenerations) {
        Set<Integer> getLostAsns() {
            return lostNetworks == null
                    ? Set.of()
                    : lostNetworks.stream().map(Asn::fromLong).collect(Collectors.toSet());
        }
    }

    /** {@code revision} counts the changes since this process started, from 1. */
    record Snapshot(long revision, Map<String, Entry> entries) {}

    private static final Snapshot EMPTY = new Snapshot(0, Map.of());

    private final Path file;
    private final Clock clock;
    private final Map<Integer, Snapshot> networks = new ConcurrentHashMap<>();
    private final List<IntConsumer> listeners = new CopyOnWriteArrayList<>();

    /** For each network restored from a backup of it alone, the generation of the host that wrote the backup. */
    private final Map<Long, Long> backupGenerations = new TreeMap<>();

    private volatile Set<Integer> lostAsns = Set.of();
    private volatile long generation;
    private long observedGeneration;

    public SharedSettings(Path dataDirectory, Clock clock) throws IOException {
        file = dataDirectory.resolve(FILE_NAME);
        this.clock = clock;
        if (Files.exists(file)) {
            try {
                StoredDocument stored = Json.readFile(Json.MAPPER, file, StoredDocument.class);
                checkNetworks(stored.version(), FILE_VERSION, stored.networks())
                        .forEach((asn, entries) -> networks.put(Asn.fromLong(asn), new Snapshot(1, entries)));
                lostAsns = stored.getLostAsns();
                generation = stored.version() == 1 ? computeGeneration(networks.values()) : stored.generation();
                backupGenerations.putAll(Objects.requireNonNullElse(stored.backupGenerations(), Map.of()));
            } catch (BadInputException e) {
                throw new BadInputException(
                        e.getMessage() + "; move " + file + " away to start with a standby's settings or without any",
                        e);
            }
        }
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
            if (entry.value() != null) {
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

    /** Returns whether the network's values may lack an acknowledged change, as after an old disk. */
    public boolean isLost(int asn) {
        return lostAsns.contains(asn);
    }

    public long getGeneration() {
        return generation;
    }

    /**
     * Returns the generation of its former host that the values of a moving network are known to have reached.
     *
     * @param isNewHost whether the log lacks this host, so that {@link #getGeneration} is that of the host it replaces
     */
    public synchronized long getMovedGeneration(int asn, boolean isNewHost) {
        return Math.max(isNewHost ? generation : 0, backupGenerations.getOrDefault(Asn.toLong(asn), generation));
    }

    private static long computeGeneration(Collection<Snapshot> snapshots) {
        return snapshots.stream()
                .flatMap(snapshot -> snapshot.entries().values().stream())
                .mapToLong(
                        entry -> Math.min(Integer.MAX_VALUE, (entry.changedMillis() - GENERATION_START_MILLIS) / 1000))
                .reduce(0, Math::max);
    }

    /** Dates this host's next changes after all that a host had saved at {@code otherGeneration}. */
    public synchronized void observeGeneration(long otherGeneration) {
        observedGeneration = Math.max(observedGeneration, otherGeneration);
    }

    private static long computeTimeAfter(long generation) {
        return GENERATION_START_MILLIS + (generation + 1) * 1000;
    }

    /**
     * Marks the values of {@code asns} as lost. That takes effect even if the write fails, which then leaves the
     * generation below {@code loggedGeneration} for the next start.
     */
    public synchronized void markLost(Collection<Integer> asns, long loggedGeneration) throws IOException {
        lostAsns = Stream.concat(lostAsns.stream(), asns.stream()).collect(Collectors.toSet());
        generation = Math.max(generation, loggedGeneration);
        notifyListeners(asns);
        DurableFiles.writeSecret(file, encodeStored(networks, generation, lostAsns, backupGenerations));
    }

    /**
     * Lets {@code editor} change a copy of the values, and saves the difference. {@code assignedKeys} count as changed
     * even if their values do not, so that they overrule an earlier change that has not arrived from another host.
     */
    public synchronized void changeValues(int asn, Set<String> assignedKeys, Consumer<Map<String, String>> editor)
            throws IOException {
        mergeEntries(computeChanges(asn, assignedKeys, editor), Set.of());
    }

    /** Like {@link #changeValues}, for a change by which the operator accepts the values, so that they are not lost. */
    public synchronized void confirmValues(int asn, Set<String> assignedKeys, Consumer<Map<String, String>> editor)
            throws IOException {
        mergeEntries(computeChanges(asn, assignedKeys, editor), Set.of(asn));
    }

    private Map<Long, Map<String, Entry>> computeChanges(
            int asn, Set<String> assignedKeys, Consumer<Map<String, String>> editor) {
        Map<String, String> oldValues = getValues(asn);
        Map<String, String> values = getValues(asn);
        editor.accept(values);
        long changedMillis = getSnapshot(asn).entries().values().stream()
                .mapToLong(entry -> entry.changedMillis() + 1)
                .reduce(
                        Math.max(computeTimeAfter(Math.max(generation, observedGeneration)), clock.getWallMillis()),
                        Math::max);
        Map<String, Entry> changes = new HashMap<>();
        Stream.of(oldValues.keySet(), values.keySet(), assignedKeys)
                .flatMap(Set::stream)
                .filter(key -> assignedKeys.contains(key) || !Objects.equals(oldValues.get(key), values.get(key)))
                .forEach(key -> changes.put(key, new Entry(changedMillis, values.get(key))));
        return Map.of(Asn.toLong(asn), changes);
    }

    /** @param confirmedAsns the networks whose values are then no longer lost */
    private synchronized void mergeEntries(Map<Long, Map<String, Entry>> changes, Set<Integer> confirmedAsns)
            throws IOException {
        Map<Integer, Snapshot> changed = computeSnapshots(changes);
        long newGeneration = Math.max(generation, computeGeneration(changed.values()));
        Set<Integer> stillLost = new HashSet<>(lostAsns);
        if (stillLost.removeAll(confirmedAsns) || !changed.isEmpty()) {
            saveState(changed, newGeneration, stillLost);
        }
    }

    /** Returns the snapshots that {@code changes} alter. */
    private Map<Integer, Snapshot> computeSnapshots(Map<Long, Map<String, Entry>> changes) {
        long oldestDeletionMillis = clock.getWallMillis() - DELETION_RETENTION_MILLIS;
        Map<Integer, Snapshot> changed = new HashMap<>();
        changes.forEach((asn, entries) -> {
            Snapshot old = getSnapshot(Asn.fromLong(asn));
            Map<String, Entry> merged = new TreeMap<>(old.entries());
            entries.forEach((key, entry) -> merged.merge(key, entry, SELECT_LATER));
            merged.values().removeIf(entry -> entry.value() == null && entry.changedMillis() < oldestDeletionMillis);
            if (!merged.equals(old.entries())) {
                changed.put(Asn.fromLong(asn), new Snapshot(old.revision() + 1, merged));
            }
        });
        return changed;
    }

    private void saveState(Map<Integer, Snapshot> changed, long newGeneration, Set<Integer> newLostAsns)
            throws IOException {
        Map<Integer, Snapshot> all = new HashMap<>(networks);
        all.putAll(changed);
        DurableFiles.writeSecret(file, encodeStored(all, newGeneration, newLostAsns, backupGenerations));
        Set<Integer> affectedAsns = new HashSet<>(changed.keySet());
        lostAsns.stream().filter(asn -> !newLostAsns.contains(asn)).forEach(affectedAsns::add);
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

    private static byte[] encodeStored(
            Map<Integer, Snapshot> snapshots, long generation, Set<Integer> lostAsns, Map<Long, Long> backupGenerations)
            throws IOException {
        Set<Long> lostNetworks = lostAsns.stream().map(Asn::toLong).collect(Collectors.toSet());
        return Json.MAPPER.writeValueAsBytes(
                new StoredDocument(FILE_VERSION, mapEntries(snapshots), generation, lostNetworks, backupGenerations));
    }

    /** Returns all that is stored about {@code asns}, for {@link #restoreBackup}. */
    public synchronized byte[] encodeBackup(Set<Integer> asns) throws IOException {
        Map<Integer, Snapshot> selected = new HashMap<>(networks);
        selected.keySet().retainAll(asns);
        return encodeStored(
                selected, generation, lostAsns.stream().filter(asns::contains).collect(Collectors.toSet()), Map.of());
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
            markLost(asns.stream().filter(asn -> !networks.containsKey(asn)).toList(), 0);
            return;
        }
        StoredDocument stored = Json.MAPPER.readValue(backup, StoredDocument.class);
        boolean isNewer = isWholeHost && stored.generation() >= generation;
        Set<Integer> newLostAsns = new HashSet<>(lostAsns);
        newLostAsns.removeIf(asn -> isNewer && asns.contains(asn));
        newLostAsns.addAll(stored.getLostAsns());
        if (isNewer) {
            asns.forEach(asn -> backupGenerations.remove(Asn.toLong(asn)));
        } else if (!isWholeHost) {
            asns.forEach(asn -> backupGenerations.merge(Asn.toLong(asn), stored.generation(), Math::max));
        }
        saveState(
                computeSnapshots(checkNetworks(stored.version(), FILE_VERSION, stored.networks())),
                isNewer ? stored.generation() : generation,
                newLostAsns);
    }

    static byte[] encodeNetworks(Map<Integer, Snapshot> snapshots) {
        return Json.MAPPER
                .valueToTree(new Document(MESSAGE_VERSION, mapEntries(snapshots)))
                .toString()
                .getBytes(StandardCharsets.UTF_8);
    }

    /**
     * Merges what {@link #encodeNetworks} wrote on another host, which may speak for {@code sharedAsns} only. A message
     * without networks is a fetch, whose response has each shared network that is not lost. Other responses are empty.
     */
    byte[] handleMessage(byte[] message, Set<Integer> sharedAsns) throws IOException {
        Map<Long, Map<String, Entry>> changes = decodeNetworks(message);
        if (changes.isEmpty()) {
            return encodeNetworks(sharedAsns.stream()
                    .filter(asn -> !isLost(asn))
                    .collect(Collectors.toMap(asn -> asn, this::getSnapshot)));
        }
        for (long asn : changes.keySet()) {
            if (!sharedAsns.contains(Asn.fromLong(asn))) {
                throw new IOException("the sender of the settings is not known as a host of AS" + asn);
            }
        }
        mergeEntries(changes, Set.of());
        return new byte[0];
    }

    /** Merges the response to a fetch, which ends the loss of the networks in it. That of version 0.3.0 is empty. */
    void mergeFetched(byte[] response, Set<Integer> sharedAsns) throws IOException {
        if (response.length > 0) {
            Map<Long, Map<String, Entry>> changes = new HashMap<>(decodeNetworks(response));
            changes.keySet().removeIf(asn -> !sharedAsns.contains(Asn.fromLong(asn)));
            mergeEntries(changes, changes.keySet().stream().map(Asn::fromLong).collect(Collectors.toSet()));
        }
    }

    boolean isAnyLost(Set<Integer> asns) {
        return lostAsns.stream().anyMatch(asns::contains);
    }

    private static Map<Long, Map<String, Entry>> decodeNetworks(byte[] message) throws IOException {
        Document document = Json.MAPPER.readValue(message, Document.class);
        return checkNetworks(document.version(), MESSAGE_VERSION, document.networks());
    }

    /** Returns the networks whose present settings {@code partner} has not confirmed. */
    Map<Integer, Snapshot> findUnconfirmed(Partner partner) {
        Map<Integer, Snapshot> unconfirmed = new HashMap<>();
        networks.forEach((asn, snapshot) -> {
            if (!isConfirmed(asn, partner)) {
                unconfirmed.put(asn, snapshot);
            }
        });
        return unconfirmed;
    }

    /** Returns whether {@code partner} has saved the network's present settings, or is not one of its hosts. */
    public boolean isConfirmed(int asn, Partner partner) {
        return !partner.sharedAsns.contains(asn)
                || partner.settingsRevisions.getOrDefault(asn, 0L)
                        == getSnapshot(asn).revision();
    }
}
