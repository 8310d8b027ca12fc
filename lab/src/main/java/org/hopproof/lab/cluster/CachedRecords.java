package org.hopproof.lab.cluster;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.hopproof.log.directory.Federation;
import org.hopproof.net.Identity;
import org.hopproof.prover.state.AccessFile;
import org.hopproof.prover.state.NetworkOrigin;
import org.hopproof.prover.state.StateCache;
import org.hopproof.prover.state.StateCipher;
import org.hopproof.prover.state.WriterKey;
import org.hopproof.prover.state.proto.NetworkState;
import org.jspecify.annotations.Nullable;

/** The records that a lab's host had cached when this was created, whether or not the host runs. Immutable. */
public final class CachedRecords {
    private final byte[] federationKey;
    private final List<WriterKey> keys;
    private final Map<Integer, NetworkOrigin> origins;
    private final Map<Integer, byte[]> ciphertexts;

    public CachedRecords(Lab lab, String hostName) throws IOException {
        ProcessDirectory directory = new ProcessDirectory(lab.getDirectory().resolve(hostName));
        federationKey = Federation.load(directory.getFederationFile()).publicKey();
        keys = List.of(new WriterKey(Identity.load(directory.getIdentityFile())));
        origins = AccessFile.load(directory.getHostFiles().getAccessFile()).listOrigins().stream()
                .collect(Collectors.toMap(NetworkOrigin::asn, origin -> origin));
        ciphertexts = StateCache.readCiphertexts(directory.getDataDirectory());
    }

    /** Decrypts the record of {@code asn}, or returns null if the host has none. */
    public @Nullable NetworkState findRecord(int asn) throws IOException {
        NetworkOrigin origin = origins.get(asn);
        byte[] ciphertext = ciphertexts.get(asn);
        return origin == null || ciphertext == null
                ? null
                : new StateCipher(federationKey, asn, origin.getPresharedKey()).decrypt(ciphertext, keys);
    }
}
