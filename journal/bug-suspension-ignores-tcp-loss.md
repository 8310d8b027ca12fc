# At 10% loss, relays gave up UDP for a TCP connection that lost as much

A model found it, testing the fix of [bug-light-loss-suspends-datagrams.md](bug-light-loss-suspends-datagrams.md), with two sites 80 ms apart and 40 questions a second:
337 of 1,409 questions timed out (24%). With 0.3.0, 46 of 405, 85 of 528 and 99 of 999 did (10 to 16%), on a loaded machine. No release suspends a path.

**Cause** (by reading and simulation). At 10% loss, a sample of 200 datagrams often reaches the 12% that suspends the path. Nothing checked whether TCP did better.

**A first fix** ignored a suspension while 2 of the link's last 32 pings took over twice its round trip, as one that is retransmitted does.
A model found, testing 863cd0c4, that 3% loss of TCP then kept relays on a path that lost half of its datagrams.

**Fix.** A suspension has no effect while the share of those late pings is at least half the share of lost datagrams.

| Timeouts at 20 questions a second; each figure is one run on a loaded machine | First fix | Now |
|---|---|---|
| UDP loses 50%, TCP 3% | 15.9% | 5.2% |
| UDP loses 30%, TCP 3% | 12.4% | 8.7% |
| UDP is blocked, TCP loses 3% | 7.2% | Not run |
| Both lose 10% | 4.4%, 7.0% | 6.5%, 4.9% |

**Cost.** Pings that an overloaded relay delays count too. If enough are late, a lossy UDP path stays in use, as in 0.3.0. Speed: not measured.

**Tests.** `CongestionWindowTest.pathStaysInUseWhileTheConnectionLosesPacketsToo`, `suspensionFollowsTheConnectionsLoss` and `connectionThatLosesFarLessDoesNotEndASuspension`.
