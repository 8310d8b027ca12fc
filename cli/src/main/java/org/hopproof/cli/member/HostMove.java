package org.hopproof.cli.member;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.net.Identity;
import org.hopproof.prover.HostFiles;
import org.hopproof.prover.migration.NetworkImport;
import org.hopproof.prover.state.Change;
import org.hopproof.prover.state.HostChanges;
import org.hopproof.prover.state.NetworkOrigin;
import org.hopproof.prover.state.WriterKey;
import org.hopproof.prover.store.Access;
import org.jspecify.annotations.Nullable;

/** Makes a stopped host the only host of its networks, with one write each. The caller holds the node's lock. */
record HostMove(NodeFiles files, List<RecoveryKey> recoveryKeys, ReportOptions report) {
    @FunctionalInterface
    private interface KeySource {
        /** Returns the key that the networks move to, once it is on the disk. */
        Identity prepareKey() throws IOException;
    }

    /** Keeps the host key. */
    void moveNetworks(List<NetworkOrigin> origins) throws IOException {
        Identity key = files.loadIdentity();
        Set<Integer> remaining = collectAsns(origins);
        moveWithHostKey(key, origins, () -> key, remaining);
        moveWithRecoveryKeys(() -> key, remaining);
        checkMoved(remaining);
    }

    /**
     * Moves the networks to a new host key, which also stops every copy of this host. A host that still runs some of its
     * networks leaves alone those that have left it. Returns the number of moved networks.
     */
    int replaceHostKey() throws IOException {
        Identity oldKey = loadIntactKey();
        PendingFile keyFile = new PendingFile(files.getHostFiles().getIdentityFile());
        Identity newKey = Identity.generate();
        List<NetworkOrigin> origins =
                files.selectNetworks(Objects.requireNonNullElse(oldKey, newKey).getFingerprint(), null);
        // A copy of the disk may have the key of an interrupted move, so it only serves to reach the new one.
        if (keyFile.exists() && finishInterruptedMove(oldKey, origins)) {
            return replaceHostKey();
        }
        Set<Integer> remaining = collectAsns(origins);
        // No write precedes the file, and a command that makes none leaves no file.
        KeySource target = () -> {
            newKey.save(keyFile.getPath());
            return newKey;
        };
        if (oldKey != null) {
            moveWithHostKey(oldKey, origins, target, remaining);
        }
        if (oldKey == null || remaining.size() == origins.size()) {
            moveWithRecoveryKeys(target, remaining);
        }
        if (remaining.size() == origins.size()) {
            checkMoved(remaining);
        }
        remaining.forEach(asn -> report.printProgress(Asn.format(asn) + " has left this host or is not admitted;"
                + " 'hopproof move --as " + Asn.toLong(asn) + "' with its recovery key takes it over."));
        commitKey(keyFile);
        return origins.size() - remaining.size();
    }

    /**
     * Moves the networks that still list {@code oldKey} to the pending key, since the log may have applied a write for it, or
     * may still do so. Returns whether that key is now the host key, which it becomes if any record lists it.
     */
    boolean finishInterruptedMove(@Nullable Identity oldKey, List<NetworkOrigin> origins) throws IOException {
        PendingFile keyFile = new PendingFile(files.getHostFiles().getIdentityFile());
        Identity pendingKey = Identity.load(keyFile.getPath());
        Set<Integer> remaining = collectAsns(origins);
        if (oldKey != null) {
            moveWithHostKey(oldKey, origins, () -> pendingKey, remaining);
        }
        if (remaining.size() == origins.size()
                && RecordSession.listReadable(files, pendingKey, origins).isEmpty()) {
            return false;
        }
        commitKey(keyFile);
        return true;
    }

    /** Returns whether the host has one network, whose record does not list its key. */
    boolean isKeyRemoved() throws IOException {
        List<NetworkOrigin> origins = files.selectNetworks(null);
        if (origins.size() > 1) {
            return false;
        }
        try (RecordSession session = RecordSession.open(files, files.loadIdentity(), origins)) {
            return session.isDenied(origins.get(0).asn());
        }
    }

    /** Writes the node's addresses and host key into its profiles. */
    void updateProfiles() throws IOException {
        for (Access access : Access.values()) {
            Path file = files.getProfileFile(access);
            if (Files.exists(file)) {
                files.updateProfile(file);
                report.printProgress("Updated " + file);
            }
        }
    }

    /** Returns null if the host key is missing or damaged, which a move with the recovery key repairs. */
    private @Nullable Identity loadIntactKey() throws IOException {
        try {
            return files.loadIdentity();
        } catch (BadInputException e) {
            report.printProgress("warning: " + e.getMessage());
            return null;
        }
    }

    private void commitKey(PendingFile keyFile) throws IOException {
        Path earlierKeyFile = files.getDataDirectory().resolve(HostFiles.IDENTITY_FILE_NAME);
        if (!earlierKeyFile.equals(keyFile.target())) {
            // Version 0.4.0 kept the replaced key there.
            Files.deleteIfExists(earlierKeyFile);
        }
        keyFile.commit();
    }

    /** Removes the moved networks from {@code remaining}. */
    private void moveWithHostKey(Identity key, List<NetworkOrigin> origins, KeySource target, Set<Integer> remaining)
            throws IOException {
        List<NetworkOrigin> importable = origins.stream()
                .map(origin -> origin instanceof NetworkImport old ? old.withTakeover() : origin)
                .toList();
        try (RecordSession session = RecordSession.openAsHost(files, key, importable)) {
            List<NetworkOrigin> hosted = origins.stream()
                    .filter(origin -> !session.isDenied(origin.asn()))
                    .toList();
            if (!hosted.isEmpty()) {
                Identity successor = target.prepareKey();
                // After a forced recovery, the dropped hosts may have the only record of the directory's commitment.
                Change change = createChange(successor);
                boolean isImport = hosted.stream().anyMatch(NetworkImport.class::isInstance);
                session.submitHandover(hosted, isImport ? change.withTakeover() : change, successor);
            }
            hosted.forEach(origin -> remaining.remove(origin.asn()));
        }
    }

    private void moveWithRecoveryKeys(KeySource target, Set<Integer> remaining) throws IOException {
        for (RecoveryKey key : recoveryKeys) {
            key.submitChanges(files, remaining, records -> createChange(target.prepareKey()))
                    .forEach(state -> remaining.remove(state.getAsn()));
        }
    }

    /** The limits of the dropped hosts end, which can need an epoch. */
    static Change createChange(Identity target) {
        return HostChanges.moveNetwork(new WriterKey(target)).withForce();
    }

    private static Set<Integer> collectAsns(List<NetworkOrigin> origins) {
        return origins.stream().map(NetworkOrigin::asn).collect(Collectors.toCollection(TreeSet::new));
    }

    private static void checkMoved(Set<Integer> remaining) throws IOException {
        if (!remaining.isEmpty()) {
            throw new IOException(describeRefusal(remaining.iterator().next()));
        }
    }

    static String describeRefusal(int asn) {
        return "the log accepts none of the keys at hand for " + Asn.format(asn)
                + "; give its current recovery key with --recovery-key, or have the network admitted. If its node has"
                + " never run, the log has no record: run 'hopproof init' again, and have the network revoked and admitted";
    }
}
