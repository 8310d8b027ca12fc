# An `as-set` aggregate without its route map was withdrawn or rejected if it covered a route with the next hop `::` (partly open)

A model found it while reading the [fallback](bug-as-set-aggregate.md), and confirmed it on FRR 8.4.4 and 10.3. BIRD sends that next hop on a link-local session.

**Cause.** Import marks such a route with `7909:10`, so that it cannot pass for one that the router originates. The aggregate inherited the mark.

**Fix.** That mark now also states that the route has no AS_SET; one that has gets `7909:12`. So a route with `7909:10` and an AS_SET is an aggregate, which no neighbor can forge. It has one as soon as two paths inside differ.
While all are equal it is verified as they are, and so is a forgery. A rejection itself adds an AS_SET, so the node remembers for the session that the prefix is an aggregate; an aggregate of only a leak would otherwise flap.

**Attempt,** on both versions: replacing `::` with `100::` on import, which needs no mark. The aggregate stayed, but on a session between global addresses the gateway of a route without a leak changed from the neighbor's address to its link-local next hop.
A tag is not inherited either, but an import policy that sets another would let a neighbor's route pass unverified.

**Open:** an aggregate without the map that covers a route with both that next hop and an AS_SET inherits `7909:12`, and is still withdrawn (`frr_aggregate_covers_as_set.py`).

**Cost.** One AS path match for each such route on import and export, and one attribute test for each UPDATE in the node; not measured.
If the operator removes such an aggregate, a neighbor's forgery of that very prefix keeps the leaks inside it, with the alert, until the node's session is reset.

**Tests:** `FrrRecoveryTest.recognizesAnAsSetAggregateWithoutItsRouteMapThatCoversALinkLocalRoute`, `AggregateTest.anAggregateOfLinkLocalRoutesKeepsItsLeakOnceItsOriginIsProven`.
