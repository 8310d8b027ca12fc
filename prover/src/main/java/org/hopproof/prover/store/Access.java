package org.hopproof.prover.store;

/** What a credential permits on its own network. */
public enum Access {
    /** Submit updates and read verdicts. */
    ROUTER,
    /** Also read and change the policy, the budget and the tokens. */
    OPERATOR;

    public boolean includes(Access required) {
        return compareTo(required) >= 0;
    }
}
