# After a failover and a forced recovery, an earlier lost epoch replaced the later one, and kept its customers

A model found it with separate processes. Release 0.3.0 has it too.

- **Symptom.** The committer and then its successor each acknowledged a policy, and the recovery lost both. Both hosts ended with the providers of the first, or of a failed change, and the customers of the last.
- **Cause.** The recovery restored the first commitment's fence and preceding epoch, so it was pending again. The committer ignored the standby's lost commitment, and the standby replaced that with the pending one.
  A failed change had the same epoch as the last commitment, and each host kept its own.
- **Fix.** A lost commitment outranks a pending one if it has a later epoch and later edits, and its host has stored the pending root. Of two lost commitments with one epoch, the one with the later edits wins.
- **Failed attempt.** Looking for that root only among the dropped commitments missed the direct predecessor, which the store still holds.
- **Remains.** A committer that gets no copy within its wait [discards the later commitment of a host that is down](bug-start-order-discards-later-policy.md).
  An earlier epoch still [undoes a change of sealing](bug-lost-epoch-undoes-sealing-change.md), and a failed change [outranks later customers](bug-failed-change-outranks-later-customers.md).
  Since this fix, it also [outranks a change of sealing](bug-failed-change-outranks-sealing-change.md).
- **Cost.** No format or protocol changes. Speed was not measured.
- **Test.** `RepeatedCommitmentTest.laterLostEpochOfAStandby…`.
