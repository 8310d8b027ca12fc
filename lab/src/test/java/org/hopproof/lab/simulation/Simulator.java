package org.hopproof.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.hopproof.net.Address;
import org.hopproof.net.Clock;

/**
 * Virtual time in steps of one millisecond. A step runs the scheduled actions, delivers the segments that have arrived,
 * and interleaves the tasks of all event loops in a seeded order. Confined to the thread that creates it.
 */
final class Simulator implements Clock {
    private record Action(int dueMillis, long sequence, Runnable body) {}

    private static final long START_WALL_MILLIS = 1_800_000_000_000L;

    /** Lets the time pass for a task that queues itself until a deadline. */
    private static final int MAX_PASS_COUNT = 200;

    final MockTicker ticker = Ticker.newMockTicker();
    final Random random;

    private final Map<Address, SimulatedMachine> machines = new LinkedHashMap<>();
    private final Set<SimulatedChannel> sendingChannels = new LinkedHashSet<>();
    private final PriorityQueue<Action> actions =
            new PriorityQueue<>(Comparator.comparingInt(Action::dueMillis).thenComparingLong(Action::sequence));
    private long actionCount;
    private int nowMillis;

    Simulator(long seed) {
        random = new Random(new SplittableRandom(seed).nextLong());
    }

    /** Returns the machine's address, which exists only in the simulation. */
    Address addMachine(SimulatedMachine machine) {
        Address address = new Address("127.0.0.1", 1 + machines.size());
        machines.put(address, machine);
        return address;
    }

    SimulatedMachine getMachine(Address address) {
        return machines.get(address);
    }

    void addSendingChannel(SimulatedChannel channel) {
        sendingChannels.add(channel);
    }

    void scheduleAction(int delayMillis, Runnable body) {
        actions.add(new Action(nowMillis + delayMillis, actionCount++, body));
    }

    void repeatAction(IntSupplier intervalMillis, Runnable body) {
        scheduleAction(intervalMillis.getAsInt(), () -> {
            body.run();
            repeatAction(intervalMillis, body);
        });
    }

    void advanceTime(int millis) {
        for (int step = 0; step < millis; step++) {
            nowMillis++;
            ticker.advanceMillis(1);
            while (!actions.isEmpty() && actions.element().dueMillis <= nowMillis) {
                actions.remove().body.run();
            }
            for (SimulatedChannel channel : List.copyOf(sendingChannels)) {
                if (channel.deliverSegments(nowMillis)) {
                    sendingChannels.remove(channel);
                }
            }
            runEventLoops();
        }
    }

    void waitUntil(int timeoutMillis, BooleanSupplier condition) {
        for (int millis = 0; !condition.getAsBoolean(); millis++) {
            assertThat(millis).as("milliseconds waited").isLessThan(timeoutMillis);
            advanceTime(1);
        }
    }

    private void runEventLoops() {
        List<SimulatedEventLoop> eventLoops = new ArrayList<>();
        for (SimulatedMachine machine : machines.values()) {
            if (machine.isResponsive()) {
                eventLoops.addAll(machine.getTransport().eventLoops);
            }
        }
        // One draw for each step, so that a different number of tasks shifts no later step's choices.
        Random order = new Random(random.nextLong());
        boolean hasRunTask = true;
        for (int pass = 0; hasRunTask && pass < MAX_PASS_COUNT; pass++) {
            hasRunTask = false;
            Collections.shuffle(eventLoops, order);
            for (SimulatedEventLoop eventLoop : eventLoops) {
                hasRunTask |= eventLoop.runTasks(1 + order.nextInt(8));
            }
        }
    }

    int getNowMillis() {
        return nowMillis;
    }

    @Override
    public long getMonotonicNanos() {
        return ticker.nanoTime();
    }

    @Override
    public long getWallMillis() {
        return START_WALL_MILLIS + TimeUnit.NANOSECONDS.toMillis(ticker.nanoTime());
    }
}
