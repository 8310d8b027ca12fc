# `move` ended with the key of an abandoned `move`

A model found it while testing 0.6.0. A copy of the disk from between the two commands could then take the network.

**Cause.** `HostMove` reused a pending key of any age.

**Fix.** It finishes the interrupted move, and then moves to a key that it draws itself. The first write uses only the host key, which such a copy has too.

**Rejected.** Deleting a pending key that no record lists: a delayed write can still list it.

**Cost.** One more write after an interruption.

**Test.** `InterruptedCommandTest.moveDoesNotEndWithTheKeyOfAnAbandonedMove`.
