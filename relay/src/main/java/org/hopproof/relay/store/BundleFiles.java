package org.hopproof.relay.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.hopproof.net.DurableFiles;
import org.hopproof.relay.bundle.Bundle;
import org.hopproof.relay.bundle.BundleHeader;
import org.hopproof.relay.link.Timing;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The copy on disk of each network's current bundle, which only a restart reads. {@code ASN.bundle} is the bundle followed
 * by its CRC-32C. A file that a crash has damaged is fetched again, so nothing is synced or renamed. Writes happen on a
 * thread of their own, and only a network's latest counts. Thread-safe.
 */
public final class BundleFiles implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(BundleFiles.class);
    private static final String SUFFIX = ".bundle";

    private final Path directory;
    private final ExecutorService writer =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("bundle-files", true));

    /** By ASN, the retained bundle to write, or none to delete the file. */
    private final ConcurrentHashMap<Integer, Optional<Bundle>> pendingWrites = new ConcurrentHashMap<>();

    private final Set<Integer> failedAsns = ConcurrentHashMap.newKeySet();

    BundleFiles(Path directory) {
        this.directory = directory;
    }

    /** Reads the intact bundles in a relay's bundle directory into the heap. The relay may be running. */
    public static List<Bundle> readBundles(Path directory) throws IOException {
        return readFiles(directory, header -> Unpooled.buffer(header.getBodyLength()));
    }

    /** Reads the intact bundles into the buffers of {@code allocator}, and skips those for which it returns null. */
    List<Bundle> loadBundles(Function<BundleHeader, @Nullable ByteBuf> allocator) {
        try {
            return Files.exists(directory) ? readFiles(directory, allocator) : List.of();
        } catch (IOException e) {
            LOGGER.warn("cannot list {}, so all bundles are fetched again: {}", directory, e.toString());
            return List.of();
        }
    }

    private static List<Bundle> readFiles(Path directory, Function<BundleHeader, @Nullable ByteBuf> allocator)
            throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.toString().endsWith(SUFFIX)).toList().parallelStream()
                    .map(file -> readFile(file, allocator))
                    .filter(Objects::nonNull)
                    .toList();
        }
    }

    private static @Nullable Bundle readFile(Path file, Function<BundleHeader, @Nullable ByteBuf> allocator) {
        ByteBuf body = null;
        try (FileChannel channel = FileChannel.open(file)) {
            BundleHeader header = BundleHeader.readFrom(readFully(channel, Unpooled.buffer(), BundleHeader.LENGTH));
            if (!file.endsWith(getFileName(header.getProver()))) {
                throw new IOException("it holds " + header);
            }
            body = allocator.apply(header);
            if (body == null) {
                return null;
            }
            Bundle bundle = new Bundle(header, readFully(channel, body, header.getBodyLength()));
            if (readFully(channel, Unpooled.buffer(), Integer.BYTES).readInt() != computeChecksum(bundle)) {
                throw new IOException("its checksum does not match");
            }
            return bundle;
        } catch (IOException e) {
            LOGGER.warn("ignoring the bundle file {}: {}", file, e.getMessage());
            if (body != null) {
                body.release();
            }
            return null;
        }
    }

    private static ByteBuf readFully(FileChannel channel, ByteBuf target, int length) throws IOException {
        while (target.writerIndex() < length) {
            if (target.writeBytes(channel, length - target.writerIndex()) < 0) {
                throw new IOException("it ends after " + channel.size() + " bytes");
            }
        }
        return target;
    }

    private static ByteBuffer[] getContent(Bundle bundle) {
        BundleHeader header = bundle.getHeader();
        return new ByteBuffer[] {
            header.writeTo(Unpooled.buffer()).nioBuffer(), bundle.getBody().nioBuffer(0, header.getBodyLength())
        };
    }

    private static int computeChecksum(Bundle bundle) {
        CRC32C checksum = new CRC32C();
        Stream.of(getContent(bundle)).forEach(checksum::update);
        return (int) checksum.getValue();
    }

    private static String getFileName(int asn) {
        return Integer.toUnsignedString(asn) + SUFFIX;
    }

    /** Starts to replace the network's file with {@code bundle}, or to delete it for null. */
    @SuppressWarnings("OptionalAssignedToNull")
    void saveBundle(int asn, @Nullable Bundle bundle) {
        if (bundle != null) {
            bundle.getBody().retain();
        }
        Optional<Bundle> superseded = pendingWrites.put(asn, Optional.ofNullable(bundle));
        if (superseded != null) {
            superseded.map(Bundle::getBody).ifPresent(ByteBuf::release);
        } else {
            writer.execute(() -> replaceFile(
                    asn, Objects.requireNonNull(pendingWrites.remove(asn)).orElse(null)));
        }
    }

    private void replaceFile(int asn, @Nullable Bundle bundle) {
        Path file = directory.resolve(getFileName(asn));
        try {
            Files.deleteIfExists(file);
            if (bundle != null) {
                writeFile(file, bundle);
            }
            failedAsns.remove(asn);
        } catch (IOException e) {
            if (failedAsns.isEmpty()) {
                LOGGER.warn("cannot write {}; bundles are served from memory and saved later: {}", file, e.toString());
            }
            failedAsns.add(asn);
        } finally {
            if (bundle != null) {
                bundle.getBody().release();
            }
        }
    }

    private void writeFile(Path file, Bundle bundle) throws IOException {
        if (!Files.isDirectory(directory)) {
            DurableFiles.createSecretDirectory(directory);
        }
        ByteBuffer[] content = getContent(bundle);
        ByteBuffer checksum = ByteBuffer.allocate(Integer.BYTES).putInt(0, computeChecksum(bundle));
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            while (checksum.hasRemaining()) {
                channel.write(new ByteBuffer[] {content[0], content[1], checksum});
            }
        }
    }

    /** Returns a live view of the networks whose last write failed. */
    Set<Integer> getFailedAsns() {
        return failedAsns;
    }

    /** Waits for the pending writes. */
    @Override
    public void close() {
        writer.shutdown();
        try {
            writer.awaitTermination(Timing.TASK_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
