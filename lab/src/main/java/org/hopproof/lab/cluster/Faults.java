package org.hopproof.lab.cluster;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The network and clock faults in force in a lab. Immutable.
 *
 * @param generation increases with each change, so that a process can acknowledge one. It then also reports its counters
 * @param clockOffsets milliseconds added to the wall clock, by process name
 */
record Faults(long generation, List<Rule> rules, Map<String, Long> clockOffsets) {
    static final Faults NONE = new Faults(0, List.of(), Map.of());

    /** Stands for every log replica in a rule. That rule applies to the relays too, which carry a host's reads. */
    static final String ANY_REPLICA = "log-*";

    /** Blocks or delays the bytes that one process sends to another. Either name may be {@link Lab#ANY_PROCESS}. */
    record Rule(String from, String to, boolean blocked, int delayMillis) {
        boolean matches(String sender, String receiver) {
            return !sender.equals(receiver) && matchesName(from, to, sender) && matchesName(to, from, receiver);
        }

        private static boolean matchesName(String pattern, String otherPattern, String name) {
            return pattern.equals(Lab.ANY_PROCESS)
                    || pattern.equals(name)
                    || (pattern.equals(ANY_REPLICA) && ProcessKind.ofName(name) == ProcessKind.LOG)
                    || (otherPattern.equals(ANY_REPLICA) && ProcessKind.ofName(name) == ProcessKind.RELAY);
        }
    }

    /** The combined effect of the rules on one direction of a connection. */
    record Condition(boolean blocked, int delayMillis) {
        static final Condition CLEAR = new Condition(false, 0);
    }

    Condition getCondition(String sender, String receiver) {
        List<Rule> matching =
                rules.stream().filter(rule -> rule.matches(sender, receiver)).toList();
        return new Condition(
                matching.stream().anyMatch(Rule::blocked),
                matching.stream().mapToInt(Rule::delayMillis).max().orElse(0));
    }

    boolean isConnected(String first, String second) {
        return !getCondition(first, second).blocked && !getCondition(second, first).blocked;
    }

    boolean isIsolated(String name) {
        return rules.containsAll(createIsolationRules(name));
    }

    static List<Rule> createIsolationRules(String name) {
        return createPartitionRules(name, Lab.ANY_PROCESS);
    }

    static List<Rule> createPartitionRules(String first, String second) {
        return List.of(new Rule(first, second, true, 0), new Rule(second, first, true, 0));
    }

    Faults withRules(List<Rule> added) {
        return new Faults(
                generation + 1,
                Stream.concat(rules.stream(), added.stream()).distinct().toList(),
                clockOffsets);
    }

    /** Removes the rules that have one of {@code names}, or every rule for {@link Lab#ANY_PROCESS}. */
    Faults withoutRules(List<String> names) {
        List<Rule> remaining = rules.stream()
                .filter(rule ->
                        !names.contains(Lab.ANY_PROCESS) && !names.contains(rule.from) && !names.contains(rule.to))
                .toList();
        return new Faults(generation + 1, remaining, clockOffsets);
    }

    Faults withClockStep(String name, long stepMillis) {
        Map<String, Long> offsets = new HashMap<>(clockOffsets);
        offsets.merge(name, stepMillis, Long::sum);
        return new Faults(generation + 1, rules, offsets);
    }
}
