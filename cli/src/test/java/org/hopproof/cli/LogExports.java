package org.hopproof.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.hopproof.daemon.warmup.PrivateFederation;
import org.hopproof.log.directory.Block;
import org.hopproof.log.storage.HistoryFormat;

/** Writes what {@code log export} would, for a federation whose log is in memory. */
final class LogExports {
    private LogExports() {}

    static Path writeExport(PrivateFederation federation, Path outputDirectory) throws IOException {
        Path file = outputDirectory.resolve("log.export");
        try (OutputStream output = Files.newOutputStream(file)) {
            output.write(HistoryFormat.encodeHeader(
                    federation.getLog().getFederation().publicKey()));
            for (Block block : federation.getLog().getBlocks()) {
                output.write(HistoryFormat.encodeBlock(block));
            }
        }
        return file;
    }
}
