# After a forced recovery, an earlier list of customers or a lost policy replaced a later acknowledged change

A model found both by testing the fixes of 72a28ff1. Release 0.3.0 passes both cases, since it raises the fence less often.

- **Symptom.** Customers that were set after a lost exclusion outranked those of a later `policy set`. After `standby remove` of the lost committer, a lost policy outranked a later change of customers.
- **Cause.** An edit's time began with the fence, which a forced recovery lowers. The [marker of a change's host](bug-late-host-revives-lost-commitment.md) ordered nothing, and a removal shifted its positions.
- **Fix.** Every forced recovery raises the log's generation. An edit's time now begins with 4096 times that generation plus the fence.
- **Beside 0.3.0.** That version orders by the fence alone, so its later edits would lose. A host in sync therefore omits the generation unless all other hosts ran 0.4.0 when it last saw them.
- **Rejected.** Letting the copy of the later revision replace the other drops acknowledged changes of unrelated customers.
- **Failed attempt.** The revision of the replica list in place of the generation: a recovery can [lose a revision](bug-lost-replica-revision-outranks-later-customers.md), and every `log replace` [outranked the edits of 0.3.0](bug-replica-revision-outranks-older-host.md).
- **Remains.** Those two files have the rest of each case. By the code, the fence alone also decides if a recovery loses 4096 takeovers, and after 255 recoveries.
- **Cost.** One byte in a stored network, and one write after an upgrade. Not measured.
- **Tests.** `LateLostCommitmentTest.customersUnderALostFence…`, `lostPolicyOfARemovedCommitter…` and `editsBesideAnOlderHost…`; `CustomerFaultTest`.
