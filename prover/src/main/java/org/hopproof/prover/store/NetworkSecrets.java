package org.hopproof.prover.store;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.hopproof.core.crypto.Secrets;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Binary;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.hopproof.prover.budget.BudgetState;
import org.jspecify.annotations.Nullable;

/**
 * The state of a network that grants access. The log records each change of it, so that a host can distinguish an outdated
 * copy from the current one. The exception is a reset of the budget: a copy that lacks one grants less. Immutable.
 *
 * @param nextKeys the keys of a rotation that is not finished
 * @param budgetState the encoded {@link BudgetState}
 * @param hosts the replication address and the key of each host; empty if the network has no standby
 */
public record NetworkSecrets(
        Version version,
        NetworkKeys keys,
        @Nullable NetworkKeys nextKeys,
        byte[] routerCredentialHash,
        byte[] operatorCredentialHash,
        byte[] budgetState,
        List<HostRecord> hosts) {

    /**
     * The position of the secrets in the network's history.
     *
     * @param sequence the security sequence number in the log; 0 for a network's first secrets. Its high half counts
     *     the changes, and its low half is a hash of the count and of the last change's id, which distinguishes two
     *     changes with one count
     * @param requestMillis the time of the latest request that a host of version 0.3.0 or earlier applied. Such a host
     *     deletes its queued requests up to that time, so this version never raises it
     * @param requestIds the {@link SecretsRequest.Queued#computeId id} of each request that the secrets include
     */
    public record Version(long sequence, long requestMillis, Set<Long> requestIds) {
        static final Version INITIAL = new Version(0, 0, Set.of());

        private static long getCount(long sequence) {
            return sequence >>> Integer.SIZE;
        }

        /** Returns the version of a change that follows both this version and {@code otherSequence}. */
        public Version createSuccessor(long otherSequence) {
            return createSuccessor(
                    otherSequence,
                    ByteBuffer.wrap(Secrets.generateBytes(Long.BYTES)).getLong());
        }

        /** Like {@link #createSuccessor(long)}, for the change with the secret id {@code changeId}. */
        public Version createSuccessor(long otherSequence, long changeId) {
            long count = getCount(Math.max(sequence, otherSequence)) + 1;
            return new Version(computeSequence(count, changeId), requestMillis, requestIds);
        }

        /** Like {@link #createSuccessor(long)}, for a move that only empties the hosts. A copy of this version can derive it. */
        public Version createMoveSuccessor(long otherSequence) {
            return createSuccessor(otherSequence, sequence);
        }

        /** Returns whether the change with {@code changeId} created {@code loggedSequence}. */
        public static boolean isCreatedBy(long loggedSequence, long changeId) {
            return loggedSequence == computeSequence(getCount(loggedSequence), changeId);
        }

        private static long computeSequence(long count, long changeId) {
            byte[] hash =
                    Sha256.hash(Binary.encode(output -> output.writeLong(count).writeLong(changeId)));
            return count << Integer.SIZE
                    | Integer.toUnsignedLong(ByteBuffer.wrap(hash).getInt());
        }

        /** Returns whether this version counts more changes than {@code loggedSequence}. */
        public boolean isAheadOf(long loggedSequence) {
            return getCount(sequence) > getCount(loggedSequence);
        }

        /** Returns whether the log holds a change that this version lacks. */
        public boolean isOutdated(long loggedSequence) {
            return sequence != loggedSequence && !isAheadOf(loggedSequence);
        }
    }

    /** Returns what {@code credential} permits, or null if it is not one of this network. */
    public @Nullable Access authenticate(String credential) {
        byte[] hash = Credentials.hash(credential);
        if (MessageDigest.isEqual(hash, operatorCredentialHash)) {
            return Access.OPERATOR;
        }
        return MessageDigest.isEqual(hash, routerCredentialHash) ? Access.ROUTER : null;
    }

    public String deriveMetricsCredential() {
        return Credentials.deriveMetricsCredential(routerCredentialHash);
    }

    public boolean hasSameCredentials(NetworkSecrets other) {
        return Arrays.equals(routerCredentialHash, other.routerCredentialHash)
                && Arrays.equals(operatorCredentialHash, other.operatorCredentialHash);
    }

    /** Returns the current or next keys whose public signing key is {@code signingKey}. */
    public @Nullable NetworkKeys findKeys(byte[] signingKey) {
        if (Arrays.equals(signingKey, keys.getSigningKey())) {
            return keys;
        }
        return nextKeys != null && Arrays.equals(signingKey, nextKeys.getSigningKey()) ? nextKeys : null;
    }

    /** Returns the index of {@code fingerprint} in {@link #hosts}, or -1. */
    public int findHostPosition(Fingerprint fingerprint) {
        for (int position = 0; position < hosts.size(); position++) {
            if (hosts.get(position).fingerprint().equals(fingerprint)) {
                return position;
            }
        }
        return -1;
    }

    public NetworkSecrets withVersion(Version newVersion) {
        return new NetworkSecrets(
                newVersion, keys, nextKeys, routerCredentialHash, operatorCredentialHash, budgetState, hosts);
    }

    /** Returns these secrets with {@code addedIds} among their requests; the same object if they have them already. */
    public NetworkSecrets withRequestIds(Collection<Long> addedIds) {
        if (version.requestIds().containsAll(addedIds)) {
            return this;
        }
        Set<Long> requestIds = new HashSet<>(version.requestIds());
        requestIds.addAll(addedIds);
        return withVersion(new Version(version.sequence(), version.requestMillis(), Set.copyOf(requestIds)));
    }

    public NetworkSecrets withKeys(NetworkKeys newKeys, @Nullable NetworkKeys newNextKeys) {
        return new NetworkSecrets(
                version, newKeys, newNextKeys, routerCredentialHash, operatorCredentialHash, budgetState, hosts);
    }

    NetworkSecrets withCredentialHashes(byte[] routerHash, byte[] operatorHash) {
        return new NetworkSecrets(version, keys, nextKeys, routerHash, operatorHash, budgetState, hosts);
    }

    public NetworkSecrets withBudgetState(BudgetState state) {
        return new NetworkSecrets(
                version, keys, nextKeys, routerCredentialHash, operatorCredentialHash, state.encode(), hosts);
    }

    /** Returns these secrets with the later budget reset of the two; the same object if they have it already. */
    public NetworkSecrets mergeReset(NetworkSecrets other) {
        if (Arrays.equals(budgetState, other.budgetState)) {
            return this;
        }
        BudgetState state = BudgetState.decode(budgetState);
        BudgetState merged = state.mergeReset(BudgetState.decode(other.budgetState));
        return merged.equals(state) ? this : withBudgetState(merged);
    }

    /** Returns whether {@code updated} has a later budget reset and no other change. */
    public boolean differsOnlyInReset(NetworkSecrets updated) {
        NetworkSecrets merged = mergeReset(updated);
        return !merged.equals(this) && Arrays.equals(Binary.encode(merged::writeTo), Binary.encode(updated::writeTo));
    }

    /** A list of one host becomes the empty list. */
    public NetworkSecrets withHosts(List<HostRecord> newHosts) {
        return new NetworkSecrets(
                version,
                keys,
                nextKeys,
                routerCredentialHash,
                operatorCredentialHash,
                budgetState,
                newHosts.size() > 1 ? List.copyOf(newHosts) : List.of());
    }

    void writeTo(ByteBuf output) {
        output.writeLong(version.sequence()).writeLong(version.requestMillis());
        writeKeys(keys, output);
        Binary.writeOptional(output, nextKeys, NetworkSecrets::writeKeys);
        Binary.writeBytes(output, routerCredentialHash);
        Binary.writeBytes(output, operatorCredentialHash);
        Binary.writeBytes(output, budgetState);
        Binary.writeList(output, hosts, HostRecord::writeTo);
    }

    static NetworkSecrets readFrom(ByteBuf input) {
        return new NetworkSecrets(
                new Version(input.readLong(), input.readLong(), Set.of()),
                readKeys(input),
                Binary.readOptional(input, NetworkSecrets::readKeys),
                Binary.readBytes(input),
                Binary.readBytes(input),
                Binary.readBytes(input),
                Binary.readList(input, HostRecord::readFrom));
    }

    void writeRequestIds(ByteBuf output) {
        Binary.writeList(output, version.requestIds().stream().sorted().toList(), (id, target) -> target.writeLong(id));
    }

    NetworkSecrets readRequestIds(ByteBuf input) {
        return withRequestIds(Binary.readList(input, ByteBuf::readLong));
    }

    static void writeKeys(NetworkKeys keys, ByteBuf output) {
        output.writeBytes(keys.toBytes());
    }

    static NetworkKeys readKeys(ByteBuf input) {
        return NetworkKeys.fromBytes(Binary.readFixed(input, NetworkKeys.LENGTH));
    }
}
