package org.hopproof.log.replica;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.hopproof.core.BadInputException;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.log.register.LogEditor;
import org.hopproof.log.register.LogState;
import org.hopproof.log.storage.HistoryFile;
import org.hopproof.log.storage.RaftFile;
import org.hopproof.log.storage.RaftImage;
import org.hopproof.log.wire.EntryCodec;
import org.hopproof.log.wire.SnapshotCodec;
import org.hopproof.net.Identity;

/** Rebuilds the group from one stopped replica's log. Acknowledged entries that this replica lacks are lost. */
public final class ForcedRecovery {
    /** Puts the new log ahead of any other. The random part orders two logs that were both forced by mistake. */
    private static final int MIN_TERM_INCREASE = 1_000_000;

    /**
     * Bounds the growth of the term for each forced recovery. It covers that recovery, another one whose log was
     * discarded, and a million elections.
     */
    private static final long MAX_TERMS_PER_RECOVERY = 5L * MIN_TERM_INCREASE;

    /**
     * The newest state on a disk: {@code base}, followed by the encoded requests of {@code entries}. No replica wrote
     * that state in a term above {@code maxTerm}.
     */
    private record Continuation(LogState base, List<byte[]> entries, long maxTerm) {}

    private record Replay(LogState state, List<Block> blocks) {
        Directory getDirectory() {
            return state.directory();
        }
    }

    private ForcedRecovery() {}

    /** Returns whether only a forced recovery explains the distance from {@code ownTerm} to {@code seenTerm}. */
    static boolean isForcedTerm(int ownTerm, int seenTerm) {
        return seenTerm - ownTerm >= MIN_TERM_INCREASE / 2;
    }

    /**
     * Commits every stored entry and block, makes the replicas of the federation file the voters, and returns the
     * directory.
     */
    public static Directory forceRecovery(ReplicaConfig config, SigningKey federationKey) throws IOException {
        Federation federation = Federation.load(config.federationFile());
        federation.requireKey(federationKey);
        LogReplica.requireListed(config, federation, Identity.load(config.identityFile()));
        try (DataDirectory data = DataDirectory.openOffline(config.dataDirectory(), federation)) {
            RaftImage image = data.raftFile().getImage();
            HistoryFile history = data.history();
            if (image.getVoters().isEmpty() && history.getHeight() == 0) {
                throw new BadInputException(config.dataDirectory() + " holds no readable log; use another replica");
            }
            LogState snapshot = image.decodeSnapshot(federation);
            if (history.contradictsHead(snapshot.directory().getHead())) {
                throw new BadInputException(config.dataDirectory() + ": " + HistoryFile.FILE_NAME + " contradicts "
                        + RaftFile.FILE_NAME + " at " + snapshot.directory().getHead() + "; use another replica");
            }
            Continuation continuation = selectContinuation(snapshot, image, data);
            Replay stored = replayEntries(continuation.base(), continuation.entries());
            requireNoLaterBlocks(config, history, stored.getDirectory().getHeight());
            long term = continuation.maxTerm()
                    + ThreadLocalRandom.current().nextInt(MIN_TERM_INCREASE, 2 * MIN_TERM_INCREASE);
            if (term > Integer.MAX_VALUE - MIN_TERM_INCREASE) {
                throw new BadInputException(config.dataDirectory() + ": the forced term " + term
                        + " is out of range; use a replica with an intact " + RaftFile.FILE_NAME);
            }
            List<byte[]> entries = new ArrayList<>(continuation.entries());
            entries.add(EntryCodec.encodeEntry(
                    Commands.startGeneration(stored.getDirectory(), federationKey, federation.replicas())));
            Replay forced = replayEntries(stored.state(), entries.subList(entries.size() - 1, entries.size()));
            for (Block block : stored.blocks()) {
                history.appendBlock(block);
            }
            history.cutAfter(stored.getDirectory().getHeight());
            history.appendBlock(forced.blocks().get(0));
            history.syncFiles();
            data.ciphertexts().flush();
            // Blocks that this history cannot store stay in the Raft log, from which another replica can store them.
            boolean isHistoryComplete =
                    history.getHeight() == forced.getDirectory().getHeight();
            LogState base = isHistoryComplete ? forced.state() : continuation.base();
            data.raftFile()
                    .replaceImage(RaftImage.createForced(
                            (int) term,
                            image.getLastEntry().getIndex() + 1,
                            federation.replicas(),
                            SnapshotCodec.encodeState(base),
                            isHistoryComplete ? List.of() : entries));
            return forced.getDirectory();
        }
    }

