package org.hopproof.lab.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.net.Address;

/**
 * The shared relays of a new federation, and those that each host uses. With no relay, each host runs its own.
 *
 * @param relaysByHost for each host, its preferred relay and then its second
 */
public record RelayPlan(List<Address> relays, List<List<Address>> relaysByHost, List<String> hostSites) {
    /** Spreads {@code hostCount} hosts evenly over {@code relays}. */
    public static RelayPlan of(List<Address> relays, int hostCount) {
        return of(relays, Collections.nCopies(relays.size(), ""), Collections.nCopies(hostCount, ""));
    }

    /** Spreads the hosts of each site evenly over its relays. The hosts of a relay that fails move to different ones. */
    public static RelayPlan of(List<Address> relays, List<String> relaySites, List<String> hostSites) {
        Map<String, Integer> hostCounts = new HashMap<>();
        List<List<Address>> relaysByHost = new ArrayList<>();
        for (String site : hostSites) {
            List<Address> near = IntStream.range(0, relays.size())
                    .filter(index -> relaySites.get(index).equals(site))
                    .mapToObj(relays::get)
                    .toList();
            if (near.isEmpty() && !relays.isEmpty()) {
                throw new BadInputException("the site '" + site + "' has a host and no relay");
            }
            int position = hostCounts.merge(site, 1, Integer::sum) - 1;
            int count = near.size();
            relaysByHost.add(
                    count < 2
                            ? near
                            : Stream.of(position, position + 1 + position / count % (count - 1))
                                    .map(index -> near.get(index % count))
                                    .toList());
        }
        return new RelayPlan(relays, relaysByHost, hostSites);
    }
}
