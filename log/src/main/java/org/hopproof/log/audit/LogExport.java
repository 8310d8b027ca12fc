package org.hopproof.log.audit;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.ChainHead;
import org.hopproof.log.storage.HistoryFormat;

/** Downloads the history from the replicas, in the format that {@link LogHistory} reads. */
public final class LogExport {
    private LogExport() {}

    /** Writes every block that was acknowledged before this call, and returns the head of the last. */
    public static ChainHead exportHistory(RemoteLogClient client, Path file) throws IOException {
        ChainHead target = client.sync().join().getHead();
        byte[] federationKey = client.getFederation().publicKey();
        ChainHead head = ChainHead.createGenesis(federationKey);
        Path partial = file.resolveSibling(file.getFileName() + ".partial");
        try {
            try (OutputStream output = Files.newOutputStream(partial)) {
                output.write(HistoryFormat.encodeHeader(federationKey));
                while (head.height() < target.height()) {
                    for (Block block : client.readBlocks(head.height() + 1).join()) {
                        if (block.head().height() <= target.height()) {
                            output.write(HistoryFormat.encodeBlock(block));
                            head = block.head();
                        }
                    }
                }
            }
            if (!head.equals(target)) {
                throw new IOException("the history ends at " + head + ", but the directory is at " + target);
            }
            Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(partial);
        }
        return head;
    }
}
