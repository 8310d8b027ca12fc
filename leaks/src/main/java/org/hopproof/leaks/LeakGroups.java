package org.hopproof.leaks;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.hopproof.router.enforcement.PrefixKey;
import org.hopproof.router.facts.LeakGroup;
import org.hopproof.router.facts.LeakProof;
import org.hopproof.router.session.RouteVerdict;

/** Copies the listed routes of some incidents, held ones included, as {@link LeakGroup}s. Runs on the tracker's thread. */
final class LeakGroups {
    private record Key(LeakedPath path, String session) {}

    private LeakGroups() {}

    static List<LeakGroup> collectGroups(Collection<Incident> incidents, RouteRecords records) {
        Map<Key, List<PrefixKey>> prefixesByKey = new HashMap<>();
        for (Incident incident : incidents) {
            incident.routes.findRoute(RouteKey.FIRST, index -> {
                LeakedRoute route = records.getRoute(index);
                Prefix prefix = route.key().prefix();
                if (prefix.ipVersion() != 0) {
                    prefixesByKey
                            .computeIfAbsent(new Key(route.path(), route.clientName()), key -> new ArrayList<>(2))
                            .add(new PrefixKey(prefix.ipVersion(), prefix.length(), prefix.high(), prefix.low()));
                }
                return false;
            });
        }
        List<LeakGroup> groups = new ArrayList<>();
        prefixesByKey.forEach((key, prefixes) -> {
            DecodedPath path = key.path.decode();
            LeakProof proof = LeakProof.find(path.result(), path.route().role);
            if (proof != null) {
                int leaker = RouteVerdict.findLeaker(path.result(), path.route().role);
                groups.add(new LeakGroup(key.session, path.route(), proof, leaker, prefixes));
            }
        });
        return groups;
    }
}
