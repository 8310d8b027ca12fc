# A repeated `restore --move` ignored the key of the interrupted run

A model found it while testing 0.6.0. With the recovery key the repetition listed the replaced host again for a while. Without it, each repetition failed.

**Cause.** `HostRestore` tried only `host.pem`, although the log listed the key in `.host.pem.pending`.

**Fix.** A restore first finishes a move whose pending key a record lists.

**Test.** `InterruptedCommandTest.repeatedRestoreContinuesWithTheKeyThatTheLogLists`.
