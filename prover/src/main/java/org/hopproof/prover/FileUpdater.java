package org.hopproof.prover;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.log.directory.Admission;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.prover.migration.OldData;
import org.hopproof.prover.state.AccessFile;
import org.hopproof.prover.state.NetworkOrigin;
import org.hopproof.prover.state.WriterKey;
import org.hopproof.prover.state.proto.NetworkState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the {@link HostFiles} free of what the records have replaced. Thread-safe. */
final class FileUpdater {
    private static final Logger LOGGER = LoggerFactory.getLogger(FileUpdater.class);

    private final HostFiles files;
    private final WriterKey key;
    private final List<NetworkOrigin> origins;
    private final List<Prover> provers;
    private final AtomicBoolean isUpdateDue = new AtomicBoolean();
    private boolean isStopped;

    /** {@code origins} and {@code provers} have one order. */
    FileUpdater(HostFiles files, WriterKey key, List<NetworkOrigin> origins, List<Prover> provers) {
        this.files = files;
        this.key = key;
        this.origins = origins;
        this.provers = provers;
    }

    void requestUpdate() {
        isUpdateDue.set(true);
    }

    boolean isUpdateDue() {
        return isUpdateDue.get();
    }

    /** A failure is logged, and the next start tries again. */
    synchronized void updateFiles() {
        if (isStopped || !isUpdateDue.getAndSet(false)) {
            return;
        }
        try {
            updateAccessFile();
            updateAdmissionFile();
        } catch (IOException | BadInputException e) {
            LOGGER.warn("Cannot update the files in {}: {}", files.keyDirectory(), e.getMessage());
        }
    }

    /** First records and the data of an earlier version hold keys that a later rotation should end. */
    private void updateAccessFile() throws IOException {
        Set<Integer> enrolledAsns =
                provers.stream().filter(this::isEnrolled).map(Prover::getAsn).collect(Collectors.toSet());
        if (OldData.exists(files.dataDirectory()) && enrolledAsns.size() == provers.size()) {
            AccessFile.createForHost(
                            origins.stream().map(AccessFile.Network::of).toList())
                    .save(files.getAccessFile());
            OldData.moveAside(files.dataDirectory());
        } else if (Files.exists(files.getAccessFile())) {
            AccessFile saved = AccessFile.load(files.getAccessFile());
            if (saved.networks().stream()
                    .anyMatch(network ->
                            network.firstRecord() != null && enrolledAsns.contains(Asn.fromLong(network.asn())))) {
                saved.withoutFirstRecords(enrolledAsns::contains).save(files.getAccessFile());
            }
        }
    }

    /** Returns whether the cached record lists this host under its own key. */
    private boolean isEnrolled(Prover prover) {
        NetworkState record = prover.getView().cached();
        return record != null && key.isListed(record);
    }

    /**
     * After a revocation the operator sends the admission request again, and retired keys in it would let a removed host
     * sign. A host of one network gets a missing file.
     */
    private void updateAdmissionFile() throws IOException {
        Path file = files.getAdmissionFile();
        Admission saved = Files.exists(file) ? Admission.load(file) : null;
        for (Prover prover : provers) {
            List<NetworkKeys> keys = prover.trees.listKeys();
            if ((saved == null ? provers.size() == 1 : saved.asn() == prover.getAsn())
                    && prover.getView().cached() != null
                    && (saved == null || !Arrays.equals(keys.get(0).getSigningKey(), saved.signingKey()))) {
                keys.get(0).createAdmission(prover.getAsn()).save(file);
            }
        }
    }

    /** Waits for an update in progress. */
    synchronized void stop() {
        isStopped = true;
    }
}
