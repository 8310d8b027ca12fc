package org.hopproof.cli.member;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Asn;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.formats.text.PolicyFile;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.log.directory.Admission;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.net.Clock;
import org.hopproof.net.Database;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Identity;
import org.hopproof.prover.HostFiles;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.migration.NetworkImport;
import org.hopproof.prover.migration.OldData;
import org.hopproof.prover.state.AccessChanges;
import org.hopproof.prover.state.AccessFile;
import org.hopproof.prover.state.Change;
import org.hopproof.prover.state.HostChanges;
import org.hopproof.prover.state.NetworkOrigin;
import org.hopproof.prover.state.StateCache;
import org.hopproof.prover.state.StateStatus;
import org.hopproof.prover.state.States;
import org.hopproof.prover.state.WriterKey;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.BackupFile;
import org.jspecify.annotations.Nullable;

/**
 * Makes a stopped node a host of the networks of one {@link RestoreSource}. The caller holds the node's lock.
 *
 * <p>No file of a node holds state that the log lacks, and each step adds what is missing. So an interrupted restore needs
 * no undoing, and can be repeated.
 */
final class HostRestore {
    private final Path configFile;
    private final NodeFiles files;
    private final HostFiles hostFiles;
    private final RestoreSource source;
    private final boolean isReplacing;
    private final List<String> warnings = new ArrayList<>();

    /** By ASN, those that the log has shown. */
    private final Map<Integer, NetworkState> records = new HashMap<>();

    private @Nullable Path archiveDirectory;
    private Identity hostKey;
    private boolean isKeySaved;

    /** Whether no restored network can have removed the host key, because this command or another init has drawn it. */
    private boolean isKeyNew;

    /** The networks that have removed this host, while its other networks still list it. */
    private final Set<Integer> withheldAsns = new TreeSet<>();

    /** Checks the node's files. With {@code isReplacing} it sets aside those that are unreadable or in the way. */
    HostRestore(Path configFile, NodeFiles files, RestoreSource source, boolean isReplacing) throws IOException {
        this.configFile = configFile;
        this.files = files;
        this.source = source;
        this.isReplacing = isReplacing;
        hostFiles = files.getHostFiles();
        restoreFile(configFile, Backup.CONFIG_ROLE, NodeConfig::load);
        Path earlierKeyFile = files.getDataDirectory().resolve(HostFiles.IDENTITY_FILE_NAME);
        isKeySaved = readIntact(hostFiles.getIdentityFile(), Identity::load) != null
                || readIntact(earlierKeyFile, Identity::load) != null;
        hostKey =
                isKeySaved ? files.loadIdentity() : Objects.requireNonNullElseGet(source.hostKey(), Identity::generate);
        isKeyNew = !isKeySaved && source.hostKey() == null;
    }

    List<String> getWarnings() {
        return warnings;
    }

    @Nullable
    Path findArchiveDirectory() {
        return archiveDirectory;
    }

    /** Returns the source's networks, without those that have left this host. */
    Set<Integer> getHostedAsns() {
        return source.getAsns().stream()
                .filter(asn -> !withheldAsns.contains(asn))
                .collect(Collectors.toSet());
    }

    /** Returns whether another machine may have this host's key. */
    boolean hasSavedHostKey() {
        return source.hostKey() != null && source.hostKey().getFingerprint().equals(hostKey.getFingerprint());
    }

