package org.hopproof.prover.migration;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.net.Binary;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.state.proto.CredentialHashes;
import org.hopproof.prover.state.proto.NetworkState;

/** A change of secrets that a command has queued in an old store, for a node that has not run since. */
record OldRequest(int asn, long timeMillis, Kind kind, byte[] value) {
    /** Names are stored values. */
    enum Kind {
        ROUTER_CREDENTIAL,
        OPERATOR_CREDENTIAL,
        KEY_ROTATION,
        ADD_HOSTS,
        REMOVE_HOST,
        REVOKE_ALL
    }

    /**
     * Returns the requests of {@code queue} that {@code secrets} lack. Before version 0.4.0 only an equal time identifies
     * the last applied one, since another host's request may have raised that time.
     */
    static List<OldRequest> listUnapplied(List<OldRequest> queue, OldSecrets secrets) {
        boolean hasAppliedTime = queue.stream().anyMatch(request -> request.timeMillis == secrets.requestMillis());
        return queue.stream()
                .filter(request -> !secrets.requestIds().contains(request.computeId())
                        && !(hasAppliedTime && request.timeMillis <= secrets.requestMillis()))
                .toList();
    }

    private long computeId() {
        return ByteBuffer.wrap(Sha256.hash(Binary.encode(output -> {
                    Binary.writeString(output.writeLong(timeMillis), kind.name());
                    output.writeBytes(value);
                })))
                .getLong();
    }

    boolean removesHost(Fingerprint host) {
        return kind == Kind.REVOKE_ALL || (kind == Kind.REMOVE_HOST && host.equals(Fingerprint.fromBytes(value)));
    }

    /** Returns the keys and credential hashes of {@code state} that this request replaces. */
    List<ByteString> listReplacedSecrets(NetworkState state) {
        CredentialHashes hashes = state.getCredentials();
        return switch (kind) {
            case ROUTER_CREDENTIAL -> List.of(hashes.getRouter());
            case OPERATOR_CREDENTIAL -> List.of(hashes.getOperator());
            case KEY_ROTATION -> List.of(state.getKeys().getSecret());
            case REVOKE_ALL ->
                List.of(
                        hashes.getRouter(),
                        hashes.getOperator(),
                        state.getBudget().getTokenKey());
            case ADD_HOSTS, REMOVE_HOST -> List.of();
        };
    }

    /** Returns the first or second credential hash of {@link #value}. */
    ByteString getHash(int index) {
        return ByteString.copyFrom(value, index * Sha256.LENGTH, Sha256.LENGTH);
    }

    /** Returns whether this revocation was made while the log held {@code sequence}, and so may replace outdated secrets. */
    boolean citesSequence(long sequence) {
        return kind == Kind.REVOKE_ALL
                && value.length > 2 * Sha256.LENGTH
                && ByteBuffer.wrap(value).getLong(2 * Sha256.LENGTH) == sequence;
    }
}
