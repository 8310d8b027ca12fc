package org.hopproof.formats.text;

import org.hopproof.core.Labels;
import org.hopproof.core.policy.Policy;

/** The three neighbor lists of a policy. */
public enum PolicyList {
    PROVIDERS,
    PEERS,
    CUSTOMERS;

    public String getFieldName() {
        return Labels.format(this);
    }

    public int[] getAsns(Policy policy) {
        return switch (this) {
            case PROVIDERS -> policy.providers();
            case PEERS -> policy.peers();
            case CUSTOMERS -> policy.customers();
        };
    }
}
