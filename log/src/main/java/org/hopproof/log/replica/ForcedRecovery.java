package org.hopproof.log.replica;

import io.microraft.model.log.LogEntry;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.hopproof.core.BadInputException;
import org.hopproof.log.directory.Binary;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.log.storage.RaftImage;
import org.hopproof.net.Identity;

/** Rebuilds the group from one stopped replica's log. Acknowledged entries that this replica lacks are lost. */
public final class ForcedRecovery {
    /** Puts the new log ahead of any other. The random part orders two logs that were both forced by mistake. */
    private static final int MIN_TERM_INCREASE = 1_000_000;

    private ForcedRecovery() {}

    /** Returns whether only a forced recovery explains the distance from {@code ownTerm} to {@code seenTerm}. */
    static boolean isForcedTerm(int ownTerm, int seenTerm) {
        return seenTerm - ownTerm >= MIN_TERM_INCREASE / 2;
    }

    /** Commits every stored entry, makes the replicas of the federation file the voters, and returns the directory. */
    public static Directory forceRecovery(ReplicaConfig config, SigningKey federationKey) throws IOException {
        Federation federation = Federation.load(config.federationFile());
        federation.requireKey(federationKey);
        LogReplica.requireListed(config, federation, Identity.load(config.identityFile()));
        try (DataDirectory data = DataDirectory.openOffline(config.dataDirectory(), federation)) {
            RaftImage image = data.raftFile().getImage();
            if (image.getVoters().isEmpty()) {
                throw new BadInputException(config.dataDirectory() + " holds no readable log; use another replica");
            }
            DirectoryFeed feed = new DirectoryFeed(Directory.createEmpty(federation), data.history());
            DirectoryStateMachine stateMachine = new DirectoryStateMachine(feed, data.history(), failure -> {});
            if (image.snapshot().getIndex() > 0) {
                stateMachine.installSnapshot(image.snapshot().getIndex(), List.of(image.getSnapshotBytes()));
            }
            for (LogEntry entry : image.entries()) {
                if (entry.getOperation() instanceof byte[] commands) {
                    stateMachine.executeEntry(commands);
                }
            }
            stateMachine.executeEntry(DirectoryStateMachine.encodeEntry(
                    List.of(Commands.setReplicas(feed.getDirectory(), federationKey, federation.replicas()))));
            stateMachine.publishBlocks();
            data.history().syncFiles();
            int term = image.term() + ThreadLocalRandom.current().nextInt(MIN_TERM_INCREASE, 2 * MIN_TERM_INCREASE);
            data.raftFile()
                    .replaceImage(RaftImage.createForced(
                            term,
                            image.getLastEntry().getIndex() + 1,
                            federation.replicas(),
                            Binary.encode(feed.getDirectory()::writeTo)));
            return feed.getDirectory();
        }
    }
}
