# After a forced recovery, a host that returned late applied half of a lost change, or replaced a later one

A model found it by reading the fixes of 72a28ff1, and another reproduced it in a test.

- **Symptom.** If the other host had committed an epoch, the lost customers joined its providers. If it had changed customers or repeated its policy, the lost commitment replaced that.
- **Cause.** Hosts merged the customers of every copy, and repeated every lost commitment, without asking whether the network had gone on.
- **Fix.** A copy is superseded if the log's commitment lacks the customer edits of the copy's own, or if the log holds a predecessor and another host has edits that the copy lacks.
  Other hosts take only its secrets. Its host drops the commitment and its customers together. Hosts whose providers and peers agree merge as before.
- **Failed attempt.** Dropping the edits in the store only. The tree in memory kept the lost customer, so edits now apply to the stored policy.
- **Remains.** The log shows neither a recovery nor a change of customers, and the recovery lowers the fence that orders such changes. So the lost commitment still replaces one if its host returns while no other is reachable,
  or if the lost changes name the same customers under a higher fence. A host of 0.3.0 merges every copy. A fix needs a count of recoveries in the directory, which 0.3.0 cannot read.
- **Cost.** A change of customers that only the superseded copy has is lost with the commitment.
- **Test.** `LateLostCommitmentTest`, whose `hostThatReturnsAloneDoesNotReplaceALaterChangeOfCustomers` is expected to fail.
