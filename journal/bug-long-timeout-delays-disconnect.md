# A long request timeout kept a paused node's verdicts

Found by a model, testing 0.5.0: with a timeout of 120 s, a route was still `valid` 45 s after an acknowledged change.

**Cause.** `StreamClient` allowed the larger of 10 s and the timeout as silence.

**Fix.** The limit is 10 s. A node sends a heartbeat every 200 ms, so slow results do not reach it.

**Cost.** A long timeout no longer bridges a longer pause of the node.

**Test.** `ListenerOrderTest.tenSecondsOfSilenceEndTheSessionWhateverTheTimeout`.
