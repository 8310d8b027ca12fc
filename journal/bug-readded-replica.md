# A replica that was removed and added again exited at every start, while it counted as a voter.

A model found it while testing 72a28ff1. `log replace --add` succeeded, and one more failure stopped the log.

**Cause.** MicroRaft terminates a node that applies its own removal, whatever follows it.

**Fix.** The subject of a decoded membership change equals no endpoint, so only a leader that commits its own removal exits. Refusing the key would
have made a replacement impossible to undo.

**Cost.** A removed replica that is started again stays `joining` or `electing` instead of exiting.

**Test.** `ReplacementTest.removedReplicaCanBeAddedAgain`.
