package org.hopproof.lab.bench;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.hopproof.core.BadInputException;
import org.hopproof.lab.topology.UpdatePlan;
import org.jspecify.annotations.Nullable;

/** What a benchmark runs. Set the fields before passing it to {@link Bench}. Not thread-safe. */
public final class BenchParameters {
    private static final double MAX_DURATION_SECONDS = 3_600;

    public final Scenario scenario;

    /** The size of the generated topology. A worker uses the topology of its cluster instead. */
    public int networkCount = Scenario.FULL_NETWORK_COUNT;

    /** An as-rel file that replaces the generated topology. */
    public @Nullable Path topologyFile;

    public long seed;

    /** Offered rates per second, one phase for each. If empty, the scenario's default, scaled to the topology. */
    public List<Integer> rates = List.of();

    /** If empty, the scenario's default. */
    public List<String> variants = List.of();

    /** The length of each phase; 0 is the scenario's default. */
    public double durationSeconds;

    /** The number of routers that reset, flood or hold watched routes; 0 chooses it from the load. */
    public int routerCount;

    /** The number of host processes; 0 chooses it from the topology and the machine. */
    public int hostCount;

    public int replicaCount = 3;

    /** The further hosts of each network; null is 1 in the scenarios that are about standbys, and 0 in the others. */
    public @Nullable Integer standbyCount;

    /** The number of relay processes; null is the default of a lab. */
    public @Nullable Integer relayCount;

    /** What each relay can send in {@link Scenario#RELAY_OVERLOAD}. */
    public int relayMegabitsPerSecond = 200;

    /** Extra options for the JVM of every host and log replica. */
    public List<String> jvmOptions = List.of();

    /** The threads of the load generator; 0 chooses the number from the machine. */
    public int loadThreadCount;

    public boolean hasLinkTokens = true;

    public LoadCondition condition = LoadCondition.DEFAULT;

    /** Whether the hosts are on five continents. A lab adds their round trips; in a deployment, the network has them. */
    public boolean spansContinents;

    /** The length of the warm-up on unmeasured verifiers before each phase. With 0, the hosts get no such traffic. */
    public double warmUpSeconds;

    /** Updates that fall due within this time are sent together. */
    public double sendIntervalMillis = 1;

    /** In a distributed run, the time between the previous phase and each phase's warm-up. */
    public double gapSeconds = 8;

    /** The processes that fail during each phase. */
    final List<PlannedFault> faults = new ArrayList<>();

    /** Receives one line for each step. */
    public Consumer<String> progress = line -> {};

    public BenchParameters(Scenario scenario) {
        this.scenario = scenario;
    }

    public void addFaults(PlannedFault.Type type, List<String> processNames) {
        processNames.forEach(name -> faults.add(new PlannedFault(type, name)));
    }

    /** Replaces the name in each fault by the processes that {@code selector} returns for it. */
    public void expandFaults(Function<String, List<String>> selector) {
        List<PlannedFault> named = List.copyOf(faults);
        faults.clear();
        named.forEach(fault -> addFaults(fault.type(), selector.apply(fault.processName())));
    }

    /**
     * @param generatorCount the load generators that share each phase
     * @throws BadInputException if a field is out of range
     */
    void validate(int generatorCount) {
        checkRange("duration", durationSeconds, MAX_DURATION_SECONDS);
        checkRange("warm-up", warmUpSeconds, 60);
        checkRange("send-interval", sendIntervalMillis, 100);
        checkRange("gap", gapSeconds, MAX_DURATION_SECONDS);
        checkRange("routers", routerCount, 1_000_000);
        if (relayMegabitsPerSecond < 1) {
            throw new BadInputException("relay-mbits " + relayMegabitsPerSecond + " is not positive");
        }
        checkRange("load-threads", loadThreadCount, 256);
        int loadFactor = scenario == Scenario.OVERLOAD ? ResetScenarios.OVERLOAD_FACTOR : 1;
        for (int rate : rates) {
            if (rate < 1) {
                throw new BadInputException("rate " + rate + " is not positive");
            }
            double updateCount = rate * getDurationSeconds() * loadFactor / generatorCount;
            if (scenario != Scenario.SINGLE_RESET && updateCount > UpdatePlan.MAX_SIZE) {
                throw new BadInputException("rate " + rate + " for " + getDurationSeconds() + " s exceeds the limit of "
                        + UpdatePlan.MAX_SIZE + " updates in one phase");
            }
        }
        for (String variant : variants) {
            if (!scenario.getVariants().contains(variant)) {
                throw new BadInputException("variant '" + variant + "' is unknown; " + scenario.getName() + " has "
                        + (scenario.getVariants().isEmpty() ? "none" : String.join(", ", scenario.getVariants())));
            }
        }
        if (scenario == Scenario.HUB_CHANGE && !faults.isEmpty()) {
            throw new BadInputException(
                    "hub-change cannot run with a fault of " + faults.get(0).processName());
        }
        if ((scenario == Scenario.HUB_CHANGE || scenario == Scenario.TRANSIT_FAILURE)
                && condition == LoadCondition.STRIPPED) {
            throw new BadInputException(scenario.getName() + " cannot run in the condition " + condition);
        }
        if (scenario == Scenario.TRANSIT_FAILURE && durationSeconds > 0) {
            throw new BadInputException("transit-failure takes no duration; the tables and the rate determine it");
        }
        if (scenario == Scenario.RESET_FAILURE && hostCount > 0 && hostCount < 3) {
            throw new BadInputException(
                    "hosts " + hostCount + " is too few; reset-failure loses 2 and needs 3 or more");
        }
    }

    private static void checkRange(String name, double value, double maxValue) {
        if (!(value >= 0 && value <= maxValue)) {
            throw new BadInputException(name + " " + value + " is outside the range 0 to " + (long) maxValue);
        }
    }

    /** Returns whether every answer that the load needs is sealed, and its token attached. */
    boolean expectsSealedAnswers() {
        return hasLinkTokens && condition == LoadCondition.DEFAULT;
    }

    /** Returns what differs from the default condition in one site, as words that each follow a space. */
    String describeCondition() {
        return (condition == LoadCondition.DEFAULT ? "" : " " + condition)
                + (spansContinents ? " five-continents" : "");
    }

    int countCases() {
        return Math.max(1, getVariants().size()) * Math.max(1, rates.size());
    }

    double getDurationSeconds() {
        return durationSeconds > 0 ? durationSeconds : scenario.getDefaultDurationSeconds();
    }

    List<String> getVariants() {
        return variants.isEmpty() ? scenario.getDefaultVariants() : variants;
    }
}
