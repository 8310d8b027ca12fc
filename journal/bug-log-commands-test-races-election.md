# `LogCommandsTest` failed if its single sync fell into the election after `log replace`

A model saw it fail once in a full run, with "it knows no leader".

- **Cause,** by reading. The test removes a replica that may be the leader, and then synced once. A sync fails after 6 s without a leader, and a daemon repeats it.
  `log replace` ends only once the new voters have a leader, so this needs a further election, as after a stall.
- **Fix.** The test waits until every replica is ready with the expected voters, also after their start, and repeats a sync only if the log was unavailable.
  The first fix repeated it after any failure, and a lagging replica could still leave the earlier voters in the file.
- **Cost.** None.
- **Test.** `LogCommandsTest`. The failure was not reproduced in 60 runs on 2 loaded cores.
