package org.hopproof.log.replica;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.storage.CiphertextStore;
import org.hopproof.log.storage.DiskMarker;
import org.hopproof.log.storage.HistoryFile;
import org.hopproof.log.storage.RaftFile;
import org.hopproof.net.DurableFiles;

/** A replica's files, locked against a second process. */
record DataDirectory(FileChannel lock, RaftFile raftFile, HistoryFile history, CiphertextStore ciphertexts)
        implements Closeable {
    /** Opens the files for an operator's command. What it writes never counts as known to be current. */
    static DataDirectory openOffline(Path path, Federation federation) throws IOException {
        return open(path, federation, RaftFile.Syncer.FDATASYNC, DiskMarker.createDisabled());
    }

    static DataDirectory open(Path path, Federation federation, RaftFile.Syncer syncer, DiskMarker marker)
            throws IOException {
        DurableFiles.createSecretDirectory(path);
        DurableFiles.syncPath(path.resolve(".."));
        FileChannel lock = FileChannel.open(path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            if (!tryLock(lock)) {
                throw new IOException(path + " is in use by a running replica; stop it first");
            }
            return new DataDirectory(
                    lock,
                    new RaftFile(path, syncer, marker),
                    new HistoryFile(path, federation.publicKey()),
                    new CiphertextStore(path));
        } catch (IOException | RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    private static boolean tryLock(FileChannel lock) throws IOException {
        try {
            return lock.tryLock() != null;
        } catch (OverlappingFileLockException e) {
            return false;
        }
    }

    @Override
    public void close() throws IOException {
        try (lock;
                history;
                ciphertexts) {
            raftFile.close();
        }
    }
}
