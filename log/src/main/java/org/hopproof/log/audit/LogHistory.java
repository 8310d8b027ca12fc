package org.hopproof.log.audit;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.hopproof.core.BadInputException;
import org.hopproof.core.proof.TreeShape;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.DirectoryEditor;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.Operation;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.log.storage.HistoryFile;
import org.hopproof.log.storage.HistoryFormat;
import org.jspecify.annotations.Nullable;

/**
 * The whole log, replayed offline with every check: the hash chain, each signature against the key that had the
 * authority at that height, and the rules of each operation, such as consecutive epochs. Immutable once loaded.
 */
public final class LogHistory {
    private static final int SIGNATURES_PER_BATCH = 8192;

    /** What a network committed in one epoch, and the height of that block. A root of format 1 has no shape. */
    public record Commitment(@Nullable TreeShape shape, int leafCount, byte[] root, long height) {}

    /** The log breaks a rule. */
    public static final class AuditException extends IOException {
        private static final long serialVersionUID = 1;

        AuditException(String message) {
            super(message);
        }
    }

    private record PendingSignature(long height, int position, Command command) {}

    private final Long2ObjectMap<Commitment> commitments = new Long2ObjectOpenHashMap<>();
    private final List<PendingSignature> pendingSignatures = new ArrayList<>();
    private Directory directory;
    private long commandCount;

    private LogHistory(Federation federation) {
        directory = Directory.createEmpty(federation);
    }

    /**
     * Reads an export, or the data directory of a replica. With a null {@code federation} the file's own federation key
     * is used, which shows that the file is consistent but not whose it is.
     *
     * @throws AuditException if a check fails
     */
    public static LogHistory load(Path path, @Nullable Federation federation) throws IOException {
        Path file = Files.isDirectory(path) ? path.resolve(HistoryFile.FILE_NAME) : path;
        byte[] federationKey = HistoryFormat.readFederationKey(file);
        if (federation != null && !Arrays.equals(federation.publicKey(), federationKey)) {
            throw new AuditException(file + " is the log of another federation");
        }
        LogHistory history = new LogHistory(federation != null ? federation : Federation.of(federationKey, List.of()));
        DirectoryEditor editor = new DirectoryEditor(history.directory);
        try {
            long unreadableCount = HistoryFormat.readBlocks(file, block -> history.replayBlock(editor, block));
            history.verifySignatures();
            if (unreadableCount > 0) {
                throw new BadInputException("block " + (editor.getHead().height() + 1) + " is damaged or incomplete; "
                        + unreadableCount + " bytes are unreadable");
            }
        } catch (BadInputException e) {
            throw new AuditException(file + ": " + e.getMessage());
        }
        history.directory = editor.build();
        return history;
    }

    private void replayBlock(DirectoryEditor editor, Block block) {
        long height = editor.getHead().height() + 1;
        if (!block.isSuccessorOf(editor.getHead())) {
            throw new BadInputException("block " + height + " breaks the hash chain");
        }
        int previousCount = pendingSignatures.size();
        editor.applyBlock(block.toDelta(), (position, operation, key) -> {
            if (operation.isInEffect(editor)) {
                throw new BadInputException("block " + height + ", command " + position + ": it changes nothing");
            }
            pendingSignatures.add(
                    new PendingSignature(height, position, new Command(operation, key, block.getSignature(position))));
            if (operation instanceof Operation.Commit commit) {
                commitments.put(
                        packKey(commit.asn(), commit.epoch()),
                        new Commitment(
                                editor.findShape(commit.shapeNumber()), commit.leafCount(), commit.root(), height));
            }
        });
        if (pendingSignatures.size() == previousCount) {
            throw new BadInputException("block " + height + " is empty");
        }
        if (block.signatures().length != (pendingSignatures.size() - previousCount) * SigningKey.SIGNATURE_LENGTH) {
            throw new BadInputException("block " + height + " does not have one signature for each command");
        }
        if (pendingSignatures.size() >= SIGNATURES_PER_BATCH) {
            verifySignatures();
        }
    }

    private void verifySignatures() {
        Optional<PendingSignature> invalid = pendingSignatures.parallelStream()
                .filter(pending -> !pending.command().hasValidSignature(directory.getFederation()))
                .findFirst();
        if (invalid.isPresent()) {
            throw new BadInputException("block " + invalid.get().height() + ", command "
                    + invalid.get().position() + ": the signature is invalid");
        }
        commandCount += pendingSignatures.size();
        pendingSignatures.clear();
    }

    private static long packKey(int asn, int epoch) {
        return (long) asn << Integer.SIZE | Integer.toUnsignedLong(epoch);
    }

    /** Returns the final directory. Indices are append-only, so its {@code findIndex} holds for every epoch. */
    public Directory getDirectory() {
        return directory;
    }

    public @Nullable Commitment findCommitment(int asn, int epoch) {
        return commitments.get(packKey(asn, epoch));
    }

    public long getCommandCount() {
        return commandCount;
    }

    public int getCommitmentCount() {
        return commitments.size();
    }
}
