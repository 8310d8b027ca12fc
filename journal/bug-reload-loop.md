# A growing leak from iBGP made the watcher reload every 10 s

A model found it while testing the fixes for 0.6.0; no release has it. Of two FRR routers, the first was in `report-only`, and its customer leaked another prefix every 5 s.
The second loaded its unchanged filter 8 times in 90 s, and asked its provider for the whole table each time.

**Causes.** A leak that a router has over iBGP counted as a mismatch, although no filter applies to that session. And each increase of the count ended the back-off, so any growing mismatch that no reload repairs had this effect.

**Fix.** The inspectors report such a route as `ACCEPTED_OVER_IBGP`. It stays `still_in_use`, and is no mismatch. In `ReloadSchedule`, reloads for an increase have their own back-off, which only a doubled count skips. BIRD's checks over RTR follow the same schedule.

**Cost.** Beside a lasting mismatch that has often grown, a few further ones can wait 15 minutes. A Loc-RIB over BMP does not show a route's session, so there only the back-off applies.

**Tests:** `CandidateInspectorTest`, `BmpSessionTest.distinguishesALeakFromAnInternalPeer`, `RouterInspectionTest.aLeakOverIbgpIsInUseButNoMismatch` and `FilterWatcherTest.aGrowingMismatchBacksOffToo`.
