package org.hopproof.router.bmp;

/** The constants of BMP version 3 (RFC 7854, with RFC 8671 and RFC 9069). */
public final class BmpFormat {
    public static final int VERSION = 3;
    public static final int HEADER_LENGTH = 6;
    public static final int PEER_HEADER_LENGTH = 42;
    public static final int MAX_MESSAGE_LENGTH = 1 << 20;

    public static final int ROUTE_MONITORING = 0;
    public static final int PEER_DOWN = 2;
    public static final int PEER_UP = 3;
    public static final int INITIATION = 4;
    public static final int TERMINATION = 5;
    public static final int ROUTE_MIRRORING = 6;

    /** The type of a peer outside any VRF. */
    public static final int GLOBAL_PEER = 0;

    /** The peer type that stands for the router's own selected routes. Its flags have other meanings. */
    public static final int LOC_RIB_PEER = 3;

    public static final int POST_POLICY_FLAG = 0x40;
    public static final int TWO_BYTE_ASN_FLAG = 0x20;
    public static final int ADJ_RIB_OUT_FLAG = 0x10;

    private BmpFormat() {}
}
