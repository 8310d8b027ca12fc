package org.hopproof.formats.bgp;

import org.jspecify.annotations.Nullable;

/** The supported address families, IPv4 and IPv6 unicast. A set of families is the sum of their masks. */
public enum Family {
    IPV4(1, 4, 32),
    IPV6(2, 6, 128);

    public static final int UNICAST_SAFI = 1;
    public static final int ALL_MASK = 3;

    public final int afi;
    public final int ipVersion;
    public final int addressBitCount;

    Family(int afi, int ipVersion, int addressBitCount) {
        this.afi = afi;
        this.ipVersion = ipVersion;
        this.addressBitCount = addressBitCount;
    }

    /** Returns null for every other family, such as multicast or VPN. */
    public static @Nullable Family find(int afi, int safi) {
        if (safi != UNICAST_SAFI) {
            return null;
        }
        return afi == IPV4.afi ? IPV4 : afi == IPV6.afi ? IPV6 : null;
    }

    public static Family ofIpVersion(int ipVersion) {
        return ipVersion == IPV4.ipVersion ? IPV4 : IPV6;
    }

    public int getMask() {
        return 1 << ordinal();
    }

    public boolean isIn(int familySet) {
        return (familySet & getMask()) != 0;
    }
}
