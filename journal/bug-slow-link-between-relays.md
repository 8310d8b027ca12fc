# A slow link between two relays made live questions time out, for 25 s or without end, although other routes were fast

A model found two cases, testing 6701a469; 0.3.0 has both. With 240 ms on the links of the querier's first relay, every question timed out from 30 s on.
With one of four links between two sites slowed from 80 to 200 ms, 370 to 490 questions timed out, at 20 a second.

**Cause.** A host compared its two routes to a relay only while one of its own links was slow. Otherwise only the avoidance after an overdue reply helped. That ended
after 30 s, by when the slow route had become the expected round trip, or at once if the late reply still beat its repetition.

**Fix.** Every relay is probed over both links, and a route that is 30 ms longer than another comes second. An overdue reply has the prover's routes probed, and a probe
that takes much longer than the estimate is repeated at once, so the estimate follows in four round trips. These probes may measure a queue, so they set no expected round trip.

**Cost.** Twice as many relay probes, and after an overdue reply up to four more in 200 ms for each pair of relays. Each choice of a route reads eight more estimates. Not measured.

**Test.** `SlowRelayTest.overdueReplyLeadsToARouteWithoutTheSlowLinksBetweenRelays`.
