package org.hopproof.router.session;

import io.netty.util.NetUtil;
import java.math.BigInteger;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.hopproof.core.BadInputException;
import org.jspecify.annotations.Nullable;

/** The addresses and subnets in a listener's {@code routers}. Immutable. */
public final class RouterAddresses {
    private record Subnet(int addressLength, int hostBitCount, BigInteger networkBits) {
        boolean contains(byte[] address) {
            return address.length == addressLength
                    && new BigInteger(1, address).shiftRight(hostBitCount).equals(networkBits);
        }
    }

    private final Set<InetAddress> addresses = new LinkedHashSet<>();
    private final List<Subnet> subnets = new ArrayList<>();

    private RouterAddresses() {}

    /** Throws {@link BadInputException} if {@code routers} is empty, or has neither an address nor a subnet. */
    public static RouterAddresses parse(@Nullable List<String> routers) {
        if (routers == null || routers.isEmpty()) {
            throw new BadInputException("routers is missing; expected the IP addresses or subnets that may connect");
        }
        RouterAddresses parsed = new RouterAddresses();
        routers.forEach(router -> parsed.addEntry(String.valueOf(router)));
        return parsed;
    }

    private void addEntry(String entry) {
        String[] parts = entry.split("/", 2);
        InetAddress address = NetUtil.createInetAddressFromIpAddressString(parts[0]);
        if (address == null) {
            throw new BadInputException("routers: '" + entry + "' is not an IP address or a subnet");
        }
        int bitCount = Byte.SIZE * address.getAddress().length;
        if (parts.length == 2 && (!parts[1].matches("\\d{1,3}") || Integer.parseInt(parts[1]) > bitCount)) {
            throw new BadInputException("routers: the length of '" + entry + "' is outside the range 0 to " + bitCount);
        }
        int hostBitCount = parts.length == 1 ? 0 : bitCount - Integer.parseInt(parts[1]);
        BigInteger bits = new BigInteger(1, address.getAddress());
        if (bits.signum() != 0 && bits.getLowestSetBit() < hostBitCount) {
            throw new BadInputException("routers: '" + entry + "' has host bits; write " + parts[0]
                    + " for that router alone, or the subnet's first address");
        }
        if (hostBitCount == 0) {
            addresses.add(address);
        } else {
            subnets.add(new Subnet(address.getAddress().length, hostBitCount, bits.shiftRight(hostBitCount)));
        }
    }

    /** Returns the addresses that are listed singly, in their order. */
    public Set<InetAddress> getSingleAddresses() {
        return Collections.unmodifiableSet(addresses);
    }

    public boolean contains(InetAddress address) {
        return addresses.contains(address)
                || subnets.stream().anyMatch(subnet -> subnet.contains(address.getAddress()));
    }
}
