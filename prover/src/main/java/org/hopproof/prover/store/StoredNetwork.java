package org.hopproof.prover.store;

import io.netty.buffer.ByteBuf;
import java.util.List;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.Binary;
import org.hopproof.log.directory.NetworkKeys;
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
        boolean isUpgraded) {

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
        return new StoredNetwork(asn, secrets, null, commitments, 0, CustomerEdits.NONE, initialPolicy, isNew, isNew);
    }

    public NetworkKeys keys() {
        return secrets.keys();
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
                isUpgraded);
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
                areHostsUpgraded);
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
                isUpgraded);
    }

    public StoredNetwork withCommitments(List<StoredCommitment> newCommitments) {
        return new StoredNetwork(
                asn,
                secrets,
                pendingSecrets,
                newCommitments,
                pendingFence,
                customerEdits,
                initialPolicy,
                isInitiallySealing,
                isUpgraded);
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
                isUpgraded);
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
                isUpgraded);
    }

    /** The encoding in the store, in a backup and between hosts. Each of them carries the format version. */
    public void writeTo(ByteBuf output) {
        writeTo(output, false);
    }

    /** {@code isLegacy} selects the encoding of version 0.2.0, which lacks the metadata and the last two fields. */
    public void writeTo(ByteBuf output, boolean isLegacy) {
        secrets.writeTo(output.writeInt(asn));
        Binary.writeOptional(output, pendingSecrets, NetworkSecrets::writeTo);
        Binary.writeList(output, commitments, (row, target) -> row.writeTo(target, isLegacy));
        customerEdits.writeTo(output.writeInt(pendingFence));
        Binary.writeOptional(output, initialPolicy, PolicyCodec::writePolicy);
        if (!isLegacy) {
            output.writeBoolean(isInitiallySealing).writeBoolean(isUpgraded);
        }
    }

    public static StoredNetwork readFrom(ByteBuf input, boolean isLegacy) {
        int asn = input.readInt();
        return new StoredNetwork(
                asn,
                NetworkSecrets.readFrom(input),
                Binary.readOptional(input, NetworkSecrets::readFrom),
                Binary.readList(input, row -> StoredCommitment.readFrom(asn, row, isLegacy)),
                input.readInt(),
                CustomerEdits.readFrom(input),
                Binary.readOptional(input, policy -> PolicyCodec.readPolicy(asn, policy)),
                !isLegacy && input.readBoolean(),
                !isLegacy && input.readBoolean());
    }
}
