# After a round trip grows by 35 ms with jitter, the lookup window collapsed late, and lost 22% in the fourth second

A model found it in the draft of a test for the base delay, and had then bounded only the total loss.

**Cause.** A trace showed two steps. On a route at the boundary of lateness the window drifts, and may reach the load seconds later; the base delay
is then measured. While the window opens again, the deferred lookups make results late, which lowers the new base and causes a second collapse.
In a sweep of 198 routes and callers, 5 lost lookups after the third second, at most 23% of one second.

**Failed attempt.** Keeping a measured base for a while ends the second collapse, but not the first, and lets overloaded hosts adopt each other's queue:

| The base is kept for | Routes with a loss after 3 s | Timely share of the capacity, 16 hosts at three times one relay's |
|---|---|---|
| 0 ms | 5 | 99% |
| 100 ms | 5 | 98% |
| 200 ms | 4 | 94% |
| 300 ms | 5 | 89% |

**Fix.** If the window has not been full for a second, the least delay of that second becomes the base, up to 60 ms. The window then never starts to drift.
The cap bounds a slowly growing queue that is mistaken for a route; a longer delay makes nearly every result late, and is measured at once as before.

The sweep has 192 routes, callers and phases, all chosen at the boundary of lateness. The overloads have 8 to 40 hosts at 1.005 to 3 times the capacity.

| Variant | Cases that lose 1% of a second after 3 s | Worst second | Timely share of the capacity in overloads, greatest fall |
|---|---|---|---|
| Before | 29 | 36% | |
| 1 s, up to 60 ms | 2 | 1% | 1.0 points |
| 0.5 s, up to 60 ms | 1 | 1% | 2.7 points |
| 0.5 s, up to 45 ms | 12 | 36% | 0 |

**Cost.** The fall above, at 1.005 times the capacity. All figures are from virtual time.

**Test.** `LookupWindowTest.callerThatExceedsTheWindowHasRecoveredThreeSecondsAfterTheRouteGrew`.
