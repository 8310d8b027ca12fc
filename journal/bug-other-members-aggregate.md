# Another confederation member's `as-set` aggregate made a router flap a leak without end

A model found it while testing 74dbd1ee on FRR 8.4.4 and 10.3: about 130 updates in 20 s. It was in no release.

**Cause.** The [fallback for an aggregate without its route map](bug-as-set-aggregate.md) took each aggregate without ORIGINATOR_ID for the router's own. The router kept the leak and announced it,
the aggregate gained its member ASN and was dropped as a loop, and the node rejected the leak again.

**Fix.** An aggregate with a confederation segment and a next hop is another member's. The segment alone does not tell, since the router's own aggregate inherits those of its routes.

**Cost.** FRR sends the node no next hop for an IPv4 route with an IPv6 one, so over such a session between members the mistake remains (from reading).

**Tests:** `AggregateTest.anotherMembersAggregateKeepsNoLeak` and `theRoutersAggregateOfAnotherMembersRoutesKeepsItsLeak`.
