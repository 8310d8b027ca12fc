package org.hopproof.net;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Addresses that a test binds later, or again after a restart. Each JVM has its own loopback address and returns each
 * port once. The ports are below the ephemeral range, so no outbound socket takes one.
 */
public final class TestAddresses {
    private static final int FIRST_LOOPBACK_ADDRESS = 0x7F100000;
    private static final AtomicInteger NEXT_PORT = new AtomicInteger(2000);

    private TestAddresses() {}

    public static Address reserveAddress() throws IOException {
        InetAddress host = InetAddress.getByAddress(ByteBuffer.allocate(Integer.BYTES)
                .putInt(FIRST_LOOPBACK_ADDRESS + (int) ProcessHandle.current().pid())
                .array());
        for (int attempt = 0; ; attempt++) {
            try (ServerSocket socket = new ServerSocket(NEXT_PORT.getAndIncrement(), 1, host)) {
                return new Address(host.getHostAddress(), socket.getLocalPort());
            } catch (BindException portInUse) {
                // A service of this machine listens on all addresses.
                if (attempt == 100) {
                    throw portInUse;
                }
            }
        }
    }
}
