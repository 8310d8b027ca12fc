# After a forced recovery, an earlier list of customers or a lost policy replaced a later acknowledged change

A model found both by testing the fixes of 72a28ff1. Release 0.3.0 passes both cases, since it raises the fence less often.

- **Symptom.** Customers that were set after a lost exclusion outranked those of a later `policy set`. After `standby remove` of the lost committer, a lost policy outranked a later change of customers.
- **Cause.** An edit's time began with the fence, which a forced recovery lowers. The [marker of a change's host](bug-late-host-revives-lost-commitment.md) ordered nothing, and a removal shifted its positions.
- **Fix.** Every forced recovery raises the revision of the log's replica list. An edit's time now begins with 4096 times that revision plus the fence. Replacing a replica raises it too, which keeps the order.
- **Beside 0.3.0.** That version orders by the fence alone, so its later edits would lose. A host in sync therefore omits the revision until it has once seen all other hosts run 0.4.0.
- **Rejected.** Letting the copy of the later revision replace the other drops acknowledged changes of unrelated customers.
- **Remains.** By the code, the fence alone still decides if a recovery loses [a revision of the replica list](bug-lost-replica-revision-outranks-later-customers.md), or 4096 takeovers, and after 255 revisions. The revision can also [outrank a later edit of 0.3.0](bug-replica-revision-outranks-older-host.md).
- **Cost.** One byte in a stored network, and one write after an upgrade. Not measured.
- **Tests.** `LateLostCommitmentTest.customersUnderALostFence…`, `lostPolicyOfARemovedCommitter…` and `editsBesideAnOlderHost…`; `CustomerFaultTest`.
