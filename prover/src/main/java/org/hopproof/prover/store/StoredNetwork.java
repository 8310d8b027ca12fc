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
 */
public record StoredNetwork(
        int asn,
        NetworkSecrets secrets,
        @Nullable NetworkSecrets pendingSecrets,
        List<StoredCommitment> commitments,
        int pendingFence,
        CustomerEdits customerEdits,
        @Nullable Policy initialPolicy) {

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
        return create(asn, secrets, List.of(), initialPolicy);
    }

    static StoredNetwork create(
            int asn, NetworkSecrets secrets, List<StoredCommitment> commitments, @Nullable Policy initialPolicy) {
        return new StoredNetwork(asn, secrets, null, commitments, 0, CustomerEdits.NONE, initialPolicy);
    }

    public NetworkKeys keys() {
        return secrets.keys();
    }

    public byte[] budgetState() {
        return secrets.budgetState();
    }

    /** Returns the policy of the latest commitment, which the log may not hold, or else the initial one. */
    public @Nullable Policy findLatestPolicy() {
        return commitments.isEmpty()
                ? initialPolicy
                : customerEdits.applyTo(commitments.get(commitments.size() - 1).policy());
    }

    public StoredNetwork withSecrets(NetworkSecrets newSecrets, @Nullable NetworkSecrets newPendingSecrets) {
        return new StoredNetwork(
                asn, newSecrets, newPendingSecrets, commitments, pendingFence, customerEdits, initialPolicy);
    }

    public StoredNetwork withCommitments(List<StoredCommitment> newCommitments) {
        return new StoredNetwork(
                asn, secrets, pendingSecrets, newCommitments, pendingFence, customerEdits, initialPolicy);
    }

    public StoredNetwork withPendingFence(int fence) {
        return new StoredNetwork(asn, secrets, pendingSecrets, commitments, fence, customerEdits, initialPolicy);
    }

    public StoredNetwork withCustomerEdits(CustomerEdits edits) {
        return new StoredNetwork(asn, secrets, pendingSecrets, commitments, pendingFence, edits, initialPolicy);
    }

    /** The encoding in the store, in a backup and between hosts. Each of them carries the format version. */
    public void writeTo(ByteBuf output) {
        secrets.writeTo(output.writeInt(asn));
        Binary.writeOptional(output, pendingSecrets, NetworkSecrets::writeTo);
        Binary.writeList(output, commitments, StoredCommitment::writeTo);
        customerEdits.writeTo(output.writeInt(pendingFence));
        Binary.writeOptional(output, initialPolicy, PolicyCodec::writePolicy);
    }

    public static StoredNetwork readFrom(ByteBuf input) {
        int asn = input.readInt();
        return new StoredNetwork(
                asn,
                NetworkSecrets.readFrom(input),
                Binary.readOptional(input, NetworkSecrets::readFrom),
                Binary.readList(input, row -> StoredCommitment.readFrom(asn, row)),
                input.readInt(),
                CustomerEdits.readFrom(input),
                Binary.readOptional(input, policy -> PolicyCodec.readPolicy(asn, policy)));
    }
}
