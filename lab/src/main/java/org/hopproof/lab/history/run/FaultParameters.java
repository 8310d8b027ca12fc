package org.hopproof.lab.history.run;

import java.util.List;
import org.hopproof.core.BadInputException;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.history.FaultKind;
import org.hopproof.lab.history.FaultTimeline;

/** The inputs of one {@link FaultBench} run. Set the fields before the run. Not thread-safe. */
public final class FaultParameters {
    public static final int MIN_NETWORK_COUNT = 100;
    public static final int MAX_RATE = 1_000_000;

    public long seed;
    public int networkCount = 2_000;

    /** Updates per second. */
    public int rate = 60_000;

    /** Each round has one step for each of these, in a seeded order. */
    public List<FaultKind> kinds = List.of(FaultKind.values());

    public int roundCount = 1;

    /** Whether faults of a minority of the log replicas run during the steps. */
    public boolean hasReplicaFaults = true;

    /** Whether the load goes on past the recovery limit after each step, so that deadlines can be checked. */
    public boolean checksDeadlines = true;

    /** {@code hostCount} must be set. */
    public LabOptions lab = new LabOptions();

    void checkValues() {
        checkRange("--networks", networkCount, MIN_NETWORK_COUNT, 100_000);
        checkRange("--rate", rate, 100, MAX_RATE);
        checkRange("--rounds", roundCount, 1, 100);
        checkRange("--hosts", lab.hostCount, 2, Math.min(FaultTimeline.MAX_HOST_COUNT, networkCount / 10));
        checkRange("--log-replicas", lab.replicaCount, 3, 9);
        if (kinds.stream().anyMatch(FaultKind::isRelayFault) && lab.relayCount < 2) {
            throw new BadInputException(
                    "--relays " + lab.relayCount + " is too few for a relay fault; use 2 or more, or set --faults");
        }
    }

    private static void checkRange(String name, int value, int minimum, int maximum) {
        if (value < minimum || value > maximum) {
            throw new BadInputException(name + " " + value + " is outside the range " + minimum + " to " + maximum);
        }
    }
}
