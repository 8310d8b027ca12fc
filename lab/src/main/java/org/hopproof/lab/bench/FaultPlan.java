package org.hopproof.lab.bench;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.hopproof.core.BadInputException;
import org.hopproof.core.Labels;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.UpdatePlan;

/** The faults of a phase, and the networks that they affect. Networks are given by index. Immutable. */
final class FaultPlan {
    static final String DISPLACED_TRAFFIC = "routers of lost hosts";

    final List<PlannedFault> faults;
    private final BenchTarget target;
    private final Topology topology;
    private final boolean needsProvers;

    /** Networks that lose every host. */
    private final BitSet unavailable = new BitSet();

    /** Networks that lose their primary host and keep a standby. */
    private final BitSet displaced = new BitSet();

    /** @param needsProvers whether a route is undecided while a network on its path has no host */
    FaultPlan(BenchTarget target, List<PlannedFault> faults, boolean needsProvers) {
        this.needsProvers = needsProvers;
        this.target = target;
        this.faults = faults;
        topology = target.cluster().getTopology();
        Set<String> names = faults.stream().map(PlannedFault::processName).collect(Collectors.toSet());
        for (String name : names) {
            if (!target.processNames().contains(name) && !name.equals(PlannedFault.LOG_LEADER)) {
                throw new BadInputException("'" + name + "' cannot fail, because it is no process of this federation");
            }
        }
        for (int index : names.isEmpty() ? new int[0] : topology.getMemberIndices()) {
            int asn = topology.getAsn(index);
            if (names.contains(target.cluster().getHostName(asn))) {
                (names.containsAll(target.hostNamesByAsn().apply(asn)) ? unavailable : displaced).set(index);
            }
        }
    }

    boolean isUnavailable(int index) {
        return unavailable.get(index);
    }

    private boolean hasNoHost(int asn) {
        int index = topology.findIndex(asn);
        return index >= 0 && unavailable.get(index);
    }

    boolean isPrimaryLost(int index) {
        return unavailable.get(index) || displaced.get(index);
    }

    boolean hasDisplacedRouters() {
        return !displaced.isEmpty();
    }

    /** Returns the number of faults of each type, such as {@code ", pause 11"}. */
    String describeFaults() {
        return faults.stream()
                .collect(Collectors.groupingBy(PlannedFault::type, TreeMap::new, Collectors.counting()))
                .entrySet()
                .stream()
                .map(entry -> ", " + Labels.format(entry.getKey()) + " " + entry.getValue())
                .collect(Collectors.joining());
    }

    List<String> listExternalProcesses() {
        return faults.stream()
                .filter(fault -> fault.type() == PlannedFault.Type.EXTERNAL)
                .map(PlannedFault::processName)
                .sorted()
                .toList();
    }

    /** Separates the updates that the faults may delay or leave Unknown from those that they must not affect. */
    List<Traffic> splitTraffic(List<Traffic> traffic) {
        if (unavailable.isEmpty() && displaced.isEmpty()) {
            return traffic;
        }
        List<Traffic> parts = new ArrayList<>();
        for (Traffic part : traffic) {
            UpdatePlan plan = part.plan();
            IntPredicate isDisplaced = index -> displaced.get(topology.findIndex(plan.getVerifier(index)));
            // With sealed answers, an update of a displaced router is late because of that router, whatever its path.
            IntPredicate isCrossing =
                    index -> plan.hasAsn(index, this::hasNoHost) && (needsProvers || !isDisplaced.test(index));
            UpdatePlan others = plan.filterUpdates(isDisplaced.or(isCrossing).negate());
            String othersName = unavailable.isEmpty() ? " of other routers" : " avoiding lost hosts";
            parts.add(part.derive(part.name() + othersName, others, part.passingShare()));
            if (!unavailable.isEmpty()) {
                parts.add(part.derive(
                        part.name() + " crossing lost hosts",
                        plan.filterUpdates(isCrossing),
                        needsProvers ? 0 : part.passingShare()));
            }
            if (!displaced.isEmpty()) {
                UpdatePlan moved = plan.filterUpdates(isDisplaced.and(isCrossing.negate()));
                parts.add(part.derive(part.name() + " of " + DISPLACED_TRAFFIC, moved, part.passingShare()));
            }
        }
        return parts;
    }

    /** Returns the faults that this machine injects. */
    List<PlannedFault> resolveLocally() throws IOException {
        List<PlannedFault> local = new ArrayList<>();
        for (PlannedFault fault : faults) {
            fault.resolveLocally(target.localLab()).ifPresent(local::add);
        }
        return local;
    }
}
