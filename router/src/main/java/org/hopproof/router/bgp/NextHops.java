package org.hopproof.router.bgp;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.hopproof.formats.bgp.Family;
import org.jspecify.annotations.Nullable;

/** Chooses the next hops of the routes that are returned over one session. Immutable. */
final class NextHops {
    private static final int IPV4_LENGTH = 4;
    private static final int IPV6_LENGTH = 16;

    /** Alias n is fd00:7908::n. The router has a static route from it to the neighbor. */
    private static final long ALIAS_PREFIX = 0xFD00_7908L << 32;

    /** The dummy address of RFC 7600. The shipped FRR configuration sends it for a route without an IPv4 next hop. */
    private static final byte[] IPV4_DUMMY = NetUtil.createByteArrayFromIpAddressString("192.0.0.8");

    /** The shipped FRR configuration sends this address (RFC 6666) for a route without a global next hop. */
    private static final byte[] IPV6_DISCARD = NetUtil.createByteArrayFromIpAddressString("100::");

    private static final int IPV4_MAPPED_PREFIX = 0xFFFF;

    private final InetAddress nodeAddress;
    private final byte[] routerAddress;

    NextHops(InetAddress nodeAddress, InetAddress routerAddress) {
        this.nodeAddress = nodeAddress;
        this.routerAddress = mapToIpv6(routerAddress.getAddress());
    }

    /**
     * Returns the next hop that leads where the received route does, or null if there is none: iBGP does not carry the
     * interface of a link-local address, and a router sends its own address for a next hop that it cannot encode.
     */
    byte @Nullable [] findForwardingNextHop(byte[] received, long alias) {
        if (alias != RouterCommunities.NO_VALUE) {
            return ByteBuffer.allocate(IPV6_LENGTH)
                    .putLong(ALIAS_PREFIX)
                    .putLong(alias)
                    .array();
        }
        byte[] address = received.length > IPV6_LENGTH ? Arrays.copyOf(received, IPV6_LENGTH) : received;
        boolean isLinkLocal = address.length == IPV6_LENGTH && address[0] == (byte) 0xFE && (address[1] & 0xC0) == 0x80;
        return isLinkLocal || isUnspecified(address) || Arrays.equals(mapToIpv6(address), routerAddress)
                ? null
                : address;
    }

    /** Returns whether {@code nextHop} stands for no address, as that of a route which the router originates. */
    static boolean isUnspecified(byte[] nextHop) {
        return Arrays.equals(nextHop, new byte[nextHop.length])
                || Arrays.equals(nextHop, IPV4_DUMMY)
                || Arrays.equals(nextHop, IPV6_DISCARD);
    }

    /** Returns whether {@code nextHop} is an IPv4-mapped IPv6 address, which no kernel route can have as its gateway. */
    static boolean isIpv4Mapped(byte[] nextHop) {
        ByteBuffer address = ByteBuffer.wrap(nextHop);
        return nextHop.length == IPV6_LENGTH && address.getLong() == 0 && address.getInt() == IPV4_MAPPED_PREFIX;
    }

    /** Returns the next hop of a rejection. No packet follows it, but FRR selects only a route whose next hop resolves. */
    byte[] getRejectionNextHop(Family family, byte[] received) {
        byte[] ownAddress = nodeAddress.isLoopbackAddress() ? IPV4_DUMMY : nodeAddress.getAddress();
        if (ownAddress.length == (family == Family.IPV4 ? IPV4_LENGTH : IPV6_LENGTH)) {
            return ownAddress;
        }
        if (family == Family.IPV6 && !nodeAddress.isLoopbackAddress()) {
            // A leaker can choose a global address that does not resolve, since FRR forwards on the link-local one.
            return mapToIpv6(ownAddress);
        }
        byte[] forwarding = findForwardingNextHop(received, RouterCommunities.NO_VALUE);
        if (forwarding != null) {
            return forwarding;
        }
        return family == Family.IPV4 ? ownAddress : mapToIpv6(ownAddress);
    }

    /**
     * Returns the next hop of a second rejection, or null if one is enough. Behind a TCP forwarder to a loopback listener,
     * FRR may lack a route to the dummy address or to the leak's next hop, so it gets a rejection with each.
     */
    byte @Nullable [] findSecondRejectionNextHop(Family family, byte[] received) {
        byte[] forwarding = findForwardingNextHop(received, RouterCommunities.NO_VALUE);
        if (forwarding == null || !nodeAddress.isLoopbackAddress()) {
            return null;
        }
        return family == Family.IPV4 ? forwarding : mapToIpv6(IPV4_DUMMY);
    }

    private static byte[] mapToIpv6(byte[] address) {
        return address.length == IPV4_LENGTH
                ? ByteBuffer.allocate(IPV6_LENGTH)
                        .putLong(0)
                        .putInt(IPV4_MAPPED_PREFIX)
                        .put(address)
                        .array()
                : address;
    }
}
