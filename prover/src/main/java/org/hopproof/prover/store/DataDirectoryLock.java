package org.hopproof.prover.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Set;
import org.hopproof.core.BadInputException;
import org.jspecify.annotations.Nullable;

/**
 * The locks of a node's files. The operating system releases them on a crash.
 *
 * <pre>
 * node.lock      held by a running node, and by a command in its stead
 * command.lock   held by each command that writes, for longer than it holds node.lock
 * </pre>
 */
public final class DataDirectoryLock implements Closeable {
    private static final String FILE_NAME = "node.lock";
    private static final String COMMAND_FILE_NAME = "command.lock";
    private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(2);
    private static final long POLL_INTERVAL_MILLIS = 50;

    private final FileChannel channel;

    private DataDirectoryLock(FileChannel channel) {
        this.channel = channel;
    }

    /** Raises {@link BadInputException} if the lock is held. */
    public static DataDirectoryLock acquireNow(Path dataDirectory) throws IOException {
        DataDirectoryLock lock = tryAcquire(dataDirectory.resolve(FILE_NAME), Duration.ZERO);
        if (lock == null) {
            throw new BadInputException("a node is running on " + dataDirectory + "; stop it first");
        }
        return lock;
    }

    /** Like {@link #acquireNow}, but waits for a command that holds the lock. */
    public static DataDirectoryLock acquire(Path dataDirectory) throws IOException {
        DataDirectoryLock lock = tryAcquire(dataDirectory.resolve(FILE_NAME), Duration.ZERO);
        if (lock != null) {
            return lock;
        }
        try (DataDirectoryLock ignored = acquireCommandLock(dataDirectory)) {
            return acquireNow(dataDirectory);
        }
    }

    /** Waits until no other command writes. While the result is held, only a node can hold the node's lock. */
    public static DataDirectoryLock acquireCommandLock(Path dataDirectory) throws IOException {
        DataDirectoryLock lock = tryAcquire(dataDirectory.resolve(COMMAND_FILE_NAME), COMMAND_TIMEOUT);
        if (lock == null) {
            throw new IOException("another hopproof command has held " + dataDirectory.resolve(COMMAND_FILE_NAME)
                    + " for " + COMMAND_TIMEOUT.toSeconds() + " s; wait for it, or end it");
        }
        return lock;
    }

    private static @Nullable DataDirectoryLock tryAcquire(Path file, Duration timeout) throws IOException {
        FileChannel channel = FileChannel.open(
                file,
                Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        long startNanos = System.nanoTime();
        boolean isAcquired = false;
        try {
            while (!tryLock(channel)) {
                if (System.nanoTime() - startNanos >= timeout.toNanos()) {
                    return null;
                }
                Thread.sleep(POLL_INTERVAL_MILLIS);
            }
            isAcquired = true;
            return new DataDirectoryLock(channel);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted while waiting for " + file, e);
        } finally {
            if (!isAcquired) {
                channel.close();
            }
        }
    }

    private static boolean tryLock(FileChannel channel) throws IOException {
        try {
            return channel.tryLock() != null;
        } catch (OverlappingFileLockException lockedByThisProcess) {
            return false;
        }
    }

    /** Returns whether a node or a command holds the lock now. */
    public static boolean isLocked(Path dataDirectory) throws IOException {
        try {
            acquireNow(dataDirectory).close();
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
