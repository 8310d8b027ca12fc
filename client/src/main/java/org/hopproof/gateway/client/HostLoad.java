package org.hopproof.gateway.client;

/** What a host's heartbeat says of its spare capacity, in ascending order of load. */
public enum HostLoad {
    NORMAL(0),

    /** Its results are over 30 ms behind its requests. */
    BACKLOGGED(2),

    /** It refuses requests as {@code overloaded}. */
    REFUSING(2 | 4);

    /** The bits of a heartbeat's flags. */
    final int flags;

    HostLoad(int flags) {
        this.flags = flags;
    }

    static HostLoad decodeFlags(int heartbeatFlags) {
        int flags = heartbeatFlags & REFUSING.flags;
        return flags == NORMAL.flags ? NORMAL : flags == BACKLOGGED.flags ? BACKLOGGED : REFUSING;
    }
}
