package org.hopproof.lab.history;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import org.hopproof.core.BadInputException;
import org.hopproof.lab.cluster.ProcessKind;
import org.hopproof.lab.topology.Topology;

/** Which hosts run each network of a history. A mask has one bit for each host. Immutable. */
final class Placement {
    private final Topology topology;
    private final int hostCount;
    private final Int2LongMap standbyMasks = new Int2LongOpenHashMap();

    Placement(History history) {
        topology = history.topology();
        hostCount = history.getStart().hostCount();
        if (hostCount > FaultTimeline.MAX_HOST_COUNT) {
            throw new BadInputException("host_count " + hostCount + " exceeds " + FaultTimeline.MAX_HOST_COUNT);
        }
        for (Event.Standby standby : history.getEvents(Event.Standby.class)) {
            long hostMask = getHostMask(standby.process());
            for (long asn : standby.asns()) {
                standbyMasks.put((int) asn, standbyMasks.get((int) asn) | hostMask);
            }
        }
    }

    /** In a lab, every network has standbys or none has. */
    boolean hasStandbys() {
        return !standbyMasks.isEmpty();
    }

    /** Returns 0 if {@code process} is not a host. */
    long getHostMask(String process) {
        for (int index = 0; index < hostCount; index++) {
            if (ProcessKind.HOST.formatName(index).equals(process)) {
                return 1L << index;
            }
        }
        return 0;
    }

    /** Returns 0 for a non-member. */
    long getNetworkMask(int asn) {
        int hostIndex = topology.getHostIndex(asn, hostCount);
        return hostIndex < 0 ? 0 : 1L << hostIndex | standbyMasks.get(asn);
    }
}
