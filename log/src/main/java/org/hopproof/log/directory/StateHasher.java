package org.hopproof.log.directory;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.net.Binary;
import org.hopproof.net.HostRecord;

/**
 * Computes the state digest of a directory, which covers its chain head and all that the blocks have set. Hosts
 * and networks are hashed in pages, and a page whose rows are the same objects as in the previous call keeps its hash.
 * Not thread-safe.
 */
public final class StateHasher {
    private static final int PAGE_ROW_COUNT = 256;

    private final PageHashes<HostTable.Row> hostPages = new PageHashes<>(HostTable.Row::writeTo);
    private final PageHashes<NetworkRecord> networkPages = new PageHashes<>(NetworkRecord::writeTo);

    public byte[] computeDigest(Directory directory) {
        return Sha256.hash(Binary.encode(output -> {
            directory.head.writeTo(output.writeInt(directory.replicaRevision));
            // Before its first change, the replica list comes from each process's own federation file.
            if (directory.replicaRevision > 0) {
                Binary.writeList(output, directory.federation.replicas(), HostRecord::writeTo);
            }
            hostPages.writeHashes(directory.hosts.copyRows(), output);
            directory.relays.writeTo(output);
            networkPages.writeHashes(List.of(directory.networks), output);
        }));
    }

    private static final class PageHashes<T> {
        private final BiConsumer<T, ByteBuf> rowWriter;
        private List<T> previousRows = List.of();
        private List<byte[]> previousHashes = List.of();

        PageHashes(BiConsumer<T, ByteBuf> rowWriter) {
            this.rowWriter = rowWriter;
        }

        void writeHashes(List<T> rows, ByteBuf output) {
            List<byte[]> hashes = new ArrayList<>();
            for (int start = 0; start < rows.size(); start += PAGE_ROW_COUNT) {
                List<T> page = getPage(rows, start);
                // The rows' equals methods return at once for the same object.
                hashes.add(
                        page.equals(getPage(previousRows, start))
                                ? previousHashes.get(hashes.size())
                                : Sha256.hash(Binary.encode(buffer -> Binary.writeList(buffer, page, rowWriter))));
            }
            previousRows = rows;
            previousHashes = hashes;
            Binary.writeList(output, hashes, (hash, buffer) -> buffer.writeBytes(hash));
        }

        private List<T> getPage(List<T> rows, int start) {
            return rows.subList(Math.min(start, rows.size()), Math.min(start + PAGE_ROW_COUNT, rows.size()));
        }
    }
}
