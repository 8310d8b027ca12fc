package org.hopproof.cli.member;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.FileTrees;
import org.hopproof.prover.replication.RejoinFile;
import org.hopproof.prover.replication.SharedSettings;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.NodeStore;
import org.jspecify.annotations.Nullable;

/**
 * Makes a restore atomic, although a node's files may be on two disks. A snapshot of them is the undo log: while it has the
 * name {@link NodeStore#UNFINISHED_RESTORE_NAME} no store opens, and one rename commits. The caller holds the data
 * directory's lock.
 */
final class RestoreTransaction {
    private final Path configFile;
    private final Path dataDirectory;
    private final Path snapshotDirectory;
    private final Path temporaryDirectory;

    /** Omits the files that an operator may edit before repeating a restore, which it only creates or tightens. */
    private final List<Path> revertedPaths;

    RestoreTransaction(Path configFile, NodeFiles files) {
        this.configFile = configFile;
        dataDirectory = files.getDataDirectory();
        snapshotDirectory = dataDirectory.resolve(NodeStore.UNFINISHED_RESTORE_NAME);
        temporaryDirectory = dataDirectory.resolve(".restore-snapshot");
        revertedPaths = List.of(
                dataDirectory.resolve(NodeStore.FILE_NAME),
                dataDirectory.resolve(NodeStore.JOURNAL_NAME),
                dataDirectory.resolve(SharedSettings.FILE_NAME),
                files.getHostKeyFile(),
                files.getReplacedKeyFile(),
                files.getLedgerDirectory(),
                files.config().resolvePath(RejoinFile.FILE_NAME),
                files.getProfileFile(Access.ROUTER),
                files.getProfileFile(Access.OPERATOR));
    }

    void begin() throws IOException {
        deletePath(temporaryDirectory);
        DurableFiles.createSecretDirectory(temporaryDirectory);
        for (Path path : revertedPaths) {
            mirrorPath(path, temporaryDirectory.resolve(path.getFileName()));
        }
        mirrorPath(configFile, temporaryDirectory.resolve(NodeFiles.CONFIG_NAME));
        renameDirectory(temporaryDirectory, snapshotDirectory);
    }

    /** Ends the transaction, and returns the directory that keeps the snapshot. */
    Path commitWithArchive() throws IOException {
        Path archiveDirectory =
                dataDirectory.resolve("replaced-" + UUID.randomUUID().toString().substring(0, 8));
        renameDirectory(snapshotDirectory, archiveDirectory);
        return archiveDirectory;
    }

    /** Ends the transaction, and deletes the snapshot. */
    void commit() throws IOException {
        deletePath(temporaryDirectory);
        renameDirectory(snapshotDirectory, temporaryDirectory);
        deletePath(temporaryDirectory);
    }

    /** Reverts an unfinished transaction of any process. It can be repeated after a failure. */
    void rollBack() throws IOException {
        deletePath(temporaryDirectory);
        if (!Files.exists(snapshotDirectory)) {
            return;
        }
        for (Path path : revertedPaths) {
            mirrorPath(snapshotDirectory.resolve(path.getFileName()), path);
        }
        if (Files.mismatch(configFile, snapshotDirectory.resolve(NodeFiles.CONFIG_NAME)) < 0) {
            commit();
        } else {
            commitWithArchive();
        }
    }

    private void renameDirectory(Path source, Path target) throws IOException {
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.syncPath(dataDirectory);
    }

    /** Durably makes {@code target} equal to {@code source}, which is a file, a directory or missing. */
    static void mirrorPath(Path source, Path target) throws IOException {
        if (Files.isDirectory(source)) {
            if (!Files.isDirectory(target)) {
                DurableFiles.createSecretDirectory(target);
                syncParent(target);
            }
            Set<Path> names = new TreeSet<>();
            for (Path directory : List.of(source, target)) {
                try (Stream<Path> children = Files.list(directory)) {
                    children.map(Path::getFileName).forEach(names::add);
                }
            }
            for (Path name : names) {
                mirrorPath(source.resolve(name), target.resolve(name));
            }
        } else if (!Files.exists(source)) {
            deletePath(target);
        } else {
            mirrorFile(source, target);
        }
    }

    /** A {@code source} with a read error cannot be copied, so a hard link preserves it. */
    private static void mirrorFile(Path source, Path target) throws IOException {
        if (Files.exists(target) && Files.isSameFile(source, target)) {
            return;
        }
        byte[] content = readIntactFile(source);
        if (content == null) {
            Files.deleteIfExists(target);
            Files.createLink(target, source);
            syncParent(target);
        } else if (!Files.exists(target) || !Arrays.equals(content, readIntactFile(target))) {
            DurableFiles.writeSecret(target, content);
        }
    }

    /** Returns null if {@code file} opens but a read fails, as on a bad sector. */
    static byte @Nullable [] readIntactFile(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            try {
                return input.readAllBytes();
            } catch (IOException e) {
                return null;
            }
        }
    }

    /** Durably deletes a file or a directory tree, if it exists. */
    static void deletePath(Path path) throws IOException {
        if (Files.exists(path)) {
            FileTrees.delete(path);
            syncParent(path);
        }
    }

    private static void syncParent(Path path) throws IOException {
        DurableFiles.syncPath(Objects.requireNonNull(path.toAbsolutePath().getParent()));
    }
}
