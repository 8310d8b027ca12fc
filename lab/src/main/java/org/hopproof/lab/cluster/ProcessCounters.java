package org.hopproof.lab.cluster;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.EnumMap;
import java.util.Map;
import org.hopproof.node.Host;
import org.hopproof.node.HostStatistics;
import org.hopproof.prover.budget.BudgetReport;
import org.hopproof.relay.RelayDaemon;
import org.hopproof.relay.store.BundleStatistics;

/** Reads the {@link Counter}s of the daemon in this process. Thread-safe. */
public final class ProcessCounters {
    private ProcessCounters() {}

    static Map<Counter, Long> readHost(Host host, long fetchedBytes) {
        HostStatistics statistics = host.getStatistics();
        Map<BudgetReport.Status, Integer> budgetCounts = host.getProvers().countBudgetsByStatus();
        Map<Counter, Long> counters = new EnumMap<>(Counter.class);
        counters.put(Counter.SENT_QUESTIONS, statistics.verifier().sentQuestions());
        counters.put(Counter.VERIFIED_ANSWERS, statistics.verifier().verifiedAnswers());
        counters.put(Counter.RECEIVED_QUESTIONS, statistics.receivedQuestions());
        counters.put(Counter.FETCHED_BYTES, fetchedBytes);
        counters.put(Counter.EXHAUSTED_BUDGETS, (long) budgetCounts.getOrDefault(BudgetReport.Status.EXHAUSTED, 0));
        counters.put(Counter.BUDGETS_NEAR_LIMIT, (long) budgetCounts.getOrDefault(BudgetReport.Status.NEAR_LIMIT, 0));
        counters.put(Counter.HOST_GC_MILLIS, readGcMillis());
        counters.put(Counter.HOST_COMPILATION_MILLIS, readCompilationMillis());
        return counters;
    }

    static Map<Counter, Long> readRelay(RelayDaemon relay) {
        Map<Counter, Long> counters = new EnumMap<>(Counter.class);
        counters.put(Counter.RELAYS, 1L);
        BundleStatistics bundles = relay.getRelay().getBundleStatistics();
        counters.put(Counter.STORED_BUNDLES, (long) bundles.currentBundles());
        counters.put(Counter.STORED_BUNDLE_BYTES, bundles.storedBytes());
        counters.put(Counter.LOOKUP_HITS, bundles.hits());
        counters.put(Counter.LOOKUP_MISSES, bundles.misses());
        counters.put(Counter.AWAITED_LOOKUPS, bundles.awaitedLookups());
        counters.put(Counter.RECEIVED_BUNDLE_BYTES, bundles.bytesFromHosts() + bundles.bytesFromRelays());
        counters.put(Counter.SENT_BUNDLE_BYTES, bundles.sentBytes());
        counters.put(Counter.RELAY_GC_MILLIS, readGcMillis());
        counters.put(Counter.RELAY_COMPILATION_MILLIS, readCompilationMillis());
        return counters;
    }

    /** Returns the time that this JVM has spent in garbage collection. */
    public static long readGcMillis() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum();
    }

    public static long readCompilationMillis() {
        return ManagementFactory.getCompilationMXBean().getTotalCompilationTime();
    }
}
