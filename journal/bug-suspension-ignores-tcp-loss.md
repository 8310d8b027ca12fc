# At 10% loss, relays give up UDP for a TCP connection that loses as much

Open. A model found it, testing the fix of [bug-light-loss-suspends-datagrams.md](bug-light-loss-suspends-datagrams.md), with two sites 80 ms apart and 40 questions a second:
337 of 1,409 questions timed out (24%). With 0.3.0, which suspends no path, 46 of 405, 85 of 528 and 99 of 999 did (10 to 16%), on a loaded machine.

**Cause.** At 10% loss, a sample of 200 datagrams often reaches the 12% that suspends the path. Nothing checks whether TCP does better.

**Attempt.** A build that ignores a suspension while 2 or more of the link's last 32 pings took over twice its round trip had 102 of 1,184 (9%) and 152 of 895 (17%) time out, on a loaded machine. It is not merged.

**Test.** `CongestionWindowTest.lossOfTenPercentNeverSuspendsThePath`, an expected failure.