    /** @param isMove whether a network that must list this host drops its others */
    void restoreNetworks(HostMove move, boolean isMove) throws IOException {
        Set<Integer> asns = source.getAsns();
        List<AccessFile.Network> otherEntries = readOtherEntries();
        boolean isShared = checkOldData() || !otherEntries.isEmpty();
        restoreFile(files.getFederationFile(), "federation", Federation::load);
        AccessFile access = AccessFile.createForHost(
                Stream.concat(otherEntries.stream(), source.entries().stream()).toList());
        adoptPendingKey(move, access.listOrigins());
        Map<Integer, StateStatus> denials = readRecords(isMove);
        Set<Integer> unlisted = new TreeSet<>(denials.keySet());
        boolean isKeyShared = hasSavedHostKey() && (isShared || !records.isEmpty());
        // Like 'move', it drops no host of a network that has left, also when it is repeated under the new key.
        boolean isPartialMove = isMove && source.hostKey() != null && !records.isEmpty();
        if (isKeyShared || isPartialMove) {
            denials.forEach((asn, status) -> {
                if (status != StateStatus.NOT_ADMITTED) {
                    withheldAsns.add(asn);
                }
            });
            unlisted.removeAll(withheldAsns);
            withheldAsns.forEach(asn -> warnings.add(Asn.format(asn) + " has removed this host's key. To run it here, "
                    + (isMove
                            ? "repeat this command without --move. 'hopproof move --as " + Asn.toLong(asn)
                                    + "' then drops its other hosts."
                            : "replace the key with 'hopproof move', and repeat this command.")));
        }
        listHost(move.recoveryKeys(), unlisted, isShared, isMove);
        for (int asn : unlisted) {
            // A network that is not admitted, or revoked, needs its files to be admitted.
            boolean mayBeAdmitted = denials.get(asn) != StateStatus.REMOVED && (hasSavedHostKey() || hasFirstRecord());
            if (unlisted.size() == asns.size() && !mayBeAdmitted) {
                throw new IOException(HostMove.describeRefusal(asn));
            }
            warnings.add(describeUnlisted(asn));
        }
        if (!isShared || source.oldBackup() != null) {
            tightenLimits(records.values());
        }
        if (isShared) {
            warnings.add(
                    "A network whose limits are stricter than [budget] keeps them as an override; see 'hopproof budget show'.");
        }
        if (isShared
                || asns.stream()
                        .anyMatch(asn -> !records.containsKey(asn) && denials.get(asn) != StateStatus.REMOVED)) {
            DurableFiles.createSecretDirectory(hostFiles.keyDirectory());
            hostFiles.saveRestoredLimits(List.of());
        }
        saveHostKey();
        restoreState();
        restoreSettingFiles();
        access.withoutFirstRecords(records::containsKey).save(hostFiles.getAccessFile());
    }

    /** After an interrupted move, the log may list only the pending key. */
    private void adoptPendingKey(HostMove move, List<NetworkOrigin> origins) throws IOException {
        Identity pendingKey = readIntact(new PendingFile(hostFiles.getIdentityFile()).getPath(), Identity::load);
        try {
            if (pendingKey != null
                    && !RecordSession.listReadable(files, pendingKey, origins).isEmpty()
                    && move.finishInterruptedMove(isKeySaved ? hostKey : null, origins)) {
                hostKey = pendingKey;
                isKeySaved = true;
                isKeyNew = false;
            }
        } catch (RecordSession.LogUnavailableException e) {
            warnings.add("A move was interrupted. Repeat it once the log is available.");
        }
    }

    /** Removes from {@code unlisted} the networks that a recovery key opens. */
    private void listHost(List<RecoveryKey> recoveryKeys, Set<Integer> unlisted, boolean isShared, boolean isMove)
            throws IOException {
        for (RecoveryKey key : recoveryKeys) {
            for (NetworkState state :
                    key.submitChanges(files, unlisted, found -> prepareListing(found, isShared, isMove))) {
                unlisted.remove(state.getAsn());
                records.put(state.getAsn(), state);
            }
        }
    }

    private static String describeUnlisted(int asn) {
        return "This host cannot run " + Asn.format(asn) + " yet: " + HostMove.describeRefusal(asn) + ".";
    }

    private boolean hasFirstRecord() {
        return source.origins().stream().anyMatch(origin -> origin.findInitialRecord() != null);
    }

    @FunctionalInterface
    private interface FileLoader<T> {
        T load(Path file) throws IOException;
    }

    /** Returns null if {@code file} is missing, or was unreadable and is now set aside. */
    private <T> @Nullable T readIntact(Path file, FileLoader<T> loader) throws IOException {
        try {
            return Files.exists(file) ? loader.load(file) : null;
        } catch (IOException | BadInputException e) {
            checkReplacing(String.valueOf(e.getMessage()));
            archiveFile(file);
            return null;
        }
    }

    /** Writes the source's file of {@code role}, if it has one, unless {@code file} is intact. */
    private void restoreFile(Path file, String role, FileLoader<?> loader) throws IOException {
        byte[] content = source.files().get(role);
        if (content != null && readIntact(file, loader) == null) {
            writeMissingFile(file, content);
        }
    }

    private void checkReplacing(String cause) {
        if (!isReplacing) {
            throw new BadInputException(cause + "; give --replace to restore anyway");
        }
    }

    private Path createArchiveDirectory() throws IOException {
        if (archiveDirectory == null) {
            archiveDirectory = Files.createTempDirectory(files.getDataDirectory(), "replaced-");
        }
        return archiveDirectory;
    }

