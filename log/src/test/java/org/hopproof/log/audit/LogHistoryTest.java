package org.hopproof.log.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.hopproof.core.BadInputException;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.core.proof.TreeShape;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.DirectoryEditor;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.log.storage.HistoryFile;
import org.hopproof.log.storage.HistoryFormat;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogHistoryTest {
    private static final int ASN = (int) 4_200_000_000L;

    private final InMemoryLog log = new InMemoryLog();
    private final NetworkKeys oldKeys = NetworkKeys.generate();
    private final NetworkKeys keys = NetworkKeys.generate();

    @TempDir
    Path directory;

    @BeforeEach
    void commitAcrossAKeyRotation() {
        log.admit(List.of(oldKeys.createAdmission(ASN)));
        log.appendAll(List.of(createCommit(oldKeys, 1))).join();
        log.listAsns(64500);
        log.appendAll(List.of(Commands.rotateKeys(log.getDirectory(), ASN, oldKeys, keys), createCommit(keys, 2)))
                .join();
    }

    private static byte[] createRoot(int epoch) {
        return Sha256.hash(new byte[epoch]);
    }

    private Command createCommit(NetworkKeys signer, int epoch) {
        return Commands.commit(
                log.getDirectory(), ASN, signer, epoch, log.getDirectory().getSize(), createRoot(epoch));
    }

    private Path writeExport(List<Block> blocks) throws IOException {
        Path file = directory.resolve("export");
        try (OutputStream output = Files.newOutputStream(file)) {
            output.write(HistoryFormat.encodeHeader(log.getFederation().publicKey()));
            for (Block block : blocks) {
                output.write(HistoryFormat.encodeBlock(block));
            }
        }
        return file;
    }

    @Test
    void everyPastEpochCanBeLookedUp() throws IOException {
        LogHistory history = LogHistory.load(writeExport(log.getBlocks()), log.getFederation());

        assertThat(history.findCommitment(ASN, 1))
                .usingRecursiveComparison()
                .isEqualTo(new LogHistory.Commitment(TreeShape.UNRANKED, 1, createRoot(1), 2));
        assertThat(history.findCommitment(ASN, 2).leafCount()).isEqualTo(2);
        assertThat(history.findCommitment(ASN, 3)).isNull();
        assertThat(history.getDirectory().getHead())
                .isEqualTo(log.getDirectory().getHead());
    }

    @Test
    void removedBlockBreaksTheChain() {
        List<Block> blocks = new ArrayList<>(log.getBlocks());
        blocks.remove(2);

        assertThatThrownBy(() -> LogHistory.load(writeExport(blocks), null))
                .hasMessageContaining("block 3 breaks the hash chain");
    }

    @Test
    void wellChainedBlockWithARetiredKeysSignatureIsFound() {
        Command signed = createCommit(oldKeys, 3);
        List<Block> blocks = new ArrayList<>(log.getBlocks());
        blocks.add(new DirectoryEditor(log.getDirectory())
                .executeCommands(List.of(new Command(signed.operation(), keys.getSigningKey(), signed.signature())))
                .block());

        assertThatThrownBy(() -> LogHistory.load(writeExport(blocks), null))
                .hasMessageContaining("block 5, command 0: the signature is invalid");
    }

    @Test
    void blockThatNoReplicaWouldStoreIsFound() {
        Block listing = log.getBlocks().get(2);
        Map<String, Block> blocksByMessage = Map.of(
                "block 5, command 0: it changes nothing",
                listing,
                "block 5 is empty",
                new Block(listing.head(), new byte[Integer.BYTES], new byte[0]));
        blocksByMessage.forEach((message, block) -> {
            List<Block> blocks = new ArrayList<>(log.getBlocks());
            DirectoryEditor editor = new DirectoryEditor(log.getDirectory());
            editor.applyBlock(block.toDelta());
            blocks.add(new Block(editor.getHead(), block.operations(), block.signatures()));

            assertThatThrownBy(() -> LogHistory.load(writeExport(blocks), null)).hasMessageContaining(message);
        });
    }

    @Test
    void repeatedEpochBreaksTheRules() {
        assertThatThrownBy(() -> new DirectoryEditor(log.getDirectory())
                        .applyBlock(log.getBlocks().get(1).toDelta()))
                .hasMessageContaining("the next epoch of AS4200000000 is 3, not 1");
    }

    @Test
    void logOfAnotherFederationIsRefused() {
        assertThatThrownBy(() -> LogHistory.load(writeExport(log.getBlocks()), new InMemoryLog().getFederation()))
                .hasMessageContaining("another federation");
    }

    @Test
    void anyFlippedBitFailsTheAudit() throws IOException {
        Path file = writeExport(log.getBlocks());
        byte[] original = Files.readAllBytes(file);
        for (int offset = 0; offset < original.length; offset++) {
            byte[] damaged = original.clone();
            damaged[offset] ^= (byte) (1 << (offset % 8));
            Files.write(file, damaged);

            assertThatThrownBy(() -> LogHistory.load(file, null))
                    .isInstanceOfAny(LogHistory.AuditException.class, BadInputException.class);
        }
    }

    @Test
    void historyFileRebuildsALostIndexAndSkipsBlocksAfterAGap() throws IOException {
        List<Block> blocks = log.getBlocks();
        try (HistoryFile file = new HistoryFile(directory, log.getFederation().publicKey())) {
            for (int index : new int[] {0, 1, 0, 3}) {
                file.appendBlock(blocks.get(index));
            }
        }
        Files.delete(directory.resolve("history.index"));

        try (HistoryFile file = new HistoryFile(directory, log.getFederation().publicKey())) {
            assertThat(file.readBlocks(1))
                    .map(Block::head)
                    .containsExactly(blocks.get(0).head(), blocks.get(1).head());
        }
    }
}
