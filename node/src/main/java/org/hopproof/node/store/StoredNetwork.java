package org.hopproof.node.store;

import java.security.MessageDigest;
import java.util.Arrays;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.node.budget.BudgetState;
import org.jspecify.annotations.Nullable;

/**
 * One network's secrets, apart from its commitments.
 *
 * @param nextKeys the keys of a rotation that is not finished
 * @param budgetState the encoded {@link BudgetState}
 * @param initialPolicy committed only if the log has never held a commitment of the network
 * @param isMoveRequested whether the node takes the network over from the host that the directory names
 */
public record StoredNetwork(
        int asn,
        NetworkKeys keys,
        @Nullable NetworkKeys nextKeys,
        byte[] routerCredentialHash,
        byte[] operatorCredentialHash,
        byte[] budgetState,
        @Nullable Policy initialPolicy,
        boolean isMoveRequested) {

    public static StoredNetwork create(
            int asn,
            NetworkKeys keys,
            String routerCredential,
            String operatorCredential,
            @Nullable Policy initialPolicy) {
        return new StoredNetwork(
                asn,
                keys,
                null,
                Credentials.hash(routerCredential),
                Credentials.hash(operatorCredential),
                BudgetState.derive(keys.toBytes()).encode(),
                initialPolicy,
                false);
    }

    /** Returns what {@code credential} permits, or null if it is not one of this network. */
    public @Nullable Access authenticate(String credential) {
        byte[] hash = Credentials.hash(credential);
        if (MessageDigest.isEqual(hash, operatorCredentialHash)) {
            return Access.OPERATOR;
        }
        return MessageDigest.isEqual(hash, routerCredentialHash) ? Access.ROUTER : null;
    }

    /** Returns the current or next keys whose public signing key is {@code signingKey}. */
    public @Nullable NetworkKeys findKeys(byte[] signingKey) {
        if (Arrays.equals(signingKey, keys.getSigningKey())) {
            return keys;
        }
        return nextKeys != null && Arrays.equals(signingKey, nextKeys.getSigningKey()) ? nextKeys : null;
    }
}
