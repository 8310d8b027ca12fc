package org.hopproof.lab.bench.federation;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import org.hopproof.core.BadInputException;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.ChainHead;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.StateHasher;
import org.hopproof.log.head.DirectoryBuilder;
import org.hopproof.net.Binary;
import org.jspecify.annotations.Nullable;

/**
 * Decodes each directory once for all hosts of a process, and keeps it while a host has it. Every host still fetches its own
 * bytes and hashes its blocks, and its snapshot is compared with the shared copy. Thread-safe.
 */
final class SharedDirectories extends DirectoryBuilder {
    /** This much of a snapshot holds its head, and no first chunk is shorter. */
    private static final int PREFIX_LENGTH = 1024;

    private final NavigableMap<Long, WeakReference<Directory>> directoriesByHeight = new TreeMap<>();
    private final Map<Directory, byte[]> digestsByDirectory = new WeakHashMap<>();
    private final Map<Long, Block.Delta> blocksByHeight = new ConcurrentHashMap<>();
    private final StateHasher hasher = new StateHasher();
    private final Map<ByteBuf, WeakReference<SharedSnapshot>> snapshotsByPrefix = new HashMap<>();

    /** Continues from the newest shared directory on the way, so that all directories share their unchanged rows. */
    @Override
    public synchronized Directory applyBlocks(Directory base, List<Block.Delta> deltas, ChainHead head) {
        Directory start = base;
        for (var entries = directoriesByHeight
                        .subMap(base.getHeight(), true, head.height(), true)
                        .descendingMap()
                        .values()
                        .iterator();
                entries.hasNext(); ) {
            Directory shared = entries.next().get();
            if (shared != null) {
                start = shared;
                break;
            }
            entries.remove();
        }
        Directory directory = start.getHead().equals(head)
                ? start
                : super.applyBlocks(
                        start, deltas.subList((int) (start.getHeight() - base.getHeight()), deltas.size()), head);
        if (!directory.getHead().equals(head)) {
            throw new IllegalStateException("two hosts have the heads " + head + " and " + directory.getHead());
        }
        directoriesByHeight.put(head.height(), new WeakReference<>(directory));
        return directory;
    }

    @Override
    public Block.Delta shareBlock(long height, Block.Delta delta) {
        Block.Delta shared = blocksByHeight.computeIfAbsent(height, unused -> delta);
        return Arrays.equals(shared.operations(), delta.operations())
                        && Arrays.equals(shared.signatureHash(), delta.signatureHash())
                ? shared
                : delta;
    }

    @Override
    public byte[] computeDigest(Directory directory) {
        synchronized (hasher) {
            return digestsByDirectory.computeIfAbsent(directory, hasher::computeDigest);
        }
    }

    private SharedSnapshot getSnapshot(ByteBuf firstChunk) {
        ByteBuf prefix =
                Unpooled.copiedBuffer(firstChunk.slice(0, Math.min(PREFIX_LENGTH, firstChunk.readableBytes())));
        synchronized (snapshotsByPrefix) {
            WeakReference<SharedSnapshot> known = snapshotsByPrefix.get(prefix);
            SharedSnapshot snapshot =
                    Objects.requireNonNullElseGet(known == null ? null : known.get(), SharedSnapshot::new);
            snapshotsByPrefix.put(prefix, new WeakReference<>(snapshot));
            return snapshot;
        }
    }

    private synchronized Directory shareDirectory(Directory decoded) {
        WeakReference<Directory> known = directoriesByHeight.get(decoded.getHeight());
        Directory shared = known == null ? null : known.get();
        if (shared != null && shared.getHead().equals(decoded.getHead())) {
            return shared;
        }
        directoriesByHeight.put(decoded.getHeight(), new WeakReference<>(decoded));
        return decoded;
    }

    @Override
    public SnapshotDecoder createDecoder(Directory known) {
        return new SnapshotDecoder() {
            private @Nullable SharedSnapshot snapshot;
            private int offset;

            @Override
            public void addChunk(ByteBuf chunk) {
                if (snapshot == null) {
                    snapshot = getSnapshot(chunk);
                }
                snapshot.mergeChunk(offset, chunk);
                offset += chunk.readableBytes();
            }

            @Override
            public Directory decodeSnapshot() {
                return Objects.requireNonNull(snapshot).getDirectory(known, offset);
            }
        };
    }

    private final class SharedSnapshot {
        private final ByteBuf bytes = Unpooled.buffer();
        private @Nullable Directory directory;

        synchronized void mergeChunk(int offset, ByteBuf chunk) {
            int commonLength = Math.min(chunk.readableBytes(), bytes.writerIndex() - offset);
            if (!ByteBufUtil.equals(bytes, offset, chunk, 0, commonLength)) {
                throw new BadInputException("two snapshots of one head differ after offset " + offset);
            }
            bytes.writeBytes(chunk, commonLength, chunk.readableBytes() - commonLength);
        }

        synchronized Directory getDirectory(Directory known, int length) {
            if (directory == null || length != bytes.writerIndex()) {
                directory = shareDirectory(Binary.decode(bytes.slice(0, length), known::readSuccessor));
            }
            return directory;
        }
    }
}
