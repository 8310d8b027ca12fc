package org.hopproof.prover.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.hopproof.core.BadInputException;

/** Held by a running node, and by commands that need it stopped. The operating system releases it on a crash. */
public final class DataDirectoryLock implements Closeable {
    private static final String FILE_NAME = "node.lock";

    private final FileChannel channel;

    private DataDirectoryLock(FileChannel channel) {
        this.channel = channel;
    }

    /** Raises {@link BadInputException} if the lock is held. */
    public static DataDirectoryLock acquire(Path dataDirectory) throws IOException {
        FileChannel channel = FileChannel.open(
                dataDirectory.resolve(FILE_NAME),
                Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        boolean isAcquired = false;
        try {
            isAcquired = channel.tryLock() != null;
        } catch (OverlappingFileLockException lockedByThisProcess) {
            isAcquired = false;
        } finally {
            if (!isAcquired) {
                channel.close();
            }
        }
        if (!isAcquired) {
            throw new BadInputException("a node is running on " + dataDirectory + "; stop it first");
        }
        return new DataDirectoryLock(channel);
    }

    /** Returns whether a node or a command holds the lock now. */
    public static boolean isLocked(Path dataDirectory) throws IOException {
        try {
            acquire(dataDirectory).close();
            return false;
        } catch (BadInputException locked) {
            return true;
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
