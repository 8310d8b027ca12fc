package org.hopproof.router.session;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.hopproof.core.BadInputException;
import org.jspecify.annotations.Nullable;

/** Who may connect to a listener: its {@code routers}, and the TCP-MD5 {@code passwords} (RFC 2385) of some. Immutable. */
public final class RouterAccess {
    /** The limit of Linux. */
    private static final int MAX_PASSWORD_BYTES = 80;

    final RouterAddresses routers;
    private final Map<InetAddress, String> passwords = new HashMap<>();

    /** Throws {@link BadInputException} for the first unusable value. Its message never has a password. */
    public RouterAccess(@Nullable List<String> routers, Map<String, String> passwordsByAddress) {
        this.routers = RouterAddresses.parse(routers);
        passwordsByAddress.forEach(this::addPassword);
    }

    private void addPassword(String key, @Nullable String password) {
        InetAddress address = NetUtil.createInetAddressFromIpAddressString(key);
        if (address == null) {
            throw new BadInputException("passwords: a key is not an IP address; each router needs its own entry");
        }
        if (!routers.contains(address)) {
            throw new BadInputException("passwords: " + key + " is not in routers");
        }
        int length = password == null ? 0 : password.getBytes(StandardCharsets.UTF_8).length;
        if (password == null || length < 1 || length > MAX_PASSWORD_BYTES) {
            throw new BadInputException("passwords: the password of " + key + " has " + length
                    + " bytes; expected 1 to " + MAX_PASSWORD_BYTES);
        }
        if (passwords.put(address, password) != null) {
            throw new BadInputException("passwords: " + NetUtil.toAddressString(address) + " occurs twice");
        }
    }

    Map<InetAddress, byte[]> encodePasswords() {
        Map<InetAddress, byte[]> keys = new HashMap<>();
        passwords.forEach((address, password) -> keys.put(address, password.getBytes(StandardCharsets.UTF_8)));
        return keys;
    }

    /** Returns whether a connection from {@code address} that {@code earlier} has admitted may continue. */
    boolean keepsConnection(InetAddress address, RouterAccess earlier) {
        return routers.contains(address) && Objects.equals(passwords.get(address), earlier.passwords.get(address));
    }
}
