# A UDP path between relays stayed in use however many datagrams it lost

A model had listed it in the journal at 72a28ff1. In a simulated path with 15% loss, the window still admitted about 50 messages a second, none of which is retransmitted.

**Cause.** Loss only halved the window, down to 4 datagrams, and any acknowledgement kept the path reachable.

**Fix.** Congestion with a window below 8 suspends the path for 30 s if it has lost 12% of the last sample of 200 datagrams, and messages use TCP. The next trial ends after about four losses.

**Failed attempt.** Suspending at any such congestion [gave up paths that the parity repairs](bug-light-loss-suspends-datagrams.md).

**Cost.** It also gave up paths [where TCP lost as much](bug-suspension-ignores-tcp-loss.md), which is fixed.

**Test.** `CongestionWindowTest.lossThatNoWindowEndsSuspendsThePathUntilItsNextTrial`.
