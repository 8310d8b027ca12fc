package org.hopproof.log.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.hopproof.core.BadInputException;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.DirectoryEditor;
import org.hopproof.log.wire.SnapshotCodec;
import org.hopproof.net.Binary;
import org.junit.jupiter.api.Test;

/** Release 0.4.0 wrote the files. They have routes, a removed and an unshared relay, a takeover and a revocation. */
class OldSnapshotsTest {
    private static final Path FILES = Path.of("src/test/resources/version-2");

    @Test
    void snapshotEqualsTheReplayOfItsBlocks() throws IOException {
        Directory opened = SnapshotCodec.decodeDirectory(Files.readAllBytes(FILES.resolve("directory.snapshot")));
        DirectoryEditor editor = new DirectoryEditor(Directory.createEmpty(opened.getFederation()));
        Binary.decode(Files.readAllBytes(FILES.resolve("blocks")), input -> Binary.readList(input, Block::readFrom))
                .forEach(block -> editor.applyBlock(block.toDelta()));

        assertThat(opened.getHostCount()).isEqualTo(3);
        assertThat(Binary.encode(opened::writeTo)).isEqualTo(Binary.encode(editor.build()::writeTo));
    }

    @Test
    void everyTruncatedSnapshotIsBadInput() throws IOException {
        byte[] snapshot = Files.readAllBytes(FILES.resolve("directory.snapshot"));
        for (int length = 0; length < snapshot.length; length++) {
            byte[] prefix = Arrays.copyOf(snapshot, length);
            assertThatThrownBy(() -> SnapshotCodec.decodeDirectory(prefix)).isInstanceOf(BadInputException.class);
        }
    }
}
