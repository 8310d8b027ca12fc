# The watcher compares the router with its filter

**Problem.** The watcher took a loader's exit status for the router's state. Three bugs followed: [a refused reload](bug-openbgpd-misses-last-reload.md), [a quick reboot](bug-reboot-hides-new-session.md) and
[a reload of FRR's configuration](bug-frr-reload-replaces-filter.md). The node saw each route's tag, but read it only for leaks, and nothing acted on it.

**Invariant.** A route whose tag differs from the filter for its router's mode is reported, and causes a reload.

**Design.** `RouteStore` has a bit for each route's tag, and one for a verdict that rejects the route or has not evaluated it. An inspection subtracts the two sets, so it reads one word for 64 routes and no table.
`RouterInspection` adds the leaks whose tag differs from the intent. The filter's report has the sum, and the watcher's `ReloadSchedule` decides.

| Option | Why not |
|---|---|
| Read the loader's output, or the router's configuration | It needs code for each router, and misses a later loss of the filter |
| Reload periodically | Each load makes FRR ask all neighbors for their tables |
| The node changes the report's version | Only the watcher knows how long a load has taken, and it has one schedule for all hosts |
| Reload at the first mismatch | Every change of a filter causes mismatches while the router applies it. FRR needs [about 10 s](../docs/reference/performance.md#removing-a-leak) for a large leak |
| A plain exponential back-off | One neighbor that ignores route refreshes would keep it at its maximum, and delay every other repair |
| Count tagged routes that a stale host has not evaluated | The standby's facts may deny them rightly |

**Cost.** A repair takes 10 s plus the load. A router that needs longer than 10 s without visible progress gets a needless reload, and a mismatch that nothing repairs, [even a growing one](bug-reload-loop.md), costs four reloads an hour.
Each route takes up to three more bits, and over BMP with both tables a tagged prefix 24 bytes. The effect on the rate of updates was not measured.

**Not covered.** A vendor's router sets no tag, so a valid route that an old filter denies looks like one that the operator's policy denies. A new session still reloads it.

**Tests.** `FilterWatcherTest.theRouterHasTheFilterSoonAfterItsLastFault`, `RouterInspectionTest.aLeakIsAMismatchExactlyIfItsTagDiffersFromTheFilter`,
`BmpSessionTest.countsTheTaggedValidRoutesAndTheUntaggedMalformedOnes`, and `FilterRepairTest` on BIRD and FRR.
