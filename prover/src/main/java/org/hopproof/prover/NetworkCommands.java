package org.hopproof.prover;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.hopproof.core.crypto.Secrets;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.DirectoryEditor;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.NetworkState.Step;
import org.hopproof.prover.budget.HostCheckpoint;
import org.hopproof.prover.store.NetworkSecrets;
import org.hopproof.prover.store.StoredCommitment;
import org.hopproof.prover.store.StoredNetwork;

/** Signs the log commands of one network's steps. */
record NetworkCommands(LoggedNetwork logged, StoredNetwork network, NetworkKeys keys) {
    /**
     * Returns the commands of {@code step}, which must be appended in order.
     *
     * @param isVoidingCommitment whether the pending secrets revoke a bundle whose commitment this host cannot replace
     */
    List<Command> signStep(Step step, Fingerprint host, boolean isVoidingCommitment) {
        Directory directory = logged.directory();
        int asn = network.asn();
        return switch (step) {
            case MOVE_NETWORK -> signMove(host);
            case REPLACE_HOSTS -> List.of(Commands.bindHost(directory, asn, keys, host, null));
            case ADD_HOST -> List.of(Commands.addHost(directory, asn, keys, host, null));
            case REMOVE_STANDBY -> signRemovals(network.secrets());
            case TAKE_OVER -> List.of(Commands.takeOver(directory, asn, keys, host));
            case ROTATE_KEYS ->
                List.of(Commands.rotateKeys(
                        directory,
                        asn,
                        keys,
                        Objects.requireNonNull(network.secrets().nextKeys())));
            case RESTORE_KEYS -> List.of(Commands.rotateKeys(directory, asn, keys, network.keys()));
            case RESTORE_SEQUENCE -> signSecrets(network.secrets(), false);
            case APPEND_CHANGE -> {
                StoredCommitment row = logged.findPendingRow(network);
                yield row != null
                        ? List.of(Commands.commit(directory, asn, keys, row.epoch(), row.leafCount(), row.root()))
                        : signSecrets(Objects.requireNonNull(logged.findPendingSecrets(network)), isVoidingCommitment);
            }
            default -> List.of();
        };
    }

    /** The host gets the checkpoint of those that it replaces in the same log entry, so that no old copy passes in between. */
    private List<Command> signMove(Fingerprint host) {
        Directory directory = logged.directory();
        int hostIndex = directory.findHostIndex(host);
        HostCheckpoint latest = HostCheckpoint.readLatest(directory, logged.index(), hostIndex);
        Command binding = Commands.bindHost(directory, network.asn(), keys, host, null);
        return latest.equals(HostCheckpoint.read(directory, hostIndex))
                ? List.of(binding)
                : List.of(binding, Commands.checkpointLedger(directory, network.asn(), keys, host, latest.encode()));
    }

    /** The sequence number comes last, so that the log shows all effects of the secrets once it shows them. */
    private List<Command> signSecrets(NetworkSecrets secrets, boolean isVoidingCommitment) {
        Directory directory = logged.directory();
        List<Command> commands = signRemovals(secrets);
        if (isVoidingCommitment) {
            // Nobody can open a random root, and relays and verifiers drop the bundle of the root that it replaces.
            byte[] root = Secrets.generateBytes(Sha256.LENGTH);
            commands.add(Commands.commit(
                    directory, network.asn(), keys, logged.getLastEpoch() + 1, directory.getSize(), root));
        }
        commands.add(Commands.raiseSecuritySequence(
                directory,
                network.asn(),
                keys,
                logged.getSequence(),
                secrets.version().sequence()));
        return commands;
    }

    /** Each removal cites the revision that the one before it creates. */
    private List<Command> signRemovals(NetworkSecrets secrets) {
        List<Command> commands = new ArrayList<>();
        Directory directory = logged.directory();
        for (Fingerprint standby : logged.listRemovedStandbys(secrets)) {
            Command removal = Commands.removeStandby(directory, network.asn(), keys, standby);
            commands.add(removal);
            DirectoryEditor editor = new DirectoryEditor(directory);
            editor.executeCommands(List.of(removal));
            directory = editor.build();
        }
        return commands;
    }
}
