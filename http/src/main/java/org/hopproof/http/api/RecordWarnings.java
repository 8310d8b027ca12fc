package org.hopproof.http.api;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.log.directory.Directory;
import org.hopproof.prover.HostFiles;
import org.hopproof.prover.state.AccessFile;
import org.hopproof.prover.state.WriterKey;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.state.proto.Writer;

/** What the operator should know about the keys that a network's record lists. */
final class RecordWarnings {
    private RecordWarnings() {}

    static List<String> findWarnings(NetworkState state, Directory directory, HostFiles files) {

        List<String> warnings = new ArrayList<>();
        if (state.getWritersList().stream().noneMatch(writer -> writer.getRole() == Writer.Role.RECOVERY)) {
            warnings.add("the network has no recovery key; run 'hopproof recovery-key create'");
        }
        Stream.of(AccessFile.RECOVERY_KEY_NAME, AccessFile.getRecoveryKeyName(state.getAsn()))
                .map(files.keyDirectory()::resolve)
                .filter(Files::exists)
                .forEach(file -> warnings.add(
                        isListed(file, state)
                                ? "the recovery key is on this machine; move " + file + " to a safe place off it"
                                : file + " is not the recovery key that this network's record lists"));
        for (NetworkStatus.Host host : NetworkStatus.listHosts(state, directory, null)) {
            if (!host.isBound()) {
                warnings.add("the host " + Objects.requireNonNullElse(host.address(), host.fingerprint())
                        + " has not started yet; start it, or run 'hopproof standby remove'");
            }
        }
        return warnings;
    }

    private static boolean isListed(Path keyFile, NetworkState state) {
        try {
            return new WriterKey(AccessFile.load(keyFile).deriveIdentity()).isListed(state);
        } catch (IOException | BadInputException e) {
            return false;
        }
    }
}
