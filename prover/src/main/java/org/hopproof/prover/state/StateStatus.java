package org.hopproof.prover.state;

/** What a host knows of a network's record, as of its last sync. It answers questions only while {@link #READY}. */
public enum StateStatus {
    STARTING("the node is starting or waiting for the log; try again"),
    READY("the node serves the network"),
    NO_POLICY("no policy is committed; run 'hopproof policy set'"),
    NOT_ADMITTED("the directory does not list this network as a member; send its admission request to the federation"
            + " operator"),
    ACCESS_DENIED(
            "the log refuses this host, so its networks are not admitted yet, were revoked, or no longer list it"),
    NO_RECORD("the log has no record of this network, and this host cannot create it"),
    REMOVED(
            "the network's record does not list this host; to run it here, stop the node and repeat an interrupted 'hopproof move', or run 'hopproof restore' with the recovery key"),
    CONFLICT("the log has lost a change that this host has, and has accepted another since; compare the two with"
            + " 'hopproof conflict show', and keep one with 'hopproof conflict resolve'"),
    UNREADABLE(
            "this host cannot read the log's record; if no other host can, run 'hopproof conflict resolve --keep host'"),
    NEWER_FORMAT("a later version of hopproof has written the network's record; upgrade this host"),
    COMMITMENT_LOST("the directory has a later epoch than any record that this host knows, as after a forced recovery;"
            + " start the network's other hosts, or run 'hopproof policy set' with the current policy"),
    KEYS_LOST("the directory holds other keys than the network's record; have the network revoked, and admitted with"
            + " this host's admission.json and --allow-replaced-keys");

    private final String description;

    StateStatus(String description) {
        this.description = description;
    }

    /** Returns the cause and the remedy. */
    public String getDescription() {
        return description;
    }
}
