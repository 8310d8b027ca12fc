# After a round trip grows by 35 ms with jitter, the lookup window collapses late, and loses 22% in the fourth second (open)

A model found it in the draft of a test for the base delay, and had then bounded only the total loss.

**Cause.** A trace showed two steps. On a route at the boundary of lateness the window drifts, and may reach the load seconds later; the base delay
is then measured. While the window opens again, the deferred lookups make results late, which lowers the new base and causes a second collapse.
In a sweep of 198 routes and callers, 5 lost lookups after the third second, at most 23% of one second.

**Failed attempt.** Keeping a measured base for a while ends the second collapse, but not the first, and lets overloaded hosts adopt each other's queue:

| The base is kept for | Routes with a loss after 3 s | Timely share of the capacity, 16 hosts at three times one relay's |
|---|---|---|
| 0 ms, as shipped | 5 | 99% |
| 100 ms | 5 | 98% |
| 200 ms | 4 | 94% |
| 300 ms | 5 | 89% |

Adopting the pings' round trip while the window is not full was not tried, since a queue adopted in that way had caused a collapse on real connections.

**Test.** `LookupWindowTest.callerThatExceedsTheWindowHasRecoveredThreeSecondsAfterTheRouteGrew`, a known issue.
