package org.hopproof.prover.replication;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import java.util.function.IntFunction;
import org.hopproof.log.directory.Admission;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.prover.store.StoredNetwork;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a host's admission request at the keys that the log holds, whichever host has rotated them. After a revocation
 * the operator sends that file again, and retired keys in it would let an old disk commit. Not thread-safe.
 */
public final class AdmissionFile {
    /** The file's name, beside the configuration. */
    public static final String FILE_NAME = "admission.json";

    private final Path file;
    private @Nullable Admission saved;

    AdmissionFile(Path file) {
        this.file = file;
    }

    /** Rewrites the file if its keys are not those of {@code directory}. A host of one network gets a missing file. */
    void updateKeys(Directory directory, Set<Integer> localAsns, IntFunction<StoredNetwork> networks)
            throws IOException {
        Admission known = saved == null && Files.exists(file) ? Admission.load(file) : saved;
        saved = known;
        if (known == null ? localAsns.size() != 1 : !localAsns.contains(known.asn())) {
            return;
        }
        int asn = known == null ? localAsns.iterator().next() : known.asn();
        int index = directory.findIndex(asn);
        NetworkKeys keys = index < 0 ? null : networks.apply(asn).secrets().findKeys(directory.getSigningKey(index));
        if (keys != null && (known == null || !Arrays.equals(keys.getSigningKey(), known.signingKey()))) {
            Admission current = keys.createAdmission(asn);
            current.save(file);
            saved = current;
        }
    }
}
