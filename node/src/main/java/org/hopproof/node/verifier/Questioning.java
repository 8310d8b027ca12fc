package org.hopproof.node.verifier;

/** Which ends of an unproven hop a verifier asks in the first round. See journal/questioning.md. */
public enum Questioning {
    /** {@link #CUSTOMER_FIRST} while two round trips to every host fit the deadline, otherwise {@link #BOTH_ENDS}. */
    ADAPTIVE,

    /** Only the likely customer; a wrong guess costs a second round trip. */
    CUSTOMER_FIRST,

    /** One round trip always, for more questions, most of them to hubs. */
    BOTH_ENDS
}
