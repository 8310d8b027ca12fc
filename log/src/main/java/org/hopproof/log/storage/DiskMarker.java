package org.hopproof.log.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.net.Binary;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Fingerprint;
import org.jspecify.annotations.Nullable;

/**
 * Distinguishes a current {@code raft.wal} from an old copy. It is a file in memory-backed storage, outside the data directory,
 * with the boot id and a digest of what the replica last wrote. A digest, unlike a count of writes, also differs between
 * two copies that have diverged.
 *
 * <p>It is never synced, so it is valid only during the boot that wrote it. While a write is in progress it holds the
 * digests of both outcomes; the replica acknowledges nothing until it holds only the new one. Confined to one thread.
 */
public final class DiskMarker implements Closeable {
    private static final int FORMAT_VERSION = 1;

    /** The storage that lasts as long as one boot of the machine. */
    public record Location(Path directory, String bootId) {
        private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
        private static final Path SERVICE_DIRECTORY = Path.of("/run/hopproof-log");

        /**
         * Prefers the systemd unit's directory also for a start from a shell: a marker that such a run left unchanged
         * would vouch for a copy from before it. Returns null on a system that has no such storage.
         */
        public static @Nullable Location findDefault() throws IOException {
            Path directory = Files.isWritable(SERVICE_DIRECTORY) ? SERVICE_DIRECTORY : Path.of("/dev/shm");
            return Files.isWritable(directory) ? findIn(directory) : null;
        }

        /** Returns null on a system that has no boot id. */
        public static @Nullable Location findIn(Path directory) throws IOException {
            return Files.isReadable(BOOT_ID_FILE)
                    ? new Location(directory, Files.readString(BOOT_ID_FILE, US_ASCII))
                    : null;
        }
    }

    private final @Nullable Path path;
    private final byte[] header;
    private @Nullable FileChannel channel;

    private DiskMarker(@Nullable Path path, String bootId) {
        this.path = path;
        header = Binary.encode(output -> Binary.writeString(output.writeByte(FORMAT_VERSION), bootId));
    }

    /** Returns a marker that stores nothing and matches nothing. */
    public static DiskMarker createDisabled() {
        return new DiskMarker(null, "");
    }

    public static DiskMarker create(@Nullable Location location, Fingerprint replica) {
        return location == null
                ? createDisabled()
                : new DiskMarker(location.directory().resolve("hopproof-log-" + replica), location.bootId());
    }

    /** Returns whether {@code digest} is that of the last write. A marker with another owner than {@code file} is ignored. */
    boolean matchesDigest(byte[] digest, Path file) throws IOException {
        if (path == null
                || !Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)
                || !Files.getOwner(path).equals(Files.getOwner(file))) {
            return false;
        }
        byte[] content = Files.readAllBytes(path);
        if (content.length != header.length + 2 * Sha256.LENGTH
                || !Arrays.equals(content, 0, header.length, header, 0, header.length)) {
            return false;
        }
        return List.of(header.length, header.length + Sha256.LENGTH).stream()
                .anyMatch(offset ->
                        ByteBuffer.wrap(content, offset, Sha256.LENGTH).equals(ByteBuffer.wrap(digest)));
    }

    /** Makes {@code first} and {@code second} the only digests that match. */
    void writeDigests(byte[] first, byte[] second) throws IOException {
        if (path == null) {
            return;
        }
        byte[] content = Binary.encode(
                output -> output.writeBytes(header).writeBytes(first).writeBytes(second));
        if (channel == null) {
            DurableFiles.writeSecret(path, content);
            channel = FileChannel.open(path, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS);
        } else {
            Records.writeBytes(channel, 0, content);
        }
    }

    void delete() throws IOException {
        close();
        if (path != null) {
            Files.deleteIfExists(path);
        }
    }

    @Override
    public void close() throws IOException {
        if (channel != null) {
            channel.close();
        }
    }
}
