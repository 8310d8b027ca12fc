# If a forced recovery also lost a `log replace`, earlier customers could replace those of a later `policy set`

A model found it by reading the [order across a forced recovery](bug-lost-fence-outranks-later-customers.md), and another reproduced it with separate processes.

- **Symptom.** Both hosts were `ready` with the later providers and the earlier customers.
- **Cause.** `force-recovery` added 1 to the surviving revision of the replica list, which did not exceed the lost one. The fence then decided, and the recovery had lowered it.
- **Fix.** The command repeats the list up to the next multiple of 64 revisions, and edits are ordered by that multiple, the log's generation. Every version replays those commands.
- **Rejected.** Raising the fences needs each network's key, or a command that 0.3.0 cannot replay. The edit's time has 8 bits for the generation, too few to derive it from a clock.
- **Remains.** A recovery that loses an earlier recovery, or the 64th replacement since the last one, starts the generation that it has lost. The surviving disk has no trace of either.
  `force-recovery` of 0.3.0 starts no generation.
- **Failed attempt.** Each host lowered by one generation every edit whose term was above the log's, since only a lost branch has those. The lost customers still won in `customersOfALostGeneration…`.
  It also broke a case that passes without it: a copy that returned once the log had reached the lost fence kept its times, and outranked a later edit.
  A fix needs the identity of each recovery in the log and in every edit, which is a new format of both.
- **Cost.** Up to 64 commands in the recovery's block. Not measured.
- **Tests.** `LateLostCommitmentTest.customersUnderALostReplicaRevision…` and `DiskFailureTest.eachForcedRecovery…`. `customersOfALostGeneration…` is expected to fail.
