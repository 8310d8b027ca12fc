package org.hopproof.cli.routers;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Compares two maps in the form of {@link BorderNetwork#readState}. */
record StateDifference(Map<String, String> actual, Map<String, String> expected) {
    /** Returns the sorted keys whose values differ. */
    List<String> listKeys() {
        return Stream.concat(actual.keySet().stream(), expected.keySet().stream())
                .distinct()
                .sorted()
                .filter(key -> !Objects.equals(actual.get(key), expected.get(key)))
                .toList();
    }

    @Override
    public String toString() {
        List<String> differences = listKeys().stream()
                .map(key -> key + ": " + actual.get(key) + ", expected " + expected.get(key))
                .toList();
        return differences.size() + " differences " + differences;
    }
}
