package org.hopproof.net;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.net.URI;
import org.hopproof.core.BadInputException;

/** A TCP endpoint, written {@code host:port} or {@code [ipv6]:port}. */
public record Address(String host, int port) {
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

    /** Resolves the host name, which may block. */
    public InetSocketAddress resolve() {
        return new InetSocketAddress(host, port);
    }

    @JsonValue
    @Override
    public String toString() {
        return NetUtil.toSocketAddressString(host, port);
    }
}
