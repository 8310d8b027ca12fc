package org.hopproof.prover;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Identity;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.migration.NetworkImport;
import org.hopproof.prover.migration.OldData;
import org.hopproof.prover.state.AccessFile;
import org.hopproof.prover.state.NetworkOrigin;

/**
 * Where a host keeps its files. The log has all else, so a host whose data directory is lost starts as before.
 *
 * <pre>
 * keyDirectory     host.pem          the TLS key, from which the key that decrypts the records derives
 *                  access.json       each network's pre-shared key, and its first record until the log has one
 *                  admission.json    the public keys of a host's only network
 *                  limits.restored   from a restore until all records list this host's limits: the ASNs of those that do
 * dataDirectory    records.db        the cached records
 *                  links.bin         the verifiers' answers and tokens
 *                  mirror.bin        the directory
 * </pre>
 */
public record HostFiles(Path keyDirectory, Path dataDirectory) {
    public static final String IDENTITY_FILE_NAME = "host.pem";

    public static final String ADMISSION_FILE_NAME = "admission.json";

    /** Returns the files of a host that keeps them all in {@code directory}. */
    public static HostFiles of(Path directory) {
        return new HostFiles(directory, directory);
    }

    public Path getIdentityFile() {
        return keyDirectory.resolve(IDENTITY_FILE_NAME);
    }

    public Path getAccessFile() {
        return keyDirectory.resolve(AccessFile.FILE_NAME);
    }

    public Path getMirrorFile() {
        return dataDirectory.resolve("mirror.bin");
    }

    public Path getLinksFile() {
        return dataDirectory.resolve("links.bin");
    }

    public Path getAdmissionFile() {
        return keyDirectory.resolve(ADMISSION_FILE_NAME);
    }

    public Path getRestoredLimitsFile() {
        return keyDirectory.resolve("limits.restored");
    }

    /** Returns {@link org.hopproof.prover.state.LocalWriter#hasRestoredLimits}. A damaged line exempts no network. */
    public IntPredicate loadRestoredLimits() throws IOException {
        if (!Files.exists(getRestoredLimitsFile())) {
            return asn -> false;
        }
        Set<String> lines = Set.copyOf(Files.readAllLines(getRestoredLimitsFile(), StandardCharsets.ISO_8859_1));
        return asn -> !lines.contains(Asn.format(asn));
    }

    /** Marks the host's limits as restored for every network but {@code finishedAsns}. */
    public void saveRestoredLimits(List<Integer> finishedAsns) throws IOException {
        String text = finishedAsns.stream().map(asn -> Asn.format(asn) + "\n").collect(Collectors.joining());
        DurableFiles.writeSecret(getRestoredLimitsFile(), text.getBytes(StandardCharsets.ISO_8859_1));
    }

    /** Returns the file that has the host key, which version 0.4.0 and earlier kept in the data directory. */
    public Path locateIdentityFile() {
        Path earlierFile = dataDirectory.resolve(IDENTITY_FILE_NAME);
        return Files.exists(earlierFile) && !Files.exists(getIdentityFile()) ? earlierFile : getIdentityFile();
    }

    /** Like {@link #readIdentity}, but also copies the key of version 0.4.0 or earlier to the key directory. */
    public Identity loadIdentity() throws IOException {
        Identity identity = readIdentity();
        if (!Files.exists(getIdentityFile())) {
            DurableFiles.writeSecret(getIdentityFile(), identity.toPem().getBytes(StandardCharsets.US_ASCII));
        }
        return identity;
    }

    /** Writes no file. */
    public Identity readIdentity() throws IOException {
        Path file = locateIdentityFile();
        Path earlierFile = dataDirectory.resolve(IDENTITY_FILE_NAME);
        if (!Files.exists(file)) {
            throw new BadInputException(file + " does not exist; run 'hopproof restore' with a backup");
        }
        Identity identity = Identity.load(file);
        if (OldData.exists(dataDirectory)
                && Files.exists(earlierFile)
                && !Identity.load(earlierFile).getFingerprint().equals(identity.getFingerprint())) {
            throw new BadInputException(file + " and " + earlierFile
                    + " are keys of different hosts; give each host a key_directory of its own");
        }
        return identity;
    }

    /** Returns the host's networks in ascending order of ASN: those of an earlier version's data, and of the access file. */
    public List<NetworkOrigin> loadOrigins(Fingerprint host, BudgetSettings limits) throws IOException {
        Map<Integer, NetworkOrigin> origins = new TreeMap<>(Integer::compareUnsigned);
        if (Files.exists(getAccessFile())) {
            AccessFile.load(getAccessFile()).listOrigins().forEach(origin -> origins.put(origin.asn(), origin));
        }
        // The access file gets an imported network when its store is archived, so only a downgrade brings back both.
        boolean mayBeDowngraded = !OldData.isPartlyImported(dataDirectory);
        for (NetworkImport old : OldData.listImports(dataDirectory, host, limits)) {
            origins.put(
                    old.asn(),
                    mayBeDowngraded && !old.isBackup() && origins.containsKey(old.asn()) ? old.withoutCache() : old);
        }
        if (origins.isEmpty()) {
            throw new BadInputException(
                    getAccessFile() + " does not exist; run 'hopproof init', or 'hopproof restore' with a backup");
        }
        return List.copyOf(origins.values());
    }
}
