package org.hopproof.lab.bench;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;

/** Combines the parts of two workers' reports. */
final class Merges {
    private Merges() {}

    static Map<String, Long> mergeMaps(Map<String, Long> first, Map<String, Long> second, BinaryOperator<Long> merger) {
        Map<String, Long> merged = new LinkedHashMap<>(first);
        second.forEach((key, value) -> merged.merge(key, value, merger));
        return merged;
    }

    /** Merges by index; both lists must hold the same names in the same order. */
    static <T> List<T> mergeLists(List<T> first, List<T> second, Function<T, String> namer, BinaryOperator<T> merger) {
        List<String> firstNames = first.stream().map(namer).toList();
        List<String> secondNames = second.stream().map(namer).toList();
        if (!firstNames.equals(secondNames)) {
            throw new BadInputException("the reports are of different runs: " + firstNames + " and " + secondNames);
        }
        return IntStream.range(0, first.size())
                .mapToObj(index -> merger.apply(first.get(index), second.get(index)))
                .toList();
    }
}
