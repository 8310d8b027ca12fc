package org.hopproof.lab.cluster;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The five sites of a worldwide federation, with their shares of the machines and the round trips between them. */
public enum Continent {
    EUROPE(8),
    NORTH_AMERICA(5),
    ASIA(4),
    SOUTH_AMERICA(2),
    OCEANIA(1);

    /** The smallest number of machines that has the exact shares. */
    public static final int TOTAL_WEIGHT = 20;

    private static final int[][] ROUND_TRIP_MILLIS = {
        {0, 90, 160, 200, 250},
        {90, 0, 220, 120, 200},
        {160, 220, 0, 320, 95},
        {200, 120, 320, 0, 310},
        {250, 200, 95, 310, 0}
    };

    private final int weight;

    Continent(int weight) {
        this.weight = weight;
    }

    public int getRoundTripMillis(Continent other) {
        return ROUND_TRIP_MILLIS[ordinal()][other.ordinal()];
    }

    /** Returns the continents of {@code count} processes. The first five differ, and the rest follow the shares. */
    public static List<Continent> distribute(int count) {
        List<Continent> assigned = new ArrayList<>();
        int[] counts = new int[values().length];
        while (assigned.size() < count) {
            Continent next = Stream.of(values())
                    .min(Comparator.comparingDouble(
                            continent -> (double) counts[continent.ordinal()] / continent.weight))
                    .orElseThrow();
            counts[next.ordinal()]++;
            assigned.add(next);
        }
        return assigned;
    }
}