    private void archiveFile(Path file) throws IOException {
        Files.move(file, createArchiveDirectory().resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
    }

    private void copyToArchive(Path file) throws IOException {
        DurableFiles.writeSecret(createArchiveDirectory().resolve(file.getFileName()), Files.readAllBytes(file));
    }

    /** Returns the access file's entries for the networks that the source lacks. */
    private List<AccessFile.Network> readOtherEntries() throws IOException {
        AccessFile present = readIntact(hostFiles.getAccessFile(), AccessFile::load);
        Map<Long, AccessFile.Network> restored =
                source.entries().stream().collect(Collectors.toMap(AccessFile.Network::asn, entry -> entry));
        List<AccessFile.Network> others = new ArrayList<>();
        for (AccessFile.Network entry : present == null ? List.<AccessFile.Network>of() : present.networks()) {
            AccessFile.Network replacement = restored.get(entry.asn());
            if (replacement == null) {
                others.add(entry);
            } else if (!Arrays.equals(replacement.presharedKey(), entry.presharedKey())) {
                checkReplacing(hostFiles.getAccessFile() + " already holds AS" + entry.asn() + ", with other keys");
                copyToArchive(hostFiles.getAccessFile());
                isKeyNew |= entry.firstRecord() != null && !hasSavedHostKey();
                Admission admission = readIntact(hostFiles.getAdmissionFile(), Admission::load);
                if (admission != null && Asn.toLong(admission.asn()) == entry.asn()) {
                    archiveFile(hostFiles.getAdmissionFile());
                }
            }
        }
        return others;
    }

    /** The data of an earlier version is state that only this disk may have. Returns whether it has other networks. */
    private boolean checkOldData() throws IOException {
        Path dataDirectory = files.getDataDirectory();
        Set<Integer> oldAsns;
        try {
            oldAsns = OldData.listImports(dataDirectory, hostKey.getFingerprint(), files.config().budget).stream()
                    .map(NetworkImport::asn)
                    .collect(Collectors.toSet());
        } catch (IOException | BadInputException e) {
            checkReplacing(String.valueOf(e.getMessage()));
            OldData.moveTo(dataDirectory, createArchiveDirectory());
            warnings.add("The previous store is unreadable, so the node lacks any other network that it held.");
            return false;
        }
        BackupFile oldBackup = source.oldBackup();
        if (oldBackup != null
                && !Collections.disjoint(oldAsns, source.getAsns())
                && !OldData.hasBackup(dataDirectory, oldBackup)) {
            checkReplacing(dataDirectory + " already holds a network of the backup, possibly newer");
        }
        return !source.getAsns().containsAll(oldAsns);
    }

    /** Reads the records that list the host key, and returns the status of each network that the log denies it. */
    private Map<Integer, StateStatus> readRecords(boolean needsLog) throws IOException {
        Identity savedKey = source.hostKey();
        Collection<NetworkState> savedRecords = savedKey == null
                ? List.of()
                : files.decryptRecords(savedKey, source.origins(), source.cachedRecords())
                        .values();
        Map<Integer, StateStatus> denials = new HashMap<>();
        try (RecordSession session = RecordSession.open(files, hostKey, source.origins(), savedRecords)) {
            for (int asn : source.getAsns()) {
                NetworkState state = session.findRecord(asn);
                if (state != null) {
                    records.put(asn, state);
                } else if (session.isDenied(asn)) {
                    denials.put(asn, session.getView(asn).status());
                }
            }
        } catch (RecordSession.LogUnavailableException e) {
            if (needsLog || !hasSavedHostKey()) {
                throw e;
            }
            warnings.add("The log is unavailable, so it is unknown whether the networks still list this host. If"
                    + " their limits are stricter than [budget], the node keeps them as an override.");
        }
        return denials;
    }

    private Change prepareListing(List<NetworkState> found, boolean isShared, boolean isMove) throws IOException {
        if (!isMove && found.stream().anyMatch(state -> States.listHosts(state).size() == Directory.SLOT_COUNT)) {
            throw new BadInputException("the network has the limit of " + Directory.SLOT_COUNT
                    + " hosts; give --move to drop them, or run 'hopproof standby remove' on one that stays");
        }
        boolean isKeyInUse = !records.isEmpty() || (isShared && isKeySaved);
        if (!isKeyNew && !isKeyInUse && !hasLaterRecord(found)) {
            // The operator may have removed that key because it was stolen, also if an earlier restore has saved it.
            replaceHostKey();
        }
        saveHostKey();
        if (!isShared) {
            tightenLimits(found);
        }
        Change listing = isMove ? HostMove.createChange(hostKey) : HostChanges.addHost(new WriterKey(hostKey));
        if (!isMove) {
            warnings.add("The earlier hosts are still listed. If they are lost, run 'hopproof move'.");
        }
        return isShared ? keepLimits(found).andThen(listing).withForce() : listing;
    }

    /** Returns whether this disk caches a write that {@code logged} lack. Then the log has lost the host's addition. */
    private boolean hasLaterRecord(List<NetworkState> logged) throws IOException {
        Map<Integer, byte[]> ciphertexts;
        try {
            ciphertexts = StateCache.readCiphertexts(files.getDataDirectory());
        } catch (IOException e) {
            if (Database.isEnvironmentFailure(e)) {
                throw e;
            }
            // The node sets a damaged cache aside, so it has no record to write back.
            return false;
        }
        Map<Integer, NetworkState> cached = files.decryptRecords(hostKey, source.origins(), ciphertexts);
        return logged.stream()
                .anyMatch(state -> cached.containsKey(state.getAsn())
                        && !States.includesWrites(state, cached.get(state.getAsn())));
    }

    private void replaceHostKey() throws IOException {
        Path earlierKeyFile = files.getDataDirectory().resolve(HostFiles.IDENTITY_FILE_NAME);
        for (Path file : List.of(earlierKeyFile, hostFiles.getIdentityFile())) {
            if (Files.exists(file)) {
                archiveFile(file);
            }
        }
        hostKey = Identity.generate();
        isKeySaved = false;
        isKeyNew = true;
    }

    /** A network that joins a host with other networks takes its own limits along, as an override. */
    private Change keepLimits(List<NetworkState> found) {
        Predicate<NetworkState> needsOverride = state -> !state.getBudget().hasLimitsOverride()
                && !States.getLimits(state).equals(files.config().budget);
        found.stream()
                .filter(needsOverride)
                .forEach(
                        state -> warnings.add(
                                Asn.format(state.getAsn())
                                        + " keeps its limits, which differ from [budget] here; 'hopproof budget set --from-config' ends that."));
        return Change.of((state, context) -> needsOverride.test(state)
                ? AccessChanges.setLimits(States.getLimits(state)).update().apply(state, context)
                : state);
    }

    /** The node writes its {@code [budget]} table into the records, so an old or default one would loosen their limits. */
    private void tightenLimits(Collection<NetworkState> known) throws IOException {
        NodeConfig config = files.config();
        BudgetSettings stricter = (known.isEmpty()
                        ? Stream.ofNullable(source.limits())
                        : known.stream().map(States::getConfiguredLimits))
                .reduce(config.budget, BudgetSettings::selectStricter);
        if (!stricter.equals(config.budget)) {
            copyToArchive(configFile);
            config.saveBudget(configFile, stricter);
            warnings.add("[budget] in " + configFile + " now has the stricter of its limits and the network's.");
        }
    }

    private void saveHostKey() throws IOException {
        if (!isKeySaved) {
            DurableFiles.createSecretDirectory(hostFiles.keyDirectory());
            hostKey.save(hostFiles.getIdentityFile());
            isKeySaved = true;
        }
    }

    /** Leaves for the node what the log may lack: an earlier version's state, or the cached records. */
    private void restoreState() throws IOException {
        Path dataDirectory = files.getDataDirectory();
        BackupFile oldBackup = source.oldBackup();
        if (oldBackup != null
                && !records.keySet().containsAll(source.getAsns())
                && !OldData.hasBackup(dataDirectory, oldBackup)) {
            OldData.addBackup(dataDirectory, oldBackup);
            warnings.add("The node imports the backup's state. Check the customers with 'hopproof policy show', since"
                    + " the log of an earlier version does not show their changes.");
        }
        Identity savedKey = source.hostKey();
        if (savedKey == null || source.cachedRecords().isEmpty()) {
            return;
        }
        Map<Integer, NetworkState> savedRecords =
                files.decryptRecords(savedKey, source.origins(), source.cachedRecords());
        if (hasSavedHostKey()) {
            restoreCache(savedRecords);
            return;
        }
        for (NetworkState saved : savedRecords.values()) {
            int asn = saved.getAsn();
            NetworkState logged = records.get(asn);
            if (logged != null && !States.includesWrites(logged, saved)) {
                String warning = "The log has lost changes of " + Asn.format(asn)
                        + " that the backup has under another host key.";
                if (saved.hasPolicy()) {
                    Path file = dataDirectory.resolve("backup-policy-" + Asn.toLong(asn) + ".toml");
                    DurableFiles.createSecretDirectory(dataDirectory);
                    DurableFiles.writeSecret(
                            file, PolicyFile.format(States.getPolicy(saved)).getBytes(StandardCharsets.UTF_8));
                    warning += " Compare its policy in " + file + " with 'hopproof policy show', and delete that file.";
                }
                warnings.add(warning + " Repeat any lost rotation or block.");
            }
        }
    }

    /** Caches each of {@code savedRecords} that has a write which this disk lacks. The node compares it with the log's. */
    private void restoreCache(Map<Integer, NetworkState> savedRecords) throws IOException {
        Path dataDirectory = files.getDataDirectory();
        try (StateCache cache = StateCache.open(dataDirectory, Clock.SYSTEM)) {
            Map<Integer, NetworkState> cachedRecords =
                    files.decryptRecords(hostKey, source.origins(), StateCache.readCiphertexts(dataDirectory));
            Map<Integer, byte[]> restored = new HashMap<>();
            for (NetworkState saved : savedRecords.values()) {
                int asn = saved.getAsn();
                NetworkState cached = cachedRecords.get(asn);
                if (cached != null && States.includesWrites(cached, saved)) {
                    continue;
                }
                NetworkState logged = records.get(asn);
                if (cached != null
                        && !States.includesWrites(saved, cached)
                        && (logged == null || !States.includesWrites(logged, cached))) {
                    Path cacheFile = dataDirectory.resolve(StateCache.FILE_NAME);
                    checkReplacing(
                            cacheFile + " has changes of " + Asn.format(asn) + " that conflict with the backup's");
                    copyToArchive(cacheFile);
                }
                restored.put(asn, requireNonNull(source.cachedRecords().get(asn)));
            }
            cache.saveRecords(restored);
        }
    }

    private void restoreSettingFiles() throws IOException {
        Path admissionFile = hostFiles.getAdmissionFile();
        restoreFile(admissionFile, "admission", Admission::load);
        NetworkState initialRecord = source.origins().get(0).findInitialRecord();
        if (source.origins().size() == 1 && initialRecord != null && !Files.exists(admissionFile)) {
            States.getKeys(initialRecord)
                    .createAdmission(initialRecord.getAsn())
                    .save(admissionFile);
        }
        for (Access access : Access.values()) {
            restoreProfile(access);
        }
    }

    private void restoreProfile(Access access) throws IOException {
        Path file = files.getProfileFile(access);
        byte[] saved = source.files().get(Labels.format(access));
        ClientProfile present = readIntact(file, ClientProfile::load);
        if (isReplacing
                && saved != null
                && present != null
                && source.getAsns().contains(present.asn())
                && !isAccepted(present, access)) {
            archiveFile(file);
        }
        boolean isWritten = writeMissingFile(file, saved);
        String remedy = "; 'hopproof rotate credential " + Labels.format(access) + "' writes a new one.";
        if (!Files.exists(file)) {
            warnings.add(file + " is missing" + remedy);
            return;
        }
        ClientProfile profile = ClientProfile.load(file);
        boolean hasSavedConfig =
                Arrays.equals(Files.readAllBytes(configFile), source.files().get(Backup.CONFIG_ROLE));
        if (!profile.hostFingerprint().equals(hostKey.getFingerprint())) {
            warnings.add("Copies of " + file + " need host_fingerprint = \"" + hostKey.getFingerprint() + "\".");
            files.updateProfile(file);
        } else if (isWritten && !hasSavedConfig) {
            files.updateProfile(file);
        }
        if (records.containsKey(profile.asn()) && !isAccepted(profile, access)) {
            warnings.add("The credential in " + file + " has been replaced" + remedy);
        }
    }

    private boolean isAccepted(ClientProfile profile, Access access) {
        NetworkState state = records.get(profile.asn());
        return state != null && States.authenticate(state, profile.credential()) == access;
    }

    /** Returns whether it wrote {@code file}. */
    static boolean writeMissingFile(Path file, byte @Nullable [] content) throws IOException {
        if (content == null || Files.exists(file)) {
            return false;
        }
        DurableFiles.createSecretDirectory(requireNonNull(file.toAbsolutePath().getParent()));
        DurableFiles.writeSecret(file, content);
        return true;
    }
}
