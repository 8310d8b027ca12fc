package org.hopproof.prover.store;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Binary;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.budget.BudgetState;
import org.jspecify.annotations.Nullable;

/**
 * All that a host stores about one network, and the unit that it copies to the network's other hosts. The log decides
 * which of the secrets and commitments are current. Immutable.
 *
 * @param pendingSecrets a change that is saved before the log records it
 * @param commitments the current commitment and the one that follows it, as far as they are known, by ascending epoch
 * @param pendingFence the committer's fence under which the pending secrets or commitment were made; a takeover voids
 *     them
 * @param initialPolicy committed only if the log has never held a commitment of the network
 * @param isInitiallySealing whether the first commitment turns sealing on
 * @param isUpgraded whether every host of the network is known to read {@link CommitmentMetadata}
 */
public record StoredNetwork(
        int asn,
        NetworkSecrets secrets,
        @Nullable NetworkSecrets pendingSecrets,
        List<StoredCommitment> commitments,
        int pendingFence,
        CustomerEdits customerEdits,
        @Nullable Policy initialPolicy,
        boolean isInitiallySealing,
        boolean isUpgraded,
        LocalHistory history,
        InSyncSet inSyncSet) {

    /** The encodings, by the release that introduced them. Each extends the one before it. */
    public enum Format {
        RELEASE_0_2,
        RELEASE_0_3,
        RELEASE_0_4
    }

    /** A {@code pendingFence} that the log never holds. */
    public static final int VOID_FENCE = -1;

    // The bits of the byte that ends the encoding of version 0.3.0.
    private static final int UPGRADED_FLAG = 1;
    private static final int EXTENSION_FLAG = 2;

    /** Returns a new network, which seals. */
    public static StoredNetwork create(
            int asn,
            NetworkKeys keys,
            String routerCredential,
            String operatorCredential,
            @Nullable Policy initialPolicy) {
        NetworkSecrets secrets = new NetworkSecrets(
                NetworkSecrets.Version.INITIAL,
                keys,
                null,
                Credentials.hash(routerCredential),
                Credentials.hash(operatorCredential),
                BudgetState.derive(keys.toBytes()).encode(),
                List.of());
        return create(asn, secrets, List.of(), initialPolicy, true);
    }

    static StoredNetwork create(
            int asn,
            NetworkSecrets secrets,
            List<StoredCommitment> commitments,
            @Nullable Policy initialPolicy,
            boolean isNew) {
        return new StoredNetwork(
                asn,
                secrets,
                null,
                commitments,
                0,
                CustomerEdits.NONE,
                initialPolicy,
                isNew,
                isNew,
                LocalHistory.EMPTY,
                InSyncSet.NONE);
    }

    public NetworkKeys keys() {
        return secrets.keys();
    }

    /** Returns all keys that the log may hold, which are several around a rotation. */
    public List<NetworkKeys> listKeys() {
        List<NetworkKeys> keys = new ArrayList<>(List.of(keys()));
        for (NetworkSecrets candidate : pendingSecrets == null ? List.of(secrets) : List.of(secrets, pendingSecrets)) {
            if (candidate.nextKeys() != null) {
                keys.add(candidate.nextKeys());
            }
        }
        keys.addAll(history.retiredKeys());
        return keys;
    }

    public byte[] budgetState() {
        return secrets.budgetState();
    }

    /** Returns the policy of the latest commitment, which the log may not hold, or else the initial one. */
    public @Nullable Policy findLatestPolicy() {
        return commitments.isEmpty() ? initialPolicy : getEditedPolicy(commitments.get(commitments.size() - 1));
    }

    /** Returns the sealing setting of the latest commitment, which the log may not hold, or else the initial one. */
    public boolean isSealingEnabled() {
        return commitments.isEmpty()
                ? isInitiallySealing
                : commitments.get(commitments.size() - 1).metadata().isSealingEnabled();
    }

    /**
     * Returns the initial policy as a commitment of epoch 0, from which the first one is planned. Its seed is derived
     * from the private keys, so that a copy of the store from before the first epoch can plan it again.
     */
    public StoredCommitment createInitialRow(int leafCount) {
        byte[] seed = Sha256.hash(Binary.encode(output -> {
            Binary.writeString(output, "hopproof initial seed 1");
            output.writeBytes(keys().toBytes());
        }));
        return new StoredCommitment(
                Objects.requireNonNull(initialPolicy),
                0,
                leafCount,
                seed,
                new byte[0],
                CommitmentMetadata.NONE.withSealing(isInitiallySealing));
    }

    /** Returns the policy that is in effect while the log holds the root of {@code row}. */
    public Policy getEditedPolicy(StoredCommitment row) {
        return customerEdits.merge(row.metadata().customerEdits()).applyTo(row.policy());
    }

    public StoredNetwork withInitialSealing(boolean isEnabled) {
        return new StoredNetwork(
                asn,
                secrets,
                pendingSecrets,
                commitments,
                pendingFence,
                customerEdits,
                initialPolicy,
                isEnabled,
                isUpgraded,
                history,
                inSyncSet);
    }

    public StoredNetwork withUpgraded(boolean areHostsUpgraded) {
        return new StoredNetwork(
                asn,
                secrets,
                pendingSecrets,
                commitments,
                pendingFence,
                customerEdits,
                initialPolicy,
                isInitiallySealing,
                areHostsUpgraded,
                history,
                inSyncSet);
    }

    public StoredNetwork withSecrets(NetworkSecrets newSecrets, @Nullable NetworkSecrets newPendingSecrets) {
        return new StoredNetwork(
                asn,
                newSecrets,
                newPendingSecrets,
                commitments,
                pendingFence,
                customerEdits,
                initialPolicy,
                isInitiallySealing,
                isUpgraded,
                Arrays.equals(keys().getSigningKey(), newSecrets.keys().getSigningKey())
                        ? history
                        : history.withRetiredKeys(keys()),
                inSyncSet);
    }

    public StoredNetwork withCommitments(List<StoredCommitment> newCommitments) {
        LocalHistory extended = history;
        for (StoredCommitment row : commitments) {
            if (newCommitments.stream().noneMatch(kept -> Arrays.equals(kept.root(), row.root()))) {
                extended = extended.withRoot(row.root());
            }
        }
        return new StoredNetwork(
                asn,
                secrets,
                pendingSecrets,
                newCommitments,
                pendingFence,
                customerEdits,
                initialPolicy,
                isInitiallySealing,
                isUpgraded,
                extended,
                inSyncSet);
    }

    public StoredNetwork withPendingFence(int fence) {
        return new StoredNetwork(
                asn,
                secrets,
                pendingSecrets,
                commitments,
                fence,
                customerEdits,
                initialPolicy,
                isInitiallySealing,
                isUpgraded,
                history,
                inSyncSet);
    }

    public StoredNetwork withCustomerEdits(CustomerEdits edits) {
        return new StoredNetwork(
                asn,
                secrets,
                pendingSecrets,
                commitments,
                pendingFence,
                edits,
                initialPolicy,
                isInitiallySealing,
                isUpgraded,
                history,
                inSyncSet);
    }

    public StoredNetwork withInSyncSet(InSyncSet set) {
        return new StoredNetwork(
                asn,
                secrets,
                pendingSecrets,
                commitments,
                pendingFence,
                customerEdits,
                initialPolicy,
                isInitiallySealing,
                isUpgraded,
                history,
                set);
    }

    public StoredNetwork withMissedSequence(long sequence) {
        return withHistory(history.withMissedSequence(sequence));
    }

    public StoredNetwork withHistory(LocalHistory newHistory) {
        return new StoredNetwork(
                asn,
                secrets,
                pendingSecrets,
                commitments,
                pendingFence,
                customerEdits,
                initialPolicy,
                isInitiallySealing,
                isUpgraded,
                newHistory,
                inSyncSet);
    }

    /** Returns the part that {@code host} may receive: no secrets that omit it from the hosts. Null if that is nothing. */
    public @Nullable StoredNetwork selectForHost(Fingerprint host) {
        if (secrets.findHostPosition(host) < 0) {
            return null;
        }
        return pendingSecrets == null || pendingSecrets.findHostPosition(host) >= 0 ? this : withSecrets(secrets, null);
    }

    /** The encoding in the store and in a backup. Each of them carries the format version. */
    public void writeTo(ByteBuf output) {
        writeTo(output, Format.RELEASE_0_4);
    }

    public void writeTo(ByteBuf output, Format format) {
        boolean isLegacy = format == Format.RELEASE_0_2;
        secrets.writeTo(output.writeInt(asn));
        Binary.writeOptional(output, pendingSecrets, NetworkSecrets::writeTo);
        Binary.writeList(output, commitments, (row, target) -> row.writeTo(target, isLegacy));
        customerEdits.writeTo(output.writeInt(pendingFence));
        Binary.writeOptional(output, initialPolicy, PolicyCodec::writePolicy);
        if (isLegacy) {
            return;
        }
        boolean hasExtension = format == Format.RELEASE_0_4;
        output.writeBoolean(isInitiallySealing)
                .writeByte((isUpgraded ? UPGRADED_FLAG : 0) | (hasExtension ? EXTENSION_FLAG : 0));
        if (hasExtension) {
            secrets.writeRequestIds(output);
            if (pendingSecrets != null) {
                pendingSecrets.writeRequestIds(output);
            }
            commitments.forEach(row -> Binary.writeBytes(output, row.metadata().baseSeed()));
            history.writeTo(output);
            inSyncSet.writeTo(output);
        }
    }

    /** {@code isLegacy} selects {@link Format#RELEASE_0_2}. The later formats identify themselves. */
    public static StoredNetwork readFrom(ByteBuf input, boolean isLegacy) {
        int asn = input.readInt();
        NetworkSecrets secrets = NetworkSecrets.readFrom(input);
        NetworkSecrets pending = Binary.readOptional(input, NetworkSecrets::readFrom);
        List<StoredCommitment> rows = Binary.readList(input, row -> StoredCommitment.readFrom(asn, row, isLegacy));
        int pendingFence = input.readInt();
        CustomerEdits edits = CustomerEdits.readFrom(input);
        Policy initialPolicy = Binary.readOptional(input, policy -> PolicyCodec.readPolicy(asn, policy));
        boolean isInitiallySealing = !isLegacy && input.readBoolean();
        int flags = isLegacy ? 0 : input.readByte();
        LocalHistory history = LocalHistory.EMPTY;
        // Versions before 0.4.0 store no set, but record the fence of each change that they receive.
        InSyncSet inSyncSet = InSyncSet.createEmpty(Math.max(pendingFence, edits.getLatestFence()));
        if ((flags & EXTENSION_FLAG) != 0) {
            secrets = secrets.readRequestIds(input);
            pending = pending == null ? null : pending.readRequestIds(input);
            rows = rows.stream()
                    .map(row -> row.withBaseSeed(Binary.readBytes(input)))
                    .toList();
            history = LocalHistory.readFrom(input);
            inSyncSet = InSyncSet.readFrom(input);
        }
        return new StoredNetwork(
                asn,
                secrets,
                pending,
                rows,
                pendingFence,
                edits,
                initialPolicy,
                isInitiallySealing,
                (flags & UPGRADED_FLAG) != 0,
                history,
                inSyncSet);
    }
}
