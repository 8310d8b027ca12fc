# The page showed a mode switch as failed although it took effect, or the old mode after a saved one.

Found by a model, testing 72a28ff1 in Chromium. The first showed with a host that was paused for 11 s.

**Cause.** A timeout counted as a refusal, and responses were shown in the order of their arrival.

**Fix.** Enforcement and the budget share `changes.js`. An unacknowledged change stays pending until a poll shows it, and a poll from before an acknowledgement is discarded.

**Cost.** None known.

**Test.** `PageStateTest.anUnacknowledgedSwitchIsPendingUntilAPollShowsIt`, `aPollFromBeforeASwitchDoesNotRestoreTheOldMode`.
