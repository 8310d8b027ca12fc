package org.hopproof.core.policy;

/** What another network is to the owner of a policy. Under mutual transit it is a {@link #PROVIDER}. */
public enum Relation {
    NONE,
    PROVIDER,
    PEER,
    CUSTOMER
}
