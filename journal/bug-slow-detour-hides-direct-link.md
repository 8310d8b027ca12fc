# A slow link between two relays made every live question time out, although a direct link of 50 ms worked

A model found it, testing the fixes after afcdde39. It came with e1c98590; 0.3.0 lacks it. The querier used a near relay and one 50 ms away,
and the prover only the latter. With 120 ms of delay in each direction between the relays, every verdict was `unknown` from about 35 s on.

**Cause.** A host compared only its two links, and avoided the slower one however long the route over the other was.
The expected round trip was that route's too, so no question was overdue before its deadline.

**Fix.** While one link is slow, a host probes each relay over both, and keeps a round trip for each pair of relays. It uses the slow link
for a relay if the route over the other is more than 10 ms longer. Only the probes on the chosen link set the expected round trip.

[A later fix](bug-slow-link-between-relays.md) probes over both links at all times.

**Cost.** A host with a slow link sends twice as many relay probes, and each route choice reads two more estimates for each of the prover's relays. Not measured.

**Test.** `SlowRelayTest.slowLinkIsPreferredToASlowerDetour`, with the prover at one of the querier's relays or at a third.
