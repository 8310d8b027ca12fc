package org.hopproof.log.head;

import java.io.IOException;

/** A replica's reply that the host should first fetch the blocks or the snapshot that it lacks from {@link #relays}. */
public final class RedirectException extends IOException {
    private static final long serialVersionUID = 1;

    final transient HostRelays relays;

    public RedirectException(HostRelays relays) {
        super("the replica has sent this host to the relays");
        this.relays = relays;
    }
}
