# After a revocation, a `move` with an old backup refilled the budget and brought back outdated enforcement settings.

A model found it, testing ff77d149. Version 0.3.0 has it too.

**Cause.** A move compares its ledger and settings with the checkpoints of the network's hosts in the log. A revocation erases those hosts, so nothing was compared.

**Fix.** A move of a network that has committed before and has no host in the log marks both as lost. That also costs a current backup a `budget reset`
and an `enforcement mode`. The log's history names only the former committer, and not the standbys, so it could not confirm a backup either.

**Test.** `RevokedMoveTest`.
