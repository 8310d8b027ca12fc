# Routes that arrived before the first sync discarded their saved answers

A model found it in 0.5.0: with the relay and the prover down, 11 to 13% of a restarted host's known paths stayed `unknown`.

**Cause.** The first sync starts both the restore and the evaluations. An evaluation added an empty link, and the restore skipped every link that existed.

**Fix.** `LinkCodec` restores each end that has no current answer.

**Test.** `SavedLinksTest.routesThatPrecedeTheRestoreGetTheSavedAnswers`.
