package org.hopproof.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.hopproof.lab.bench.MachineUsage.ProcessUsage;
import org.hopproof.lab.cluster.Counter;
import org.hopproof.lab.cluster.LoopTime;
import org.hopproof.lab.cluster.LoopTimes;
import org.hopproof.lab.cluster.MachineTimes;
import org.hopproof.lab.cluster.ProcessKind;
import org.junit.jupiter.api.Test;

class TimeTableTest {
    private final Map<String, HostLoad> loads = new HashMap<>();
    private final List<MachineUsage> machines = new ArrayList<>();

    private void addHost(long finishMillis, long updateCount, long stolenMillis, boolean hasFailed) {
        String name = "host-" + loads.size();
        loads.put(name, new HostLoad(updateCount, 0, finishMillis, hasFailed));
        LoopTimes loops = new LoopTimes(2, Map.of(LoopTime.COMPUTING, 500L, LoopTime.ANSWER_WAIT, 300L));
        machines.add(new MachineUsage(
                2,
                new MachineTimes(500, 100, 0, 1_400 - stolenMillis, stolenMillis, 0),
                List.of(new ProcessUsage(name, ProcessKind.HOST, loops, 0))));
    }

    private TimeTable createTable(double relayMegabits) {
        ResourceUsage usage = new ResourceUsage(
                1_000,
                Map.of(Counter.SENT_QUESTIONS, 4_000_000L),
                Map.of(),
                Map.of(),
                Map.of(),
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0);
        return TimeTable.of(
                new PhaseReport(
                        "phase",
                        List.of(),
                        List.of(),
                        usage,
                        0,
                        List.of(),
                        Map.of(),
                        Map.of(),
                        Map.of(),
                        Map.of(),
                        new byte[0],
                        900,
                        loads,
                        machines),
                relayMegabits);
    }

    @Test
    void tableHasTheLimitsTheTailItsCausesAndTheShares() {
        for (int index = 1; index <= 36; index++) {
            addHost(900 + index, 100, 0, false);
        }
        addHost(970, 100, 600, false);
        addHost(980, 200, 0, false);
        addHost(990, 100, 0, true);
        addHost(1_000, 100, 0, false);
        machines.add(new MachineUsage(
                3,
                new MachineTimes(1, 1, 0, 2, 0, 50_000_000),
                List.of(new ProcessUsage("relay-0", ProcessKind.RELAY, LoopTimes.NONE, 0))));

        TimeTable table = createTable(1_000);

        assertThat(table.processorLimitMs()).isEqualTo(100);
        assertThat(table.bandwidthLimitMs()).isEqualTo(400);
        assertThat(table.finishedMs()).containsExactly(entry("half", 920L), entry("90%", 936L), entry("last", 1_000L));
        assertThat(table.lastHosts())
                .containsOnly(
                        entry("less CPU time", 1L),
                        entry("more updates", 1L),
                        entry("a fault", 1L),
                        entry("no cause of its own", 1L));
        assertThat(table.loops().get("host"))
                .contains(entry("computing", 25.0), entry("answer_wait", 15.0), entry("work_wait", 60.0));
        assertThat(table.machines().get("relay")).contains(entry("kernel", 25.0), entry("idle", 50.0));
    }

    @Test
    void phaseWithoutLoadHasNoTailAndAnUnknownRateNoBandwidthLimit() {
        TimeTable table = createTable(0);

        assertThat(table.finishedMs()).isEmpty();
        assertThat(table.bandwidthLimitMs()).isNull();
    }
}
