package org.hopproof.relay.datagram;

/**
 * The plaintext of a datagram, all big-endian. A <i>block</i> is a list of whole frames, which travels as fragments in
 * consecutive datagrams. After the header, a datagram has a fragment, the XOR of the fragments of a group, or nothing.
 */
final class Datagrams {
    /** Fits the smallest MTU of IPv6, so that no router fragments or drops it. */
    static final int MAX_WIRE_LENGTH = 1232;

    /** The highest sequence number that the sender has received (64 bits), or 0. */
    static final int ACKNOWLEDGED = 0;

    /** The number of datagrams that the sender has received (64 bits). */
    static final int RECEIVED_COUNT = 8;

    /** In a parity datagram, the number of datagrams directly before it that it covers (8 bits). Otherwise 0. */
    static final int GROUP_SIZE = 16;

    static final int HEADER_LENGTH = 17;
    static final int FRAGMENT_LENGTH = HEADER_LENGTH;
    static final int FRAGMENT_INDEX = FRAGMENT_LENGTH + Short.BYTES;
    static final int FRAGMENT_COUNT = FRAGMENT_INDEX + 1;
    static final int FRAGMENT = FRAGMENT_COUNT + 1;
    static final int MAX_LENGTH = MAX_WIRE_LENGTH - DatagramCipher.OVERHEAD_LENGTH;
    static final int MAX_FRAGMENT_LENGTH = MAX_LENGTH - FRAGMENT;

    private Datagrams() {}

    static boolean hasFragment(byte[] datagram) {
        return datagram[GROUP_SIZE] == 0 && datagram.length >= FRAGMENT;
    }

    /** XORs all of {@code datagram} after the header into {@code parity}, which is at least as long. */
    static void addToParity(byte[] parity, byte[] datagram) {
        for (int offset = HEADER_LENGTH; offset < datagram.length; offset++) {
            parity[offset] ^= datagram[offset];
        }
    }
}
