# At 5% loss, relays gave up UDP and its parity, and five times as many questions timed out

A model found it, testing a49c5a72, with two sites 80 ms apart and 40 questions a second: 12 to 22% timed out, against about 2% with 0.3.0.
No release has it: it came with [bug-lossy-datagram-path.md](bug-lossy-datagram-path.md).

**Cause.** Any loss above 2% shrinks the window to its minimum, and that alone suspended the path. TCP crosses the same line, and each of its losses delays the messages behind it.

**Fix.** A path is suspended only if it also lost 12% of the last sample of 200 datagrams, which is more than the parity repairs.

**Result.** One run each: 33 of 1,413 questions timed out, and 6 of 1,410 when only UDP was lost.

**Cost.** A path that loses 2 to 12% of its datagrams stays in use although TCP may lose nothing, as in 0.3.0.

**Test.** `CongestionWindowTest.lossThatTheParityRepairsNeverSuspendsThePath`.
