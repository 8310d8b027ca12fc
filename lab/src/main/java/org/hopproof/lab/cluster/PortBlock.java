package org.hopproof.lab.cluster;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Free loopback ports for one lab.
 *
 * <p>The ports are below Linux's ephemeral range, so no outbound connection takes the port of a killed process. A lab
 * claims whole aligned groups and only when each of their ports is free, so one listening process of another lab
 * protects that lab's group. Until the processes listen, this object keeps the first port of each group bound.
 */
public final class PortBlock implements AutoCloseable {
    private static final int FIRST_PORT = 16_384;
    private static final int END_PORT = 32_768;
    private static final int GROUP_SIZE = 32;
    private static final int MAX_ATTEMPTS = 200;

    private final List<ServerSocket> guards = new ArrayList<>();
    private final List<Integer> ports = new ArrayList<>();

    private PortBlock() {}

    public static PortBlock reserve(int portCount) throws IOException {
        PortBlock block = new PortBlock();
        for (int failureCount = 0; block.ports.size() < portCount; ) {
            int group = ThreadLocalRandom.current().nextInt((END_PORT - FIRST_PORT) / GROUP_SIZE);
            if (!block.claimGroup(FIRST_PORT + group * GROUP_SIZE) && ++failureCount == MAX_ATTEMPTS) {
                block.close();
                throw new IOException(
                        "found no " + portCount + " free loopback ports from " + FIRST_PORT + " to " + END_PORT);
            }
        }
        return block;
    }

    /** Returns the next unused port of the block. Not thread-safe. */
    public int takePort() {
        return ports.remove(0);
    }

    private boolean claimGroup(int firstPort) throws IOException {
        ServerSocket guard = null;
        try {
            guard = bindPort(firstPort);
            for (int offset = 1; offset < GROUP_SIZE; offset++) {
                bindPort(firstPort + offset).close();
            }
        } catch (BindException portInUse) {
            if (guard != null) {
                guard.close();
            }
            return false;
        }
        guards.add(guard);
        for (int offset = 1; offset < GROUP_SIZE; offset++) {
            ports.add(firstPort + offset);
        }
        return true;
    }

    private static ServerSocket bindPort(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    }

    @Override
    public void close() throws IOException {
        for (ServerSocket guard : guards) {
            guard.close();
        }
    }
}