    /**
     * Selects the Raft log, unless the history, which holds only committed blocks, is longer or contradicts it. The
     * history has no registers, so they stay as of the last entry that agrees with it. Stores the entries' ciphertexts.
     */
    private static Continuation selectContinuation(LogState snapshot, RaftImage image, DataDirectory data)
            throws IOException {
        List<byte[]> entries = image.getCommandEntries();
        LogEditor editor = new LogEditor(snapshot);
        for (int index = 0; index < entries.size(); index++) {
            LogEditor.Execution execution = editor.executeEntry(EntryCodec.decodeEntry(entries.get(index)));
            Block block = execution.block();
            if (block != null && data.history().contradictsHead(block.head())) {
                LogState agreed =
                        replayEntries(snapshot, entries.subList(0, index)).state();
                return createHistoryContinuation(replayHistory(agreed, data.history()), image);
            }
            execution
                    .ciphertexts()
                    .forEach(ciphertext -> data.ciphertexts().addCiphertext(ciphertext.hash(), ciphertext.bytes()));
        }
        LogState replayed = editor.build();
        LogState extended = replayHistory(replayed, data.history());
        return extended.directory().getHeight() > replayed.directory().getHeight()
                ? createHistoryContinuation(extended, image)
                : new Continuation(snapshot, entries, image.term());
    }

    /**
     * The history stores no terms, but each forced recovery in it has raised the generation or, before version 0.4.0, the
     * revision of the replica list by 1.
     */
    private static Continuation createHistoryContinuation(LogState state, RaftImage image) {
        Directory directory = state.directory();
        int maxRecoveryCount = directory.getGeneration()
                + Math.min(directory.getReplicaRevision(), Commands.REVISIONS_PER_GENERATION - 1);
        long maxTerm = (maxRecoveryCount + 1) * MAX_TERMS_PER_RECOVERY;
        return new Continuation(state, List.of(), Math.max(image.term(), maxTerm));
    }

    /** Fails if the replay stopped at {@code height} because the next block is damaged, and intact ones follow it. */
    private static void requireNoLaterBlocks(ReplicaConfig config, HistoryFile history, long height)
            throws IOException {
        if (history.getLastHeight() > height) {
            throw new BadInputException(config.dataDirectory() + ": block " + (height + 1) + " of "
                    + HistoryFile.FILE_NAME + " is damaged, and " + RaftFile.FILE_NAME
                    + " lacks it, so the blocks up to " + history.getLastHeight()
                    + " would be lost; repair the file from another replica's or use another replica;"
                    + " to accept the loss, copy the file and truncate it to " + history.findEndOffset(height)
                    + " bytes");
        }
    }

    private static Replay replayEntries(LogState base, List<byte[]> entries) {
        LogEditor editor = new LogEditor(base);
        List<Block> blocks = new ArrayList<>();
        for (byte[] entry : entries) {
            Block block = editor.executeEntry(EntryCodec.decodeEntry(entry)).block();
            if (block != null) {
                blocks.add(block);
            }
        }
        return new Replay(editor.build(), blocks);
    }

    /** Applies the stored blocks above {@code base}, up to the first damaged one. */
    private static LogState replayHistory(LogState base, HistoryFile history) throws IOException {
        LogEditor editor = new LogEditor(base);
        List<Block> blocks = history.readBlocks(base.directory().getHeight() + 1);
        while (!blocks.isEmpty()) {
            blocks.forEach(block -> editor.applyBlock(block.toDelta()));
            blocks = history.readBlocks(editor.getHead().height() + 1);
        }
        return editor.build();
    }
}
