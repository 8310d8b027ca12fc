package org.hopproof.lab.bench.federation;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import org.hopproof.core.BadInputException;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.ChainHead;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.head.DirectoryBuilder;
import org.hopproof.net.Binary;
import org.jspecify.annotations.Nullable;

/**
 * Decodes each directory once for all hosts of a process. Every host still fetches its own bytes and hashes its blocks, and its
 * snapshot is compared with the shared copy. Thread-safe.
 */
final class SharedDirectories extends DirectoryBuilder {
    private static final int MAX_DIRECTORY_COUNT = 64;

    /** This much of a snapshot holds its head, and no first chunk is shorter. */
    private static final int PREFIX_LENGTH = 1024;

    private final Map<ChainHead, Directory> directoriesByHead = new LinkedHashMap<>();
    private final Map<Directory, byte[]> digestsByDirectory = new WeakHashMap<>();
    private final Map<ByteBuf, SharedSnapshot> snapshotsByPrefix = new HashMap<>();

    @Override
    public synchronized Directory applyBlocks(Directory base, List<Block.Delta> deltas, ChainHead head) {
        if (directoriesByHead.size() > MAX_DIRECTORY_COUNT) {
            directoriesByHead.remove(directoriesByHead.keySet().iterator().next());
        }
        return directoriesByHead.computeIfAbsent(head, unused -> super.applyBlocks(base, deltas, head));
    }

    @Override
    public synchronized byte[] computeDigest(Directory directory) {
        return digestsByDirectory.computeIfAbsent(directory, super::computeDigest);
    }

    private synchronized SharedSnapshot getSnapshot(ByteBuf firstChunk) {
        return snapshotsByPrefix.computeIfAbsent(
                firstChunk.copy(0, Math.min(PREFIX_LENGTH, firstChunk.readableBytes())),
                unused -> new SharedSnapshot());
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

    private static final class SharedSnapshot {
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
                directory = Binary.decode(bytes.slice(0, length), known::readSuccessor);
            }
            return directory;
        }
    }
}
