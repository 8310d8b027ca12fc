package org.hopproof.leaks.report;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.hopproof.net.Clock;
import org.hopproof.node.Node;
import org.hopproof.prover.CommittedPolicy;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells each customer whose routes a network watches, and whose policy omits that network. No accusation starts or times a
 * check: the customer could cause one at a network of its choice. One thread calls {@link #runRound}.
 */
public final class CustomerReporter {
    private static final Logger LOG = LoggerFactory.getLogger(CustomerReporter.class);
    private static final int MAX_CHECKS_PER_ROUND = 16;

    /** The customers are found by a scan of all watched paths, whose result is reused for so many times its duration. */
    private static final int SCAN_REUSE_FACTOR = 20;

    private record Customers(int[] asns, long expiryNanos) {}

    private static final class Schedule {
        final Node node;
        long dueNanos;
        CompletableFuture<?> check = CompletableFuture.completedFuture(null);
        volatile Customers customers;

        Schedule(Node node, long nowNanos) {
            this.node = node;
            dueNanos = nowNanos + ReportExchange.REPEAT_INTERVAL.toNanos();
            customers = new Customers(new int[0], nowNanos);
        }
    }

    private final ReportExchange exchange;
    private final Clock clock;
    private final List<Schedule> schedules;
    private int cursor;

    public CustomerReporter(List<Node> nodes, ReportExchange exchange, Clock clock) {
        this.exchange = exchange;
        this.clock = clock;
        long nowNanos = clock.getMonotonicNanos();
        schedules = nodes.stream().map(node -> new Schedule(node, nowNanos)).toList();
    }

    /**
     * Starts the checks that are due. The networks of a host take turns. A network's first check is one interval after its first
     * session, so that the scan and the live questions do not fall on the peak of a reset.
     */
    public void runRound() {
        long nowNanos = clock.getMonotonicNanos();
        int startedCount = 0;
        for (int count = 0; count < schedules.size() && startedCount < MAX_CHECKS_PER_ROUND; count++) {
            Schedule schedule = schedules.get(cursor);
            cursor = (cursor + 1) % schedules.size();
            if (schedule.node.getWatchedTable().listWatchingClients().isEmpty()) {
                schedule.dueNanos = nowNanos + ReportExchange.REPEAT_INTERVAL.toNanos();
            } else if (nowNanos - schedule.dueNanos >= 0 && schedule.check.isDone()) {
                schedule.dueNanos = nowNanos + ReportExchange.REPEAT_INTERVAL.toNanos();
                schedule.check = startCheck(schedule, nowNanos);
                startedCount++;
            }
        }
    }

    private CompletableFuture<?> startCheck(Schedule schedule, long nowNanos) {
        Node node = schedule.node;
        return findCustomers(schedule, nowNanos)
                .thenCompose(customers -> customers.length == 0
                        ? CompletableFuture.completedFuture(customers)
                        : CustomerCheck.findOmittingCustomers(node, customers))
                .thenAcceptAsync(customers -> exchange.sendOmissions(node.getAsn(), customers))
                .whenComplete((ignored, failure) -> {
                    if (failure != null) {
                        LOG.debug("The check of the customers failed, and will be repeated", failure);
                    }
                });
    }

    private CompletableFuture<int[]> findCustomers(Schedule schedule, long nowNanos) {
        CommittedPolicy current = schedule.node.getProver().findCurrent();
        if (current == null || nowNanos - schedule.customers.expiryNanos < 0) {
            return CompletableFuture.completedFuture(schedule.customers.asns);
        }
        return schedule.node.getWatchedTable().countRoutesByNeighbor().thenApplyAsync(counts -> {
            int[] asns = CustomerCheck.listCustomersInUse(current.policy(), counts);
            schedule.customers =
                    new Customers(asns, nowNanos + SCAN_REUSE_FACTOR * (clock.getMonotonicNanos() - nowNanos));
            return asns;
        });
    }
}
