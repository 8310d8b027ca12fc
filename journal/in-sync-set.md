# An in-sync set orders the changes of customers that the log must not show

Seven bugs had one cause: a host could not tell whether it had every acknowledged change of customers. The options were compared by argument, not measured.

**Invariant.** A change of customers is acknowledged only once every host has it that the log's fence lets count itself as in sync.
Only such a host decides routes, serves reads or edits the policy.

- The committer stores and copies a set: a fence, the hosts whose confirmation it needs, and a pending change. A host is in sync if its copy names it,
  and the log's fence is at most 2 higher.
- The set is every bound host that the committer has not excluded, so [any host in sync adds a new one](bug-new-standby-outside-set.md).
- To drop a host, the committer first raises the fence by 4. It does so whenever a call to that host fails, so the entry does not depend on a change.
- A change is pending until all hosts of the set have it and a later sync shows the same fence. A host that takes over adopts the pending change that it holds,
  and its new set voids any other. So no takeover has to replace the whole list, and none can drop an acknowledged edit.
- A committer raises the fence by 2 at each start, which voids its earlier process's appends. It does so once the standbys have the set of the present fence, so the lag of 2 keeps them in sync if it dies right afterwards.
- A committer saves the plan of an exclusion before it appends it, and [copies it to the standby that stays](bug-crash-during-exclusion-stops-third-host.md). One that starts 4 or more behind the log without that record is out of sync.
- A standby that is out of sync and cannot reach its committer changes no secrets, except to remove hosts.
- A host that is out of sync records that before it takes over. It recovers from the copy of a host that was in sync, fetched after the takeover, or by a policy with all three lists.

The fence is raised by takeovers to a standby and back, in one request. Version 0.3.0 replays those, and would stop at a new command.

## What it must cost

A standby that is cut off sees the same log whether or not its committer has acknowledged a change. So it must stop in both cases, within 30 s, unless the log shows that the
committer cannot have acknowledged one. That is why the exclusion precedes the first such change, and why a standby that failed before its committer cannot go on alone.

Release 0.3.0 promised four things: every host serves routers, a change takes effect within 30 s, it is acknowledged without an unreachable standby, and the log does not show it.
By that argument no design keeps all four in a partition, and 0.3.0 broke the second with wrong verdicts. The first gives way, because routers can fail over. The standby still answers other members.
For the same reason the fence may rise by 4 around a change of customers, but only if the committer has lost a standby; `LinearizabilityTest` requires an equal fence otherwise.

| Rejected option | Why |
|---|---|
| Refuse the change while a host is unreachable | A standby's outage must not stop changes |
| Commit an epoch for the change (the second attempt) | It dates the change. Its special cases also caused two further bugs |
| An epoch for each lost contact | It rebuilds every tree and bundle, empties all verifiers' caches, stops the standby at once, and outdates backups |
| The standby takes over when its lease ends, and a live committer answers in the log | A committer that acknowledges a change and then dies never answers |
| A mark in the host's ledger sequence number: one entry for a host, not for each network | Both halves are in use, and raising either outdates backups |
| Unbind the standby | Version 0.3.0 binds itself again at once, and an unbound host loses its access to the log |
| Raise the fence by 2 to exclude, with a lag of 1 | A concurrent takeover makes the first command a duplicate, and that host's set stays valid |

**Cost.** Four log commands and a store write for each network when a standby fails, and two at a committer's start. A change of customers takes two rounds of copies and a sync.
Neither was measured. A standby that is cut off for over 15 s stops serving routers although nothing has changed.
A standby's failed or hung disk is noticed only by a copy, so that exclusion dates some write. A host of 0.3.0 keeps its old behaviour.
Four takeovers in a row between two excluded hosts look like an exclusion of the third, and also need the operator. An exclusion can undo a concurrent takeover, whose change then fails.

**Tests.** `InSyncSetTest`, `FencingTest`, `SupersededChangeTest`, `MoveDataLossTest`, and the seeded `CustomerFaultTest`.
