package org.hopproof.prover.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.hopproof.core.BadInputException;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.DirectoryEditor;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.log.directory.Outcome;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.state.proto.Commitment;
import org.hopproof.prover.state.proto.NetworkState;
import org.jspecify.annotations.Nullable;

/**
 * Derives the public commands that make the directory agree with a record. The result depends only on the arguments.
 *
 * @param localHost the host that binds itself if the record lists it; null for a writer that is no running host
 */
record CommandPlanner(EpochPlanner epochs, @Nullable Fingerprint localHost) {
    /** The record as it must be written, and the commands of the same transaction. */
    record Plan(NetworkState state, List<Command> commands) {}

    /** Returns whether {@link #planCommands} would find a difference. The network must be a member. */
    boolean hasDifference(CheckedRecord record, Directory directory) {
        List<Fingerprint> bound = States.listBoundHosts(directory, record.state.getAsn());
        return hasOtherKeys(record, directory)
                || !record.hosts.containsAll(bound)
                || needsBinding(record, bound)
                || needsEpoch(record, directory)
                || needsSequence(record, directory);
    }

    private static boolean hasOtherKeys(CheckedRecord record, Directory directory) {
        return !directory.isCurrentKey(record.state.getAsn(), record.keys.get(0).getSigningKey());
    }

    private boolean needsBinding(CheckedRecord record, List<Fingerprint> bound) {
        return localHost != null && record.hosts.contains(localHost) && !bound.contains(localHost);
    }

    static boolean needsEpoch(CheckedRecord record, Directory directory) {
        return record.state.hasPolicy()
                && (record.isCommitmentOutdated
                        || !record.hasRoot(directory.getRoot(directory.findIndex(record.state.getAsn()))));
    }

    /** Verifiers ask again for the claims of a network whose number has changed. The command needs a bound host. */
    private static boolean needsSequence(CheckedRecord record, Directory directory) {
        int index = directory.findIndex(record.state.getAsn());
        return directory.getCommitterIndex(index) >= 0
                && (record.hasOpenPeerings != record.state.getHasAnnouncedOpenPeerings()
                        || directory.getSecuritySequence(index) != record.state.getSecuritySequence());
    }

    /**
     * Raises {@link BadInputException} if the directory would reject a command.
     *
     * @param mayCommit false if the record's policy may be older than the directory's commitment
     * @param isEpochDue whether to commit an epoch even if the commitment is current
     * @param hasRotationPropagated whether every mirror has the keys that the directory holds
     * @param planned see {@link EpochPlanner#planEpoch}
     */
    Plan planCommands(
            CheckedRecord record,
            boolean mayCommit,
            boolean isEpochDue,
            boolean hasRotationPropagated,
            @Nullable Commitment planned,
            Change.Context context) {
        NetworkState state = record.state;
        int asn = state.getAsn();
        NetworkKeys keys = record.keys.get(0);
        Batch batch = new Batch(context.directory());
        boolean isRotating = hasOtherKeys(record, batch.directory);
        if (isRotating) {
            NetworkKeys loggedKeys = record.findLoggedKeys(batch.directory);
            if (loggedKeys == null) {
                throw new BadInputException(StateStatus.KEYS_LOST.getDescription());
            }
            batch.addCommand(Commands.rotateKeys(batch.directory, asn, loggedKeys, keys));
        }
        List<Fingerprint> bound = States.listBoundHosts(batch.directory, asn);
        for (Fingerprint host : bound) {
            if (!record.hosts.contains(host)) {
                batch.addCommand(Commands.unbindHost(batch.directory, asn, keys, host));
            }
        }
        if (needsBinding(record, bound)) {
            batch.addCommand(Commands.addHost(batch.directory, asn, keys, Objects.requireNonNull(localHost), null));
        }
        boolean isCommitting = mayCommit && state.hasPolicy() && (isEpochDue || needsEpoch(record, batch.directory));
        NetworkState.Builder next = (isCommitting ? epochs.planEpoch(state, planned, context) : state).toBuilder();
        if (isCommitting) {
            Commitment commitment = next.getCommitment();
            batch.addCommand(Commands.commit(
                    batch.directory,
                    asn,
                    keys,
                    commitment.getEpoch(),
                    commitment.getShape(),
                    commitment.getLeafCount(),
                    commitment.getRoot().toByteArray()));
        }
        if (isRotating || (isCommitting && hasRotationPropagated)) {
            next.setKeys(state.getKeys().toBuilder().setIsEpochDue(isRotating));
        }
        if (needsSequence(record, batch.directory)) {
            long sequence = batch.directory.getSecuritySequence(batch.directory.findIndex(asn));
            batch.addCommand(Commands.raiseSecuritySequence(batch.directory, asn, keys, sequence, sequence + 1));
            next.setSecuritySequence(sequence + 1).setHasAnnouncedOpenPeerings(record.hasOpenPeerings);
        }
        return new Plan(next.build(), batch.listCommands());
    }

    /** Commands, each of which cites the directory that those before it leave. */
    private static final class Batch {
        private final List<Command> commands = new ArrayList<>();
        private Directory directory;

        Batch(Directory directory) {
            this.directory = directory;
        }

        void addCommand(Command command) {
            DirectoryEditor editor = new DirectoryEditor(directory);
            Outcome outcome =
                    editor.executeCommands(List.of(command)).outcomes().get(0);
            if (!outcome.isAccepted()) {
                throw new BadInputException(outcome.message());
            }
            directory = editor.build();
            commands.add(command);
        }

        List<Command> listCommands() {
            return List.copyOf(commands);
        }
    }
}
