package org.hopproof.cli.member;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.net.Identity;
import org.hopproof.prover.state.AccessFile;
import org.hopproof.prover.state.Change;
import org.hopproof.prover.state.NetworkOrigin;
import org.hopproof.prover.state.proto.NetworkState;

/** A key that the records of {@code origins} may list, and with which a command can list a new host. */
record RecoveryKey(Identity identity, List<NetworkOrigin> origins) {
    static RecoveryKey of(AccessFile file) {
        return new RecoveryKey(file.deriveIdentity(), file.listOrigins());
    }

    /** Reads the file of {@code init} or of {@code recovery-key create}. */
    static AccessFile loadFile(Path file) throws IOException {
        AccessFile content = AccessFile.load(file);
        if (content.keySeed() == null) {
            throw new BadInputException(file + " has no key_seed, so it is not a recovery key");
        }
        return content;
    }

    /**
     * Applies one change to those of {@code asns} whose record lists this key, and returns their records from before it.
     *
     * @param preparation gives the change; it does not run if no record lists this key
     */
    List<NetworkState> submitChanges(NodeFiles files, Set<Integer> asns, Preparation preparation) throws IOException {
        List<NetworkOrigin> selected =
                origins.stream().filter(origin -> asns.contains(origin.asn())).toList();
        if (selected.isEmpty()) {
            return List.of();
        }
        try (RecordSession session = RecordSession.open(files, identity, selected)) {
            List<NetworkState> records = selected.stream()
                    .flatMap(origin -> Stream.ofNullable(session.findRecord(origin.asn())))
                    .toList();
            if (!records.isEmpty()) {
                session.submitChanges(
                        records.stream().map(NetworkState::getAsn).toList(),
                        preparation.prepareChange(records).withTakeover());
            }
            return records;
        }
    }

    @FunctionalInterface
    interface Preparation {
        Change prepareChange(List<NetworkState> records) throws IOException;
    }
}
