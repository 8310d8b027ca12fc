# After a revocation, a second `move` from an old backup refilled the budget and enforced outdated settings

A model found it by reading the fixes of 72a28ff1, and another reproduced it in a test. Version 0.3.0 has it too.

- **Cause.** The [first move](bug-move-after-revocation-trusts-backup.md) marked its ledger and settings as lost, but logged only the numbers of its own backup. The next move compared its backup with those.
- **Fix.** A move after a revocation raises both numbers to the time in seconds since 2025. A generation is such a time, and a ledger's number counts far fewer charges.
- **Before the first policy.** A model then showed on real processes that a second move, or a plain restore, still refilled the budget until the network had committed again.
  A ledger behind its checkpoint counted as lost only under a current epoch. Now any earlier epoch suffices, and each move before the first policy counts as one after a revocation.
- **Rejected option.** The highest number of any host in the directory needs no clock, but one member could log the maximum.
- **Cost.** Such a move outdates the ledger and the settings in all earlier backups of that host.
- **Test.** `RevokedMoveTest`.
