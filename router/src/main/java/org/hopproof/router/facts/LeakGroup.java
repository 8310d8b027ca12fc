package org.hopproof.router.facts;

import java.util.List;
import java.util.Set;
import org.hopproof.core.path.Update;
import org.hopproof.router.enforcement.PrefixKey;
import org.jspecify.annotations.Nullable;

/**
 * The leaking routes of one session that have the same path, role and result. Nothing modifies its fields.
 *
 * @param route the role, and the path without prepends
 * @param leaker 0 unless exactly one network leaked them
 */
public record LeakGroup(String session, Update route, LeakProof proof, int leaker, List<PrefixKey> prefixes) {
    /** The routes of one incident from one neighbor of one router. */
    public record Source(String session, int neighbor, int leaker) {}

    public int getFirstAsn() {
        return route.path[0];
    }

    LeakGroup withoutPrefixes(Set<PrefixKey> removed) {
        return new LeakGroup(
                session,
                route,
                proof,
                leaker,
                prefixes.stream().filter(prefix -> !removed.contains(prefix)).toList());
    }

    public Source getSource() {
        return new Source(session, getFirstAsn(), leaker);
    }

    /** Returns a fact without which {@code facts} would not prove this leak in the same way, or null if they prove none. */
    public @Nullable Fact findDenyingFact(Set<Fact> facts) {
        boolean mustBeUp = proof.pattern().notDown() == null;
        for (int position = 1; position < route.pathLength; position++) {
            int receiver = route.path[position - 1];
            int sender = route.path[position];
            if (!mustBeUp) {
                mustBeUp = facts.contains(new Fact(receiver, sender));
            } else if (facts.contains(new Fact(sender, receiver))) {
                return new Fact(sender, receiver);
            }
        }
        return null;
    }
}
