package org.hopproof.lab.history;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;

/** Counts violations, and keeps the first few of each promise. Not thread-safe. */
final class Violations {
    private static final int MAX_EXAMPLE_COUNT = 8;

    private final Map<Promise, Long> counts = new EnumMap<>(Promise.class);
    /** By the class of the description, which differs for each check, so that no frequent kind hides another. */
    private final Map<Class<?>, Long> kindCounts = new HashMap<>();

    private final List<String> examples = new ArrayList<>();

    void addViolation(Promise promise, int timeMillis, Supplier<String> description) {
        long promiseCount = counts.merge(promise, 1L, Long::sum);
        if (kindCounts.merge(description.getClass(), 1L, Long::sum) == 1 || promiseCount <= MAX_EXAMPLE_COUNT) {
            examples.add(String.format(Locale.ROOT, "%s at %.3f s: %s", promise, timeMillis / 1e3, description.get()));
        }
    }

    Map<Promise, Long> getCounts() {
        return counts;
    }

    List<String> getExamples() {
        return examples;
    }
}
