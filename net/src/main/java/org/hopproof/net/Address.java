package org.hopproof.net;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.channels.DatagramChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.List;
import java.util.function.Predicate;
import org.hopproof.core.BadInputException;

/** A TCP endpoint, written {@code host:port} or {@code [ipv6]:port}. */
public record Address(String host, int port) {
    private static final int DISCARD_PORT = 9;

    public static Address of(InetSocketAddress address) {
        return new Address(address.getHostString(), address.getPort());
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static Address parse(String text) {
        String message = "address '" + text + "' is not host:port with a port from 0 to 65535"
                + (text.indexOf(':') != text.lastIndexOf(':') && !text.contains("[")
                        ? "; put an IPv6 address in brackets"
                        : "");
        try {
            URI uri = URI.create("tcp://" + text.strip());
            if (uri.getHost() == null
                    || uri.getPort() < 0
                    || uri.getPort() > 0xFFFF
                    || !uri.getPath().isEmpty()) {
                throw new BadInputException(message);
            }
            return new Address(uri.getHost().replaceAll("[\\[\\]]", ""), uri.getPort());
        } catch (IllegalArgumentException e) {
            throw new BadInputException(message, e);
        }
    }

    /** Resolves the host name, which may block. The result of a failed lookup is an unresolved address. */
    public InetSocketAddress resolve() {
        try {
            return new InetSocketAddress(
                    selectAddress(List.of(InetAddress.getAllByName(host)), Address::hasRoute), port);
        } catch (UnknownHostException e) {
            return InetSocketAddress.createUnresolved(host, port);
        }
    }

    /** Returns the first of {@code addresses} with a route, or else the first. Java lists IPv4 first, even on an IPv6-only machine. */
    static InetAddress selectAddress(List<InetAddress> addresses, Predicate<InetAddress> hasRoute) {
        InetAddress first = addresses.get(0);
        return addresses.size() == 1
                ? first
                : addresses.stream().filter(hasRoute).findFirst().orElse(first);
    }

    /** Connecting a UDP socket looks the route up and sends nothing. */
    static boolean hasRoute(InetAddress address) {
        try (DatagramChannel socket = DatagramChannel.open()) {
            socket.connect(new InetSocketAddress(address, DISCARD_PORT));
            return true;
        } catch (IOException | UnsupportedAddressTypeException e) {
            return false;
        }
    }

    @JsonValue
    @Override
    public String toString() {
        return NetUtil.toSocketAddressString(host, port);
    }
}
