package org.hopproof.lab.cluster;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Free loopback ports for one lab.
 *
 * <p>The ports are outside the kernel's ephemeral range, so no outbound connection takes the port of a killed process. A lab
 * claims whole aligned groups and only when each of their ports is free, so one listening process of another lab
 * protects that lab's group. Until the processes listen, this object keeps the first port of each group bound.
 */
public final class PortBlock implements AutoCloseable {
    private static final Path EPHEMERAL_RANGE_FILE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
    private static final int MIN_PORT = 10_000;
    private static final int END_PORT = 65_536;
    private static final int GROUP_SIZE = 32;
    private static final int MIN_GROUP_COUNT = 32;
    private static final int MAX_ATTEMPTS = 200;

    private final List<ServerSocket> guards = new ArrayList<>();
    private final List<Integer> ports = new ArrayList<>();

    private PortBlock() {}

    public static PortBlock reserve(int portCount) throws IOException {
        PortBlock block = new PortBlock();
        String[] range = Files.readAllLines(EPHEMERAL_RANGE_FILE).get(0).strip().split("\\s+", 2);
        int[] groups = findGroups(Integer.parseInt(range[0]), Integer.parseInt(range[1]));
        for (int failureCount = 0; block.ports.size() < portCount; ) {
            int firstPort = groups[ThreadLocalRandom.current().nextInt(groups.length)];
            if (!block.claimGroup(firstPort) && ++failureCount == MAX_ATTEMPTS) {
                block.close();
                throw new IOException(
                        "found no " + portCount + " free loopback ports outside the range in " + EPHEMERAL_RANGE_FILE);
            }
        }
        return block;
    }

    /** Returns the first port of each group outside the ephemeral range, or of every group if it leaves too few. */
    static int[] findGroups(int firstEphemeralPort, int lastEphemeralPort) {
        int[] groups = IntStream.range(MIN_PORT, END_PORT)
                .filter(port -> port % GROUP_SIZE == 0)
                .toArray();
        int[] outside = IntStream.of(groups)
                .filter(port -> port + GROUP_SIZE <= firstEphemeralPort || port > lastEphemeralPort)
                .toArray();
        return outside.length >= MIN_GROUP_COUNT ? outside : groups;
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
