# `LogCommandsTest` failed if its single sync fell into the election after `log replace`

A model saw it fail once in a full run, with "it knows no leader".

- **Cause,** by reading. The test removes a replica that may be the leader, and then syncs once. A sync fails while there is no leader, and a daemon repeats it.
- **Fix.** The test waits for a successful sync. Its assertions are unchanged.
- **Cost.** None.
- **Test.** `LogCommandsTest`. The failure was not reproduced.
