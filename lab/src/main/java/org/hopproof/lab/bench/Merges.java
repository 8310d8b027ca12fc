package org.hopproof.lab.bench;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.hopproof.core.BadInputException;

/** Combines the parts of two workers' reports. */
final class Merges {
    private Merges() {}

    static <K, V> Map<K, V> mergeMaps(Map<K, V> first, Map<K, V> second, BinaryOperator<V> merger) {
        Map<K, V> merged = new LinkedHashMap<>(first);
        second.forEach((key, value) -> merged.merge(key, value, merger));
        return merged;
    }

    /** Merges by index. The names in the shorter list must be the first of the longer, whose rest is kept. */
    static <T> List<T> mergeLists(List<T> first, List<T> second, Function<T, String> namer, BinaryOperator<T> merger) {
        List<T> merged = new ArrayList<>(first.size() >= second.size() ? first : second);
        for (int index = 0; index < Math.min(first.size(), second.size()); index++) {
            String firstName = namer.apply(first.get(index));
            String secondName = namer.apply(second.get(index));
            if (!firstName.equals(secondName)) {
                throw new BadInputException("the reports are of different runs: " + firstName + " and " + secondName);
            }
            merged.set(index, merger.apply(first.get(index), second.get(index)));
        }
        return merged;
    }
}
