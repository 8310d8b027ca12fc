# Two slow links made every live question time out, although a route without delay existed

A model found it, testing 40dc0639; 0.3.0 has it too. Two hosts used the same two relays. The querier's link to relay 0 and the prover's
link to relay 1 had 120 ms of delay in each direction, and 90 to 100% of the verdicts were `unknown`.

**Cause.** A host measured each of its own relays over its direct link, also a slow one that its questions avoid. Both of the prover's
relays then seemed 240 ms away, so the route through relay 1 alone won.

**Fix.** A relay behind a slow link is probed through the other relay, unless that probe bounces.

**A second cause.** Timeouts still returned in bursts. A querier forgot the prover's round trip after 30 s and tried the slow relay with real questions.
Their retry shares no relay with the first route, so it took the other slow link. The report is now kept, and an empty message renews it every 30 s.

| Timeouts at 100 questions a second, one run each | First 4 s of the fault | Next 96 s |
|---|---|---|
| The report expires | 283 | 346, in six bursts |
| The report is renewed | 360 | 0 |

Two later runs also had none after the first 5 s. One at a load average over 100 had 284: any overdue reply still moves the questions to the route with both slow links for a moment.

**The first seconds.** A link's round trip is the least of four pings, a second apart, because a shorter window would take a passing queue for a slow link.
Until then the retries alternated between two routes that share no relay, and never tried the other two. Now the first retry of a silent host also sends an empty message on those (`DetourSearch`).
If one is answered 30 ms before any route of the questions, it carries them for 30 s or until it fails. A single fault changes no route, since its repetition is answered in time.

| Timeouts in the 40 s from the fault, of about 1,800; one run each, at a load average of 70 to 130 | Before | Now |
|---|---|---|
| Two slow links | 217 | 0 |
| [A cut link and a slow alternative](bug-cut-link-pins-slow-relay.md) | 223 | 7 |

The overdue route gets no probe: its answer would end that route's avoidance, which a relay that drops only questions could use.

**A distant prover.** Its retry timer is longer than the gaps that the new delay causes, so its late replies kept arriving, and they end a search.
Now a reply that is 85 ms late sends an empty message on the routes together, that of the questions included (`RouteComparison`). A busy host delays them equally. A route that leads by 30 ms becomes the detour.

| Prover 60 ms from its relays, 50 questions a second, a loaded machine | Timeouts in the 12 s after each fault |
|---|---|
| Before | 168, 105, 90 |
| One comparison a second | 5, 27, 8, 113, 9, 9 |
| Two a second, and a retry may change the route meanwhile | 66, 20, 8, 4, 12, 23 |
| And replies are matched to their probes | 36, 11, 9, 9, 21, 9 |

A trace explained one long outage of the third build: an empty reply has no id, so the late reply to an earlier probe won the comparison for a slow route. `OutstandingProbes` counts them for each route.
Questions that are sent before the first late reply has shown the fault, about 0.4 s, can still time out.

**Cost.** A relay probe crosses one link between relays, and each event loop sends one empty message in 30 s to a prover that has a slow link. Up to three empty messages for each silence of a host, and four for each comparison: twice a second at most, once in 5 s for a host that stays late, and one start in 5 ms for an event loop.
A lost or delayed probe can move the questions to a slower route [until the next check](bug-brief-delay-pins-detour.md). Speed: not measured.

**Tests.** `SlowRelayTest`: `questionsLeaveTheSlowRelay`, with a slow relay for each host, `oldOrMissingReportIsRenewedByAProbeAndNotByQuestions`, `questionsFindTheOnlyFastRouteBeforeTheRoundTripsShowIt`,
`questionsFindTheOnlyFastRouteWhileLateRepliesKeepArriving` and `replyToAnEarlierProbeDoesNotCountForTheLatestOne`.
