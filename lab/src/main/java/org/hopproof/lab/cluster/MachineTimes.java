package org.hopproof.lab.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongBinaryOperator;

/**
 * The time of all cores of one or more machines, other programs included.
 *
 * @param stolenMillis the time that a hypervisor withheld the cores
 * @param sentBytes on the busiest interface but the loopback; a sum would count tunnelled traffic again
 */
public record MachineTimes(
        long userMillis, long kernelMillis, long diskMillis, long idleMillis, long stolenMillis, long sentBytes) {
    private static final int MILLIS_PER_TICK = 10;
    private static final int SENT_BYTES_COLUMN = 9;

    /** Returns this machine's totals since it started. */
    public static MachineTimes read() throws IOException {
        // The columns are cpu, user, nice, system, idle, iowait, irq, softirq and steal.
        String[] ticks = Files.readAllLines(Path.of("/proc/stat")).get(0).split(" +", -1);
        return new MachineTimes(
                parseTicks(ticks[1]) + parseTicks(ticks[2]),
                parseTicks(ticks[3]) + parseTicks(ticks[6]) + parseTicks(ticks[7]),
                parseTicks(ticks[5]),
                parseTicks(ticks[4]),
                parseTicks(ticks[8]),
                Files.readAllLines(Path.of("/proc/net/dev")).stream()
                        .skip(2)
                        .map(line -> line.strip().split("[: ]+", -1))
                        .filter(columns -> !columns[0].equals("lo"))
                        .mapToLong(columns -> Long.parseLong(columns[SENT_BYTES_COLUMN]))
                        .max()
                        .orElse(0));
    }

    /** Returns the milliseconds of a count of clock ticks in /proc. */
    static long parseTicks(String text) {
        return MILLIS_PER_TICK * Long.parseLong(text);
    }

    public long sumMillis() {
        return userMillis + kernelMillis + diskMillis + idleMillis + stolenMillis;
    }

    public MachineTimes add(MachineTimes other) {
        return combine(other, Long::sum);
    }

    public MachineTimes subtract(MachineTimes earlier) {
        return combine(earlier, (value, earlierValue) -> value - earlierValue);
    }

    private MachineTimes combine(MachineTimes other, LongBinaryOperator operator) {
        return new MachineTimes(
                operator.applyAsLong(userMillis, other.userMillis),
                operator.applyAsLong(kernelMillis, other.kernelMillis),
                operator.applyAsLong(diskMillis, other.diskMillis),
                operator.applyAsLong(idleMillis, other.idleMillis),
                operator.applyAsLong(stolenMillis, other.stolenMillis),
                operator.applyAsLong(sentBytes, other.sentBytes));
    }
}
