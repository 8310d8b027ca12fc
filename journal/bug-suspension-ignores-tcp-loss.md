# At 10% loss, relays gave up UDP for a TCP connection that lost as much

A model found it, testing the fix of [bug-light-loss-suspends-datagrams.md](bug-light-loss-suspends-datagrams.md), with two sites 80 ms apart and 40 questions a second:
337 of 1,409 questions timed out (24%). With 0.3.0, 46 of 405, 85 of 528 and 99 of 999 did (10 to 16%), on a loaded machine. No release suspends a path.

**Cause** (by reading and simulation). At 10% loss, a sample of 200 datagrams often reaches the 12% that suspends the path. Nothing checked whether TCP did better.

**Fix.** A suspension has no effect while 2 or more of the link's last 32 pings took over twice its round trip, as one that is retransmitted does.

**Result.** On a loaded machine, 102 of 1,184 (9%) and 152 of 895 (17%) timed out. At 5% loss, 34 of 1,218 did, and with 20% loss of UDP alone, none of 941.

**Cost.** Pings that an overloaded relay delays count too. A lossy UDP path then stays in use, as in 0.3.0. Speed: not measured.

**Tests.** `CongestionWindowTest.pathStaysInUseWhileTheConnectionLosesPacketsToo` and `suspensionFollowsTheConnectionsLoss`.
