package org.hopproof.node.store;

import org.hopproof.core.policy.Policy;

/** All that is needed, with the directory, to rebuild one tree. The log decides whether it is current. */
public record StoredCommitment(Policy policy, int epoch, int leafCount, byte[] seed, byte[] root) {
    public StoredCommitment withPolicy(Policy newPolicy) {
        return new StoredCommitment(newPolicy, epoch, leafCount, seed, root);
    }
}
