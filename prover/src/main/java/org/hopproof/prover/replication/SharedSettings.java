package org.hopproof.prover.replication;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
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
 */
public final class SharedSettings {
    public static final String FILE_NAME = "settings.json";

    private static final int FORMAT_VERSION = 1;

    /** A host that returns with a disk older than this can bring back a deleted key. */
    private static final long DELETION_RETENTION_MILLIS = Duration.ofDays(365).toMillis();

    private static final BinaryOperator<Entry> SELECT_LATER = BinaryOperator.maxBy(
            Comparator.comparingLong(Entry::changedMillis).thenComparing(entry -> Objects.toString(entry.value(), "")));

    /** A deleted key has no {@code value}. */
    record Entry(long changedMillis, @Nullable String value) {}

    /** The content of the file, and of a message to another host. */
    record Document(int version, Map<Long, Map<String, Entry>> networks) {}

    /** {@code revision} counts the changes since this process started, from 1. */
    record Snapshot(long revision, Map<String, Entry> entries) {}

    private static final Snapshot EMPTY = new Snapshot(0, Map.of());

    private final Path file;
    private final Clock clock;
    private final Map<Integer, Snapshot> networks = new ConcurrentHashMap<>();
    private final List<IntConsumer> listeners = new CopyOnWriteArrayList<>();

    public SharedSettings(Path dataDirectory, Clock clock) throws IOException {
        file = dataDirectory.resolve(FILE_NAME);
        this.clock = clock;
        if (Files.exists(file)) {
            try {
                getNetworks(Json.readFile(Json.MAPPER, file, Document.class))
                        .forEach((asn, entries) -> networks.put(Asn.fromLong(asn), new Snapshot(1, entries)));
            } catch (BadInputException e) {
                throw new BadInputException(
                        e.getMessage() + "; move " + file + " away to start with a standby's settings or the defaults",
                        e);
            }
        }
    }

    private static Map<Long, Map<String, Entry>> getNetworks(Document document) {
        if (document.version() != FORMAT_VERSION) {
            throw new BadInputException("settings version " + document.version() + " is not " + FORMAT_VERSION);
        }
        if (document.networks() == null
                || document.networks().values().stream()
                        .anyMatch(entries -> entries == null || entries.containsValue(null))) {
            throw new BadInputException("settings: networks is missing or holds null");
        }
        return document.networks();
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

    private Snapshot getSnapshot(int asn) {
        return networks.getOrDefault(asn, EMPTY);
    }

    /**
     * Lets {@code editor} change a copy of the values, and saves the difference. {@code assignedKeys} count as changed
     * even if their values do not, so that they overrule an earlier change that has not arrived from another host.
     */
    public synchronized void changeValues(int asn, Set<String> assignedKeys, Consumer<Map<String, String>> editor)
            throws IOException {
        Map<String, String> oldValues = getValues(asn);
        Map<String, String> values = getValues(asn);
        editor.accept(values);
        Map<String, Entry> entries = getSnapshot(asn).entries();
        Map<String, Entry> changes = new HashMap<>();
        Stream.of(oldValues.keySet(), values.keySet(), assignedKeys)
                .flatMap(Set::stream)
                .filter(key -> assignedKeys.contains(key) || !Objects.equals(oldValues.get(key), values.get(key)))
                .forEach(key -> {
                    Entry replaced = entries.get(key);
                    long earliestMillis = replaced == null ? 0 : replaced.changedMillis() + 1;
                    changes.put(key, new Entry(Math.max(earliestMillis, clock.getWallMillis()), values.get(key)));
                });
        mergeEntries(Map.of(Asn.toLong(asn), changes));
    }

    private synchronized void mergeEntries(Map<Long, Map<String, Entry>> changes) throws IOException {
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
        if (!changed.isEmpty()) {
            Map<Integer, Snapshot> all = new HashMap<>(networks);
            all.putAll(changed);
            DurableFiles.writeSecret(file, encodeNetworks(all));
            networks.putAll(changed);
            changed.keySet().forEach(asn -> listeners.forEach(listener -> listener.accept(asn)));
        }
    }

    static byte[] encodeNetworks(Map<Integer, Snapshot> snapshots) throws IOException {
        Map<Long, Map<String, Entry>> entries = new TreeMap<>();
        snapshots.forEach((asn, snapshot) -> entries.put(Asn.toLong(asn), snapshot.entries()));
        return Json.MAPPER.writeValueAsBytes(new Document(FORMAT_VERSION, entries));
    }

    /** Merges what {@link #encodeNetworks} wrote on another host, which may speak for {@code sharedAsns} only. */
    void mergeMessage(byte[] message, Set<Integer> sharedAsns) throws IOException {
        Map<Long, Map<String, Entry>> changes = getNetworks(Json.MAPPER.readValue(message, Document.class));
        for (long asn : changes.keySet()) {
            if (!sharedAsns.contains(Asn.fromLong(asn))) {
                throw new IOException("the sender of the settings is not known as a host of AS" + asn);
            }
        }
        mergeEntries(changes);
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
