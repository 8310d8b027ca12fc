# One cut link between two relays made every live question time out, although a fast route worked

A model found it, testing ff77d149; 0.3.0 has it too.

- **Symptom.** The verifier used relays 0 and 1, and the prover was 20 ms from relay 2 and 220 ms from relay 3. While the link between relays 0 and 2 was cut, all questions timed out.
- **Causes.** A failed route made a querier avoid both of its relays, which outweighed the slowness of the remaining route. And an unreachable route counted as no slower
  than a working one, so the probe that ends a relay's suspicion kept crossing the cut link.
- **Fix.** A route whose probe bounced counts as slower than one that works. If the avoided route is such a one, a route that shares one of its relays ranks
  behind a disjoint route, but ahead of a slow one. So a relay that forges the bounce attracts questions only while the disjoint route is slow or suspect.
- **Result.** In one run of the same case, questions failed for under 5 s, and all 1,652 from 10 s to 95 s were valid.
- **The first seconds.** A cut link looks like a failed relay until the relays close it, after 3 s of silence. [Probes of the remaining routes](bug-slow-link-hides-fast-route.md) cover that time.
- **Cost.** One more map lookup for each flush while a route is avoided or unmeasured; not measured. No change of protocol.
- **Test.** `SlowRelayTest.cutLinkBetweenRelaysLeadsToTheFastRouteThatSharesOneOfThem`, with the slow relay at either host.
