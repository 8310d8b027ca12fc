# After a forced recovery, a host that returned late applied half of a lost change, or replaced a later one

A model found it by reading the fixes of 72a28ff1, and another reproduced it in a test.

- **Symptom.** If the other host had committed an epoch, the lost customers joined its providers. If it had changed customers or repeated its policy, the lost commitment replaced that.
- **Cause.** Hosts merged the customers of every copy, and repeated every lost commitment, without asking whether the network had gone on.
- **Fix.** A copy is superseded if the log's commitment lacks the customer edits of the copy's own, or if the log holds a predecessor and another host has edits that the copy lacks.
  Other hosts take only its secrets. Its host drops the commitment and its customers together. Hosts whose providers and peers agree merge as before.
- **Failed attempt.** Dropping the edits in the store only. The tree in memory kept the lost customer, so edits now apply to the stored policy.
- **A host that returns alone.** The log shows no change of customers, and a recovery lowers the fence on which the in-sync set relies. But only the committer acknowledges such a change,
  and the log names it. So a standby with a lost commitment is `catching_up` until it has that host's copy, or the operator removes that host.
  The generation does not replace that wait: without it, the standby repeated its commitment, and both hosts had the lost providers with the customers of both changes.
  The standby's disk and the log are the same whether or not the committer has made such a change.
- **Changes of the same customers.** The lost change had the higher fence, so its edits seemed to include the later ones. Each change now also names a reserved ASN that belongs to its host's position.
  Those entries form a version vector, which 0.3.0 stores and merges as ordinary edits. It serves where [the generation](bug-lost-fence-outranks-later-customers.md) cannot order the changes.
- **Remains.** A host of 0.3.0 merges every copy, and repeats its lost commitment without waiting.
- **Cost.** A change of customers that only the superseded copy has is lost with the commitment. After a recovery, a standby with lost epochs whose committer is gone needs `standby remove`.
- **Test.** `LateLostCommitmentTest`.
