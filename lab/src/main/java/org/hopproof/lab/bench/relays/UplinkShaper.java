package org.hopproof.lab.bench.relays;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;
import org.hopproof.core.BadInputException;
import org.hopproof.net.Address;

/**
 * Gives each relay of a lab an uplink of its own: a FIFO queue in the kernel, with a limited rate, that drops packets when
 * it is full. It changes the loopback interface, so it works only in a new network namespace.
 */
public final class UplinkShaper {
    private static final int QUEUE_MILLIS = 100;

    private UplinkShaper() {}

    /** Brings the loopback interface up, with Ethernet's packet size. */
    public static void prepareNamespace() throws IOException {
        if (!runCommand("ip -oneline link show up").isBlank()) {
            throw new BadInputException(
                    "relay-overload shapes the loopback interface, and needs a new network namespace:"
                            + " run 'unshare --map-root-user --net hopproof bench relay-overload'");
        }
        runCommand("ip link set lo up mtu 1500");
    }

    /** Limits what is sent from each of {@code relays}, until the namespace ends. */
    public static void limitUplinks(List<Address> relays, int megabitsPerSecond) throws IOException {
        runCommand("tc qdisc add dev lo root handle 1: htb");
        for (int index = 0; index < relays.size(); index++) {
            String classId = "1:" + Integer.toHexString(index + 1);
            runCommand("tc class add dev lo parent 1: classid " + classId + " htb quantum 60000 rate "
                    + megabitsPerSecond + "mbit");
            runCommand("tc qdisc add dev lo parent " + classId + " bfifo limit "
                    + 125L * megabitsPerSecond * QUEUE_MILLIS);
            runCommand("tc filter add dev lo parent 1: u32 match ip sport "
                    + relays.get(index).port() + " 0xffff flowid " + classId);
        }
    }

    private static String runCommand(String command) throws IOException {
        Process process = new ProcessBuilder(command.split(" ", -1))
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException("'" + command + "' failed: " + output.strip());
        }
        return output;
    }
}
